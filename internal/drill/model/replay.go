package model

import (
	"maps"
	"slices"
)

// A Log is parsed entries, with their signatures checked.
type Log struct {
	Entries []Parsed
	// Newest is the version that judges the entries in no recovery's head. Read sets it to the constant.
	// An earlier one gives the verdicts that a recovery under that version certified.
	Newest int
	atoms  Atoms
}

type Parsed struct {
	Index   uint64
	bytes   []byte
	Change  *Change
	signers []Key
	chunk   *chunk
}

// Read parses entries by index. A nil entry is a hole, and one that is left out
// stands for a seal.
func Read(entries map[uint64][]byte) *Log {
	l := &Log{Newest: Newest}
	var named []Range
	for _, index := range slices.Sorted(maps.Keys(entries)) {
		b := entries[index]
		if b != nil && Inert(b) {
			continue
		}
		p := Parsed{Index: index, bytes: b, Change: ParseChange(b), chunk: ParseChunk(b)}
		if p.Change != nil {
			p.signers = p.Change.Signers()
			named = append(named, p.Change.Numbers, p.Change.Name.Range)
		}
		if p.chunk != nil {
			for _, it := range p.chunk.items {
				named = append(named, it.name.Range)
			}
		}
		l.Entries = append(l.Entries, p)
	}
	l.atoms = Cut(named)
	return l
}

// Replay returns the outcome of the first size entries under these epochs and
// a draft ruling that opens none. The latest recovery's quarantine is recomputed
// unless it is given as certified.
func (l *Log) Replay(size uint64, epochs []Epoch, draft Ruling, certified Quarantine) (*State, Quarantine) {
	if certified == nil {
		certified = l.certified(size, epochs)
	}
	s, q := l.pass(size, epochs, draft, certified, nil)
	for _, e := range epochs {
		if e.Index == size {
			s.Open(e)
		}
	}
	return s, q
}

// certified returns the latest recovery's verdicts on the first size entries.
func (l *Log) certified(size uint64, epochs []Epoch) (q Quarantine) {
	for i, e := range epochs {
		if i > 0 && e.Pool != nil {
			_, q = l.pass(min(size, e.Index), epochs[:i+1], Ruling{Irregular: e.Ruling.Irregular}, q, nil)
		}
	}
	return q
}

// pass takes a void-irregular only from draft, since that of an epoch acts
// only in the replay that makes its own quarantine. It opens no epoch whose head is size.
// If see is not nil, it is shown each change and the state just before it.
func (l *Log) pass(size uint64, epochs []Epoch, draft Ruling, earlier Quarantine, see func(*State, Act)) (*State, Quarantine) {
	s, all, unopened := NewState(l.atoms), newViews(epochs), epochs
	openBefore := func(end uint64) {
		for ; len(unopened) > 0 && unopened[0].Index < end; unopened = unopened[1:] {
			s.Open(unopened[0])
		}
	}
	var q Quarantine
	recent := LatestRecovery(epochs)
	for _, p := range l.Entries {
		if p.Index >= size {
			break
		}
		openBefore(p.Index + 1)
		if p.bytes == nil || givenUp(epochs, p.Index) {
			if v := earlier.Find(p.Index); v != nil {
				q = append(q, *v)
			}
			continue
		}
		if p.Change == nil || p.Change.Op == PutContact && s.Version < Ranged {
			if earlier.Find(p.Index) != nil || !s.Load(p.Index, p.chunk) {
				q = append(q, Verdict{Index: p.Index, ID: Digest("cadastre/malformed/v1", p.bytes), Class: ClassUnauthorized, Fault: malformed})
			}
			continue
		}
		a := Act{Change: p.Change, At: p.Index, Keys: p.signers, version: l.versionAt(epochs, p.Index)}
		for _, e := range epochs {
			e.Ruling.judge(&a)
		}
		draft.judge(&a)
		old := earlier.Find(p.Index)
		if old != nil {
			a.barred = s.Atoms.In(old.Skipped...)
		}
		if (old == nil || old.Skipped != nil) && (p.Index >= recent || draft.Irregular.takes(p.Index)) {
			kind := s.irregularity(a)
			a.void = a.void || kind != "" && draft.Irregular.takes(p.Index)
			if kind != "" && p.Index >= recent {
				s.Irregular[p.Index] = kind
			}
		}
		if see != nil {
			see(s, a)
		}
		if v := s.step(all, a, old); v != nil {
			q = append(q, *v)
		}
		s.prune(p.Index)
	}
	openBefore(size)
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
func (all views) of(a Act) claims {
	var latest uint64
	for head := range all {
		if a.version > 1 && head <= a.At {
			latest = max(latest, head)
		}
	}
	return all[latest]
}

// step applies one change, on which an earlier recovery may have passed the verdict old.
func (s *State) step(all views, a Act, old *Verdict) *Verdict {
	v := old
	if old == nil || old.Skipped != nil {
		if fresh := all.of(a).verdict(s, a, s.Apply(a)); fresh != nil {
			v = fresh
		}
	}
	for head, view := range all {
		switch {
		case v == nil:
			view.lapse(s, a.Change)
		case old == nil || a.At >= head:
			view.leave(a, v.Class, s.skipped(a, v))
		case old.Skipped != nil:
			view.leave(a, v.Class, slices.DeleteFunc(s.skipped(a, v), func(atom Range) bool { return slices.Contains(a.barred, atom) }))
		}
	}
	return v
}

func (s *State) skipped(a Act, v *Verdict) Atoms {
	if v.Skipped == nil {
		return s.Atoms.In(a.Numbers)
	}
	return s.Atoms.In(v.Skipped...)
}
