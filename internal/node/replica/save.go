package replica

import (
	"errors"
	"slices"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/trust"
)

// save makes the sealed state at place i of l the saved one. The caller holds a.mu.
func (a *advancer) save(l line, i int, note *checkpoint.Signed) error {
	p := l[i]
	verified, err := p.epoch().Verify(note)
	if err != nil {
		return errors.Join(err, ErrInvalid)
	}
	if p.note != nil && verified.Time.Before(p.epoch().ClaimedTime(p.note)) { // readers keep the note with the later time
		a.noteArrival(p.epoch(), note)
		return nil
	}
	for _, open := range l[1 : i+1] {
		a.recent.add(open.changes, open.size())
		a.metrics.saved.Add(float64(len(open.changes)))
	}
	if i > 0 {
		a.savedIn.Store(new(p.openedIn))
		a.roundTimes.Store(new(a.roundTimes.Load().With(time.Since(p.openedAt))))
	}
	saved := &sealedState{chain: p.chain, tree: p.tree, state: p.state, note: note}
	return a.publish(slices.Concat(line{saved}, l[i+1:]))
}

// restartAt makes p the whole line, though no round here has led to it. The caller holds a.mu.
func (a *advancer) restartAt(p *sealedState) error {
	a.transfer.begun = nil
	a.recent.reset(p.size())
	return a.publish(line{p})
}

// publish stores a new line, and shows its saved state to readers.
func (a *advancer) publish(l line) error {
	p := l.base()
	if p.note == nil {
		a.line.Store(&l)
		return nil
	}
	a.dropped.forget(p.size())
	view, err := server.NewView(a.archive.Log, p.chain, p.note, p.state, a.fence.of(p.epoch()))
	if err != nil {
		return err
	}
	a.view.Store(view)
	if old := a.known.Swap(&cosigned{p.note, p.chain}); old.chain.Current().Number != p.epoch().Number {
		a.copies.meet(p.chain)
	}
	a.line.Store(&l)
	a.noteReached(p.size())
	a.noteArrival(p.epoch(), p.note)
	return nil
}

// noteArrival takes a fully cosigned note as a sign of life, if it is one. A larger checkpoint always is.
func (a *advancer) noteArrival(e *trust.Epoch, note *checkpoint.Signed) {
	if pulse, isNews := a.published.Load().After(e, note, time.Now()); isNews {
		a.published.Swap(&publication{Pulse: pulse, next: newRelay()}).next.pass()
	}
}
