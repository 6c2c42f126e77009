package replay

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/verdict"
)

// engine applies entries to a state. One goroutine calls it, in log order,
// except that workers call laneCount.
type engine interface {
	// laneCount is 0 if record changes are to be applied in order with the rest.
	laneCount() int

	// base is the result that the engine adds to.
	base() *Result
	// directory is the state so far, with no records if there are lanes.
	directory() rules.Directory
	// expect says what apply will soon look up.
	expect([]lookup)
	openEpoch(e rules.Epoch)
	apply(a *rules.Act) rules.Outcome
	// other handles an entry that is not a change.
	other(index uint64, b []byte) rules.Fault
	// flush ends a chunk, and sends it to applied once all of it is. Chunks arrive in order.
	flush(c *chunk, applied chan<- *chunk)
	// stop ends the engine's goroutines. It is called once, before finish.
	stop()
	finish() (*state.State, error)
}

func newAction(a *rules.Act) Action {
	change := &entry.Change{Context: a.Context, Stamp: a.Stamp, Op: detach(a.Op)}
	return Action{a.Index, change, slices.Clone(a.Signers)}
}

// sequencer feeds an engine and gathers the result.
type sequencer struct {
	*run
	engine engine
	result Result
	// A chunk goes from free to a worker, to the engine, to applied, and back by way of the court.
	free, applied chan *chunk
	// heard has the number of hearings in each chunk that the court is done with.
	heard chan int
	// unheard counts the flushed chunks not yet read from heard. flooded says that the last one read had many.
	unheard  int
	flooded  bool
	hearings docket
	// earlier looks in the earlier quarantine.
	earlier verdict.Finder
	// warmed only keeps the compiler from dropping warm's reads.
	warmed byte
}

// play replays from start, where the engine's base ends.
func (r *run) play(ctx context.Context, start uint64, e engine) (*Result, error) {
	s := &sequencer{run: r, engine: e, result: *e.base(), earlier: r.earlier.Finder()}
	s.free, s.applied, s.heard = make(chan *chunk, r.depth()), make(chan *chunk, r.depth()), make(chan int, r.depth())
	s.result.Review, s.result.Erasures = slices.Clip(s.result.Review), slices.Clip(s.result.Erasures)
	s.result.bad, s.result.disputes = slices.Clip(s.result.bad), slices.Clone(s.result.disputes)
	if s.result.Ledger == nil {
		s.result.Ledger = newLedger(r.Scratch)
	}
	court := newCourt(r, s.result)
	var judged sync.WaitGroup
	defer judged.Wait()
	judged.Go(func() { s.attend(court) })
	err := s.pump(ctx, start)
	if err == nil {
		s.openEpochs(r.Size)
	}
	e.stop()
	if close(s.applied); err != nil {
		return nil, err
	}
	final, err := e.finish()
	if judged.Wait(); err != nil {
		return nil, err
	}
	if err := court.finish(&s.result); err != nil {
		return nil, err
	}
	s.result.Size, s.result.State, s.result.FalseSeals = r.Size, final, e.base().FalseSeals
	s.result.digest, s.result.given = r.digest(len(r.Epochs), r.Size, r.given), r.given
	s.result.Review = s.result.Review[max(0, len(s.result.Review)-MaxReview):]
	return &s.result, nil
}

// attend takes each applied chunk to the court, and frees it.
func (s *sequencer) attend(court *court) {
	for c := range s.applied {
		if s.heard <- court.hear(c); c.huge {
			c = new(chunk)
		}
		s.free <- c
	}
	court.writing.drain()
}

// depth is the most chunks in flight. The spare ones keep workers busy while
// one slow chunk holds up the rest.
func (r *run) depth() int { return 2*r.Workers + 2 }

// pump runs the workers, and consumes their chunks in order.
func (s *sequencer) pump(ctx context.Context, start uint64) error {
	if start == s.Size {
		return nil
	}
	depth := s.depth()
	free, tasks, pending := s.free, make(chan task), make(chan task, depth)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		defer close(tasks)
		defer close(pending)
		for made := 0; start < s.Size; start = start&^(ChunkSize-1) + ChunkSize {
			if len(free) == 0 && made < depth {
				free <- new(chunk)
				made++
			}
			t := task{start: start, turn: make(chan struct{}), done: make(chan *chunk, 1)}
			select {
			case t.chunk = <-free:
			case <-ctx.Done():
				return ctx.Err()
			}
			select {
			case tasks <- t:
				pending <- t
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		return nil
	})
	for range s.Workers {
		group.Go(func() error {
			var w *worker
			for t := range tasks {
				if w == nil {
					w = &worker{run: s.run, engine: s.engine, read: s.NewReader()}
					w.change.Signatures = make([]entry.Signature, 0, 4) // whole cache lines, shared with no other core
				}
				if err := w.fill(context.WithValue(ctx, taskKey{}, t), t.chunk, t.start); err != nil {
					return err
				}
				if t.chunk.huge {
					w = nil // with all that points into the chunk
				}
				t.done <- t.chunk
			}
			return nil
		})
	}
	group.Go(func() error {
		for t := range pending {
			close(t.turn)
			select {
			case c := <-t.done:
				s.consume(c)
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		return nil
	})
	return group.Wait()
}

// aheadSize is how many ordered entries are fetched from memory at once.
const aheadSize = 32

func (s *sequencer) consume(c *chunk) {
	expected := 0
	for i := range c.ordered {
		it := &c.ordered[i]
		if i%aheadSize == 0 {
			ahead := c.ordered[i:min(i+aheadSize, len(c.ordered))]
			s.warmed += warm(ahead)
			s.engine.expect(c.lookups[expected:ahead[len(ahead)-1].lookups])
			expected = ahead[len(ahead)-1].lookups
			s.report(it.Index) // a chunk of an import takes seconds
		}
		s.openEpochs(it.Index)
		if it.Op != nil {
			s.change(it)
		} else if fault := s.engine.other(it.Index, it.raw); fault != rules.None {
			s.hearings = append(s.hearings, hearing{act: &it.Act, outcome: rules.Outcome{Fault: fault}})
		}
	}
	end, huge := c.end, c.huge
	s.openEpochs(end)
	s.result.Changes += c.changes
	s.result.noteBad(c.bad)
	c.hearings = s.hearings.take()
	s.engine.flush(c, s.applied)
	s.awaitCourt(huge)
	s.report(end)
}

// awaitCourt follows a flush. It keeps a flood's hearings from piling up in
// memory, and lets no chunk follow a huge one until that is heard.
func (s *sequencer) awaitCourt(huge bool) {
	const mostUnheard = 3
	for s.unheard++; len(s.heard) > 0 || huge && s.unheard > 0 || s.flooded && s.unheard > mostUnheard; s.unheard-- {
		s.flooded = <-s.heard > ChunkSize/16
	}
}

func (s *sequencer) report(done uint64) {
	if s.Progress != nil {
		s.Progress(done)
	}
}

// openEpochs applies the epochs that come before the entry at index.
func (s *sequencer) openEpochs(index uint64) {
	for next := &s.result.epochs; *next < len(s.Epochs) && s.Epochs[*next].Index <= index; *next++ {
		s.engine.openEpoch(s.Epochs[*next])
	}
}

func (s *sequencer) change(it *item) {
	a, signers := &it.Act, it.Signers
	held := s.settle(a, s.earlier)
	why := s.examine(s.engine.directory(), a)
	out := s.engine.apply(a)
	a.Signers = signers
	if held || !out.Clean() {
		h := hearing{act: a, outcome: out}
		if out.Fault == rules.Voided && !why.Voided {
			h.unruled = new(rules.Try(s.engine.directory(), unruled(a)))
		}
		s.hearings = append(s.hearings, h)
		s.result.disputes.add(a.Op)
	}
	if out.Effect {
		why.applied(a)
	}
	if why != (Reasons{}) {
		s.hearings = append(s.hearings, hearing{act: a, remark: new(why)})
	}
	if !out.Effect {
		return
	}
	if s.result.disputes.has(a.Op) {
		s.hearings = append(s.hearings, hearing{act: a, repair: true})
	}
	if op, ok := a.Op.(*entry.Erase); ok {
		s.result.Erasures = append(s.result.Erasures, rules.Erasure(op, out.Order))
	}
	if it.forPool && !out.Order {
		review := &s.result.Review
		if len(*review) >= 2*MaxReview {
			*review = slices.Clone((*review)[MaxReview:])
		}
		*review = append(*review, newAction(a))
		s.result.Reviewable++
	}
}
