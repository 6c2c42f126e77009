// Package holdings is the stage of a replay that applies entries in the log's order:
// those about holders and holdings, or for a short replay all of them.
package holdings

import (
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/verdict"
)

// MaxReview is how many of the registrar's newest actions a Tally lists.
const MaxReview = 100_000

// A Tally is what a replay gathers in order, besides the state and the skips.
type Tally struct {
	// Review is the newest MaxReview of the Reviewable changes that were
	// applied on the authority of the pool's contacts, in order. Transfers to
	// the pool and the pool's records are not among them.
	Review     []stage.Action
	Reviewable uint64
	// Erasures are the marks of the valid Erase changes, in order.
	Erasures []rules.Mark
	// Opened counts the epochs that were opened.
	Opened   int
	Disputes Disputes
}

// A State is what a Sequence applies entries to.
type State interface {
	// Directory has no records if the plan has shards.
	rules.Directory
	OpenEpoch(e rules.Epoch)
	Apply(a *rules.Act) rules.Outcome
	// Other handles an entry that is not a change.
	Other(index uint64, b []byte) rules.Fault
}

// A Sequence applies one chunk after another, on one goroutine.
type Sequence struct {
	// Progress, if set, is told the index reached, since a chunk of an import takes seconds.
	Progress func(done uint64)

	plan  *stage.Plan
	state State
	// tables is the state, if that is what it is.
	tables  *Tables
	tally   Tally
	earlier verdict.Finder
	// warmed only keeps the compiler from dropping warm's reads.
	warmed byte
}

// NewSequence goes on from a state and its tally. It does not modify the tally.
func NewSequence(plan *stage.Plan, state State, from Tally) *Sequence {
	from.Review, from.Erasures, from.Disputes = slices.Clip(from.Review), slices.Clip(from.Erasures), slices.Clone(from.Disputes)
	s := &Sequence{plan: plan, state: state, tally: from, earlier: plan.Earlier.Finder()}
	s.tables, _ = state.(*Tables)
	return s
}

// aheadSize is how many entries are fetched from memory at once.
const aheadSize = 32

// Apply applies the next chunk, and the epochs that begin up to its end.
func (s *Sequence) Apply(w *Work) {
	if s.tables != nil {
		s.tables.effects = w.Effects
	}
	expected := 0
	for ahead := range slices.Chunk(w.items, aheadSize) {
		s.warmed += warm(ahead)
		if s.tables != nil {
			s.tables.warm(w.lookups[expected:ahead[len(ahead)-1].lookups])
		}
		expected = ahead[len(ahead)-1].lookups
		if s.Progress != nil {
			s.Progress(ahead[0].Index)
		}
		for i := range ahead {
			it := &ahead[i]
			s.openEpochs(it.Index)
			if it.Op != nil {
				s.change(w, it)
			} else if fault := s.state.Other(it.Index, it.raw); fault != rules.None {
				w.Skips = append(w.Skips, stage.Skip{Act: &it.Act, Outcome: rules.Outcome{Fault: fault}})
			}
		}
	}
	s.openEpochs(w.end)
	if s.tables != nil {
		w.Effects, s.tables.effects = s.tables.effects, nil
	}
}

// Finish opens any epoch that no chunk has, and returns the tally.
func (s *Sequence) Finish() Tally {
	s.openEpochs(s.plan.Size)
	s.tally.Review = s.tally.Review[max(0, len(s.tally.Review)-MaxReview):]
	return s.tally
}

// openEpochs applies the epochs that come before the entry at index.
func (s *Sequence) openEpochs(index uint64) {
	epochs := s.plan.Epochs()
	for ; s.tally.Opened < len(epochs) && epochs[s.tally.Opened].Index <= index; s.tally.Opened++ {
		s.state.OpenEpoch(epochs[s.tally.Opened])
	}
}

func (s *Sequence) change(w *Work, it *item) {
	a, signers := &it.Act, it.Signers
	held := s.plan.Settle(a, s.earlier)
	why := examine(s.plan, s.state, a)
	out := s.state.Apply(a)
	a.Signers = signers
	if held || !out.Clean() {
		skip := stage.Skip{Act: a, Outcome: out}
		if out.Fault == rules.Voided && !why.Voided {
			skip.Unruled = new(rules.Try(s.state, stage.Unruled(a)))
		}
		w.Skips = append(w.Skips, skip)
		s.tally.Disputes.Add(a.Op)
	}
	if out.Effect {
		applied(&why, a)
	}
	if why != (stage.Reasons{}) {
		w.Skips = append(w.Skips, stage.Skip{Act: a, Remark: new(why)})
	}
	if !out.Effect {
		return
	}
	if s.tally.Disputes.has(a.Op) {
		w.Skips = append(w.Skips, stage.Skip{Act: a, Repair: true})
	}
	if op, ok := a.Op.(*entry.Erase); ok {
		s.tally.Erasures = append(s.tally.Erasures, rules.Erasure(op, out.Order))
	}
	if it.forPool && !out.Order {
		review := &s.tally.Review
		if len(*review) >= 2*MaxReview {
			*review = slices.Clone((*review)[MaxReview:])
		}
		*review = append(*review, stage.NewAction(a))
		s.tally.Reviewable++
	}
}
