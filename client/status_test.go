package client

import (
	"fmt"
	"testing"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/trust"
)

func TestStockWitnessesAreNoMarginForARecovery(t *testing.T) {
	group := trust.Group{Quorum: 25}
	var reports []api.Cosigner
	for i := range 40 {
		name := fmt.Sprint("witness", i)
		group.Members = append(group.Members, trust.Cosigner{Name: name, Stock: i < 5 || i == 39})
		reports = append(reports, api.Cosigner{Name: name, Signing: i < 28})
	}
	const want = "28 of 40 signing, 3 to spare for writes; 2 too few for a hold or a recovery, since 5 are stock"
	if got := new(Status).addGroup("witness", group, reports).String(); got != want {
		t.Errorf("got %q", got)
	}
}
