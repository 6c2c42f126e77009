package ceremony_test

import (
	"testing"

	"meridian.example/cadastre/internal/incident/ceremony"
	"meridian.example/cadastre/internal/trusttest"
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
