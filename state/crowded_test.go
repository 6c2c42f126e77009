package state

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
)

// wideName is the ith of many names around the middle of one of two prefixes.
func wideName(i int) entry.Name {
	middle, reach := uint64(i%2)<<24|1<<23, uint64(i/2)
	r := number.Range{Family: number.IPv4, First: number.From64(middle - 1 - reach), Last: number.From64(middle + reach)}
	return entry.Name{Kind: entry.KindAssignment, Range: r}
}

func wideRecord(name entry.Name, size int) rules.Record {
	return imported(name, map[string]string{"remarks": strings.Repeat("x", size)})
}

func TestACrowdedBucketIsNotCopiedForEachWrite(t *testing.T) {
	const records, size = 2000, 2000
	x := Empty().Begin()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for i := range records {
		x.PutRecord(wideName(i), wideRecord(wideName(i), size))
		for range x.Records(wideName(i).Range) { // as the check for a crowd does
			break
		}
	}
	x.Root()
	runtime.ReadMemStats(&after)
	if took := after.TotalAlloc - before.TotalAlloc; took > 30*records*size {
		t.Errorf("%d bytes were allocated for %d bytes of records", took, records*size)
	}
}

func TestRecordsThatAreHeldBackAreReadAndHashedLikeOthers(t *testing.T) {
	rng := rand.New(rand.NewPCG(3, 3))
	x, want := Empty().Begin(), map[entry.Name]rules.Record{}
	for step := range 3000 {
		name := wideName(rng.IntN(120))
		// The buckets fill, and then empty.
		if rng.IntN(2500) < step {
			delete(want, name)
		} else {
			want[name] = wideRecord(name, 1+rng.IntN(6000))
		}
		x.PutRecord(name, want[name])
		if other := wideName(rng.IntN(120)); !bytes.Equal(x.Record(other), want[other]) {
			t.Fatalf("step %d: %s is stale", step, other.Range)
		}
		switch rng.IntN(100) {
		case 0, 2, 3, 4, 5:
			r := wideName(rng.IntN(120)).Range
			r.Last = r.First
			var got, names []entry.Name
			for name, rec := range x.Records(r) {
				if got = append(got, name); !bytes.Equal(rec, want[name]) {
					t.Fatalf("step %d: %s is listed stale", step, name.Range)
				}
			}
			for _, name := range slices.SortedFunc(maps.Keys(want), entry.Name.Compare) {
				if name.Range.Overlaps(r) {
					names = append(names, name)
				}
			}
			if !slices.Equal(got, names) {
				t.Fatalf("step %d: listed %d records of %d", step, len(got), len(names))
			}
		case 1:
			b := NewBuilder()
			for name, rec := range want {
				b.PutRecord(name, rec)
			}
			if s, err := b.Build(); err != nil || s.Root() != x.Commit().Root() {
				t.Fatalf("step %d: the roots differ (%v)", step, err)
			}
		}
	}
}
