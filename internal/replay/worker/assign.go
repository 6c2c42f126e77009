package worker

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// To borrow a span is to scan it from another worker's disk. Its stored bytes are five times
// its batches, and one pair of machines moves them in several times what the owner takes to
// scan it. So workers borrow only what its owners would not reach sooner.
const (
	// mostLent is how many spans of a disk others scan at once. That fills 10 Gbit/s.
	mostLent = 16
	// firstBorrowTime is how long a borrowed segment is taken to need, until one has been timed.
	firstBorrowTime = 3 * time.Second
)

// A home is the workers, by number, on whose disks some spans may be. There may be none.
type home struct {
	owners []int
	// fresh are those spans that have not been handed out, in order.
	fresh []*span
	// lent counts the scans of those spans by other nodes, while spans are being given out.
	lent int
}

func (h *home) includes(n *node) bool { return slices.Contains(h.owners, n.number) }

// canLend reports whether another scan may read from the owners. Other sources pace their readers themselves.
func (h *home) canLend(each int) bool { return len(h.owners) == 0 || h.lent < each*len(h.owners) }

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

// mostAttempts is how many nodes may scan one span at once.
const mostAttempts = 3

// wantedAgain returns the spans whose batches are lost, or whose scans are all overdue.
func (c *coordinator) wantedAgain() (wanted []*span) {
	timely := func(a *attempt) bool {
		lateness := 2.5
		if c.freshCount == 0 || int64(a.span.number) <= c.followed.Load() {
			lateness = 1.6 // cores are idle anyway, or the shards soon will be
		}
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
	if time.Now().Before(n.restsUntil) {
		return nil
	}
	// The spare half keeps its cores busy while results and orders travel.
	full := len(n.scans) >= 2 && 2*n.parts() >= 3*n.cores
	// Every shard waits for a late span, so one of its few owners takes it even then.
	mayTake := func(s *span) bool {
		return (!full || s.home.includes(n) && len(s.home.owners) <= mostAttempts && n.parts() < 2*n.cores) && c.mayRepeat(n, s)
	}
	if i := slices.IndexFunc(*again, mayTake); i >= 0 {
		s := (*again)[i]
		*again = slices.Delete(*again, i, i+1)
		return s
	}
	if full {
		return nil
	}
	// Spans that no owner is at work on are as urgent as its own.
	own := c.earliest(func(h *home) int {
		if h.includes(n) || !slices.ContainsFunc(h.owners, c.works) && h.canLend(mostLent) {
			return 0
		}
		return len(h.fresh)
	})
	// Shards cannot move, so a node whose shards fall behind leaves what it can of the scan to others.
	if len(n.scans) > 0 && (own == nil || len(own.home.owners) > 1) && slices.ContainsFunc(n.shards, c.trails) {
		return nil
	}
	if own != nil || n.parts() >= n.cores {
		return own
	}
	if lent := c.earliestLentBy(n); lent != nil { // a race costs it nothing now
		return lent
	}
	return c.earliest(func(h *home) int {
		if h.canLend(mostLent) {
			return c.ownersReach(h)
		}
		return len(h.fresh)
	})
}

// earliest returns the first span that is fresh, passing over so many of each home's.
func (c *coordinator) earliest(passOver func(*home) int) (first *span) {
	for _, h := range c.homes {
		if n := passOver(h); n < len(h.fresh) && (first == nil || h.fresh[n].number < first.number) {
			first = h.fresh[n]
		}
	}
	return first
}

// earliestLentBy returns the first span on n's disks that only a borrower is scanning, or nil.
func (c *coordinator) earliestLentBy(n *node) (first *span) {
	for _, other := range c.nodes {
		if other == nil {
			continue
		}
		for _, a := range other.scans {
			s := a.span
			if a.borrowed && len(s.attempts) == 1 && len(s.holders) == 0 && s.home.includes(n) && (first == nil || s.number < first.number) {
				first = s
			}
		}
	}
	return first
}

// ownersReach is how many of h's spans its owners will scan, at their pace so far, in the time that it takes to borrow one.
func (c *coordinator) ownersReach(h *home) int {
	scanned := 0
	for _, owner := range h.owners {
		if c.works(owner) {
			scanned += c.nodes[owner].scanned
		}
	}
	return int(math.Ceil(float64(scanned) * float64(c.borrowTime) / float64(time.Since(c.began))))
}

func (c *coordinator) mayRepeat(n *node, s *span) bool {
	if slices.Contains(s.holders, n) || slices.ContainsFunc(s.attempts, func(a *attempt) bool { return a.node == n }) {
		return false
	}
	mayWin := func(a *attempt) bool { return c.works(a.node.number) && time.Since(a.began) < c.borrowTime*2/3 }
	// The limit is higher, or stuck scans could keep out their own repeats.
	return s.home.includes(n) || s.home.canLend(2*mostLent) && !slices.ContainsFunc(s.attempts, mayWin)
}

func (c *coordinator) works(worker int) bool {
	n := c.nodes[worker]
	return n.usable() && !time.Now().Before(n.restsUntil)
}
