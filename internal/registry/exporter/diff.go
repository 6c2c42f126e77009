package exporter

import (
	"bufio"
	"bytes"
	"encoding/json"
	"io"
	"iter"
	"maps"
	"reflect"
	"slices"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/spans"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
)

// A Past is what a downstream system last saw.
type Past struct {
	Checkpoint checkpoint.Number
	// State is the replay of the log as it was then.
	State *state.State
	// Forged says that the replicas then sealed, and served, another state.
	Forged bool
	// Undone is the changes logged by then that recoveries since have undone. An intruder chooses
	// their number and size, so they come from the disk one at a time. It may be nil.
	Undone iter.Seq[replay.Action]
}

// A Line is one line of the differences. It says what is so now, whatever was
// so before, and can therefore be applied twice.
type Line struct {
	// Type is begin, holder, holdings, sets, record or end.
	Type string `json:"type"`

	// For begin and end.
	Checkpoint checkpoint.Number `json:"checkpoint,omitzero"`
	Since      checkpoint.Number `json:"since,omitzero"`
	Forged     bool              `json:"since_was_forged,omitempty"`
	Lines      int               `json:"lines,omitempty"`

	// The holder with this ID is now Holder, or nil if there is none.
	ID     *entry.HolderID `json:"id,omitempty"`
	Holder *state.Holder   `json:"holder,omitempty"`
	// The holdings within Range are now Holdings.
	Range    number.Range    `json:"range,omitzero"`
	Holdings []state.Holding `json:"holdings,omitempty"`
	// The AS sets of the one AS number in Range are now Sets.
	Sets []Set `json:"sets,omitempty"`
	// The record with this Name is now Pieces, or gone if there are none.
	Name   *entry.Name    `json:"name,omitempty"`
	Pieces []state.Record `json:"pieces,omitempty"`

	// Undone says that a change which a recovery undid touched this.
	Undone bool `json:"undone,omitempty"`
}

// touched is all that the undone changes could have written, had they been applied.
type touched struct {
	holders map[entry.HolderID]bool
	records map[entry.Name]bool
	numbers []number.Range
}

func (p Past) touched(now *state.State) touched {
	t := touched{map[entry.HolderID]bool{}, map[entry.Name]bool{}, nil}
	if p.Undone == nil {
		return t
	}
	var moved []number.Range
	renamed := map[entry.HolderID]bool{}
	for a := range p.Undone {
		if a.Change == nil {
			continue
		}
		switch op := a.Change.Op.(type) {
		case *entry.RecordOp:
			t.records[op.Name] = true
		case *entry.Transfer:
			moved = appendJoining(moved, op.Range)
		case *entry.AddNumbers:
			t.numbers = appendJoining(t.numbers, op.Range)
		case *entry.AddEvidence:
			t.numbers = appendJoining(t.numbers, op.Range)
		case *entry.Enrol:
			t.holders[a.Change.ID()] = true
		case *entry.SetFields:
			t.holders[op.Holder] = true
			if _, set := op.Fields.Map()[entry.FieldHandle]; set {
				renamed[op.Holder] = true
			}
		default:
			for _, id := range op.Parties() {
				t.holders[id] = true
			}
		}
	}
	for _, r := range number.Union(moved...) { // a transfer drops records
		for name := range now.Records(r) {
			t.records[name] = true
		}
	}
	t.numbers = number.Union(slices.Concat(t.numbers, moved, heldBy(now, renamed))...)
	return t
}

// appendJoining adds a range to a list of which only the union counts, so that repeats take no memory.
func appendJoining(list []number.Range, r number.Range) []number.Range {
	if len(list) == cap(list) {
		list = number.Union(list...)
		list = slices.Grow(list, len(list))
	}
	return append(list, r)
}

// heldBy returns the numbers of some holders. A holding shows its holder's handle.
func heldBy(s *state.State, holders map[entry.HolderID]bool) (held []number.Range) {
	if len(holders) == 0 {
		return nil
	}
	for _, f := range number.Families {
		for _, h := range s.Holdings(f.All(), nil) {
			if holders[h.Holder] {
				held = append(held, h.Range)
			}
		}
	}
	return held
}

type differ struct {
	was, now *state.State
	touched
	out   *json.Encoder
	lines int
}

// writeDifferences writes, as JSON lines, what turns the past into v, and
// returns how many differences there are. With the zero Past that is everything.
func writeDifferences(w io.Writer, past Past, v View) (int, error) {
	buffered := bufio.NewWriterSize(w, 1<<16)
	d := differ{was: past.State, now: v.State, touched: past.touched(v.State), out: json.NewEncoder(buffered)}
	if d.was == nil {
		d.was = state.Empty()
	}
	d.emit(Line{Type: "begin", Checkpoint: v.Checkpoint, Since: past.Checkpoint, Forged: past.Forged})
	d.lines = 0
	d.diffHolders()
	for _, f := range number.Families {
		d.diffHoldings(f)
	}
	d.diffSets()
	for _, f := range number.Families {
		lines, err := writeAll(buffered, d.pairs(f), writeRecords)
		d.lines += lines
		if err != nil {
			return 0, err
		}
	}
	// What is left is in neither state, as a forged record would be.
	for _, name := range slices.SortedFunc(maps.Keys(d.records), entry.Name.Compare) {
		d.emit(Line{Type: "record", Name: &name, Undone: true})
	}
	n := d.lines
	d.emit(Line{Type: "end", Checkpoint: v.Checkpoint, Lines: n})
	return n, buffered.Flush()
}

func (d *differ) emit(line Line) {
	d.lines++
	_ = d.out.Encode(line) // only writing can fail, and Flush reports that
}

func (d *differ) diffHolders() {
	ids := maps.Clone(d.holders)
	for _, s := range []*state.State{d.was, d.now} {
		for id := range s.Holders() {
			ids[id] = d.holders[id]
		}
	}
	maps.DeleteFunc(ids, func(id entry.HolderID, _ bool) bool {
		_, existed := d.was.Holder(id)
		return onlyKeepsDates(d.now, id) && (!existed || onlyKeepsDates(d.was, id))
	})
	for _, id := range slices.SortedFunc(maps.Keys(ids), func(a, b entry.HolderID) int { return bytes.Compare(a[:], b[:]) }) {
		if now := d.now.ShowHolder(id); ids[id] || !reflect.DeepEqual(now, d.was.ShowHolder(id)) {
			d.emit(Line{Type: "holder", ID: &id, Holder: now, Undone: ids[id]})
		}
	}
}

func (d *differ) diffHoldings(f number.Family) {
	var changed []number.Range
	was := d.was.Holdings(f.All(), nil)
	now := d.now.Holdings(f.All(), nil)
	for len(was) > 0 || len(now) > 0 {
		switch {
		case len(now) == 0 || len(was) > 0 && was[0].Range.Compare(now[0].Range) < 0:
			changed = append(changed, was[0].Range)
			was = was[1:]
		case len(was) == 0 || was[0].Range != now[0].Range:
			changed = append(changed, now[0].Range)
			now = now[1:]
		default:
			// A holding carries its holder's handle, so a new handle changes it too.
			if !reflect.DeepEqual(d.was.ShowHolding(was[0]), d.now.ShowHolding(now[0])) {
				changed = append(changed, now[0].Range)
			}
			was, now = was[1:], now[1:]
		}
	}
	for _, r := range d.numbers {
		if r.Family == f {
			changed = append(changed, r)
			for _, h := range d.now.Holdings(r, nil) { // a forged transfer split these
				changed = append(changed, h.Range)
			}
		}
	}
	// Only ranges that overlap are joined, so that lines stay short.
	slices.SortFunc(changed, number.Range.Compare)
	for len(changed) > 0 {
		r := changed[0]
		for ; len(changed) > 0 && changed[0].Overlaps(r); changed = changed[1:] {
			r = number.Union(r, changed[0])[0]
		}
		line := Line{Type: "holdings", Range: r, Undone: len(spans.Overlapping(d.numbers, r)) > 0}
		for _, h := range d.now.Holdings(r, nil) {
			line.Holdings = append(line.Holdings, d.now.ShowHolding(h))
		}
		d.emit(line)
	}
}

// A pair is the two versions of a record, either of which may be empty.
type pair struct {
	name     entry.Name
	was, now rules.Record
	undone   bool
}

// pairs yields, in order, the records that may need a line.
func (d *differ) pairs(f number.Family) iter.Seq[pair] {
	return func(yield func(pair) bool) {
		wanted := true
		compare := func(name entry.Name, was, now rules.Record) {
			if undone := d.records[name]; wanted && (undone || !bytes.Equal(was, now)) {
				delete(d.records, name)
				wanted = yield(pair{name: name, was: was, now: now, undone: undone})
			}
		}
		next, stop := iter.Pull2(d.was.Records(f.All()))
		defer stop()
		oldName, old, more := next()
		for name, rec := range d.now.Records(f.All()) {
			for ; more && oldName.Compare(name) < 0; oldName, old, more = next() {
				compare(oldName, old, nil)
			}
			if more && oldName == name {
				compare(name, old, rec)
				oldName, old, more = next()
			} else {
				compare(name, nil, rec)
			}
		}
		for ; more; oldName, old, more = next() {
			compare(oldName, old, nil)
		}
	}
}

func writeRecords(w io.Writer, pairs []pair) (lines int) {
	out := json.NewEncoder(w)
	for _, p := range pairs {
		if pieces := state.ShowRecord(p.name, p.now); p.undone || !reflect.DeepEqual(pieces, state.ShowRecord(p.name, p.was)) {
			_ = out.Encode(Line{Type: "record", Name: &p.name, Pieces: pieces, Undone: p.undone}) // as in emit
			lines++
		}
	}
	return lines
}
