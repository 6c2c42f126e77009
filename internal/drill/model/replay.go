package model

import (
	"maps"
	"slices"
)

// A Log is parsed entries, with their signatures checked.
type Log struct {
	entries []parsed
	atoms   Atoms
}

type parsed struct {
	index   uint64
	bytes   []byte
	change  *change
	signers []Key
	chunk   *chunk
}

// Read parses entries by index. A nil entry is a hole, and one that is left out
// stands for a seal.
func Read(entries map[uint64][]byte) *Log {
	l := &Log{}
	var named []Range
	for _, index := range slices.Sorted(maps.Keys(entries)) {
		b := entries[index]
		if b != nil && inert(b) {
			continue
		}
		p := parsed{index: index, bytes: b, change: parseChange(b), chunk: parseChunk(b)}
		if p.change != nil {
			p.signers = p.change.signers()
			named = append(named, p.change.numbers, p.change.name.Range)
		}
		if p.chunk != nil {
			for _, it := range p.chunk.items {
				named = append(named, it.name.Range)
			}
		}
		l.entries = append(l.entries, p)
	}
	l.atoms = cut(named)
	return l
}

// Replay returns the outcome of the first size entries under these epochs and
// a draft ruling that opens none. The latest recovery's quarantine is recomputed
// unless it is given as certified.
func (l *Log) Replay(size uint64, epochs []Epoch, draft Ruling, certified Quarantine) (*State, Quarantine) {
	earlier := certified
	for i, e := range epochs {
		if i > 0 && e.Pool != nil && certified == nil {
			_, earlier = l.pass(e.Index, epochs[:i+1], Ruling{}, earlier)
		}
	}
	return l.pass(size, epochs, draft, earlier)
}

func (l *Log) pass(size uint64, epochs []Epoch, draft Ruling, earlier Quarantine) (*State, Quarantine) {
	s, all, unopened := newState(l.atoms), newViews(epochs), epochs
	reach := func(index uint64) {
		for ; len(unopened) > 0 && unopened[0].Index <= index; unopened = unopened[1:] {
			s.open(unopened[0])
		}
	}
	var q Quarantine
	for _, p := range l.entries {
		if p.index >= size {
			break
		}
		reach(p.index)
		if p.bytes == nil {
			if v := earlier.Find(p.index); v != nil {
				q = append(q, *v)
			}
			continue
		}
		if p.change == nil {
			if earlier.Find(p.index) != nil || !s.load(p.index, p.chunk) {
				q = append(q, Verdict{Index: p.index, ID: hash("cadastre/malformed/v1", p.bytes), Class: classUnauthorized, Fault: malformed})
			}
			continue
		}
		a := act{change: p.change, at: p.index, keys: p.signers, version: versionAt(epochs, p.index)}
		for _, e := range epochs {
			e.Ruling.judge(&a)
		}
		draft.judge(&a)
		if v := s.step(all, a, earlier.Find(p.index)); v != nil {
			q = append(q, *v)
		}
		s.prune(p.index)
	}
	reach(size)
	return s, q
}

// views holds, for the size of each recovery's head and for 0, the claims that
// there would be if what the earlier quarantine skipped in that head had left none.
type views map[uint64]claims

func newViews(epochs []Epoch) views {
	all := views{0: {}}
	for _, e := range recoveries(epochs) {
		all[e.Index] = claims{}
	}
	return all
}

// of returns the claims by which a is judged.
func (all views) of(a act) claims {
	var latest uint64
	for head := range all {
		if a.version > 1 && head <= a.at {
			latest = max(latest, head)
		}
	}
	return all[latest]
}

// step applies one change, on which an earlier recovery may have passed the verdict old.
func (s *State) step(all views, a act, old *Verdict) *Verdict {
	v := old
	if old == nil || old.Skipped != nil {
		if old != nil {
			a.barred = s.Atoms.in(old.Skipped...)
		}
		if fresh := all.of(a).verdict(s, a, s.apply(a)); fresh != nil {
			v = fresh
		}
	}
	for head, view := range all {
		switch {
		case v == nil:
			view.lapse(a.change)
		case old == nil || a.at >= head:
			view.leave(a, s.skipped(a, v))
		case old.Skipped != nil:
			view.leave(a, slices.DeleteFunc(s.skipped(a, v), func(atom Range) bool { return slices.Contains(a.barred, atom) }))
		}
	}
	return v
}

func (s *State) skipped(a act, v *Verdict) Atoms {
	if v.Skipped == nil {
		return s.Atoms.in(a.numbers)
	}
	return s.Atoms.in(v.Skipped...)
}
