package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/provenlog"
	fullreplay "meridian.example/cadastre/internal/replay"
)

// A state file is only a shortcut, since the log decides the state. A backup by URL has
// none, and a mirror's is that of its seed. So a replica that can get a state neither
// from its disk nor from a peer replays the whole log, as an export does.

// rebuildPause is the wait after a replay that failed, as for want of a mirror.
const rebuildPause = 10 * time.Second

// A noStateError says that the archive holds the log up to a seal, but no state that leads there.
type noStateError struct {
	error
	at sealedState // without its state
}

func (e *noStateError) Unwrap() error { return e.error }

// rebuildState returns at with the state that the log gives. It changes nothing.
func (st *starter) rebuildState(ctx context.Context, at sealedState) (*sealedState, error) {
	st.log.Warn("no state file can be used, and no peer gives its state; replaying the whole log", "entries", at.size())
	locations := slices.Concat([]string{st.cfg.Dir}, st.archive.Copies(), st.copies.mirrorURLs(at.chain))
	copies := provenlog.Sources{Locations: locations}.Open(ctx, at.chain)
	log := copies.Prove(at.tree, provenlog.Lost(at.chain.Records(0)...))
	if log == nil {
		return nil, copies.OrUnread(fmt.Errorf("no copy holds the first %d entries of the log", at.size()))
	}
	result, err := copies.Replay(ctx, log, at.size(), at.chain, fullreplay.Machine{Scratch: st.cfg.Dir}, fullreplay.Options{ForLookups: true})
	if err != nil {
		return nil, fmt.Errorf("replaying the log: %w", err)
	}
	at.state = result.State
	return &at, nil
}

// adoptState sets the line to a rebuilt state, if the log seals it. The caller holds the advancer's lock.
func (st *starter) adoptState(p *sealedState) error {
	if !startsWith(st.archive.Log, p.tree) {
		return errors.New("the log changed while it was replayed")
	}
	if err := checkSeal(st.archive.Log, p.state, p.size()); err != nil {
		return err
	}
	return st.advancer.restartAt(p)
}

// A rebuilding is a replay in the background, which a peer that comes up may overtake.
type rebuilding struct {
	result chan *sealedState
	stop   func()
}

func (st *starter) startRebuilding(ctx context.Context, at sealedState) *rebuilding {
	ctx, cancel := context.WithCancel(ctx)
	var wg sync.WaitGroup
	b := &rebuilding{result: make(chan *sealedState, 1), stop: func() {
		cancel()
		wg.Wait()
	}}
	wg.Go(func() {
		for {
			p, err := st.rebuildState(ctx, at)
			if err == nil {
				b.result <- p
				return
			}
			if ctx.Err() == nil {
				st.log.Warn("cannot rebuild the state; it will be tried again", "cause", err)
			}
			if !sleep.For(ctx, rebuildPause) {
				return
			}
		}
	})
	return b
}

// finished returns the rebuilt state, once, or else nil.
func (b *rebuilding) finished() *sealedState {
	select {
	case p := <-b.result:
		return p
	default:
		return nil
	}
}
