package promises

import (
	"cmp"
	"crypto/ed25519"
	"iter"
	"maps"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/trust"
)

// A world is the arenas' state, number by number. It knows the operations that a
// load uses: enrolments, additions to the pool, transfers, and assignments of one
// number. Their stamps rise, so it has no need of those.
type world struct {
	holder map[number.Number]entry.HolderID
	fields map[number.Number]map[string]string
}

func newWorld() world {
	return world{map[number.Number]entry.HolderID{}, map[number.Number]map[string]string{}}
}

func (w world) clone() world { return world{maps.Clone(w.holder), maps.Clone(w.fields)} }

func numbers(r number.Range) iter.Seq[number.Number] {
	return func(yield func(number.Number) bool) {
		for n := r.First; yield(n) && n != r.Last; n = n.Next() {
		}
	}
}

func (w world) holds(holder entry.HolderID, n number.Number) bool {
	actual, held := w.holder[n]
	return held && actual == holder
}

// apply does op at each number where it can, and reports whether that was all.
func (w world) apply(op entry.Op) (whole bool) {
	whole = true
	r, _ := entry.Addresses(op)
	for n := range numbers(r) {
		whole = w.applyAt(op, n) && whole
	}
	return whole
}

func (w world) applyAt(op entry.Op, n number.Number) bool {
	switch op := op.(type) {
	case *entry.AddNumbers:
		if _, held := w.holder[n]; held {
			return false
		}
		w.holder[n] = entry.Pool
	case *entry.Transfer:
		if !w.holds(op.From, n) {
			return false
		}
		w.holder[n] = op.To
		if !op.KeepAssignments {
			delete(w.fields, n)
		}
	case *entry.RecordOp:
		if !w.holds(op.Holder, n) || op.Action == entry.CodeEditRecord && w.fields[n] == nil {
			return false
		}
		written := map[string]string{}
		if op.Action == entry.CodeEditRecord {
			maps.Copy(written, w.fields[n])
		}
		maps.Copy(written, op.Fields.Map())
		w.fields[n] = written
		if op.Action == entry.CodeDeleteRecord {
			delete(w.fields, n)
		}
	}
	return true
}

func (c *checker) inArena(change *entry.Change) bool {
	r, ok := entry.Addresses(change.Op)
	return ok && slices.ContainsFunc(c.Arenas, func(arena number.Range) bool { return arena.Contains(r) })
}

// A replayer keeps two worlds: what the replicas show, forgeries included, and
// what is legitimate. A recovery must turn the first into the second.
type replayer struct {
	*checker
	shown, legitimate world
	contacts          map[entry.HolderID][]entry.Contact
	sent              map[entry.ID]bool
	skipped           []uint64
	recovered         bool
}

// replay walks the final log, and compares each claim with the world at its checkpoint.
func (c *checker) replay(claims []claim) {
	p := &replayer{
		checker:    c,
		shown:      newWorld(),
		legitimate: newWorld(),
		contacts:   map[entry.HolderID][]entry.Contact{},
		sent:       map[entry.ID]bool{},
	}
	for _, w := range c.Writes {
		p.sent[idOf(w.Entry)] = true
	}
	slices.SortStableFunc(claims, func(a, b claim) int { return cmp.Compare(a.at.Size, b.at.Size) })
	epochs := c.chain.Epochs()
	for i, e := range c.Log {
		for ; len(epochs) > 0 && epochs[0].Record.Head.Size <= uint64(i); epochs = epochs[1:] {
			p.open(epochs[0].Record)
		}
		if change, err := entry.ParseChange(e); err == nil {
			p.change(uint64(i), change)
		}
		for ; len(claims) > 0 && claims[0].at.Size <= uint64(i)+1; claims = claims[1:] {
			p.compare(claims[0])
		}
	}
}

func (p *replayer) open(r *trust.Record) {
	if r.Kind == trust.Upkeep {
		return
	}
	if r.Kind == trust.Recovery {
		p.checkRecoveredHead(r)
	}
	p.contacts[entry.Pool] = r.Pool.Contacts
	p.shown = p.legitimate.clone()
	p.recovered = len(p.legitimate.holder) > 0
	for _, run := range p.Recoveries {
		if !run.Complete || run.Epoch != r.Epoch {
			continue
		}
		ours := slices.DeleteFunc(slices.Sorted(slices.Values(run.Quarantined)), func(i uint64) bool {
			if i >= uint64(len(p.Log)) {
				return false
			}
			change, err := entry.ParseChange(p.Log[i])
			return err != nil || !p.inArena(change)
		})
		p.report.Quarantined = len(ours)
		if !slices.Equal(ours, p.skipped) {
			p.broke(P3, "the recovery of epoch %d quarantined entries %v, and a replay skips %v", r.Epoch, ours, p.skipped)
		}
	}
	for _, i := range p.skipped {
		if _, earlier := p.setAside[idOf(p.Log[i])]; !earlier {
			p.setAside[idOf(p.Log[i])] = r.Epoch
		}
	}
}

func (p *replayer) change(index uint64, change *entry.Change) {
	if enrol, ok := change.Op.(*entry.Enrol); ok {
		p.contacts[change.ID()] = enrol.Setup.Contacts
	}
	if !p.inArena(change) {
		return
	}
	forged := slices.Contains(p.Forged, change.ID())
	authorized := p.authorized(change)
	if !forged && !authorized {
		p.broke(P3, "entry %d lacks a good signature of one of its parties, and honest replicas logged it", index)
	} else if !forged && !p.sent[change.ID()] {
		p.broke(P3, "entry %d was never sent by a client", index)
	}
	if !p.shown.apply(change.Op) && !forged {
		p.broke(P5, "entry %d (%s) was logged for numbers that were another's", index, change.Op)
	}
	if !authorized || !p.legitimate.apply(change.Op) {
		p.skipped = append(p.skipped, index)
	}
}

// authorized asks for one contact of each party, which is the least that any threshold needs.
func (p *replayer) authorized(change *entry.Change) bool {
	id := change.ID()
	for _, party := range change.Op.Parties() {
		if !slices.ContainsFunc(change.Signatures, func(s entry.Signature) bool {
			return slices.ContainsFunc(p.contacts[party], func(c entry.Contact) bool {
				return c.Key == s.Key
			}) && ed25519.Verify(s.Key[:], id[:], s.Value[:])
		}) {
			return false
		}
	}
	return true
}

func (p *replayer) compare(c claim) {
	holders, records := P5, P1
	if p.recovered {
		holders, records = P3, P3
	}
	told := map[number.Number]entry.HolderID{}
	for _, h := range c.view.Held {
		if part, overlaps := h.Range.Intersect(c.query); overlaps {
			for n := range numbers(part) {
				if _, twice := told[n]; twice {
					p.broke(P5, "%s got two holders for %s at %s", c.who, c.query.Family.Format(n), c.at)
					return
				}
				told[n] = h.Holder
			}
		}
	}
	for n := range numbers(c.query) {
		// A replica that lags may answer from before the arena was added, when nobody held it.
		got, held := told[n]
		if want, logged := p.shown.holder[n]; held != logged || got != want {
			p.broke(holders, "%s has %s held by %s (held: %t) at %s, and the log says %s (held: %t)", c.who, c.query.Family.Format(n), got.Short(), held, c.at, want.Short(), logged)
			return
		}
	}
	if want := p.shown.fields[c.query.First]; c.query.First == c.query.Last && !maps.Equal(want, c.view.Fields) {
		p.broke(records, "%s has the record %v at %s, and the log says %v", c.who, c.view.Fields, c.at, want)
	}
}
