package audit

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sort"
	"sync"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/cosigners"
	"meridian.example/cadastre/internal/witness/cosign"
	"meridian.example/cadastre/trust"
)

// A Calendar dates every entry of a head by the witnesses' clocks, with no network.
type Calendar []Stretch

// A Stretch is the entries from the End of the one before up to its own.
type Stretch struct {
	End uint64 `json:"end"`
	Period
}

// When returns the period in which the entry at index was logged.
func (c Calendar) When(index uint64) Period {
	i := sort.Search(len(c), func(i int) bool { return c[i].End > index })
	if i == len(c) {
		return Period{}
	}
	return c[i].Period
}

// Between returns the entries that may have been logged from one time to another.
// Either may be zero. It errs wide, by as much as the witnesses have thinned their history.
func (c Calendar) Between(since, until time.Time) (first, end uint64) {
	end = checkpoint.MaxSize
	var start uint64
	for _, s := range c {
		// A timestamp is cut to the second, so one of that same second may be later.
		if !s.Before.IsZero() && s.Before.Before(since.Truncate(time.Second)) {
			first = s.End
		}
		if !until.IsZero() && s.After.After(until) {
			end = min(end, start)
		}
		start = s.End
	}
	return first, end
}

// zoom is how much closer each further question looks at the end of the log.
const zoom = 8

// calendar asks each witness for a sample of its checkpoints, and then up to closeUps
// times for more of the newest, where an incident most likely is. Of a long log,
// seenBy has asked the first question already.
func (t *timeline) calendar(ctx context.Context, closeUps int, size uint64) Calendar {
	group := t.chain.Current().Config.Witnesses
	poll := cosigners.Ask(ctx, group.Members, func(ctx context.Context, w trust.Cosigner) (checkpoints []cosign.Retained, err error) {
		low := uint64(1)
		for asked := 0; ; asked++ {
			sample, err := t.retained(ctx, w, low, checkpoint.MaxSize, cosign.MaxRetained)
			if err != nil {
				return nil, err
			}
			if asked == closeUps || len(sample) < cosign.MaxRetained {
				return t.keepInHead(append(checkpoints, sample...)), nil
			}
			older := len(sample) - len(sample)/zoom
			checkpoints = append(checkpoints, sample[:older]...)
			low = sample[older].Tree.Size
		}
	})
	// A period's start takes a quorum's word. While writes are stopped, it is not worth a wait.
	wanted := min(group.Quorum, len(t.up()))
	if t.heard.Fenced {
		wanted = min(wanted, t.enough())
	}
	poll.Wait(func() bool { return len(poll.Replies) >= wanted }, cosigners.Grace)
	return newCalendar(slices.Collect(maps.Values(poll.Replies)), group, size)
}

// newCalendar dates size entries from each witness's checkpoints, oldest first.
func newCalendar(witnesses [][]cosign.Retained, group trust.Group, size uint64) (c Calendar) {
	ends := map[uint64]bool{size: true}
	for _, checkpoints := range witnesses {
		for _, p := range checkpoints {
			ends[min(p.Tree.Size, size)] = true
		}
	}
	for _, end := range slices.Sorted(maps.Keys(ends)) {
		b := brackets{group: group}
		for _, checkpoints := range witnesses {
			i := sort.Search(len(checkpoints), func(i int) bool { return checkpoints[i].Tree.Size >= end })
			// A liar's checkpoints may be in any order.
			if i > 0 && checkpoints[i-1].Tree.Size < end {
				b.last = append(b.last, checkpoints[i-1])
			}
			if i < len(checkpoints) {
				b.next = append(b.next, checkpoints[i])
			}
		}
		period := b.surePeriod()
		if n := len(c); n > 0 && c[n-1].Period == period {
			c = c[:n-1]
		}
		c = append(c, Stretch{end, period})
	}
	return c
}

// DateCauses adds what people ask first: whose the keys are, and when, by the witnesses,
// the chief root causes and roughly every other entry were logged. It is apart from
// Examine because a recovery need not wait for it.
func (r *Result) DateCauses(ctx context.Context) {
	if r.Replay == nil {
		return
	}
	// Three date the newest days of ten years to the minute. A recovery spares the round trips.
	closeUps := 3
	if r.heard.Fenced {
		closeUps = 0
	}
	var wg sync.WaitGroup
	wg.Go(func() { r.Findings.Calendar = r.timeline.calendar(ctx, closeUps, r.Head.Tree.Size()) })
	r.Findings.Trust = string(r.timeline.chain.Marshal())
	r.Findings.addPeople(r.timeline.chain, r.Replay.State, r.certified)
	r.Findings.addHarms(r.Replay, r.certified, latestRecoverySize(r.timeline.chain), r.Head.Tree.NewReader().Entry)
	const chief = 8
	roots, _ := r.Findings.RootCauses()
	dated := map[*Change]bool{}
	for _, c := range roots[:min(len(roots), chief)] {
		dated[c] = true
	}
	roots = slices.DeleteFunc(roots, r.Findings.Told)
	if len(roots) > 0 {
		inOrder := func(a, b *Change) int { return cmp.Compare(a.Index, b.Index) }
		dated[slices.MinFunc(roots, inOrder)], dated[slices.MaxFunc(roots, inOrder)] = true, true
	}
	for c := range dated {
		wg.Go(func() { c.When = r.timeline.around(ctx, c.Index).period() })
	}
	wg.Wait()
}
