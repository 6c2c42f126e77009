// Package holdings is the stage of a replay that applies the entries about holders and
// holdings, or for a short replay all of them.
//
// Each layer of the state reads only those above it, so a chunk takes three steps, each
// on goroutines of its own. Shards of the holders apply their own changes, and write down
// their consent to each transfer (consent.go). The holdings of each family of numbers then
// move. Last, the results are joined in the log's order (tally.go).
//
// Most entries arrive as a stage.Routine, and most of those succeed without ever being
// copied or given an ID (quick.go).
//
// A few things touch every holder: an epoch, an import, an order, a change to the pool. A
// chunk with one of those waits for the others, and is applied by one goroutine.
package holdings

import (
	"slices"
	"sync"

	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
)

// A State is what a Sequence applies entries to.
type State interface {
	// Directory has no records if the plan has shards.
	rules.Directory
	// HoldingsExceed reports whether more than most holdings overlap r, and reads no more than that.
	HoldingsExceed(r number.Range, most int) bool
	OpenEpoch(e rules.Epoch)
	Apply(a *rules.Act) rules.Outcome
	// Other handles an entry that is not a change. If the plan has shards, it has been read as an import.
	Other(index uint64, b []byte, imported *rules.UpperImport) rules.Fault
}

// A Sequence applies one chunk after another. One goroutine calls it, and must call Finish.
type Sequence struct {
	// Progress, if set, is told the index reached within a chunk, since one of an import takes seconds.
	Progress func(done uint64)

	plan  *stage.Plan
	alone applier
	tally Tally
	// period is that of the last change in the chunks so far.
	period uint64

	// tables is nil if the state is not in tables. Otherwise queues feed the parts' goroutines.
	tables  *Tables
	queues  [holderShards + families]chan *Work
	joining chan *Work
	// places has a token for each work under way.
	places chan struct{}
	// pending counts the works under way, and running the goroutines.
	pending, running sync.WaitGroup
}

// NewSequence goes on from a state and its tally. It does not modify the tally.
func NewSequence(plan *stage.Plan, state State, from Tally) *Sequence {
	return &Sequence{plan: plan, alone: applier{plan: plan, state: state, earlier: plan.Earlier.Finder()}, tally: from.copy()}
}

// depth is how many works may be under way.
const depth = 32

// NewSequence goes on from the tables and their tally. The plan must have shards.
func (t *Tables) NewSequence(plan *stage.Plan, from Tally) *Sequence {
	newApplier := func(own int) *applier {
		v := &view{tables: t, own: own}
		if plan.Seals {
			v.pairs = newPairNotes(v, plan.SealLimit())
		}
		return &applier{plan: plan, state: v, view: v, earlier: plan.Earlier.Finder()}
	}
	s := &Sequence{plan: plan, alone: *newApplier(poolShard), tally: from.copy(), tables: t, joining: make(chan *Work, depth)}
	s.places = make(chan struct{}, depth)
	if plan.Seals { // each work may then have many more effects
		s.places = make(chan struct{}, depth/8)
	}
	s.alone.view.alone = true
	for n := range s.queues {
		s.queues[n] = make(chan *Work, depth)
	}
	for n := range s.queues {
		s.running.Go(func() { s.serve(n, newApplier(min(n, poolShard))) })
	}
	s.running.Go(func() {
		for w := range s.joining {
			s.join(w)
			w.passOnNotes()
			w.done()
			<-s.places
			s.pending.Done()
		}
	})
	return s
}

// Apply applies the next chunk, and the epochs that begin up to its end. It calls done once
// w has its Effects and Skips: in order, and maybe later on another goroutine.
func (s *Sequence) Apply(w *Work, done func()) {
	before := s.period
	s.period = max(s.period, rules.Period(w.chunk.LastChange))
	if w.together {
		s.Drain()
		s.applyTogether(w, before)
		w.passOnNotes()
		done()
		return
	}
	s.places <- struct{}{}
	w.done = done
	w.waiting.Store(holderShards)
	s.pending.Add(1)
	for _, queue := range s.queues[:holderShards] {
		queue <- w
	}
}

// serve does the nth part of each work. Whoever is last in a step passes the work on before
// it takes the next, so works stay in order.
func (s *Sequence) serve(n int, ap *applier) {
	for w := range s.queues[n] {
		if n >= holderShards {
			ap.doFamily(w, s.tables.holdings[n-holderShards], &w.parts[n])
			if w.waiting.Add(-1) == 0 {
				s.joining <- w
			}
			continue
		}
		ap.doHolders(w, s.tables.shards[n], &w.parts[n])
		if w.waiting.Add(-1) == 0 {
			w.waiting.Store(int32(families))
			for _, queue := range s.queues[holderShards:] {
				queue <- w
			}
		}
	}
}

// join takes the parts' results in the log's order.
func (s *Sequence) join(w *Work) {
	size := 0
	for i := range w.parts {
		size += len(w.parts[i].effects)
	}
	w.Effects = slices.Grow(w.Effects, size)
	var taken [len(w.parts)]struct{ ends, effects, results int32 }
	for i := range w.steps {
		st := &w.steps[i]
		p, at := &w.parts[st.owner], &taken[st.owner]
		end := p.ends[at.ends]
		w.Effects = append(w.Effects, p.effects[at.effects:end]...)
		at.ends, at.effects = at.ends+1, end
		if int(at.results) == len(p.results) || p.results[at.results].ref != st.ref {
			w.tallyQuick(&s.tally, st)
			s.noteQuick(w, st)
			continue
		}
		r := &p.results[at.results]
		at.results++
		if r.applied {
			checkHandle(s.tables.handles, r.act, &r.why)
		}
		if r.renamed != nil {
			s.tables.handles.rename(r.renamed)
		}
		w.tally(&s.tally, r)
	}
}

// applyTogether is given the period of the last change before the chunk.
func (s *Sequence) applyTogether(w *Work, before uint64) {
	v := s.alone.view
	if v != nil {
		v.effects, v.period = w.Effects, before
	}
	reach, stop := openAhead(s.alone.state, w)
	defer stop()
	for i := range w.steps {
		reach(i)
		st := &w.steps[i]
		index := w.indexOf(st.ref)
		if s.Progress != nil && i%groupSize == 0 {
			s.Progress(index)
		}
		if v != nil && i == w.chunk.Leading {
			v.period = s.period
		}
		s.openEpochs(index)
		s.applyAlone(w, st)
	}
	s.openEpochs(w.chunk.End)
	if v != nil {
		w.Effects, v.effects = v.effects, nil
	}
}

func (s *Sequence) applyAlone(w *Work, st *step) {
	if r := w.routine(st.ref); r != nil && s.alone.quickAlone(w.chunk, r) {
		w.tallyQuick(&s.tally, st)
		s.noteQuick(w, st)
	} else if a := w.act(st.ref); a.Op != nil {
		r := s.alone.apply(st.ref, a)
		w.tally(&s.tally, &r)
	} else {
		s.applyOther(w, &w.items[^st.ref])
	}
}

func (s *Sequence) applyOther(w *Work, it *item) {
	if fault := s.alone.state.Other(it.Index, it.raw, it.imported); fault != rules.None {
		w.Skips = append(w.Skips, stage.Skip{Act: it.Act, Outcome: rules.Outcome{Fault: fault}})
	} else {
		s.noteImport(w, it)
	}
}

// openEpochs applies the epochs that come before the entry at index.
func (s *Sequence) openEpochs(index uint64) {
	epochs := s.plan.Epochs()
	if s.plan.LeavesClosed {
		index = min(index, s.plan.Size-1)
	}
	for ; s.tally.Opened < len(epochs) && epochs[s.tally.Opened].Index <= index; s.tally.Opened++ {
		s.alone.state.OpenEpoch(epochs[s.tally.Opened])
	}
}

// Drain waits until done has been called for every work.
func (s *Sequence) Drain() { s.pending.Wait() }

// Finish opens any epoch that no chunk has, ends the goroutines, and returns the tally.
func (s *Sequence) Finish() Tally {
	s.Drain()
	if s.tables != nil {
		for _, queue := range s.queues {
			close(queue)
		}
		close(s.joining)
		s.running.Wait()
	}
	s.openEpochs(s.plan.Size)
	return s.Tally()
}

// Tally is that of the chunks so far, once they are drained. Later ones do not change it.
func (s *Sequence) Tally() Tally { return s.tally.copy() }
