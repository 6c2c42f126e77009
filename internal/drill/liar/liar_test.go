package liar_test

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"testing"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/drill/liar"
	"meridian.example/cadastre/internal/node/witness"
	"meridian.example/cadastre/internal/node/witness/clock"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/internal/node/witness/gate"
	wt "meridian.example/cadastre/internal/node/witness/witnesstest"
	tt "meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

var log = tt.NewLog(100, 100)

func lie(t *testing.T, n *wt.Node, mode liar.Mode, logKey *sig.PrivateKey) {
	n.Wrap = func(w *witness.Witness) http.Handler {
		h, err := liar.Handler(w, liar.Config{Mode: mode, Key: tt.Key(n.Name), LogKey: logKey, MirrorKey: tt.Key("mirror-0"), After: 20})
		if err != nil {
			t.Fatal(err)
		}
		return h
	}
}

func collect(t *testing.T, c *cosign.Collector, chain *trust.Chain, size uint64, patience time.Duration) error {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	s, err := c.Collect(ctx, tt.Sign(chain.Current(), log.Tree(size)))
	if err == nil {
		if _, err := chain.Verify(s); err != nil {
			t.Fatalf("the collector returned a bad checkpoint: %v", err)
		}
	}
	return err
}

// With 12 of 40 offline and 3 lying, each of the other 25 is needed, both to
// start and to sign.
func TestLiarsNeverHoldBackABareQuorum(t *testing.T) {
	for _, mode := range liar.Modes {
		t.Run(string(mode), func(t *testing.T) {
			t.Parallel()
			chain, nodes := wt.New(t, tt.Found(t, tt.Escrowing(40, 25)))
			for _, n := range nodes[25:28] {
				lie(t, n, mode, tt.Key("log-1"))
			}
			wt.Start(nodes[:28]...)
			c := cosign.NewCollector(chain, wt.Leading(chain, log.Prove))
			defer c.Close()
			for size := uint64(10); size <= 40; size += 10 {
				if err := collect(t, c, chain, size, time.Minute); err != nil {
					t.Fatal(err)
				}
				nodes[size/10].Stop()
				wt.Start(nodes[size/10])
			}
			wt.Wait(nodes[:25]...)
			if c.Fence() != nil {
				t.Error("the collector believed in a fence")
			}
		})
	}
}

func TestBadRepliesNeverMakeUpAQuorum(t *testing.T) {
	modes := []liar.Mode{liar.Replay, liar.BadSignature, liar.Garbage, liar.Oversized, liar.Evasive, liar.FalseFence, liar.Hanging}
	chain, nodes := wt.New(t, tt.Found(t, tt.Escrowing(15, 8)))
	for i, mode := range modes {
		lie(t, nodes[i], mode, nil)
	}
	wt.Start(nodes...)
	wt.Wait(nodes...)
	c := cosign.NewCollector(chain, wt.Leading(chain, log.Prove))
	defer c.Close()
	if err := collect(t, c, chain, 10, time.Minute); err != nil {
		t.Fatal(err)
	}
	for !c.Signers()[0].Signing && c.Signers()[0].Error == "" { // gives the replayer something to replay
		time.Sleep(time.Millisecond)
	}
	nodes[14].Stop()
	if err := collect(t, c, chain, 20, time.Second); !errors.Is(err, cosign.ErrNoQuorum) || errors.Is(err, cosign.ErrFenced) {
		t.Fatal(err)
	}
}

func TestFalseHistoriesPassOnlyWithTheLogKey(t *testing.T) {
	chain, nodes := wt.New(t, tt.Found(t, tt.Escrowing(5, 5)))
	stolen := tt.Key("log-1")
	lie(t, nodes[0], liar.Stale, nil)
	lie(t, nodes[1], liar.Phantom, stolen)
	lie(t, nodes[2], liar.Forked, stolen)
	lie(t, nodes[3], liar.Phantom, nil)
	wt.Start(nodes...)
	wt.Wait(nodes...)
	for size := uint64(10); size <= 40; size += 10 {
		request := gate.Request{Old: size - 10, Proof: log.Proof(size-10, size), Signed: tt.Escrow(chain.Current(), log.Tree(size))}
		for _, n := range nodes {
			if _, err := n.Witness.Store().Add(request, time.Unix(int64(size), 0)); err != nil { // one a second is retained
				t.Fatal(err)
			}
		}
	}
	client, order := cosign.NewClient(nil), tt.Approve(chain.Current().Fence(""))
	for i, want := range [][]uint64{{10, 20}, {10, 20, 30, 40, 1040}, {10, 20, 40}, nil} {
		answer, fenceErr := client.Fence(t.Context(), nodes[i].Cosigner, chain, order)
		points, err := client.Retained(t.Context(), nodes[i].Cosigner, chain, 0, checkpoint.MaxSize, 10)
		var sizes []uint64
		for _, p := range points {
			sizes = append(sizes, p.Tree.Size)
		}
		if !slices.Equal(sizes, want) || (fenceErr == nil) != (want != nil) || want != nil && (answer.Tree != points[len(points)-1].Tree || answer.Tree == log.Tree(40)) {
			t.Errorf("liar %d: retained %v (%v), answered %v (%v)", i, sizes, err, answer.Tree, fenceErr)
		}
		rows, err := client.Rows(t.Context(), nodes[i].Cosigner, chain, 0)
		if want != nil && !slices.EqualFunc(rows, points, func(r clock.Row, p cosign.Retained) bool { return r.Tree == p.Tree }) {
			t.Errorf("liar %d: its clock has %v (%v), and its story %v", i, rows, err, sizes)
		}
	}
}
