package model

import (
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/verdict"
)

func theirRange(r Range) number.Range {
	n := func(n Number) number.Number {
		return number.Number{Hi: binary.BigEndian.Uint64(n[:]), Lo: binary.BigEndian.Uint64(n[8:])}
	}
	return number.Range{Family: number.Family(r.Family), First: n(r.First), Last: n(r.Last)}
}

func rangeOf(r number.Range) Range {
	n := func(n number.Number) Number {
		return Number(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, n.Hi), n.Lo))
	}
	return Range{byte(r.Family), n(r.First), n(r.Last)}
}

func theirName(n Name) entry.Name {
	if n.Assignment {
		return entry.Name{Kind: entry.KindAssignment, Range: theirRange(n.Range)}
	}
	return entry.Name{Kind: entry.KindHolding, Range: theirRange(n.Range)}
}

func nameOf(n entry.Name) Name { return Name{n.Kind == entry.KindAssignment, rangeOf(n.Range)} }

func metaOf(version int, context, next entry.Hash, t entry.Trustees) Meta {
	m := Meta{Version: version, Context: Hash(context), NextImport: Hash(next), Threshold: t.Threshold}
	for _, k := range t.Keys {
		m.Trustees = append(m.Trustees, Key(k))
	}
	return m
}

func rulingOf(theirs rules.Ruling) (r Ruling) {
	for _, t := range theirs.Stolen {
		r.Thefts = append(r.Thefts, Theft{Key(t.Key), t.From, t.Except})
	}
	for _, v := range theirs.Void {
		r.Voids = append(r.Voids, Void{v.Index, Hash(v.ID)})
	}
	return r
}

func epochOf(theirs rules.Epoch) Epoch {
	e := Epoch{Meta: metaOf(int(theirs.Version), theirs.Context, theirs.Import, theirs.Trustees), Index: theirs.Index, Ruling: rulingOf(theirs.Ruling)}
	if p := theirs.Pool; p != nil {
		e.Pool = &Setup{Transfer: int(p.TransferThreshold), Manage: int(p.ManageThreshold)}
		for _, c := range p.Contacts {
			e.Pool.Members = append(e.Pool.Members, Member{Key(c.Key), byte(c.Roles), Hash(c.Details)})
		}
	}
	return e
}

func objectOf(floor entry.Stamp, t rules.Table) Object {
	o := Object{Stamp(floor), map[string]Field{}}
	for row := range t.Rows() {
		o.Fields[string(row.Name)] = Field{string(row.Value), Stamp(row.Stamp)}
	}
	return o
}

// facts is a state or a quarantine as lines of text, by subject.
type facts map[string]string

func (f facts) put(value any, subject string, key ...any) {
	f[fmt.Sprintf(subject, key...)] += fmt.Sprint(value)
}

func (want facts) differences(got facts) (lines []string) {
	both := maps.Clone(want)
	maps.Copy(both, got)
	for subject := range both {
		if want[subject] != got[subject] {
			lines = append(lines, fmt.Sprintf("%s\n   model:   %s\n   product: %s\n", subject, want[subject], got[subject]))
		}
	}
	slices.Sort(lines)
	return lines[:min(len(lines), 4)]
}

func (h Hash) String() string { return fmt.Sprintf("%x", h[:]) }
func (k Key) String() string  { return Hash(k).String() }

func (s *State) facts() facts {
	f := facts{}
	f.put(s.Meta, "meta")
	for id, h := range s.Holders {
		f.put(h, "holder %v", id)
	}
	for seat, c := range s.Contacts {
		f.put(c, "contact %v", seat)
	}
	for m := range s.Marks {
		f.put(true, "mark %v", m)
	}
	for subject, stamp := range s.Subjects {
		f.put(stamp, "subject %v", subject)
	}
	for p, c := range s.Cells {
		f.put(c, "cell %v", p)
	}
	for atom, h := range s.Holdings {
		for _, run := range slices.DeleteFunc(slices.Clone(s.Atoms), func(a Range) bool { return s.Holdings[a].Piece != h.Piece }).runs() {
			if run.contains(atom) {
				f.put([]any{run, h.Holder, h.Stamp, h.Evidence}, "holding %v", atom)
			}
		}
		for _, n := range []Number{atom.First, atom.Last} {
			f.put([]any{h.Holder, s.Covering(atom)}, "lookup %v", Range{atom.Family, n, n})
		}
	}
	return f
}

func stateFacts(s *state.State, atoms Atoms) facts {
	f := facts{}
	split := func(theirs number.Range) Atoms {
		r := rangeOf(theirs)
		if !slices.Equal(atoms.in(r).runs(), []Range{r}) {
			f.put(r, "a range whose end no entry names")
		}
		return atoms.in(r)
	}
	f.put(metaOf(int(s.Meta().Version), s.Meta().Context, s.Meta().NextImport, s.Meta().Trustees), "meta")
	for id, h := range s.Holders() {
		f.put(Holder{objectOf(h.Floor, h.Fields), [...]Threshold{
			edit:     {Need: 1},
			transfer: {int(h.Transfer.Need), Stamp(h.Transfer.Stamp)},
			manage:   {int(h.Manage.Need), Stamp(h.Manage.Stamp)},
		}, h.LastResort}, "holder %v", Hash(id))
		contacts := maps.Collect(s.Tombstones(id))
		maps.Insert(contacts, s.Contacts(id))
		for k, c := range contacts {
			stamps := [...]Stamp{edit: Stamp(c.RoleStamps[0]), transfer: Stamp(c.RoleStamps[1]), manage: Stamp(c.RoleStamps[2])}
			f.put(Contact{c.Live, Stamp(c.Floor), byte(c.Roles), stamps, Hash(c.Details.Hash), Stamp(c.DetailsStamp)}, "contact %v", Seat{Hash(id), Key(k)})
		}
	}
	for m := range s.Marks() {
		f.put(true, "mark %v", Mark{byte(m.Kind), Hash(m.Holder), Hash(m.Hash), m.Index})
	}
	for subject, stamp := range s.Orders() {
		f.put(Stamp(stamp), "subject %v", Hash(subject))
	}
	for _, family := range number.Families {
		for name, record := range s.Records(family.All()) {
			for piece := range record.Pieces(name) {
				c := piece.Cell.Open()
				for _, atom := range split(piece.Range) {
					f.put(Cell{objectOf(c.Floor, c.Fields), c.Live}, "cell %v", Place{nameOf(name), atom})
				}
			}
		}
		for _, h := range s.Holdings(family.All(), nil) {
			var evidence []Hash
			for _, e := range h.Evidence {
				evidence = append(evidence, Hash(e.Hash))
			}
			for _, atom := range split(h.Range) {
				f.put([]any{rangeOf(h.Range), Hash(h.Holder), Stamp(h.Stamp), evidence}, "holding %v", atom)
				for _, n := range []Number{atom.First, atom.Last} {
					f.put(lookup(s, Range{atom.Family, n, n}), "lookup %v", Range{atom.Family, n, n})
				}
			}
		}
	}
	return f
}

func lookup(s *state.State, r Range) any {
	a, err := s.Lookup(state.Query{Kind: state.QueryNumbers, Range: theirRange(r)})
	if err != nil || a.Holder == nil {
		return fmt.Sprint("no holder: ", err)
	}
	var names []Name
	for _, record := range a.Records {
		names = append(names, nameOf(record.Name))
	}
	return []any{Hash(a.Holder.ID), names}
}

func quarantineFacts(q Quarantine, causes map[uint64][]uint64, root Hash) facts {
	f := facts{"verdicts' root": root.String()}
	for _, v := range q {
		f.put([]any{v, causes[v.Index]}, "verdict %9d", v.Index)
	}
	return f
}

func (q Quarantine) facts() facts { return quarantineFacts(q, q.Causes(), q.Root()) }

func quarantineOf(list verdict.List) (q Quarantine) {
	for _, theirs := range list {
		v := Verdict{Index: theirs.Index, ID: Hash(theirs.ID), Class: Class(theirs.Class), Fault: Fault(theirs.Fault), Links: theirs.ReliedOn}
		for _, r := range theirs.Skipped {
			v.Skipped = append(v.Skipped, rangeOf(r))
		}
		q = append(q, v)
	}
	return q
}

func verdictFacts(list verdict.List) facts {
	return quarantineFacts(quarantineOf(list), list.Causes(), Hash(list.Root()))
}

var filler = entry.Seal([32]byte{})

// job replays the first size entries under the first so many epochs.
func (h *history) job(size uint64, epochs int) replay.Job {
	return replay.Job{Size: size, Epochs: h.epochs[:epochs], NewReader: func() replay.Reader {
		var chunk [][]byte
		return func(_ context.Context, first, count uint64) ([][]byte, error) {
			chunk = slices.Grow(chunk[:0], int(count))[:count]
			for i := range chunk {
				chunk[i] = filler
			}
			for index, b := range h.entries {
				if first <= index && index < first+count {
					chunk[index-first] = b
				}
			}
			return chunk, nil
		}
	}}
}

func (l *Log) run(job replay.Job) (*State, Quarantine) {
	var epochs []Epoch
	for _, e := range job.Epochs {
		epochs = append(epochs, epochOf(e))
	}
	return l.Replay(job.Size, epochs, rulingOf(job.Pending), quarantineOf(job.Earlier))
}

// disagreement lists the first differences between the model's outcome and the product's.
func disagreement(s *State, q Quarantine, got *replay.Result) []string {
	if lines := q.facts().differences(verdictFacts(got.Quarantine)); len(lines) > 0 {
		return lines
	}
	return s.facts().differences(stateFacts(got.State, s.Atoms))
}
