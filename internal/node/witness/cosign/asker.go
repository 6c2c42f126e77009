package cosign

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/base/retry"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/node/witness/cosign/tally"
	"meridian.example/cadastre/internal/node/witness/gate"
	"meridian.example/cadastre/trust"
)

const (
	firstRetry = 25 * time.Millisecond
	lastRetry  = 400 * time.Millisecond
	// An honest witness needs at most five calls: one to be told of the epoch,
	// then a size and a proof for each of its own disk and its floor.
	maxCalls = 6
	// A cosigner that says "fenced" is asked for the order this often at most.
	fenceCheckEvery = 5 * time.Second
)

var errAhead = errors.New("it claims a checkpoint beyond ours")

// A lane is a run of calls to one cosigner, one at a time. A witness that votes has two,
// so that a vote which is still on its way does not hold up the escrowed note.
type lane int

const (
	voting lane = iota
	cosigning
	lanes
)

// An asker keeps one cosigner up to date.
type asker struct {
	collector *Collector
	to        trust.Cosigner
	index     int
	mirror    bool

	size uint64 // where a witness that does not vote last said it was

	mu           sync.Mutex
	whereabouts  *tally.Whereabouts // of a witness that votes
	term         uint64             // that requests name, or 0
	fenceChecked time.Time
}

func (c *Collector) newAsker(to trust.Cosigner, index int, mirror bool) *asker {
	guess := c.epoch.Record.Head.Size
	if c.escrow != nil {
		guess = c.escrow.Size
	}
	a := &asker{collector: c, to: to, index: index, mirror: mirror, whereabouts: tally.NewWhereabouts(guess, gate.MaxProofs)}
	if !to.Stock { // those know of no terms
		a.term = c.options.Term
	}
	return a
}

// votes is false in an epoch that does not escrow, where every witness is asked as a stock one is.
func (a *asker) votes() bool { return a.collector.epoch.Escrows() && !a.mirror && !a.to.Stock }

func (a *asker) lanes() []lane {
	if a.votes() {
		return []lane{voting, cosigning}
	}
	return []lane{cosigning}
}

func (a *asker) run(ctx context.Context, l lane) {
	pauses := retry.Doubling(firstRetry, lastRetry)
	for ctx.Err() == nil {
		r := a.collector.current()
		if l == cosigning && !a.mirror {
			a.finishEarlier(ctx, r)
		}
		var again <-chan time.Time
		switch {
		case r.Signed == nil: // there has been no round yet
		case !a.awaitTurn(ctx, r, l):
		case a.try(ctx, r, l):
			pauses.Reset()
		case r.delivered():
			again = time.After(2 * time.Second) // nobody is waiting for it
		default:
			again = time.After(pauses.Next())
		}
		select {
		case <-r.superseded:
		case <-again:
		case <-ctx.Done():
		}
	}
}

// awaitTurn reports whether the lane has something to ask for in r, once it may.
func (a *asker) awaitTurn(ctx context.Context, r *Round, l lane) bool {
	switch {
	case !a.awaitReady(ctx, r, l):
		return false
	case a.mirror: // at once, since the votes may wait for its copy
		return true
	case !a.votes():
		a.checkHealthUntil(ctx, r, r.reached[tally.StockAsked])
		return r.await(ctx, tally.StockAsked)
	case l == voting: // from the escrow on, the other lane asks for the vote too
		a.checkHealthUntil(ctx, r, r.copied)
		return !r.AwaitsCopy() && !r.has(tally.Escrowed)
	}
	return r.await(ctx, tally.Escrowed) && a.wants(r) != tally.Wants{}
}

// awaitReady waits for Options.Ready, and reports false if r or ctx ends first. That may never
// come, so meanwhile it finds out what a call would have shown: the cosigner's health, and any fence.
func (a *asker) awaitReady(ctx context.Context, r *Round, l lane) bool {
	ready := a.collector.options.Ready
	if ready == nil || isClosed(ready) || a.mirror {
		return true
	}
	if l != cosigning { // one lane is enough for the checks
		select {
		case <-ready:
		case <-r.superseded:
		case <-ctx.Done():
		}
		return isClosed(ready)
	}
	waiting, stop := context.WithCancel(ctx)
	defer stop()
	go func() {
		for sleep.For(waiting, checkEvery) {
			a.checkFence(ctx)
		}
	}()
	a.checkHealthUntil(ctx, r, ready)
	return isClosed(ready)
}

func (a *asker) wants(r *Round) tally.Wants {
	return read(r, func(t *tally.Tally) tally.Wants { return t.Wants(a.to.Name) })
}

// try reports whether the cosigner gave all that it was asked for.
func (a *asker) try(ctx context.Context, r *Round, l lane) bool {
	err := a.watched(ctx, r, l)
	if errors.Is(err, errAwaitsVotes) {
		r.note(func(t *tally.Tally) { t.Paused(a.to.Name) })
		if !r.awaitVotes(ctx) {
			return true
		}
		err = a.watched(ctx, r, l)
	}
	if gate.StatusOf(err) == http.StatusGone {
		a.checkFence(ctx)
	}
	if errors.Is(err, errAhead) {
		r.noteAhead(a.to)
	}
	r.note(func(t *tally.Tally) {
		if l == voting && !t.Cosigned(a.to.Name) {
			t.Paused(a.to.Name)
		} else {
			t.Tried(a.to.Name, a.mirror)
		}
	})
	return err == nil
}

// watched is ask, with the cosigner's health kept up to date.
func (a *asker) watched(ctx context.Context, r *Round, l lane) error {
	ctx, abandon := context.WithCancel(ctx)
	defer abandon()
	health := &a.collector.health
	health.update(a.index, func(s *Signer) {
		s.tries[l] = openTry{round: r, began: time.Now(), abandon: abandon, abandoned: s.tries[l].abandoned}
	})
	err := a.ask(ctx, r, l)
	if latest, ok := gate.AtOf(err, http.StatusPreconditionFailed); ok && a.passTerm(latest) {
		err = a.ask(ctx, r, l)
	}
	health.update(a.index, func(s *Signer) {
		switch {
		case err == nil:
			s.timeStep(l)
		case !errors.Is(err, errAwaitsVotes):
			s.took = 0
		}
		s.tries[l] = openTry{abandoned: err != nil && ctx.Err() != nil}
		s.Signing, s.failed, s.Error = true, nil, ""
		if err != nil && !errors.Is(err, errAwaitsVotes) {
			s.Signing, s.failed, s.Error = false, r, err.Error()
		}
		s.unexplained = !s.Signing
	})
	return err
}

// passTerm goes on above a term that the cosigner has heard. Terms start again if every replica
// loses its disk. A leader that has really been replaced gains nothing, since it is no longer Allowed.
func (a *asker) passTerm(latest uint64) (passed bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.term != 0 && a.term <= latest { // or else the other lane has passed it
		a.term = min(latest+1, checkpoint.MaxSize)
	}
	return a.term != 0
}

func (a *asker) termNumber() uint64 {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.term
}

// signedTerm returns the term for an add-checkpoint call.
func (a *asker) signedTerm() gate.Term {
	if number := a.termNumber(); number != 0 {
		return gate.NewTerm(number, a.collector.epoch.Origin, a.to.Key, a.collector.options.LogKey)
	}
	return gate.Term{}
}

func (a *asker) ask(ctx context.Context, r *Round, l lane) error {
	switch {
	case a.mirror:
		return a.askMirror(ctx, r)
	case a.votes():
		return a.askVoter(ctx, r, l)
	}
	return a.askWitness(ctx, r)
}

// take adds a verified cosignature to the round. It was asked for at a time.
func (a *asker) take(r *Round, line checkpoint.Signature, asked time.Time) {
	// First the health, so that whoever gets the note finds the signer's time and size.
	a.collector.health.update(a.index, func(s *Signer) {
		s.Size, s.Latency = max(s.Size, r.Signed.Size), time.Since(asked)
		s.Signing, s.Error = true, ""
		s.timestamp = timestamp{given: line.Time(), asked: asked, answered: time.Now()}
	})
	r.note(func(t *tally.Tally) {
		if a.mirror {
			t.Mirror(line)
		} else {
			t.Cosign(line, !a.votes())
		}
	})
}

func (a *asker) askMirror(ctx context.Context, r *Round) error {
	asked := time.Now()
	reply, err := a.collector.options.Push(ctx, a.to, a.signedTerm(), r)
	if later, deferred := errors.AsType[*Deferred](err); deferred {
		go func() { _ = a.takeFromMirror(r, later.Lines(), asked) }() // the next round's cosignature does for both
		return nil
	}
	if err != nil {
		return err
	}
	return a.takeFromMirror(r, reply, asked)
}

func (a *asker) takeFromMirror(r *Round, reply []byte, asked time.Time) error {
	line, err := verifyReply(a.to, r.Signed.Checkpoint, reply)
	if err == nil {
		a.take(r, line, asked)
	}
	return err
}

// checkFence believes a cosigner that says "fenced" only if it shows the order,
// by itself or inside the next record.
func (a *asker) checkFence(ctx context.Context) {
	c := a.collector
	a.mu.Lock()
	due := time.Since(a.fenceChecked) >= fenceCheckEvery
	if due {
		a.fenceChecked = time.Now()
	}
	a.mu.Unlock()
	if !due || c.Fence() != nil {
		return
	}
	b, err := c.options.Client.Statements(ctx, a.to, c.chain)
	if order := b.FenceOf(c.epoch); err == nil && order != nil {
		c.setFence(order)
	}
}
