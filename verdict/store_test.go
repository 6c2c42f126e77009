package verdict_test

import (
	"bytes"
	"path/filepath"
	"reflect"
	"testing"
	"testing/iotest"

	"golang.org/x/mod/sumdb/tlog"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/verdict"
)

func someVerdicts(n int) (list verdict.List) {
	for i := range uint64(n) {
		v := verdict.Verdict{Index: 3*i + 1, ID: entry.ID{byte(i), byte(i >> 8)}, Class: verdict.Unauthorized}
		if i%5 == 4 {
			v.Class, v.ReliedOn = verdict.Dependent, []uint64{3*i - 2}
		}
		for n := uint64(0); i == 70 && n < 30_000; n++ { // longer than the window that it is read through
			v.Skipped = append(v.Skipped, number.Range{Family: number.IPv4, First: number.Number{Lo: 2 * n}, Last: number.Number{Lo: 2 * n}})
		}
		list = append(list, v)
	}
	return list
}

func TestAStoreHoldsAndProvesWhatAListDoes(t *testing.T) {
	for _, n := range []int{0, 1, 63, 64, 65, 129, 1000, 500_000} {
		list := someVerdicts(n)
		file, root := list.Append(nil), list.Root()
		store, err := verdict.ReadStore(iotest.HalfReader(bytes.NewReader(file)), t.TempDir())
		if err != nil {
			t.Fatal(err)
		}
		var written bytes.Buffer
		if _, err := store.WriteTo(&written); err != nil || !bytes.Equal(written.Bytes(), file) || store.Root() != root {
			t.Fatalf("%d verdicts change in a store: %v", n, err)
		}
		if streamed, count, err := verdict.ReadRoot(&written); streamed != root || count != n || err != nil {
			t.Fatalf("%d verdicts stream as %d: %v", n, count, err)
		}
		finder := store.Finder()
		for place := 0; place < n; place += 1 + n/300 {
			want := &list[place]
			v, proof := store.Prove(place)
			if err := tlog.CheckRecord(proof, int64(n), tlog.Hash(root), int64(place), tlog.RecordHash(v.Append(nil))); err != nil {
				t.Fatalf("verdict %d of %d: %v", place, n, err)
			}
			if !reflect.DeepEqual(store.Find(want.Index), want) || !reflect.DeepEqual(finder.Find(want.Index), want) || finder.Find(want.Index+1) != nil {
				t.Fatalf("verdict %d of %d is not found as it was", place, n)
			}
		}
	}
}

func TestACutPaddedOrUnorderedListIsRefused(t *testing.T) {
	list := someVerdicts(6)
	file := list.Append(nil)
	list[2], list[3] = list[3], list[2]
	bad := [][]byte{append(bytes.Clone(file), 0), list.Append(nil)}
	for n := range file {
		bad = append(bad, file[:n])
	}
	for _, b := range bad {
		if _, err := verdict.ReadStore(bytes.NewReader(b), ""); err == nil {
			t.Errorf("%x is taken", b)
		}
	}
}

func FuzzAListOfVerdictsHasOneForm(f *testing.F) {
	f.Add(someVerdicts(6).Append(nil))
	f.Fuzz(func(t *testing.T, b []byte) {
		if list, err := verdict.ParseList(b); err == nil && !bytes.Equal(list.Append(nil), b) {
			t.Errorf("%x is read as %v", b, list)
		}
	})
}

// A replay that was handed a store with its end missing would release those changes.
func TestAListBecomesAWholeStoreWithoutATemporaryDirectory(t *testing.T) {
	t.Setenv("TMPDIR", filepath.Join(t.TempDir(), "absent"))
	list := someVerdicts(500_000)
	if store := list.Store(); store.Len() != len(list) || store.Err() != nil {
		t.Fatalf("the store has %d of %d verdicts: %v", store.Len(), len(list), store.Err())
	}
}
