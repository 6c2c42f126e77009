// Package populate invents the holders and records of a large registry, as an
// import manifest. They are as uneven as a real registry's: the median holder
// has about two records, the top 1% have 83% of them, and one block can have
// 45,000 children.
package populate

import (
	"cmp"
	"fmt"
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/internal/registry/importer"
	"meridian.example/cadastre/number"
)

const (
	// MaxRecords keeps the IPv4 blocks within the address space.
	MaxRecords  = 40_000_000
	maxChildren = 45_000
	topShare    = 0.83
)

// Manifest returns an import with exactly so many records and holders. The same
// arguments give the same bytes.
func Manifest(records, holders int, seed uint64) (*importer.Result, error) {
	if holders < 1 || records < holders || records > MaxRecords || holders > MaxRecords/100 {
		return nil, fmt.Errorf("%d records for %d holders: there must be 1 to %d holders, each with a record, and at most %d records",
			records, holders, MaxRecords/100, MaxRecords)
	}
	w := &writer{random: rand.New(rand.NewPCG(seed, 0)), text: history.Values(seed), next: map[number.Family]number.Number{
		number.ASN: number.From64(4_200_000_000), number.IPv4: number.From64(1 << 24), number.IPv6: {Hi: 0x2800 << 48},
	}}
	counts := shares(records, holders)
	w.random.Shuffle(holders, func(i, j int) { counts[i], counts[j] = counts[j], counts[i] })
	for i, count := range counts {
		w.holder(fmt.Sprintf("MEMBER-%d", i+1), count)
	}
	first, chunks := w.manifest.Finish()
	return &importer.Result{First: first, Chunks: slices.Values(chunks)}, w.err
}

// shares returns each holder's number of records, the largest first.
func shares(records, holders int) []int {
	counts := make([]int, holders)
	top := (holders + 99) / 100
	left := records
	spread := func(from, to int, total, power float64) {
		var sum float64
		for i := from; i < to; i++ {
			sum += math.Pow(float64(i+1), -power)
		}
		for i := from; i < to; i++ {
			counts[i] = 1 + int(total*math.Pow(float64(i+1), -power)/sum)
			left -= counts[i]
		}
	}
	spare := float64(records - holders)
	spread(0, top, spare*topShare, 0.8)
	spread(top, holders, spare*(1-topShare), 1.75)
	counts[0] += left
	return counts
}

type writer struct {
	manifest entry.Manifest
	random   *rand.Rand
	text     func(uint64) string
	next     map[number.Family]number.Number // the lowest free number
	err      error
}

func (w *writer) add(item entry.Imported) { w.err = cmp.Or(w.err, w.manifest.Add(item)) }
func (w *writer) value() string           { return w.text(w.random.Uint64()) }

func (w *writer) holder(handle string, records int) {
	id := entry.ImportedHolder(handle)
	w.add(entry.Imported{What: entry.ImportHolder, Holder: id, Fields: entry.NewFields(map[string]string{
		entry.FieldHandle: handle, "org-name": w.value(), "address": w.value(),
	})})
	for n := 0; records > 0; n++ {
		family := number.IPv4
		children := min(maxChildren, w.random.IntN(records))
		if n == 1 {
			family, children = number.ASN, 0
		} else if w.random.IntN(4) == 0 {
			family = number.IPv6
		}
		w.block(id, family, children)
		records -= 1 + children
	}
}

// block adds a holding, its own record, and assignments within it.
func (w *writer) block(id entry.HolderID, family number.Family, children int) {
	// Each assignment has a slot, and fills it or a part of it.
	slot, least := 4, 8
	switch family {
	case number.ASN:
		slot, least = 0, 0
	case number.IPv6:
		slot, least = 80, 96
	}
	width := max(least, slot+bits.Len(uint(children)))
	whole := number.Prefix(family, w.next[family].Add(number.Ones(width)), family.Bits()-width)
	w.next[family] = whole.Last.Next()
	if w.random.IntN(4) == 0 { // a gap
		w.next[family] = w.next[family].Add(number.Ones(least)).Next()
	}
	w.add(entry.Imported{What: entry.ImportHolding, Holder: id, Name: entry.Name{Range: whole}})
	w.record(entry.KindHolding, whole, "allocated")
	at := whole.First
	for i := 0; children > 0; i, children = i+1, children-1 {
		if i%16 == 0 && children > 16 && w.random.IntN(4) == 0 { // a reseller's, over the next sixteen
			w.record(entry.KindAssignment, number.Prefix(family, at, family.Bits()-slot-4), "reallocated")
			children--
		}
		part := number.Prefix(family, at, family.Bits()-slot+w.random.IntN(3))
		if family == number.IPv4 && w.random.IntN(50) == 0 {
			part.Last = part.Last.Prev() // not a prefix
		}
		w.record(entry.KindAssignment, part, "reassigned")
		at = at.Add(number.Ones(slot)).Next()
	}
}

var countries = []string{"AR", "BR", "BR", "BR", "CL", "CO", "MX", "PE"}

func (w *writer) record(kind entry.Kind, r number.Range, status string) {
	w.add(entry.Imported{What: entry.ImportRecord, Name: entry.Name{Kind: kind, Range: r}, Fields: entry.NewFields(map[string]string{
		"netname": w.value(),
		"descr":   w.value(),
		"address": w.value(),
		"country": countries[w.random.IntN(len(countries))],
		"status":  status,
	})})
}
