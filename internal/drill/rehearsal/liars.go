package rehearsal

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"

	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/internal/drill/liar"
	"meridian.example/cadastre/internal/node/witness"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// startLiars serves the lying witnesses from this process. They hold the stolen
// log key, and those that invent a history invent the same one. One of them
// answers at the addresses of the witnesses that are down as well.
func (r *run) startLiars(ctx context.Context) error {
	dice := rand.New(rand.NewPCG(r.expected.Seed, 0))
	// With two seeds in three, most liars tell the same lie.
	modes := []liar.Mode{liar.Stale, liar.Phantom, liar.Forked}
	if dice.IntN(3) > 0 {
		modes = modes[dice.IntN(len(modes)):][:1]
	}
	return r.serveLiars(ctx, r.expected.Liars, modes, r.expected.Down)
}

// serveLiars has witnesses that are not running tell these lies in turn. The first also answers at the addresses of those in posedAs.
func (r *run) serveLiars(ctx context.Context, liars []int, modes []liar.Mode, posedAs []int) error {
	if len(liars) == 0 {
		return nil
	}
	chain, err := r.cluster.Chain()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	var serving sync.WaitGroup
	r.closers = append(r.closers, closer(func() { cancel(); serving.Wait() }))
	for i, n := range liars {
		node, key := r.cluster.Witnesses[n], r.expected.Key(history.Name("witness", n))
		w, err := witness.New(witness.Config{Dir: node.Dir, Key: key, Chain: chain})
		if err != nil {
			return err
		}
		handler, err := liar.Handler(w, liar.Config{
			Mode: modes[i%len(modes)], Key: key, LogKey: r.expected.Key(history.LogKey), Seed: r.expected.Seed,
			MirrorKey: r.expected.Key(history.Name("mirror", r.expected.LyingMirror)),
		})
		addresses := []*cluster.Node{node}
		switch i {
		case 0:
			addresses = append(addresses, r.witnesses(posedAs)...)
		case 1:
			handler = withOldAnswer(handler, chain.Current(), node.Name, key)
		}
		for j, at := range addresses {
			listener, failure := net.Listen("tcp", at.Address())
			if err = errors.Join(err, failure); err != nil {
				return errors.Join(err, w.Close())
			}
			serving.Go(func() {
				if j > 0 {
					_ = witness.ServeHTTP(ctx, listener, handler, quiet)
					return
				}
				_ = w.Serve(ctx, listener, handler) // a liar that fails is one more that is down
				_ = w.Close()
			})
		}
	}
	return nil
}

func (r *run) witnesses(numbers []int) (nodes []*cluster.Node) {
	for _, n := range numbers {
		nodes = append(nodes, r.cluster.Witnesses[n])
	}
	return nodes
}

// withOldAnswer replies to every fence with a well-signed answer to another order.
func withOldAnswer(next http.Handler, epoch *trust.Epoch, name string, key *sig.PrivateKey) http.Handler {
	old := trust.Answer{Cosigner: name, Tree: epoch.Record.Head}
	old.Sign(epoch.Fence("an exercise long ago"), key)
	mux := http.NewServeMux()
	mux.Handle("/", next)
	mux.HandleFunc("POST /fence", func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(old.Marshal()) })
	return mux
}

var quiet = slog.New(slog.DiscardHandler)

type closer func()

func (c closer) Close() error {
	c()
	return nil
}
