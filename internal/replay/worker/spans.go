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

	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/internal/replay/worker/wire"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/store/archive/stored"
)

// A span is the entries, within one segment, that a worker scans at one call.
type span struct {
	number     int
	first, end uint64
	home       *home
	heavy      bool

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
	// borrowed says that the span is on no disk of the node's.
	borrowed bool
	// turns is how many chunks one core scans, one after another, before it is done.
	turns float64
}

func (s *span) chunks() int { return int((s.end-1)/stage.ChunkSize-s.first/stage.ChunkSize) + 1 }

func floorPowerOfTwo(n, most int) int { return 1 << (bits.Len(uint(min(max(n, 1), most))) - 1) }

// cutSpans makes them as long as leaves each worker several. A shard gets each word
// once a span, so longer ones send less.
func (c *coordinator) cutSpans() {
	const leastEach = 6
	chunks := int((c.Plan.Size - c.First) / stage.ChunkSize)
	c.spanSize = uint64(floorPowerOfTwo(chunks/leastEach/len(c.nodes), segment.Chunks)) * stage.ChunkSize
	heavy := c.pool.heavySegments()
	for first, end := range stage.Cut(c.First, c.Plan.Size, c.spanSize) {
		if !heavy[first/segment.Size] {
			c.addSpan(first, end)
			continue
		}
		for first, end := range stage.Cut(first, end, stage.ChunkSize) {
			c.addSpan(first, end).heavy = true
		}
	}
	c.freshCount = len(c.spans)
	c.borrowTime = firstBorrowTime * time.Duration(c.spanSize) / segment.Size
}

func (c *coordinator) addSpan(first, end uint64) *span {
	s := &span{
		number: len(c.spans), first: first, end: end, home: c.homeOf(first), skips: make([]kept, c.Plan.Shards),
		scanned: make(chan struct{}), followed: make(chan struct{}), applied: make(chan struct{}),
	}
	s.home.fresh, c.spans = append(s.home.fresh, s), append(c.spans, s)
	return s
}

// turnsEach is how many usual chunks each of its own may be worth.
func (s *span) turnsEach() int {
	if s.heavy {
		return heavyTurns
	}
	return 1
}

func (c *coordinator) startScan(n *node, s *span, cores int) {
	order := scanOrder{Span: s.number, First: s.first, End: s.end, Sources: c.sourcesFor(s), Checked: c.Checked, Fingerprint: c.log.KeepsFingerprints()}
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
		s.home.fresh = slices.DeleteFunc(s.home.fresh, func(other *span) bool { return other == s })
	}
	borrowed := !s.home.includes(n)
	if borrowed { // others wait for its turn at the disk
		part = min(part, longestPart/2)
		s.home.lent++
	}
	// The shards wait for each span in turn, so half of a worker's cores share one.
	part = floorPowerOfTwo(min(part, max(2*each/n.cores, longestPart/2)), min(longestPart, each))
	order.Part = uint64(part)
	order.Again = s.checked != nil
	if order.Again && s.checked.Size > 0 {
		order.Checked = *s.checked
	}
	order.Checked.Bad = order.Checked.Within(s.first, s.end)

	ctx, cancel := context.WithCancel(n.ctx)
	a := &attempt{span: s, node: n, cancel: cancel, began: time.Now(), parts: (s.chunks() + part - 1) / part, borrowed: borrowed}
	s.attempts, n.scans = append(s.attempts, a), append(n.scans, a)
	for _, other := range n.scans {
		a.turns += float64(other.span.chunks()*other.span.turnsEach()) / float64(n.cores)
	}
	a.turns = max(a.turns, float64(max(part, s.turnsEach())))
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
	b, err := a.node.call(ctx, c.path+"scan", encode(order))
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
	var names []byte
	if !order.Again {
		for first := range stage.Cut(s.first, s.end, stage.ChunkSize) {
			ordered = append(ordered, r.Bytes())
			checked.Bad = append(checked.Bad, wire.BadIn(ordered[len(ordered)-1], first)...)
		}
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
		c.log.TookElsewhere(c.ctx, n, found)
		if order.Fingerprint {
			c.pool.fingerprinted.Store(n*stage.ChunkSize, a.node.member)
		}
	}
	return nil
}

// accept notes a finished scan, and reports whether it is the span's first.
func (c *coordinator) accept(a *attempt, checked *stage.Checked) (first bool) {
	s, n := a.span, a.node
	n.heard = time.Now()
	first = s.checked == nil
	if first {
		s.checked = checked
	}
	if first && !s.heavy { // whose turns are only a guess
		const weight = 8
		took := time.Duration(float64(time.Since(a.began)) / a.turns)
		usual := c.chunkTimeOf(a)
		*usual = (cmp.Or(*usual, took)*(weight-1) + took) / weight
		if a.borrowed {
			c.borrowTime += (time.Since(a.began) - c.borrowTime) / weight
		}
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
