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

// A worker keeps one cosigner up to date.
type worker struct {
	collector *Collector
	to        trust.Cosigner
	index     int
	mirror    bool

	size         uint64 // where the witness last said it was
	term         gate.Term
	tried        *Round
	fenceChecked time.Time
}

func (w *worker) run(ctx context.Context) {
	pause := firstRetry
	w.enter(w.collector.options.Term)
	for ctx.Err() == nil {
		r := w.collector.current()
		var retry <-chan time.Time
		switch {
		case r.Signed == nil:
		case w.to.Stock && !w.mirror && w.collector.options.StockLast && !r.refresh && !r.awaitMirrors(ctx):
		case w.try(ctx, r):
			pause = firstRetry
		case r.delivered():
			retry = time.After(2 * time.Second) // nobody is waiting for it
		default:
			retry, pause = time.After(pause), min(2*pause, lastRetry)
		}
		select {
		case <-r.superseded:
		case <-retry:
		case <-ctx.Done():
		}
	}
}

// enter signs the term that requests name from now on. Stock witnesses know of none.
func (w *worker) enter(term uint64) {
	if c := w.collector; c.options.Term != 0 && !w.to.Stock {
		w.term = gate.NewTerm(term, c.epoch.Origin, w.to.Key, c.options.LogKey)
	}
}

func (w *worker) try(ctx context.Context, r *Round) bool {
	c, start := w.collector, time.Now()
	ctx, abandon := context.WithCancel(ctx)
	defer abandon()
	c.update(w.index, func(s *Signer) { s.busySince, s.round, s.abandon = start, r, abandon })
	ask := w.askWitness
	if w.mirror {
		ask = w.askMirror
	}
	line, err := ask(ctx, r)
	if latest, ok := gate.AtOf(err, http.StatusPreconditionFailed); ok {
		// Terms start again if every replica loses its disk. A leader that has
		// really been replaced gains nothing, since it is no longer Allowed.
		w.enter(min(latest+1, checkpoint.MaxSize))
		line, err = ask(ctx, r)
	}
	c.update(w.index, func(s *Signer) {
		s.busySince, s.round, s.failed, s.Signing, s.Error = time.Time{}, nil, nil, err == nil, ""
		if err != nil {
			s.failed, s.Error = r, err.Error()
		} else {
			s.Size, s.Latency = r.Signed.Size, time.Since(start)
		}
	})
	if err == nil {
		r.add(line, w.mirror)
	} else if gate.StatusOf(err) == http.StatusGone {
		w.checkFence(ctx)
	}
	if errors.Is(err, errAhead) {
		r.noteAhead(w.to)
	}
	if w.tried != r {
		w.tried = r
		r.noteTried()
	}
	return err == nil
}

func (w *worker) askMirror(ctx context.Context, r *Round) (checkpoint.Signature, error) {
	reply, err := w.collector.options.Push(ctx, w.to, w.term, r)
	if err != nil {
		return checkpoint.Signature{}, err
	}
	return verifyReply(w.to, r.Signed.Checkpoint, reply)
}

func (w *worker) askWitness(ctx context.Context, r *Round) (checkpoint.Signature, error) {
	c, none, opened := w.collector, checkpoint.Signature{}, false
	if w.size == 0 || w.size > r.Signed.Size {
		// A new leader starts with a checkpoint that most witnesses already have.
		w.size = r.Signed.Size
	}
	for range maxCalls {
		proof, err := r.proof(w.size, c.options.Prove)
		if err != nil {
			old := w.size
			w.size = 0
			return none, fmt.Errorf("cannot prove consistency from its size, %d: %w", old, err)
		}
		line, err := c.options.Client.AddCheckpoint(ctx, w.to, gate.Request{Old: w.size, Proof: proof, Signed: r.Signed, Term: w.term})
		at, conflict := gate.AtOf(err, http.StatusConflict)
		switch {
		case err == nil:
			w.size = r.Signed.Size
			return line, nil
		case ctx.Err() != nil:
			w.size = r.Signed.Size // it has most likely stored it; a wrong guess costs one 409
			return none, errors.New("it is slow")
		case conflict && at > r.Signed.Size:
			return none, fmt.Errorf("%w, of size %d: it lies, the replicas have lost a round, or someone else has the log key", errAhead, at)
		case conflict:
			w.size = at
		case gate.StatusOf(err) == http.StatusNotFound && !opened && !w.to.Stock:
			if err := c.options.Client.OpenEpoch(ctx, w.to, c.chain); err != nil {
				return none, fmt.Errorf("opening epoch %d: %w", c.epoch.Number, err)
			}
			w.size, opened = c.epoch.Record.Head.Size, true
		default:
			return none, err
		}
	}
	return none, fmt.Errorf("it named a different size on each of %d calls", maxCalls)
}

// checkFence believes a cosigner that says "fenced" only if it shows the order,
// by itself or inside the next record.
func (w *worker) checkFence(ctx context.Context) {
	c := w.collector
	if c.Fence() != nil || time.Since(w.fenceChecked) < fenceCheckEvery {
		return
	}
	w.fenceChecked = time.Now()
	b, err := c.options.Client.Epochs(ctx, w.to, c.epoch.Number)
	if order := b.FenceOf(c.epoch); err == nil && order != nil {
		c.setFence(order)
	}
}
