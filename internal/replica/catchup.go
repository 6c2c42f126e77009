package replica

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"meridian.example/cadastre/internal/archive"
	"meridian.example/cadastre/internal/archive/logstore"
	"meridian.example/cadastre/internal/archive/tiles"
	"meridian.example/cadastre/internal/merkle"
	"meridian.example/cadastre/internal/replica/lead"
	"meridian.example/cadastre/internal/sleep"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trust"
)

const (
	statePath = "/replica/state"
	// staleAfter is how long without news from a leader before the peers are asked.
	staleAfter = 2 * lead.RefreshAfter
	// surveyEvery separates the looks for a missed upkeep, which would add to any overload that has stopped writes.
	surveyEvery = 10 * time.Second
)

var errRecovered = errors.New("the other replicas serve a recovered registry: start this one with the recovery's --seed")

// keepUp takes newer checkpoints from peers or mirrors while no leader supplies them.
// Peers, mirrors and witnesses are asked side by side, since a question to silent cosigners lasts up to longestLimit.
func (r *Replica) keepUp(ctx context.Context) error {
	tasks, ctx := errgroup.WithContext(ctx)
	var surveyed atomic.Pointer[trust.Chain]
	tasks.Go(func() error { r.keepSurveying(ctx, &surveyed); return nil })
	tasks.Go(func() error { return r.takeWhileStale(ctx, func() *offer { return r.newest(ctx, nil) }) })
	tasks.Go(func() error {
		return r.takeWhileStale(ctx, func() *offer {
			o, known := r.newest(ctx, nil), r.known.Load()
			if o != nil && known.number().Less(o.number()) {
				return nil // a peer is the better source, since it has the state too
			}
			chain := known.chain
			if later := surveyed.Load(); later != nil && later.Current().Number > chain.Current().Number {
				chain = later
			}
			return r.newestAtMirrors(ctx, chain, 0)
		})
	})
	return tasks.Wait()
}

func (r *Replica) stale() bool { return time.Since(r.published.Load().at) >= staleAfter }

func (r *Replica) takeWhileStale(ctx context.Context, find func() *offer) error {
	for sleep.For(ctx, time.Second) {
		if !r.stale() {
			continue
		}
		if err := r.take(ctx, find()); isFinal(err) {
			return err
		} else if err != nil && ctx.Err() == nil {
			r.log.Warn("cannot catch up", "cause", err)
		}
	}
	return nil
}

// keepSurveying looks for an upkeep that this replica has missed, and stores the chain that the cosigners show.
func (r *Replica) keepSurveying(ctx context.Context, surveyed *atomic.Pointer[trust.Chain]) {
	var last time.Time
	for sleep.For(ctx, time.Second) {
		if !r.stale() {
			last = time.Now()
		} else if r.raftStatus().Role == "joining" || time.Since(last) > surveyEvery {
			last = time.Now()
			shown, _ := r.surveyReachable(ctx)
			if earlier := surveyed.Load(); earlier == nil || shown.chain.Current().Number >= earlier.Current().Number {
				surveyed.Store(shown.chain)
			}
		}
	}
}

// take is advance for a caller that does not hold r.advancing.
func (r *Replica) take(ctx context.Context, o *offer) error {
	r.advancing.Lock()
	defer r.advancing.Unlock()
	return r.advance(ctx, o)
}

// advance makes an offer the saved state, if it is newer. The caller holds r.advancing.
func (r *Replica) advance(ctx context.Context, o *offer) (err error) {
	var l line
	if loaded := r.line.Load(); loaded != nil {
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
		return r.save(l, l.find(o.note.Tree), o.note)
	}
	defer r.metrics.time("catch_up")()
	r.await(o.note.Size)
	var s *state.State
	if o.from != 0 && (l == nil || o.note.Size-l.base().size() > snapshotEvery) {
		if o, s, err = r.fetchState(ctx, o); err != nil {
			return err
		}
	}
	if err := r.fetchLog(ctx, l, o); err != nil {
		return err
	}
	if s != nil {
		err = checkSeal(r.archive.Log, s, o.note.Size)
	} else {
		s, err = replay(r.archive.Log, o.chain, l.base().state, l.base().size(), o.note.Size)
	}
	if err != nil {
		return err
	}
	p := &sealedState{chain: o.chain, tree: o.note.Tree, state: s, note: o.note}
	r.recent.reset(p.size())
	if err := r.publish(line{p}); err != nil {
		return err
	}
	r.log.Info("caught up", "checkpoint", p.number(), "from_replica", o.from)
	return nil
}

// fetchLog extends the archive's log to the offer's tree.
func (r *Replica) fetchLog(ctx context.Context, l line, o *offer) error {
	holes, err := archive.HolesOf(o.chain)
	if err != nil {
		return err
	}
	fetch := func() error { return r.fetchEntries(ctx, o, holes) }
	if err := fetch(); !errors.Is(err, logstore.ErrDiverged) {
		return err
	}
	// The log ends in a round that was never saved.
	var saved uint64
	if l != nil {
		saved = l.base().size()
		r.line.Store(new(l[:1]))
	} else if own := r.known.Load(); own.chain.Current().Context != o.chain.Current().Context {
		return errRecovered
	} else if own.note != nil && r.holds(own.note.Tree) {
		saved = own.note.Size
	}
	if err := r.truncate(saved); err != nil {
		return err
	}
	if err = fetch(); errors.Is(err, logstore.ErrDiverged) {
		return invalid(saved, "two fully cosigned checkpoints disagree")
	}
	return err
}

// fetchEntries asks first the replica that made the offer, which is known to be up and to have the entries.
// If that is slow, it is given all the time that it needs only once no other copy has been quicker.
func (r *Replica) fetchEntries(ctx context.Context, o *offer, holes merkle.Holes) error {
	size, root := o.note.Size, o.note.Root
	if o.from == 0 {
		return r.archive.CatchUp(ctx, size, root, holes)
	}
	settled := func(err error) bool { return err == nil || errors.Is(err, logstore.ErrDiverged) }
	src := tiles.NewClient(ctx, r.group.URL(o.from)+"/log", r.web)
	err := r.archive.Log.CatchUp(src, size, root, holes)
	if settled(err) {
		return err
	}
	slow := errors.Is(err, context.DeadlineExceeded)
	err = r.archive.CatchUp(ctx, size, root, holes)
	if settled(err) || !slow {
		return err
	}
	return r.archive.Log.CatchUp(src.WhileArriving(), size, root, holes)
}

// serveState sends the saved state: its claim on one line, then its state.
func (r *Replica) serveState(w http.ResponseWriter, _ *http.Request) {
	l := r.line.Load()
	if l == nil || l.base().note == nil {
		http.Error(w, "this replica has no saved state yet", http.StatusServiceUnavailable)
		return
	}
	p := l.base()
	writeJSON(w, (&cosigned{p.note, p.chain}).claim())
	_ = p.state.WriteSnapshot(w) // the reader sees a short snapshot
}

// fetchState returns the state of the peer that made an offer, and the offer
// that it belongs to, which may be newer. The caller checks it against the seal.
func (r *Replica) fetchState(ctx context.Context, first *offer) (*offer, *state.State, error) {
	body, err := r.group.Client(first.from).Open(ctx, statePath, nil)
	if err != nil {
		return nil, nil, err
	}
	defer body.Close()
	in := json.NewDecoder(body)
	var c claim
	if err := in.Decode(&c); err != nil {
		return nil, nil, fmt.Errorf("state of replica %d: %w", first.from, err)
	}
	o, err := r.verify(c, first.from)
	if err != nil || o.number().Less(first.number()) {
		return nil, nil, errors.Join(fmt.Errorf("replica %d sent no state for checkpoint %s", first.from, first.number()), err)
	}
	rest := bufio.NewReader(io.MultiReader(in.Buffered(), body))
	_, _ = rest.Discard(1) // the claim's newline; a failure repeats below
	s, err := state.ReadSnapshot(rest)
	return o, s, err
}
