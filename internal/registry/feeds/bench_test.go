package feeds

import (
	"fmt"
	"io"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/routes/inforce"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/verdict"
)

func BenchmarkAMillionRoutes(b *testing.B) {
	w := newWorld("16.0.0.0/4")
	prefix := func(n int) number.Range { return number.Prefix(number.IPv4, number.From64(16<<24+uint64(n)<<8), 24) }
	ops := make([]entry.Op, 1_000_000)
	for n := range ops {
		ops[n] = w.create(1, prefix(n), fmt.Sprint("route-as", 1+n%80_000), "max-length 24")
	}
	w.apply(ops...)
	index := NewIndex(w.State)
	w.apply(w.create(1, prefix(7), "route-as64496", "max-length 24"))
	for name, work := range map[string]func(){
		"whole index": func() { NewIndex(w.State) },
		"next index":  func() { index.Next(w.State) },
		"vrp":         func() { _, _ = Feed{Index: index}.WriteVRP(io.Discard) },
		"undo 5000 thefts": func() {
			inforce.NewUndoing(func(yield func(*verdict.Verdict, entry.Op) bool) {
				for n := 0; n < 5000 && yield(&verdict.Verdict{Index: w.size}, &entry.Transfer{From: w.holders[1], Range: prefix(199 * n)}); {
					n++
				}
			}, nil, nil).In(w.State)
		},
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				work()
			}
		})
	}
}
