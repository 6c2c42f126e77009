package cosign

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/witness/gate"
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

// An asker keeps one cosigner up to date.
type asker struct {
	collector *Collector
	to        trust.Cosigner
	index     int
	mirror    bool

	size         uint64 // where the witness last said it was
	term         gate.Term
	tried        *Round
	fenceChecked time.Time
}

func (a *asker) run(ctx context.Context) {
	pause := firstRetry
	a.enter(a.collector.options.Term)
	for ctx.Err() == nil {
		r := a.collector.current()
		var retry <-chan time.Time
		switch {
		case r.Signed == nil: // there has been no round yet
		case a.goesAfterMirrors(r) && !r.awaitMirrors(ctx): // the next round came first
		case a.try(ctx, r):
			pause = firstRetry
		case r.delivered():
			retry = time.After(2 * time.Second) // nobody is waiting for it
		default:
			retry = time.After(pause)
			pause = min(2*pause, lastRetry)
		}
		select {
		case <-r.superseded:
		case <-retry:
		case <-ctx.Done():
		}
	}
}

// goesAfterMirrors reports whether this is a stock witness that must not be the first to see r.
func (a *asker) goesAfterMirrors(r *Round) bool {
	return a.to.Stock && !a.mirror && a.collector.options.StockLast && !r.refresh
}

// enter signs the term that requests name from now on. Stock witnesses know of none.
func (a *asker) enter(term uint64) {
	if c := a.collector; c.options.Term != 0 && !a.to.Stock {
		a.term = gate.NewTerm(term, c.epoch.Origin, a.to.Key, c.options.LogKey)
	}
}

func (a *asker) try(ctx context.Context, r *Round) bool {
	c, start := a.collector, time.Now()
	ctx, abandon := context.WithCancel(ctx)
	defer abandon()
	c.update(a.index, func(s *Signer) { s.busySince, s.round, s.abandon = start, r, abandon })
	ask := a.askWitness
	if a.mirror {
		ask = a.askMirror
	}
	line, err := ask(ctx, r)
	if latest, ok := gate.AtOf(err, http.StatusPreconditionFailed); ok {
		// Terms start again if every replica loses its disk. A leader that has
		// really been replaced gains nothing, since it is no longer Allowed.
		a.enter(min(latest+1, checkpoint.MaxSize))
		line, err = ask(ctx, r)
	}
	c.update(a.index, func(s *Signer) {
		s.busySince, s.round = time.Time{}, nil
		s.answered, s.abandoned = false, err != nil && ctx.Err() != nil
		s.failed, s.Error = nil, ""
		s.Signing = err == nil
		if err != nil {
			s.failed, s.Error = r, err.Error()
		} else {
			s.Size = r.Signed.Size
			s.Latency = time.Since(start)
			s.timestamp = timestamp{given: line.Time(), asked: start, answered: time.Now()}
		}
	})
	if err == nil {
		r.add(line, a.mirror)
	} else if gate.StatusOf(err) == http.StatusGone {
		a.checkFence(ctx)
	}
	if errors.Is(err, errAhead) {
		r.noteAhead(a.to)
	}
	if a.tried != r {
		a.tried = r
		r.noteTried()
	}
	return err == nil
}

func (a *asker) askMirror(ctx context.Context, r *Round) (checkpoint.Signature, error) {
	reply, err := a.collector.options.Push(ctx, a.to, a.term, r)
	if err != nil {
		return checkpoint.Signature{}, err
	}
	return verifyReply(a.to, r.Signed.Checkpoint, reply)
}

func (a *asker) askWitness(ctx context.Context, r *Round) (checkpoint.Signature, error) {
	c := a.collector
	var none checkpoint.Signature
	opened := false
	if a.size == 0 || a.size > r.Signed.Size {
		// A new leader starts with a checkpoint that most witnesses already have.
		a.size = r.Signed.Size
	}
	for range maxCalls {
		proof, err := r.proof(a.size, c.options.Prove)
		if err != nil {
			old := a.size
			a.size = 0
			return none, fmt.Errorf("cannot prove consistency from its size, %d: %w", old, err)
		}
		line, err := c.options.Client.AddCheckpoint(ctx, a.to, gate.Request{Old: a.size, Proof: proof, Signed: r.Signed, Term: a.term})
		at, conflict := gate.AtOf(err, http.StatusConflict)
		switch {
		case err == nil:
			a.size = r.Signed.Size
			return line, nil
		case ctx.Err() != nil:
			a.size = r.Signed.Size // it has most likely stored it; a wrong guess costs one 409
			return none, errors.New("it is slow")
		case conflict && at > r.Signed.Size:
			return none, fmt.Errorf("%w, of size %d: it lies, the replicas have lost a round, or someone else has the log key", errAhead, at)
		case conflict:
			a.size = at
			c.update(a.index, func(s *Signer) { s.answered = true })
		case gate.StatusOf(err) == http.StatusNotFound && !opened && !a.to.Stock:
			if err := c.options.Client.OpenEpoch(ctx, a.to, c.chain); err != nil {
				return none, fmt.Errorf("opening epoch %d: %w", c.epoch.Number, err)
			}
			a.size, opened = c.epoch.Record.Head.Size, true
		default:
			return none, err
		}
	}
	return none, fmt.Errorf("it named a different size on each of %d calls", maxCalls)
}

// checkFence believes a cosigner that says "fenced" only if it shows the order,
// by itself or inside the next record.
func (a *asker) checkFence(ctx context.Context) {
	c := a.collector
	if c.Fence() != nil || time.Since(a.fenceChecked) < fenceCheckEvery {
		return
	}
	a.fenceChecked = time.Now()
	b, err := c.options.Client.Statements(ctx, a.to, c.chain)
	if order := b.FenceOf(c.epoch); err == nil && order != nil {
		c.setFence(order)
	}
}
