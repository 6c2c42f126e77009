package follower

import (
	"log/slog"
	"testing"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/state"
)

// After an alarm, the search for the last true seal can pass the replay, and readers are then shown that seal.
func TestASealThatIsFoundAheadOfTheReplayBecomesTheFloor(t *testing.T) {
	chain, log := outageChain(t), slog.New(slog.DiscardHandler)
	a, err := archive.Open(t.TempDir(), archive.Options{Trust: chain, WithoutDocuments: true, Logger: log})
	if err != nil {
		t.Fatal(err)
	}
	defer a.Close()
	at := func(size uint64) position {
		epoch := chain.Current()
		p, err := verified(chain, trusttest.Cosign(trusttest.Sign(epoch, checkpoint.Tree{Size: size}), time.Now(), epoch.Config.Cosigners()...))
		if err != nil {
			t.Fatal(err)
		}
		return position{p, state.Empty()}
	}
	c := &checker{standing: standing{legitimate: at(10), sealed: at(20)}, disk: newStore(a, log), log: log}
	c.noteShown()
	if floor := c.disk.loadShown().number; floor != c.sealed.number {
		t.Errorf("readers are shown %s, and a restart may serve %s", c.sealed.number, floor)
	}
}
