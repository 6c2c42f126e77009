package faults

import (
	"cmp"
	"context"
	"errors"
	"net"
	"slices"
	"strings"
	"time"

	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/internal/drill/liar"
	"meridian.example/cadastre/internal/node/witness"
	"meridian.example/cadastre/sig"
)

// A misbehaviour is how a witness departs from the program.
type misbehaviour struct {
	lie   liar.Mode // or none
	clock time.Duration
	// logKey lets a liar sign what it invents. That is an intrusion, which only a recovery need survive.
	logKey *sig.PrivateKey
}

func (r *run) badWitnesses() (activeFault, error) {
	return r.standIn(func() misbehaviour { return misbehaviour{lie: liar.Modes[r.random.IntN(len(liar.Modes))]} })
}

// falseHistories has the suspects lie about where the log ends.
func (r *run) falseHistories(logKey *sig.PrivateKey) (activeFault, error) {
	modes := []liar.Mode{liar.Stale, liar.Phantom, liar.Forked}
	mode := modes[r.random.IntN(len(modes))] // Liars that agree weigh the most.
	return r.standIn(func() misbehaviour { return misbehaviour{lie: mode, logKey: logKey} })
}

// wrongClocks is for witnesses only: a process cannot be given a clock of its own from outside.
func (r *run) wrongClocks() (activeFault, error) {
	clock := []time.Duration{time.Hour, time.Hour, -time.Hour}[r.random.IntN(3)]
	return r.standIn(func() misbehaviour { return misbehaviour{clock: clock} })
}

// standIn gives every free suspect a misbehaviour.
func (r *run) standIn(next func() misbehaviour) (activeFault, error) {
	nodes := r.take(without(r.suspects, r.cluster.Mirrors), all)
	if nodes == nil {
		return activeFault{}, noVictim
	}
	var stops []func() error
	lift := func() (err error) {
		for _, stop := range stops {
			err = errors.Join(err, stop())
		}
		return errors.Join(err, r.starter(nodes...)())
	}
	if err := r.crash(nodes...); err != nil {
		return activeFault{}, err
	}
	var details []string
	for _, n := range nodes {
		q := next()
		stop, err := r.serveAs(n, q)
		if err != nil {
			return activeFault{}, errors.Join(err, lift())
		}
		stops = append(stops, stop)
		details = append(details, n.Name+" "+cmp.Or(string(q.lie), q.clock.String()))
		if q.lie != "" && !slices.Contains(r.liars, n.Name) {
			r.liars = append(r.liars, n.Name)
		}
	}
	return activeFault{strings.Join(details, ", "), lift}, nil
}

// serveAs serves in a dead witness's place, from this process.
func (r *run) serveAs(n *cluster.Node, q misbehaviour) (stop func() error, _ error) {
	chain, errTrust := r.cluster.Chain()
	keys, errKey := cluster.ReadKeys(n.Key)
	if err := errors.Join(errTrust, errKey); err != nil {
		return nil, err
	}
	var mirrorKey *sig.PrivateKey
	if mirrors := without(r.suspects, r.cluster.Witnesses); len(mirrors) > 0 {
		var err error
		if mirrorKey, err = sig.ReadKeyFile(mirrors[0].Key); err != nil {
			return nil, err
		}
	}
	w, err := witness.New(witness.Config{Dir: n.Dir, Key: keys[0], Chain: chain, Now: func() time.Time { return time.Now().Add(q.clock) }})
	if err != nil {
		return nil, err
	}
	handler := w.Handler()
	if q.lie != "" {
		handler, err = liar.Handler(w, liar.Config{
			Mode:      q.lie,
			Key:       keys[0],
			LogKey:    q.logKey,
			MirrorKey: mirrorKey,
			Delay:     r.upTo(3 * time.Second),
			Seed:      r.Seed,
		})
	}
	if err != nil {
		return nil, errors.Join(err, w.Close())
	}
	listener, err := net.Listen("tcp", n.Address())
	if err != nil {
		return nil, errors.Join(err, w.Close())
	}
	ctx, cancel := context.WithCancel(r.ctx)
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		_ = w.Serve(ctx, listener, handler) // A liar that hangs makes an unclean end.
	}()
	return func() error {
		cancel()
		<-ended
		return w.Close()
	}, nil
}
