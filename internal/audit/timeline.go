package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sort"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/cosigners"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/witness/cosign"
	"meridian.example/cadastre/trust"
)

const (
	// fanOut is how many retained checkpoints one question asks for. Six years
	// of them take four rounds.
	fanOut = 24
	// maxRounds ends the search of a witness that invents ever more checkpoints.
	maxRounds = 8
	// mostAsked is how many times, or entries, one witness is asked about at once.
	mostAsked = 16
)

// A timeline is the checkpoints that the witnesses retain. No one witness is
// believed: each result is one that an honest witness must share or exceed.
type timeline struct {
	client    *cosign.Client
	chain     *trust.Chain
	heard     Heard
	witnesses []trust.Cosigner // those known to be up so far
	head      *stitch.Tree     // if known; only checkpoints inside it date anything
	asked     sync.Map         // question to func() ([]cosign.Retained, error)
	turns     sync.Map         // witness to *semaphore.Weighted
	hung      sync.Map         // witnesses that let a question time out, and are not waited for again
	waited    time.Duration    // for slow witnesses, by lapsed
}

type question struct {
	witness   string
	low, high uint64
	limit     int
}

// retained asks each question once, since sources tend to part at the same place.
func (t *timeline) retained(ctx context.Context, w trust.Cosigner, low, high uint64, limit int) ([]cosign.Retained, error) {
	ask, _ := t.asked.LoadOrStore(question{witness: w.Name, low: low, high: high, limit: limit}, sync.OnceValues(func() ([]cosign.Retained, error) {
		return t.client.Kept(ctx, w, t.chain, low, high, limit)
	}))
	return ask.(func() ([]cosign.Retained, error))()
}

// up returns the witnesses that are up, once the slow ones have had their grace.
func (t *timeline) up() []trust.Cosigner {
	if t.heard.Rest == nil {
		return t.witnesses
	}
	return t.heard.Rest().Up(t.chain.Current().Config.Witnesses)
}

func (t *timeline) credible() int { return t.chain.Current().Config.Witnesses.Credible() }

// enough is how many replies hold a credible number of honest ones, however the liars answer.
func (t *timeline) enough() int { return 2*t.credible() - 1 }

// retaining counts the witnesses that are not stock. Those retain nothing, however often they are asked.
func (t *timeline) retaining() (count int) {
	for _, w := range t.chain.Current().Config.Witnesses.Members {
		if !w.Stock {
			count++
		}
	}
	return count
}

// wentUnanswered reports whether asking again, with more witnesses up, may tell more than b does.
func (t *timeline) wentUnanswered(b brackets) bool {
	return b.answered < min(t.enough(), t.retaining())
}

// inHead reports whether a checkpoint can date entries of the head. The times on a
// dead branch say nothing about the entries that have the same indexes in the head.
func (t *timeline) inHead(p cosign.Retained) bool {
	return !cosign.CutOff(t.chain, p.Number) && (t.head == nil || t.head.Contains(p.Tree.Size, p.Tree.Root))
}

// poll asks every witness, and waits for enough replies and a moment more.
func (t *timeline) poll(ctx context.Context, ask func(context.Context, trust.Cosigner) (bracket, error)) brackets {
	poll := cosigners.Ask(ctx, t.up(), ask)
	poll.Wait(func() bool { return len(poll.Replies) >= t.enough() }, cosigners.Grace)
	return t.merge(slices.Collect(maps.Values(poll.Replies)))
}

func (t *timeline) merge(replies []bracket) brackets {
	all := brackets{group: t.chain.Current().Config.Witnesses, each: replies, outstanding: t.retaining() - len(replies)}
	for _, b := range replies {
		all.rounds = max(all.rounds, b.rounds)
		if !b.cut {
			all.answered++
		}
		if b.last != nil {
			all.last = append(all.last, *b.last)
		}
		if b.next != nil {
			all.next = append(all.next, *b.next)
		}
		if b.last == nil && b.next != nil && b.next.Number.Epoch == 1 {
			all.allLater++
		}
	}
	slices.SortFunc(all.last, func(a, b cosign.Retained) int { return cmp.Compare(b.Tree.Size, a.Tree.Size) })
	slices.SortFunc(all.next, func(a, b cosign.Retained) int { return cmp.Compare(a.Tree.Size, b.Tree.Size) })
	return all
}

// around brackets the entry at index, in one round trip.
func (t *timeline) around(ctx context.Context, index uint64) brackets {
	return t.poll(ctx, t.askAround(index))
}

// aroundPatiently is around, but asks every witness, and waits until the replies will do or all have come.
// It also returns how long it waited once it had enough.
func (t *timeline) aroundPatiently(ctx context.Context, index uint64, willDo func(brackets) bool) (brackets, time.Duration) {
	// Questions outlive the wait, and a flood would leave a silent witness with one for each entry.
	wanted, done := context.WithCancel(ctx)
	defer done()
	members := t.chain.Current().Config.Witnesses.Members
	poll := cosigners.Ask(ctx, members, func(ctx context.Context, w trust.Cosigner) (bracket, error) {
		stored, _ := t.turns.LoadOrStore(w.Name, semaphore.NewWeighted(mostAsked))
		turns := stored.(*semaphore.Weighted)
		if err := turns.Acquire(wanted, 1); err != nil {
			return bracket{}, err
		}
		defer turns.Release(1)
		b, err := t.askAround(index)(ctx, w)
		if errors.Is(err, context.DeadlineExceeded) {
			t.hung.Store(w.Name, true)
		}
		return b, err
	})
	heard := func() brackets {
		b := t.merge(slices.Collect(maps.Values(poll.Replies)))
		for _, w := range members {
			_, replied := poll.Replies[w.Name]
			if _, hung := t.hung.Load(w.Name); !replied && (hung || poll.Errors[w.Name] != nil) {
				b.outstanding--
			}
		}
		return b
	}
	since := time.Now()
	poll.Wait(func() bool { return len(poll.Replies) >= t.enough() }, 0)
	if len(poll.Replies) >= t.enough() {
		since = time.Now()
	}
	poll.Wait(func() bool { return willDo(heard()) }, 0)
	return heard(), time.Since(since)
}

func (t *timeline) askAround(index uint64) func(context.Context, trust.Cosigner) (bracket, error) {
	return func(ctx context.Context, w trust.Cosigner) (bracket, error) {
		b := bracket{rounds: 1}
		var later []cosign.Retained
		var wg sync.WaitGroup
		wg.Go(func() {
			var err error
			later, err = t.retained(ctx, w, index+1, checkpoint.MaxSize, 2)
			b.cut = err != nil
		})
		earlier, err := t.retained(ctx, w, 0, index, 1)
		wg.Wait()
		if err != nil {
			return b, err
		}
		// A rival branch, or any that a witness before 0.7.0 shows, may hide later epochs' checkpoints of the same sizes.
		givenUp := func(sample []cosign.Retained) bool {
			return len(sample) > 0 && sample[0].Number.Epoch < t.chain.Current().Number && !t.inHead(sample[0])
		}
		if givenUp(earlier) || givenUp(later) {
			return t.bisect(ctx, w, 0, t.inHead, func(p cosign.Retained) bool { return p.Tree.Size <= index })
		}
		if len(later) > 0 && t.inHead(later[0]) {
			b.next = &later[0]
		}
		if len(earlier) > 0 && t.inHead(earlier[0]) {
			b.last = &earlier[0]
		}
		return b, nil
	}
}

// search bisects each witness's checkpoints for where holds stops being true.
func (t *timeline) search(ctx context.Context, holds func(cosign.Retained) bool) brackets {
	return t.poll(ctx, func(ctx context.Context, w trust.Cosigner) (bracket, error) {
		return t.bisect(ctx, w, 0, func(cosign.Retained) bool { return true }, holds)
	})
}

// bisect searches those of one witness's checkpoints, from size low on, that count.
func (t *timeline) bisect(ctx context.Context, w trust.Cosigner, low uint64, counts, holds func(cosign.Retained) bool) (b bracket, err error) {
	for high := uint64(checkpoint.MaxSize); b.rounds < maxRounds && low <= high; {
		sample, err := t.retained(ctx, w, low, high, fanOut)
		b.rounds++
		if err != nil {
			return b, err
		}
		checkpoints := slices.DeleteFunc(slices.Clone(sample), func(p cosign.Retained) bool { return !counts(p) })
		i := sort.Search(len(checkpoints), func(i int) bool { return !holds(checkpoints[i]) })
		if i > 0 {
			b.last, low = &checkpoints[i-1], checkpoints[i-1].Tree.Size+1
		}
		if i < len(checkpoints) {
			b.next, high = &checkpoints[i], checkpoints[i].Tree.Size-1
		}
		// A sample has both ends of its range, so nothing lies beyond them.
		atAnEnd := len(checkpoints) == len(sample) && (i == 0 || i == len(checkpoints))
		if len(sample) < fanOut || len(checkpoints) == 0 || atAnEnd {
			break
		}
	}
	return b, nil
}

// resolve turns a time into the index from which every later change is covered.
// It errs early, by as much as the witnesses have thinned their history.
func (t *timeline) resolve(ctx context.Context, since time.Time, size uint64) (from, until uint64, err error) {
	// A timestamp is cut to the second, so one of that same second may be later.
	before := func(p cosign.Retained) bool { return p.Time.Before(since.Truncate(time.Second)) }
	poll := cosigners.Ask(ctx, t.up(), func(ctx context.Context, w trust.Cosigner) (bracket, error) {
		return t.bisect(ctx, w, 0, t.inHead, before)
	})
	// All are heard, since the quickest may be those that were away at that time.
	poll.Wait(func() bool { return false }, 0)
	b := t.merge(slices.Collect(maps.Values(poll.Replies)))
	last, known := b.vouched(b.last)
	next, later := b.vouched(b.next)
	if replied := max(len(b.last), len(b.next)); replied < t.enough() {
		return 0, 0, fmt.Errorf("%s cannot be turned into an index: that takes the timestamps of %d witnesses, and %d replied; bring more online, or give \"from\"",
			since.Format(time.RFC3339), t.enough(), replied)
	}
	// Only witnesses that were there from the founding can show that the time precedes the log.
	// One that has a new disk looks like them, so it takes a credible number.
	if !known && b.allLater < t.credible() {
		return 0, 0, fmt.Errorf("%s cannot be turned into an index, since too few of the witnesses that replied were cosigning then: give \"from\"", since.Format(time.RFC3339))
	}
	from, until = 0, size
	if known {
		from = min(last.Tree.Size, size)
	}
	if later {
		until = min(next.Tree.Size, size)
	}
	return from, until, nil
}
