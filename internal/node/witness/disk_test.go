package witness_test

import (
	"errors"
	"net/http"
	"os"
	"testing"

	"meridian.example/cadastre/internal/node/cosigners"
	wt "meridian.example/cadastre/internal/node/witness/witnesstest"
)

// fill lets no new file be made in n's directory, until the result is called. Those that are open still take writes.
func fill(t *testing.T, n *wt.Node) (makeRoom func()) {
	away := n.Dir + "-away"
	must(t, errors.Join(os.Rename(n.Dir, away), os.WriteFile(n.Dir, nil, 0o600)))
	return func() { must(t, errors.Join(os.Remove(n.Dir), os.Rename(away, n.Dir))) }
}

func TestRestartDoesNotMakeAFullDiskLookWell(t *testing.T) {
	_, nodes := running(t)
	n := nodes[0]
	well := func() bool { return call(n.Witness.Handler(), http.MethodGet, "/healthz", nil).Code == http.StatusOK }
	n.Stop()
	n.Mute(true) // or another's survey could have it try its disk before that is full
	wt.Start(n)
	makeRoom := fill(t, n)
	n.Mute(false)
	wt.Wait(n)
	if well() {
		t.Error("it says that it is well")
	}
	makeRoom()
	if !well() {
		t.Error("it is still unwell with room")
	}
}

func TestDiskThatFilledWithNoWriteFailingIsNotCountedOnForAFence(t *testing.T) {
	chain, nodes := running(t)
	makeRoom := fill(t, nodes[0])
	if _, err := cosigners.StatusBeforeFence(t.Context(), client, chain, nodes[0].Cosigner); err == nil {
		t.Error("it is counted on")
	}
	must(t, add(t, nodes[0], request(chain, log, 10, 11))) // anyone can ask, so the question must stop nothing
	makeRoom()
	_, err := cosigners.StatusBeforeFence(t.Context(), client, chain, nodes[0].Cosigner)
	must(t, err)
}
