package incidenttest

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/incident/dating/snapshots"
	"meridian.example/cadastre/internal/node/witness"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/internal/node/witness/gate"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/trust"
)

// SlowWitnesses serves 28 real stores that retain a checkpoint for each chunk.
func SlowWitnesses(t testing.TB, truth *Sketch, roundTrip time.Duration) *WitnessesUp {
	chain, dir := trusttest.Found(t, trusttest.Founding(40, 25, 0)), t.TempDir()
	e := chain.Current()
	first, err := witness.OpenSimulated(filepath.Join(dir, "first"), trusttest.Key("witness-0"), chain)
	Check(t, err)
	for old, at := uint64(0), time.Unix(1e9, 0); old+segment.ChunkSize <= truth.Entries; old, at = old+segment.ChunkSize, at.Add(5*time.Hour) {
		tree := checkpoint.Tree{Size: old + segment.ChunkSize}
		tree.Root, _ = merkle.Root(truth, tree.Size)
		proof, _ := merkle.ProveConsistency(truth, old, tree.Size)
		_, err := first.Add(gate.Request{Old: old, Proof: proof, Signed: trusttest.Sign(e, tree)}, at)
		Check(t, err)
	}
	Check(t, first.Close())
	var up []trust.Cosigner
	for _, w := range e.Config.Witnesses.Members[:28] {
		Check(t, os.CopyFS(filepath.Join(dir, w.Name), os.DirFS(filepath.Join(dir, "first"))))
		store, err := witness.Open(filepath.Join(dir, w.Name), trusttest.Key(w.Name), chain, slog.New(slog.DiscardHandler))
		Check(t, err)
		mux := witness.NewPort(witness.UploadRoom, witness.Routes(store))
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			time.Sleep(roundTrip)
			mux.ServeHTTP(w, r)
		}))
		t.Cleanup(func() { server.Close(); _ = store.Close() })
		w.URL = server.URL
		up = append(up, w)
	}
	return &WitnessesUp{chain, up}
}

// WitnessesUp are those of a chain's witnesses that can be reached.
type WitnessesUp struct {
	Chain     *trust.Chain
	Witnesses []trust.Cosigner
}

// Dating returns their snapshots for a head, which may be nil.
func (w *WitnessesUp) Dating(t testing.TB, head *stitch.Tree) *snapshots.Set {
	addresses := trust.Addresses{Cosigners: map[string]string{}}
	for _, up := range w.Witnesses {
		addresses.Cosigners[up.Name] = up.URL
	}
	o := snapshots.Options{Client: cosign.NewClient(nil), Chain: w.Chain.WithAddresses(addresses), Dir: t.TempDir(), Up: len(w.Witnesses)}
	t.Cleanup(o.Client.Close)
	if head != nil {
		o.Head = head
	}
	return snapshots.New(o)
}
