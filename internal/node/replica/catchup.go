package replica

import (
	"context"
	"errors"
	"time"

	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/logstore"
	"meridian.example/cadastre/internal/store/archive/tiles"
	"meridian.example/cadastre/state"
)

var errRecovered = errors.New("the other replicas serve a recovered registry: start this one with the recovery's --seed")

// take is advance for a caller that does not hold a.mu.
func (a *advancer) take(ctx context.Context, o *offer) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.advance(ctx, o)
}

// advance makes an offer the saved state, if it is newer. The caller holds a.mu.
func (a *advancer) advance(ctx context.Context, o *offer) (err error) {
	var l line
	if loaded := a.line.Load(); loaded != nil {
		l = *loaded
	}
	switch {
	case o == nil && l == nil:
		return errors.New("no peer shows a checkpoint")
	case o == nil || l != nil && l.base().note != nil && !l.base().number().Less(o.number()):
		return nil
	case l != nil && l.base().epoch().Context != o.chain.Current().Context:
		return errRecovered
	case l.find(o.note.Tree) >= 0:
		return a.save(l, l.find(o.note.Tree), o.note)
	}
	defer a.metrics.time("catch_up")()
	a.await(o.note.Size)
	var s *state.State
	if l == nil {
		o, s, err = a.firstState(ctx, o)
	} else {
		o, s, err = a.laterState(ctx, l, o)
	}
	if err != nil {
		return err
	}
	p := &sealedState{chain: o.chain, tree: o.note.Tree, state: s, note: o.note}
	if err := a.restartAt(p); err != nil {
		return err
	}
	a.log.Info("caught up", "checkpoint", p.number(), "from_replica", o.from)
	return nil
}

// firstState fetches the state of the peer that made an offer. It returns that state's own offer too.
func (a *advancer) firstState(ctx context.Context, o *offer) (*offer, *state.State, error) {
	if o.from == 0 {
		return nil, nil, errors.New("no peer shows a state")
	}
	fetched, s, err := a.transfer.fetch(ctx, o, state.Empty())
	if err != nil {
		return nil, nil, err
	}
	return a.withLog(ctx, nil, o, fetched, s)
}

// laterState returns the state of an offer or of a later one, by a replay or by a fetch, whichever should be quicker.
func (a *advancer) laterState(ctx context.Context, l line, o *offer) (*offer, *state.State, error) {
	// The entries are needed either way, and show how quick the link is.
	began, lacked := time.Now(), o.note.Size-min(o.note.Size, a.archive.Log.Size())
	if err := a.fetchLog(ctx, l, o); err != nil {
		return nil, nil, err
	}
	own := l.base()
	if entries := o.note.Size - own.size(); o.from != 0 && entries > alwaysReplayed {
		g := gap{entries, uint64(own.state.Weight() / state.UsualWeight), time.Since(began) / time.Duration(max(lacked, alwaysReplayed))}
		fetched, s, err := a.transfer.fetchIfQuicker(ctx, o, own.state, g)
		if err != nil {
			return nil, nil, err
		}
		if s != nil {
			return a.withLog(ctx, l, o, fetched, s)
		}
	}
	s, err := replay(a.archive.Log, o.chain, own.state, own.size(), o.note.Size)
	return o, s, err
}

// withLog fetches the log of a fetched state, and checks its seal. The peer may have kept that state
// for another replica's fetch, so it is replayed up to the offer wanted if it is older.
func (a *advancer) withLog(ctx context.Context, l line, wanted, fetched *offer, s *state.State) (*offer, *state.State, error) {
	if !fetched.number().Less(wanted.number()) {
		wanted = fetched
	}
	if err := a.fetchLog(ctx, l, wanted); err != nil {
		return nil, nil, err
	}
	s, err := replay(a.archive.Log, wanted.chain, s, fetched.note.Size, wanted.note.Size)
	return wanted, s, err
}

// fetchLog extends the archive's log to the offer's tree.
func (a *advancer) fetchLog(ctx context.Context, l line, o *offer) error {
	holes, err := archive.HolesOf(o.chain)
	if err != nil {
		return err
	}
	fetch := func() error { return a.fetchEntries(ctx, o, holes) }
	if err := fetch(); !errors.Is(err, logstore.ErrDiverged) {
		return err
	}
	// The log ends in a round that was never saved.
	var saved uint64
	if l != nil {
		saved = l.base().size()
		a.line.Store(new(l[:1]))
	} else if own := a.known.Load(); own.chain.Current().Context != o.chain.Current().Context {
		return errRecovered
	} else if own.note != nil && startsWith(a.archive.Log, own.note.Tree) {
		saved = own.note.Size
	}
	if err := a.truncate(saved); err != nil {
		return err
	}
	if err = fetch(); errors.Is(err, logstore.ErrDiverged) {
		return invalid(saved, "two fully cosigned checkpoints disagree")
	}
	return err
}

// fetchEntries asks first the replica that made the offer, which is known to be up and to have the entries.
// If it trickles, the other copies are asked beside it, and asked again if they fail.
func (a *advancer) fetchEntries(ctx context.Context, o *offer, holes merkle.Holes) error {
	goal := logstore.Goal{Size: o.note.Size, Root: o.note.Root, Holes: holes}
	if o.from == 0 {
		return a.archive.CatchUpTo(ctx, goal)
	}
	return a.archive.CatchUpTo(ctx, goal, func(ctx context.Context) logstore.Source {
		return tiles.NewClient(ctx, a.group.URL(o.from)+"/log", a.web).WhileArriving()
	})
}
