package operator

import (
	"strings"
	"testing"

	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/internal/node/witness/witnesstest"
	"meridian.example/cadastre/internal/trusttest"
)

func TestAnUpkeepThatIsRunAgainSaysWhatHasEndedItsEpoch(t *testing.T) {
	chain, witnesses := witnesstest.New(t, trusttest.Found(t, trusttest.Founding(1, 1, 0)))
	witnesstest.Start(witnesses...)
	epoch, client := chain.Current(), cosign.NewClient(nil)
	defer client.Close()
	if got := sinceOpening(t.Context(), chain, epoch.Record); got != "" {
		t.Errorf("of an open epoch it says %q", got)
	}
	order := epoch.Fence("upkeep")
	for _, trustee := range epoch.Config.Trustees {
		order.Sign(trusttest.Key(trustee.Name))
	}
	if _, err := client.Fence(t.Context(), epoch.Config.Witnesses.Members[0], chain, order); err != nil {
		t.Fatal(err)
	}
	if got := sinceOpening(t.Context(), chain, epoch.Record); !strings.Contains(got, "fenced epoch 1") {
		t.Errorf("of a fenced epoch it says %q", got)
	}
}
