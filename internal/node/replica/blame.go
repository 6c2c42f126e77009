package replica

import (
	"context"
	"errors"
	"slices"

	"meridian.example/cadastre/rules"
)

// A refusal that blames the change is a statement about the registry: "that
// block is sold". The leader finds it on a speculative state, which may be lost,
// and the leader itself may already be deposed. So the refusal is held until that
// state is saved and a majority confirms the leader.

// A fault is a refusal that stands once its run has saved a log of that size.
type fault struct {
	error
	run  *run
	size uint64
}

// A run is a stretch of one leadership in which no admitted change is dropped.
// It is guarded by the leader's mu.
type run struct {
	saved   uint64
	ended   error
	changed chan struct{} // closed at the next change
}

func newRun() *run { return &run{changed: make(chan struct{})} }

func (r *run) reach(size uint64) {
	close(r.changed)
	r.saved = size
	r.changed = make(chan struct{})
}

func (r *run) end(why error) {
	close(r.changed)
	r.ended = why
}

// blame returns the fault for a change that the speculative state refuses. If the saved
// state refuses it alike, it need wait for no round. That goes for every state that may be
// saved, since followers can show a round as saved before its leader does. The caller holds m.mu.
func (m *admitter) blame(act *rules.Act, why error) error {
	allows := func(p *sealedState) bool {
		// A wide change is not judged again: its refusal waits, as if the states differed.
		_, same := rules.AdmitWithin(p.state, act, m.witnessedNow(), rules.FewReads)
		return same == nil || same.Error() != why.Error()
	}
	line := *m.line.Load()
	switch {
	case allows(m.sealed):
		return &fault{why, m.run, act.Index}
	case slices.ContainsFunc(line, func(p *sealedState) bool { return p.tree != m.sealed.tree && allows(p) }):
		return &fault{why, m.run, m.sealed.size()}
	}
	return &fault{why, m.run, line.base().size()}
}

// settle waits until a fault stands, and returns its refusal; or it returns why
// the change could not be judged. Other errors pass through.
func (m *admitter) settle(ctx context.Context, err error, leads func() bool) error {
	f, ok := errors.AsType[*fault](err)
	if !ok {
		return err
	}
	for size := max(f.size, m.outlook.Certain); ; {
		m.mu.Lock()
		run := *f.run
		m.mu.Unlock()
		switch {
		case run.saved >= size && leads():
			return f.error
		case run.saved >= size:
			return errNotLeading
		case run.ended != nil:
			return run.ended
		}
		select {
		case <-run.changed:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}
