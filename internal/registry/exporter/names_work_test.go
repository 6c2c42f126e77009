//go:build !race

package exporter

import (
	"fmt"
	"testing"

	"meridian.example/cadastre/internal/registry/importer"
)

// The index is built anew at each checkpoint. Allocations stand for work here, since folding the id in a row makes one.
func TestTheIndexOfNamesReadsNoRowOfAHolderWhoseHandleIsItsID(t *testing.T) {
	const holders = 200
	var rows []string
	for i := range holders {
		rows = append(rows, fmt.Sprintf("asn|%d|1|20200101|allocated|Ff%[1]d|e-stats", i+1))
	}
	work := func(r *registry) float64 {
		s := r.txn.Commit()
		return testing.AllocsPerRun(5, func() { s.HoldersByOtherName() })
	}
	plain := work(foundRegistry(t, importer.Options{}, saved(t, delegatedFile(rows...))...))
	if custodial := work(newCustodial(t, delegatedFile(rows...))); custodial >= plain+holders {
		t.Errorf("%d holders take %v allocations with a custodian, and %v without", holders, custodial, plain)
	}
}
