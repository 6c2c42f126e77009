package worker

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"maps"
	"net/http"
	"slices"
	"time"

	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/internal/base/sleep"
)

const (
	// A worker's work is done again elsewhere once it has been silent for quietTime while
	// others answer. It loses nothing by that. Only after deadTime is its session ended.
	quietTime = 2 * time.Second
	deadTime  = 10 * time.Second
	// cutTime is how long two workers are taken to be cut off from each other.
	cutTime = time.Minute
	// mostSessions is how often a worker may fail and come back in one replay.
	mostSessions = 4
)

// A node is a worker's session, as the coordinator sees it. The coordinator's mu guards it.
type node struct {
	*member
	cores int
	// inherited is as session.inherit returns it.
	inherited []byte
	// ctx ends with the session.
	ctx  context.Context
	drop context.CancelCauseFunc
	// spell ends when the node stops being usable.
	spell    context.Context
	endSpell func()
	heard    time.Time

	scans []*attempt
	// scanned counts the spans that it has. shards are those that it runs.
	scanned int
	shards  []*runner
	// One that was overtaken gets no span until restsUntil, and rests longer each time.
	rest       time.Duration
	restsUntil time.Time
}

func (n *node) usable() bool { return n != nil && n.spell != nil && n.spell.Err() == nil }

func (n *node) describe(spans int) string {
	if n == nil {
		return "is down"
	}
	text := fmt.Sprintf("scanned %.0f%%", 100*float64(n.scanned)/float64(spans))
	for _, r := range n.shards {
		text += fmt.Sprintf(", shard %d at %d%%", r.shard.number, 100*r.next/spans)
	}
	if !n.usable() {
		text += ", set aside"
	}
	return text
}

// A cut is two nodes of which the first could not fetch from the second.
type cut struct {
	ends  [2]*node
	until time.Time
}

// employ keeps a session open on one worker, for as long as the replay lasts.
func (c *coordinator) employ(m *member) {
	started := false
	for sessions := 0; sessions < mostSessions; {
		n, err := c.open(m)
		c.update(func() {
			if c.nodes[m.number] = n; n != nil {
				c.noteInherited(n)
			}
			if !started {
				c.starting--
			}
			delete(c.reopening, m)
		})
		if err == nil {
			sessions++
			c.attend(n, sessions < mostSessions)
		} else if !started && m.Cores > 0 && c.ctx.Err() == nil {
			c.pool.log.Printf("going on without it: %v", m.failure(err))
		}
		started = true
		if !sleep.For(c.ctx, beatEvery) {
			return
		}
	}
}

func (c *coordinator) open(m *member) (*node, error) {
	b := briefing{Plan: planOf(c.Plan), HasEarlier: c.Plan.Earlier != nil, HasBase: c.Base != nil, Spans: len(c.spans), Self: m.number, Sources: c.sources}
	if c.reused != nil {
		b.Inherits, b.ScanPlan = c.reused.id, &c.reused.plan
	}
	for _, other := range c.pool.members {
		b.Workers = append(b.Workers, other.Member)
	}
	ctx, cancel := context.WithTimeout(c.ctx, deadTime)
	defer cancel()
	answer, err := m.call(ctx, c.path+"open", encode(b))
	if err != nil {
		return nil, err
	}
	r := codec.NewReader(answer)
	n := &node{member: m, cores: max(1, int(r.Uint())), inherited: r.Rest(), heard: time.Now()}
	n.ctx, n.drop = context.WithCancelCause(c.ctx)
	return n, nil
}

// attend answers a node's calls and sends it the news, until it fails or the replay ends.
func (c *coordinator) attend(n *node, mayReopen bool) {
	server := &http.Server{Handler: c.supply, ReadHeaderTimeout: time.Hour, ErrorLog: log.New(io.Discard, "", 0)}
	defer server.Close()
	go func() { n.drop(server.Serve(callbackListener{n.ctx, n.base + c.path + "callback", n.dial})) }()
	n.drop(c.inform(n))
	c.update(func() {
		c.nodes[n.number] = nil
		if mayReopen {
			c.reopening[n.member] = true
		}
		if c.ctx.Err() == nil {
			c.pool.log.Printf("going on, on %d workers: %v", len(c.usable()), n.failure(context.Cause(n.ctx)))
		}
	})
	if c.ctx.Err() != nil && !c.leavesScans() {
		go func() { // to free its memory sooner than it would by itself
			ctx, cancel := context.WithTimeout(context.Background(), deadTime)
			defer cancel()
			_, _ = n.call(ctx, c.path+"close", nil)
		}()
	}
}

func (c *coordinator) usable() []*node {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return !n.usable() })
}

// reviewNodes decides which are usable, and reports whether work can be handed out.
func (c *coordinator) reviewNodes() bool {
	open := slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return n == nil || n.ctx.Err() != nil })
	if len(open) > 0 && c.firstOpened.IsZero() {
		c.firstOpened = time.Now()
	}
	if c.starting > 0 && (len(open) == 0 || time.Since(c.firstOpened) < stragglerPatience) {
		return false // or the first to answer would get every shard
	}
	if len(open) == 0 {
		// A pause here ends every session, though no worker has failed.
		if len(c.reopening) == 0 && !slices.ContainsFunc(c.nodes, func(n *node) bool { return n != nil }) {
			c.giveUp(errors.New("no worker is left"))
		}
		return false
	}
	// Silence counts against the latest answer, so that a pause here blames nobody.
	latest := slices.MaxFunc(open, func(a, b *node) int { return a.heard.Compare(b.heard) }).heard
	faults := map[*node]error{}
	for _, n := range open {
		if latest.Sub(n.heard) > quietTime {
			faults[n] = errQuiet
		}
	}
	c.blameCuts(faults)
	first := !slices.ContainsFunc(open, func(n *node) bool { return n.spell != nil })
	for _, n := range open {
		if fault := faults[n]; fault != nil && n.usable() {
			n.endSpell()
			c.pool.log.Printf("going on, on %d workers: %v", len(c.usable()), n.failure(fault))
		} else if fault == nil && !n.usable() {
			n.spell, n.endSpell = context.WithCancel(n.ctx)
			if !first {
				c.pool.log.Printf("the worker at %s is back", n.Addr)
			}
		}
	}
	if first {
		c.pool.log.Printf("replaying on %d workers, with %d shards", len(c.usable()), len(c.shards))
	}
	return true
}

var (
	errQuiet = errors.New("it has stopped answering")
	errCut   = errors.New("it and other workers cannot reach each other")
)

// blameCuts adds faults until the other nodes all reach each other. It takes the node
// with the most cuts first, so that one that is cut off costs only itself.
func (c *coordinator) blameCuts(faults map[*node]error) {
	faulty := func(k cut) bool {
		return slices.ContainsFunc(k.ends[:], func(n *node) bool { return faults[n] != nil || n.ctx.Err() != nil })
	}
	c.cuts = slices.DeleteFunc(c.cuts, func(k cut) bool { return faulty(k) || time.Now().After(k.until) })
	for left := slices.Clone(c.cuts); len(left) > 0; left = slices.DeleteFunc(left, faulty) {
		weights := map[*node]int{}
		for _, k := range left {
			weights[k.ends[0]] += 2
			weights[k.ends[1]] += 3 // in doubt, the one that did not answer
		}
		worst := slices.MaxFunc(slices.Collect(maps.Keys(weights)), func(a, b *node) int {
			return (weights[a]-weights[b])*maxWorkers + a.number - b.number
		})
		faults[worst] = errCut
	}
}
