package delivery

import (
	"context"
	"errors"
	"io"
	"time"

	"meridian.example/cadastre/internal/node/peer"
)

// A cargo is bytes that go to replicas in pieces.
type cargo struct {
	// what names it in the log. With none, only a failure is logged.
	what     string
	snapshot string
	write    func(io.Writer) error
	// isGuess says that it is not worth sending to one replica that has missed some of it.
	isGuess bool
}

// A gathering has the replicas that lack the same bytes get them together, so that those cross the sender's link once.
// The lock of the lanes guards it.
type gathering struct {
	// load returns the cargo for some replicas.
	load  func([]peer.Member) cargo
	grace time.Duration
	// heard has the lanes that have joined it, or will not.
	heard map[*lane]bool
	// joined are told what they missed, once they are no longer needed to pass pieces on.
	joined   []*lane
	released map[peer.Member]chan missed
	// cargo is set once it has set out.
	cargo *cargo
}

func newGathering(grace time.Duration, load func([]peer.Member) cargo) *gathering {
	return &gathering{load: load, grace: grace, heard: map[*lane]bool{}, released: map[peer.Member]chan missed{}}
}

// always is the load of a gathering whose cargo does not depend on who joins.
func always(c cargo) func([]peer.Member) cargo { return func([]peer.Member) cargo { return c } }

// pass lets a gathering set out without l.
func (s *Sender) pass(g *gathering, l *lane) { s.lanes.change(func() { g.heard[l] = true }) }

// join gives l a gathering's cargo: with the others, or by itself if it is slow or comes too late.
func (s *Sender) join(ctx context.Context, g *gathering, l *lane) error {
	released, isAlone, isFirst := make(chan missed, 1), false, false
	s.lanes.change(func() {
		g.heard[l], isAlone, isFirst = true, l.isSlow || g.cargo != nil, len(g.joined) == 0
		if !isAlone {
			g.joined, g.released[l.Member] = append(g.joined, l), released
		}
	})
	if isAlone {
		if own := g.load([]peer.Member{l.Member}); !own.isGuess {
			return s.sendAlone(ctx, l, own, 0)
		}
		return nil
	}
	if isFirst {
		s.spreads.Go(func() { s.setOut(ctx, g) })
	}
	m := <-released
	switch {
	case m.why == nil || ctx.Err() != nil:
		return ctx.Err()
	case g.cargo.isGuess || m.isFinal || errors.Is(m.why, errStalled):
		return s.noteFailure(ctx, l, *g.cargo, m.why)
	}
	s.log.Printf("the others go on without the replica at %s, which gets the rest by itself: %v", l.Addr, m.why)
	return s.sendAlone(ctx, l, *g.cargo, m.first)
}

// setOut spreads a gathering's cargo, once enough of the replicas have said whether they lack it.
func (s *Sender) setOut(ctx context.Context, g *gathering) {
	s.lanes.await(func(l *lane) bool { return g.heard[l] }, g.grace)
	var to []peer.Member
	lanes := map[peer.Member]*lane{}
	s.lanes.change(func() {
		for _, l := range g.joined {
			to, lanes[l.Member] = append(to, l.Member), l
		}
		g.cargo = new(g.load(to))
	})
	arrived := s.spread(ctx, to, *g.cargo, 0, func(m peer.Member, left missed) {
		s.lanes.change(func() { lanes[m].isSlow = lanes[m].isSlow || errors.Is(left.why, errLeftBehind) })
		g.released[m] <- left
	})
	switch what := g.cargo.what; {
	case what == "" || len(arrived) == 0:
	case len(arrived) == len(to):
		s.log.Printf("sent %s to the waiting replicas", what)
	default:
		s.log.Printf("sent %s to %d of the waiting replicas", what, len(arrived))
	}
	for _, m := range arrived {
		g.released[m] <- missed{}
	}
}

// sendAlone gives l a cargo from the piece first on.
func (s *Sender) sendAlone(ctx context.Context, l *lane, c cargo, first int) (err error) {
	s.spread(ctx, []peer.Member{l.Member}, c, first, func(_ peer.Member, m missed) { err = s.noteFailure(ctx, l, c, m.why) })
	if err == nil && c.what != "" {
		s.log.Printf("the replica at %s has %s now", l.Addr, c.what)
	}
	return err
}

func (s *Sender) noteFailure(ctx context.Context, l *lane, c cargo, err error) error {
	if s.noteStall(l, err); ctx.Err() == nil && c.what != "" {
		s.log.Printf("sending %s failed for the replica at %s, which will get what it lacks later: %v", c.what, l.Addr, err)
	}
	return err
}
