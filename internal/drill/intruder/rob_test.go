package intruder

import (
	"strings"
	"testing"

	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/trust"
)

func TestARobberyRefusesWitnessesOnOtherMachinesUntilConfirmed(t *testing.T) {
	chain := trusttest.Found(t, trusttest.Founding(4, 3, 0))
	// Choosing the epoch opens no connection.
	for url, refused := range map[string]bool{"http://127.0.0.1:1": false, "http://[::1]:1": false, "https://witness.example": true, "http://127.0.0.1.example": true} {
		addresses := trust.Addresses{Cosigners: map[string]string{}}
		for _, c := range chain.Current().Config.Cosigners() {
			addresses.Cosigners[c.Name] = url
		}
		for _, confirmed := range []bool{false, true} {
			_, _, err := Robbery{Chain: chain.WithAddresses(addresses), Remote: confirmed}.epochOf(t.TempDir())
			if err == nil || strings.Contains(err.Error(), "--rehearsal") != (refused && !confirmed) {
				t.Errorf("%s, confirmed %v: %v", url, confirmed, err)
			}
		}
	}
}
