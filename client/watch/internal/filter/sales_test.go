package filter

import (
	"math/rand/v2"
	"testing"

	"meridian.example/cadastre/internal/base/spans"
	"meridian.example/cadastre/number"
)

func TestSalesAgreeWithAPlainTable(t *testing.T) {
	span := func(first, last uint64) number.Range {
		return number.Range{Family: number.IPv4, First: number.Number{Lo: first}, Last: number.Number{Lo: last}}
	}
	random := rand.New(rand.NewPCG(1, 0))
	var sales Sales
	var table [40]uint64
	for index := uint64(1); index < 2000; index++ {
		first := random.Uint64N(32)
		last, by := first+random.Uint64N(8), index*random.Uint64N(2)
		if by == 0 {
			sales.Remove(span(first, last))
		} else {
			sales.Add(Sale{span(first, last), by})
		}
		for n := range uint64(len(table)) {
			if first <= n && n <= last {
				table[n] = by
			}
			found := append(Sales{{}}, spans.Overlapping(sales, span(n, n))...)
			if found[len(found)-1].Index != table[n] || (len(sales.Lacks(span(n, n))) == 0) != (table[n] > 0) {
				t.Fatalf("after %d changes, number %d is sold by entry %d, and the list is %v", index, n, table[n], sales)
			}
		}
	}
}
