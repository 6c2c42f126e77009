package witness_test

import (
	"net/http"
	"testing"
	"time"

	"meridian.example/cadastre/internal/node/witness/gate"
	wt "meridian.example/cadastre/internal/node/witness/witnesstest"
	"meridian.example/cadastre/internal/testenv"
)

func TestFloorFromStrandedWitnessesDoesNotStrandAnother(t *testing.T) {
	testenv.Slow(t)
	chain, nodes := running(t)
	restarted := nodes[7]
	restarted.Stop()
	for _, n := range nodes[:2] { // they sign a round that is then lost
		must(t, add(t, n, request(chain, fork, 10, 30)))
	}
	for _, n := range nodes[2:5] { // so that the survey cannot end without the stranded ones
		n.Mute(true)
	}
	wt.Start(restarted)
	wt.Wait(restarted)
	for _, n := range nodes[2:5] {
		n.Mute(false)
	}
	follows := func(size uint64) bool {
		err := add(t, restarted, request(chain, log, 10, size))
		if old, again := gate.AtOf(err, http.StatusConflict); again && old <= size {
			err = add(t, restarted, request(chain, log, old, size))
		}
		return err == nil
	}
	if follows(40) {
		t.Fatal("it left its floor before a quorum had")
	}
	for _, n := range nodes[2:7] {
		must(t, add(t, n, request(chain, log, 10, 40)))
	}
	for deadline := time.Now().Add(time.Minute); !follows(40); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("it does not follow the quorum")
		}
	}
}
