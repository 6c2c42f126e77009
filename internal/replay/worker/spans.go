package worker

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"maps"
	"math/bits"
	"slices"
	"time"

	"meridian.example/cadastre/internal/archive/segment"
	"meridian.example/cadastre/internal/archive/stored"
	"meridian.example/cadastre/internal/codec"
	"meridian.example/cadastre/internal/merkle"
	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/internal/replay/worker/wire"
)

// A span is the entries, within one segment, that a worker scans at one call.
type span struct {
	number     int
	first, end uint64
	// owners are the workers, by number, on whose disks it may be.
	owners []int

	// Each of these is set before the channel above it is closed.
	scanned  chan struct{}
	ordered  []kept
	names    kept
	followed chan struct{}
	effects  kept
	applied  chan struct{}
	skips    []kept

	// The coordinator's mu guards the rest.
	step
	started  bool
	attempts []*attempt
	// holders have its batches. checked is nil until the first has, and then spares a later scan work.
	holders []*node
	checked *stage.Checked
}

// An attempt is one node's scan of a span.
type attempt struct {
	span   *span
	node   *node
	cancel func()
	began  time.Time
	parts  int
	// turns is how many chunks one core scans, one after another, before it is done.
	turns float64
}

func (s *span) chunks() int { return int((s.end - s.first + stage.ChunkSize - 1) / stage.ChunkSize) }

func floorPowerOfTwo(n, most int) int { return 1 << (bits.Len(uint(min(max(n, 1), most))) - 1) }

// cutSpans makes them as long as leaves each worker several. A shard gets each word
// once a span, so longer ones send less.
func (c *coordinator) cutSpans() {
	const leastEach = 6
	chunks := int(c.Plan.Size / stage.ChunkSize)
	c.spanSize = uint64(floorPowerOfTwo(chunks/leastEach/len(c.nodes), segment.Chunks)) * stage.ChunkSize
	for first := uint64(0); first < c.Plan.Size; first += c.spanSize {
		s := &span{
			number: len(c.spans), first: first, end: min(c.Plan.Size, first+c.spanSize), skips: make([]kept, c.Plan.Shards),
			scanned: make(chan struct{}), followed: make(chan struct{}), applied: make(chan struct{}),
		}
		for _, src := range c.sources {
			for _, d := range src.Disks {
				if c.pool.holds(d, first) {
					s.owners = append(s.owners, d.Worker)
				}
			}
		}
		c.spans = append(c.spans, s)
	}
	c.freshCount = len(c.spans)
}

// assignSpans gives out one span at a time to each node that has room.
func (c *coordinator) assignSpans() {
	nodes := c.usable()
	cores := 0
	for _, n := range nodes {
		cores += n.cores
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

// wantedAgain returns the spans whose batches are lost and needed, or whose scans are all overdue.
func (c *coordinator) wantedAgain() (wanted []*span) {
	const mostAttempts = 3
	lateness := 2.5
	if c.freshCount == 0 {
		lateness = 1.6 // cores are idle anyway
	}
	timely := func(a *attempt) bool {
		allowed := 100*time.Millisecond + time.Duration(lateness*a.turns*float64(c.chunkTime))
		return c.chunkTime == 0 || time.Since(a.began) < allowed
	}
	for _, s := range c.spans[c.firstNeeded():] {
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
	parts := 0
	for _, a := range n.scans {
		parts += a.parts
	}
	// The spare half keeps its cores busy while results and orders travel.
	if len(n.scans) >= 2 && 2*parts >= 3*n.cores || time.Now().Before(n.restsUntil) {
		return nil
	}
	if c.borrowedFrom([]int{n.number}) > 2*mostBorrowed {
		return nil // its link is full of stored chunks, and its batches would wait behind them
	}
	for i, s := range *again {
		if !slices.ContainsFunc(s.attempts, func(a *attempt) bool { return a.node == n }) && !slices.Contains(s.holders, n) {
			*again = slices.Delete(*again, i, i+1)
			return s
		}
	}
	return c.chooseFresh(n, parts)
}

// chooseFresh prefers a span on n's own disk, unless the holdings would then wait
// long for an earlier one, whose owner is slow.
func (c *coordinator) chooseFresh(n *node, parts int) *span {
	for c.fresh < len(c.spans) && c.spans[c.fresh].started {
		c.fresh++
	}
	if c.fresh == len(c.spans) || c.holdingsHaveEnough() {
		return nil
	}
	oldest := c.spans[c.fresh]
	own := slices.IndexFunc(c.spans[c.fresh:], func(s *span) bool {
		return !s.started && (slices.Contains(s.owners, n.number) || !slices.ContainsFunc(s.owners, c.works))
	})
	farAhead := own > 3*len(c.nodes)*int(segment.Size/c.spanSize)
	switch {
	case own >= 0 && (!farAhead || c.borrowedFrom(oldest.owners) >= mostBorrowed):
		return c.spans[c.fresh+own]
	case own < 0 && parts >= n.cores:
		return nil // its owner may be free sooner
	case c.borrowedFrom(oldest.owners) >= mostLent*len(oldest.owners) && len(oldest.owners) > 0:
		return nil
	}
	return oldest
}

// holdingsHaveEnough reports whether they have so many spans in hand that scanning
// more would only fill this machine's memory, and take cores from the shards.
func (c *coordinator) holdingsHaveEnough() bool {
	const least = 24
	next := int(c.followed.Load())
	end := next + max(least, 2*len(c.nodes))
	return end <= len(c.spans) && !slices.ContainsFunc(c.spans[next:end], func(s *span) bool { return s.checked == nil })
}

// mostBorrowed is how many spans of a disk others scan at once while they have their own,
// and mostLent how many in any case. That fills 10 Gbit/s, and more only wait until they time out.
const mostBorrowed, mostLent = 4, 16

func (c *coordinator) works(worker int) bool {
	n := c.nodes[worker]
	return n.usable() && !time.Now().Before(n.restsUntil)
}

func (c *coordinator) borrowedFrom(owners []int) (count int) {
	for _, n := range c.usable() {
		for _, a := range n.scans {
			if slices.Equal(a.span.owners, owners) && !slices.Contains(owners, n.number) {
				count++
			}
		}
	}
	return count
}

func (c *coordinator) startScan(n *node, s *span, cores int) {
	order := scanOrder{Span: s.number, First: s.first, End: s.end, Sources: c.sourcesFor(s), Checked: c.Checked}
	// A longer part sums each key's term less often. Short ones at both ends of the log let
	// the holdings start early and the workers finish together, and others wait for a repeat.
	const longestPart, repeatedPart = 8, 2
	each := int(c.spanSize / stage.ChunkSize)
	part := min(2+(len(c.spans)-c.freshCount)*each/cores, c.freshCount*each/cores/2)
	if s.started {
		part = min(repeatedPart, each/n.cores)
	} else {
		s.started = true
		c.freshCount--
	}
	part = floorPowerOfTwo(part, min(longestPart, each))
	order.Part = uint64(part)
	order.Again = s.checked != nil
	if order.Again && s.checked.Size > 0 {
		order.Checked = *s.checked
	}
	order.Checked.Bad = order.Checked.Within(s.first, s.end)

	ctx, cancel := context.WithCancel(n.ctx)
	a := &attempt{span: s, node: n, cancel: cancel, began: time.Now(), parts: (s.chunks() + part - 1) / part}
	s.attempts, n.scans = append(s.attempts, a), append(n.scans, a)
	for _, other := range n.scans {
		a.turns += float64(other.span.chunks()) / float64(n.cores)
	}
	a.turns = max(a.turns, float64(part))
	c.running.Go(func() {
		defer cancel()
		order.Hashes = c.hashesOf(s)
		err := c.scan(ctx, a, order)
		if err != nil && ctx.Err() == nil {
			c.blame(n, err)
		}
		c.update(func() { a.end() })
	})
}

func (a *attempt) end() {
	same := func(other *attempt) bool { return other == a }
	a.span.attempts, a.node.scans = slices.DeleteFunc(a.span.attempts, same), slices.DeleteFunc(a.node.scans, same)
}

// blame acts on a call to n that failed.
func (c *coordinator) blame(n *node, err error) {
	if statusOf(err) == statusTooLarge {
		c.giveUp(err)
		return
	}
	n.drop(err)
}

func (c *coordinator) hashesOf(s *span) map[uint64]merkle.Hash {
	hashes := map[uint64]merkle.Hash{}
	for n := s.first / stage.ChunkSize; n < s.end/stage.ChunkSize; n++ {
		if hash, known := c.log.ChunkHash(n); known {
			hashes[n] = hash
		}
	}
	return hashes
}

func (c *coordinator) scan(ctx context.Context, a *attempt, order scanOrder) error {
	b, err := a.node.call(ctx, c.path+"scan", order, nil)
	if err != nil {
		return err
	}
	c.traffic.ordered.Add(uint64(len(b)))
	r := codec.NewReader(b)
	var report scanReport
	if err := decode(bytes.NewReader(r.Bytes()), &report); err != nil {
		return err
	}
	s := a.span
	var ordered [][]byte
	checked := &stage.Checked{Size: s.end}
	for first := s.first; first < s.end && !order.Again; first += stage.ChunkSize {
		ordered = append(ordered, r.Bytes())
		checked.Bad = append(checked.Bad, wire.BadIn(ordered[len(ordered)-1], first)...)
	}
	var names []byte
	if !order.Again {
		names = r.Bytes()
	}
	if err := r.Finish(); err != nil {
		return err
	}
	const mostRemembered = 1 << 12
	if len(checked.Bad) > mostRemembered {
		checked = &stage.Checked{}
	}
	c.noting.RLock()
	defer c.noting.RUnlock()
	maps.DeleteFunc(report.Found, func(n uint64, _ stored.Found) bool { return !c.supply.note(n, nil) })
	var first bool
	c.update(func() { first = c.accept(a, checked) })
	if first {
		c.publish(s, ordered, names)
	}
	for n, found := range report.Found {
		c.log.TookElsewhere(n, found)
	}
	return nil
}

// accept notes a finished scan, and reports whether it is the span's first.
func (c *coordinator) accept(a *attempt, checked *stage.Checked) (first bool) {
	s, n := a.span, a.node
	first = s.checked == nil
	if first {
		s.checked = checked
		const weight = 8
		took := time.Duration(float64(time.Since(a.began)) / a.turns)
		c.chunkTime = (cmp.Or(c.chunkTime, took)*(weight-1) + took) / weight
	}
	a.end()
	s.holders = append(s.holders, n)
	n.scanned++
	if !n.usable() {
		return first
	}
	for _, other := range s.attempts {
		other.cancel()
		if slow := other.node; other.began.Before(a.began) && time.Now().After(slow.restsUntil) {
			slow.rest = min(max(2*slow.rest, 250*time.Millisecond), deadTime)
			slow.restsUntil = time.Now().Add(slow.rest)
		}
	}
	return first
}

// publish gives a span's ordered entries to the holdings.
func (c *coordinator) publish(s *span, ordered [][]byte, names []byte) {
	errs := make([]error, len(ordered)+1)
	s.ordered = make([]kept, len(ordered))
	for i, b := range ordered {
		s.ordered[i], errs[i] = c.keeper.keep(b)
	}
	s.names, errs[len(ordered)] = c.keeper.keep(names)
	if err := errors.Join(errs...); err != nil {
		c.fail(err)
		return
	}
	close(s.scanned)
}
