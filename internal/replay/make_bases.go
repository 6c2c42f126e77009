package replay

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"meridian.example/cadastre/bases"
	"meridian.example/cadastre/checkpoint"
)

// The tables pause only between chunks, and open an epoch as soon as they reach it. A base may have any size, and leaves
// closed an epoch that begins at its end. So the tables pause at or just before it, and the rest is added to that state's trie.

// Bases are those that a replay is to make.
type Bases struct {
	// Records are those of the log's epochs, and then any draft. A draft ruling may reach into a base only if it is that draft's.
	Records bases.Records
	// Sizes are in any order. Each is at least 1, and at most the log's.
	Sizes []uint64
	// RootAt gives the root of the log's tree at a size.
	RootAt func(size uint64) (checkpoint.Hash, error)
	// Keep, if set, returns what takes the pieces of the base of that size, or nil to drop them.
	Keep func(size uint64) bases.Keep
	// IfPassed leaves out each base that would take another replay, or fail with ErrGap.
	IfPassed bool
	// Made is given each base once its pieces are kept. It is called for one at a time, and not always in order of size.
	Made func(*bases.Base) error
}

// MakeBases only makes options.Bases. It starts at the longest of options.Prior that ends before them all, and uses no workers.
// The base at the very end of a finished replay costs no other, given that as From. A base that lacks an entry which no record gave up fails with ErrGap.
func MakeBases(ctx context.Context, log Log, options Options) error {
	maker, err := newBaseMaker(ctx, log, options)
	if err != nil {
		return err
	}
	defer maker.close()
	return maker.makeRest(ctx, log, options, nil)
}

// ErrGap is the error for a base whose entries are not all at hand.
var ErrGap = errors.New("the replay and the records differ in which entries are lost")

func replayMakingBases(ctx context.Context, log Log, options Options) (*Result, error) {
	maker, err := newBaseMaker(ctx, log, options)
	if err != nil {
		return nil, err
	}
	defer maker.close()
	result, err := job{Log: log, Options: options, maker: maker}.play(ctx)
	if err != nil {
		return nil, err
	}
	if err := maker.makeRest(ctx, log, options, result); err != nil {
		return nil, err
	}
	return result, nil
}

// A baseMaker has the bases that are left. One is written at a time, while the replay goes on.
type baseMaker struct {
	*Bases
	left []uint64
	// ctx is that of the writing, which outlasts the scan that it begins in.
	ctx     context.Context
	stop    context.CancelFunc
	writing sync.WaitGroup
	err     error
}

func newBaseMaker(ctx context.Context, log Log, options Options) (*baseMaker, error) {
	m := &baseMaker{Bases: options.Bases, left: slices.Compact(slices.Sorted(slices.Values(options.Bases.Sizes)))}
	epochs, reach := len(m.Records.Epochs), options.Pending.Reach()
	if epochs != len(log.Epochs) && epochs != len(log.Epochs)+1 {
		return nil, fmt.Errorf("the log has %d epochs, and bases are to be made for %d records", len(log.Epochs), epochs)
	}
	for _, size := range m.left {
		switch {
		case size == 0 || size > log.Size:
			return nil, fmt.Errorf("a log of %d entries has no base of %d", log.Size, size)
		case reach < size && m.Records.LastTakenIn(size) <= uint64(len(log.Epochs)):
			return nil, fmt.Errorf("the ruling reaches into the base of %d entries, and is in no record", size)
		}
	}
	m.ctx, m.stop = context.WithCancel(ctx)
	return m, nil
}

// close gives up any base in hand.
func (m *baseMaker) close() {
	m.stop()
	m.writing.Wait()
}

// wait returns once the base in hand is written, with the first failure.
func (m *baseMaker) wait() error {
	m.writing.Wait()
	return m.err
}

// pauseFor is the last size at which the tables can pause for a base.
func (l Log) pauseFor(size uint64) uint64 {
	if opened := l.openedBefore(size); opened < len(l.Epochs) && l.Epochs[opened].Index == size {
		size--
	}
	return forkSize(size)
}

// leadsTo reports whether a base can be made by going on from a result.
func (r *run) leadsTo(from *Result, size uint64) bool {
	return from.counts != nil && from.State != nil && from.Size <= size && from.Opened <= r.openedBefore(size)
}

// makeBasesNear begins to make those for which the tables could not pause any later than from.
func (r *run) makeBasesNear(from *Result) error {
	return r.makeBasesIf(from, func(size uint64) bool { return r.pauseFor(size) <= from.Size })
}

// makeBasesIf begins to make some bases on the trie of a result.
func (r *run) makeBasesIf(from *Result, wanted func(size uint64) bool) error {
	m := r.maker
	if m == nil {
		return nil
	}
	var sizes []uint64
	m.left = slices.DeleteFunc(m.left, func(size uint64) bool {
		takes := r.leadsTo(from, size) && wanted(size)
		if takes {
			sizes = append(sizes, size)
		}
		return takes
	})
	if len(sizes) == 0 {
		return nil
	}
	if err := m.wait(); err != nil {
		return err
	}
	aside, from := r.onlyForBases(), new(*from) // a copy, since the replay may still note things in its own
	aside.maker = nil
	m.writing.Go(func() {
		for i := 0; i < len(sizes) && m.err == nil; i++ {
			if from, m.err = aside.tailTo(m.ctx, from, sizes[i]); m.err == nil {
				m.err = aside.writeBase(m.ctx, m, from)
			}
			if m.IfPassed && errors.Is(m.err, ErrGap) {
				m.err = nil
			}
		}
	})
	return nil
}

// onlyForBases is the run with no use but that.
func (r *run) onlyForBases() *run {
	only := *r
	only.Options = Options{Pending: r.Pending, IgnoreExpiries: true, Prior: Prior{From: r.From}}
	only.Fleet = nil
	return &only
}

// tailTo goes on from a result to the one that a base is made of.
func (r *run) tailTo(ctx context.Context, from *Result, size uint64) (*Result, error) {
	if from.Size == size {
		return from, nil
	}
	tail := r.stoppingAt(size)
	tail.leavesClosed = true
	return tail.extend(ctx, from, size)
}

// playPastBases pauses for each base that the tables can make before they pass end.
func (p *pipeline) playPastBases(ctx context.Context, end uint64) error {
	if p.maker == nil || p.counter == nil {
		return nil
	}
	for _, size := range slices.Clone(p.maker.left) {
		pause := p.pauseFor(size)
		if pause <= p.counted || pause > end || pause == p.Size { // the finished result serves for the last
			continue
		}
		result, err := p.playUpTo(ctx, pause)
		if err != nil {
			return err
		}
		result.sharing = sharing{} // nothing will be stored against it
		// The last state is then garbage, and its memory is free for this one.
		if err := p.maker.wait(); err != nil {
			return err
		}
		if err := p.putState(ctx, result, nil); err != nil {
			return err
		}
		if err := p.makeBasesNear(result); err != nil {
			return err
		}
	}
	return nil
}

// makeRest makes the bases that are left, in a replay of their own. finished is nil, or the result of the whole log.
func (m *baseMaker) makeRest(ctx context.Context, log Log, options Options, finished *Result) error {
	whole, err := newRun(job{Log: log, Options: options, maker: m})
	if err != nil {
		return err
	}
	r := whole.onlyForBases()
	if finished != nil {
		r.From = finished.OnlySignatures()
	} else if options.From != nil && whole.fits(options.From) {
		finished = options.From
	}
	if finished != nil {
		if err := r.makeBasesIf(finished, func(size uint64) bool { return size == finished.Size }); err != nil {
			return err
		}
	}
	if len(m.left) == 0 || m.IfPassed {
		return m.wait()
	}
	from := whole.startFor(m.left[0], m.Records)
	if from == nil {
		from = nothingYet()
		if err := r.recallQuarantine(ctx); err != nil {
			return err
		}
	}
	if r = r.stoppingAt(max(from.Size, r.pauseFor(m.left[len(m.left)-1]))); r.Size > from.Size && !r.isShortTail(from) {
		if finished == nil {
			r.Progress = options.Progress
		}
		if from, err = r.inTables(ctx, from); err != nil {
			return err
		}
	}
	if err := r.makeBasesIf(from, func(uint64) bool { return true }); err != nil {
		return err
	}
	return m.wait()
}

// startFor returns the longest earlier result from which a base can be made, or nil.
func (r *run) startFor(size uint64, records bases.Records) (longest *Result) {
	offer := func(earlier *Result) {
		isLonger := earlier != nil && (longest == nil || earlier.Size > longest.Size)
		if isLonger && r.leadsTo(earlier, size) && slices.Equal(earlier.Gaps, lostBefore(records, earlier.Size)) && r.fits(earlier) {
			longest = earlier
		}
	}
	offer(r.From)
	offer(r.Fallback)
	if r.Waypoints != nil {
		for _, at := range slices.Backward(r.Waypoints.Sizes()) {
			if at <= size && (longest == nil || at > longest.Size) {
				offer(r.Waypoints.Load(at))
			}
		}
	}
	return longest
}

// writeBase makes a base of a result, and hands it over.
func (r *run) writeBase(ctx context.Context, m *baseMaker, result *Result) error {
	size := result.Size
	if !slices.Equal(result.Gaps, lostBefore(m.Records, size)) {
		return fmt.Errorf("making the base of %d entries: %w", size, ErrGap)
	}
	root, err := m.RootAt(size)
	if err != nil {
		return fmt.Errorf("making the base of %d entries: %w", size, err)
	}
	b := &bases.Base{Registry: m.Records.Registry, Epoch: m.Records.LastTakenIn(size), Tree: checkpoint.Tree{Size: size, Root: root}}
	if result.Ledger.Finder().Next(r.lastRecoveryBefore(size)) < size {
		b.Rules = r.version(size - 1)
	}
	var keep bases.Keep
	if m.Keep != nil {
		keep = m.Keep(size)
	}
	if err := b.WriteState(ctx, result.State, keep); err != nil {
		return err
	}
	counts := slices.Clone(result.counts.clean)
	items := func(yield func(*bases.Item) bool) {
		for it := range result.carry(m.Records.Decided(size), r.Scratch) {
			if eachRowOf(counts, it, func(row *bases.HolderCount) { row.Entries++ }); !yield(it) {
				return
			}
		}
	}
	if err := b.WriteCarry(ctx, bases.Totals{Changes: result.Changes, Reviewable: result.Reviewable}, items, keep); err != nil {
		return err
	}
	if err := b.WriteCounts(ctx, counts, keep); err != nil {
		return err
	}
	return m.Made(b)
}
