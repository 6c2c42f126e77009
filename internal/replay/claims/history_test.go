package claims

import (
	"math/rand/v2"
	"slices"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/fields"
	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
)

// The standard history of 100 million changes has as many transfers.
func BenchmarkFiftyThousandClaimsAmongAMillionTransfers(b *testing.B) {
	random, h := rand.New(rand.NewPCG(1, 2)), NewHistory(state.Empty(), 0, b.TempDir())
	var all []Claim
	for index := uint64(0); len(all) < 50_000; index++ {
		someNumber := func() number.Range { return number.Single(number.ASN, number.From64(random.Uint64N(500_000))) }
		var notes stage.Notes
		for range 20 {
			notes = notes.AddTransfer(index, index, someNumber(), &entry.HolderID{1})
			index++
		}
		h.Add(notes)
		claimed := someNumber()
		op := &entry.RecordOp{Holder: entry.HolderID{1}, Name: entry.Name{Kind: entry.KindAssignment, Range: claimed}, Addresses: claimed, Fields: entry.Fields{}.With("country", "KE")}
		all = append(all, Claim{index, op, rules.Statement{Claimed: fields.CountryFact}})
	}
	for b.Loop() {
		if found, err := h.Judge(b.Context(), slices.Values(all), func(entry.HolderID) string { return "KE" }); len(found.False) > 0 || err != nil {
			b.Fatalf("%d honest claims are called false: %v", len(found.False), err)
		}
	}
}
