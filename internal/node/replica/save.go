package replica

import (
	"errors"
	"slices"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/node/server"
)

// save makes the sealed state at place i of l the saved one. The caller holds a.mu.
func (a *advancer) save(l line, i int, note *checkpoint.Signed) error {
	p := l[i]
	if p.note != nil && p.epoch().ClaimedTime(note).Before(p.epoch().ClaimedTime(p.note)) {
		return nil
	}
	if _, err := p.epoch().Verify(note); err != nil {
		return errors.Join(err, ErrInvalid)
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
	cosignedAt := p.epoch().ClaimedTimeOf(p.note, p.epoch().Config.Witnesses.Credible())
	a.published.Swap(&publication{at: time.Now(), cosigned: cosignedAt, gap: a.quiet(), next: newRelay()}).next.pass()
	return nil
}
