package ceremony_test

import (
	"strings"
	"testing"

	"meridian.example/cadastre/internal/incident/ceremony"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/trust"
)

func TestATrusteeRefusesAFoundingThatCountsOneKeyTwice(t *testing.T) {
	founding := trusttest.Founding(7, 5, 3)
	negative := founding.Config.LogKey
	negative[31] ^= 0x80
	founding.Pool.Contacts[0].Key = negative
	if _, err := ceremony.NewReview(founding, nil); err == nil {
		t.Error("the draft may be signed")
	}
	if _, err := ceremony.NewReview(trusttest.Found(t, founding).Current().Record, nil); err != nil {
		t.Errorf("a founding that is approved already: %v", err)
	}
}

// Trustees who signed that draft with an earlier release can sign no other, and the epoch is fenced.
func TestADraftThatWasBegunWithNoMirrorsCanStillBeSigned(t *testing.T) {
	chain := trusttest.Found(t, trusttest.Founding(4, 3, 0))
	if _, err := ceremony.NewReview(trusttest.Recovery(chain.Current(), chain.Current().Record.Head), chain); err != nil {
		t.Error(err)
	}
}

func TestATrusteeSignsNoDraftThatLeavesARegistryWithNoMirror(t *testing.T) {
	chain := trusttest.Found(t, trusttest.Founding(4, 3, 1))
	dropping := trusttest.Recovery(chain.Current(), chain.Current().Record.Head)
	dropping.Config.Mirrors = trust.Group{}
	for _, draft := range []*trust.Record{trusttest.Founding(4, 3, 0), dropping} {
		if _, err := ceremony.NewReview(draft, chain); err == nil || !strings.Contains(err.Error(), "no mirror is listed") {
			t.Errorf("the record of epoch %d: %v", draft.Epoch, err)
		}
	}
}
