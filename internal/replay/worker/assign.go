package worker

import (
	"cmp"
	"slices"
	"time"

	"meridian.example/cadastre/internal/archive/segment"
)

// mostBorrowed is how many spans of a disk others scan at once while they have their own,
// and mostLent how many in any case. That fills 10 Gbit/s, and more only wait until they time out.
const mostBorrowed, mostLent = 4, 16

// A home is the workers, by number, on whose disks some spans may be. There may be none.
type home struct {
	owners []int
	// fresh counts those spans that have not been handed out.
	fresh int
	// lent counts the scans of those spans by other nodes, while spans are being given out.
	lent int
}

func (h *home) includes(n *node) bool { return slices.Contains(h.owners, n.number) }

// lendsUnder reports whether each owner has fewer than so many spans on loan. Other sources pace their readers themselves.
func (h *home) lendsUnder(each int) bool { return len(h.owners) == 0 || h.lent < each*len(h.owners) }

// homeOf returns that of the entry at index.
func (c *coordinator) homeOf(index uint64) *home {
	var owners []int
	for _, src := range c.sources {
		for _, d := range src.Disks {
			if c.pool.holds(d, index) {
				owners = append(owners, d.Worker)
			}
		}
	}
	slices.Sort(owners)
	owners = slices.Compact(owners)
	if i := slices.IndexFunc(c.homes, func(h *home) bool { return slices.Equal(h.owners, owners) }); i >= 0 {
		return c.homes[i]
	}
	c.homes = append(c.homes, &home{owners: owners})
	return c.homes[len(c.homes)-1]
}

// assignSpans gives out one span at a time to each node that has room, the idlest first.
func (c *coordinator) assignSpans() {
	nodes := c.usable()
	slices.SortStableFunc(nodes, func(a, b *node) int { return a.parts()*b.cores - b.parts()*a.cores })
	for _, h := range c.homes {
		h.lent = 0
	}
	cores := 0
	for _, n := range nodes {
		cores += n.cores
		for _, a := range n.scans {
			if a.borrowed {
				a.span.home.lent++
			}
		}
	}
	again := c.wantedAgain()
	for len(nodes) > 0 {
		nodes = slices.DeleteFunc(nodes, func(n *node) bool {
			s := c.choose(n, &again)
			if s != nil {
				c.startScan(n, s, cores)
			}
			return s == nil
		})
	}
}

// parts counts those of the spans that n is scanning.
func (n *node) parts() (count int) {
	for _, a := range n.scans {
		count += a.parts
	}
	return count
}

func (c *coordinator) chunkTimeOf(a *attempt) *time.Duration {
	if a.borrowed {
		return &c.borrowedChunkTime
	}
	return &c.ownChunkTime
}

// wantedAgain returns the spans whose batches are lost, or whose scans are all overdue.
func (c *coordinator) wantedAgain() (wanted []*span) {
	const mostAttempts = 3
	lateness := 2.5
	if c.freshCount == 0 {
		lateness = 1.6 // cores are idle anyway
	}
	timely := func(a *attempt) bool {
		// Until one of its kind has finished, the other kind gives only a rough guess.
		const roughly = 4
		usual := cmp.Or(*c.chunkTimeOf(a), roughly*max(c.ownChunkTime, c.borrowedChunkTime))
		return usual == 0 || time.Since(a.began) < 100*time.Millisecond+time.Duration(lateness*a.turns*float64(usual))
	}
	for _, s := range c.spans {
		if !s.started || slices.ContainsFunc(s.holders, (*node).usable) {
			continue
		}
		live := slices.DeleteFunc(slices.Clone(s.attempts), func(a *attempt) bool { return !a.node.usable() })
		if len(live) < mostAttempts && !slices.ContainsFunc(live, timely) {
			wanted = append(wanted, s)
		}
	}
	return wanted
}

// choose returns the span that n should scan now, or nil.
func (c *coordinator) choose(n *node, again *[]*span) *span {
	// The spare half keeps its cores busy while results and orders travel.
	if len(n.scans) >= 2 && 2*n.parts() >= 3*n.cores || time.Now().Before(n.restsUntil) {
		return nil
	}
	for i, s := range *again {
		tried := slices.ContainsFunc(s.attempts, func(a *attempt) bool { return a.node == n }) || slices.Contains(s.holders, n)
		if !tried && (s.home.includes(n) || s.home.lendsUnder(c.mostRepeats(s))) {
			*again = slices.Delete(*again, i, i+1)
			return s
		}
	}
	if slices.ContainsFunc(c.homes, func(h *home) bool { return h.includes(n) && !h.lendsUnder(2*mostBorrowed) }) {
		return nil // its link is full of stored chunks, and its batches would wait behind them
	}
	return c.chooseFresh(n)
}

// mostRepeats is the limit on lending for another scan of s.
func (c *coordinator) mostRepeats(s *span) int {
	// An owner that is late may have a slow link, which a stored span loads five times as much
	// as its batches do. So one span is tried elsewhere, and the owner rests if that is quicker.
	if slices.ContainsFunc(s.attempts, func(a *attempt) bool { return !a.borrowed && c.works(a.node.number) }) {
		return 1
	}
	return 2 * mostLent // or stuck scans could keep out their own repeats
}

// chooseFresh prefers a span on n's own disk, unless the holdings would then wait
// long for an earlier one, whose owner is slow.
func (c *coordinator) chooseFresh(n *node) *span {
	for c.fresh < len(c.spans) && c.spans[c.fresh].started {
		c.fresh++
	}
	if c.fresh == len(c.spans) || c.holdingsHaveEnough() {
		return nil
	}
	left := c.spans[c.fresh:]
	own := slices.IndexFunc(left, func(s *span) bool {
		orphaned := !slices.ContainsFunc(s.home.owners, c.works) && s.home.lendsUnder(mostLent)
		return !s.started && (s.home.includes(n) || orphaned)
	})
	if own >= 0 {
		farAhead := own > 3*len(c.nodes)*int(segment.Size/c.spanSize)
		if farAhead && left[0].home.lendsUnder(mostBorrowed) {
			return left[0]
		}
		return left[own]
	}
	if n.parts() >= n.cores {
		return nil // an owner may be free sooner
	}
	// An owner is done with its last few before they could be sent.
	const leftEach = 3
	spare := func(s *span) bool { return !s.started && s.home.lendsUnder(min(mostLent, s.home.fresh/leftEach)) }
	if i := slices.IndexFunc(left, spare); i >= 0 {
		return left[i]
	}
	return nil
}

// holdingsHaveEnough reports whether they have so many spans in hand that scanning
// more would only fill this machine's memory, and take cores from the shards.
func (c *coordinator) holdingsHaveEnough() bool {
	const least = 24
	next := int(c.followed.Load())
	end := next + max(least, 2*len(c.nodes))
	return end <= len(c.spans) && !slices.ContainsFunc(c.spans[next:end], func(s *span) bool { return s.checked == nil })
}

func (c *coordinator) works(worker int) bool {
	n := c.nodes[worker]
	return n.usable() && !time.Now().Before(n.restsUntil)
}
