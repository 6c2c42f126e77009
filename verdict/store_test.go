package verdict_test

import (
	"bytes"
	"encoding/binary"
	"path/filepath"
	"reflect"
	"runtime"
	"strings"
	"testing"
	"testing/iotest"

	"golang.org/x/mod/sumdb/tlog"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/testenv"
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
	testenv.Slow(t)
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

// hostile is a list of one verdict, which claims so many ranges and links, and has them.
func hostile(ranges, links int) []byte {
	b := append([]byte{1, 5}, make([]byte, 32)...)
	b = binary.AppendUvarint(append(b, byte(verdict.Dependent), 0), uint64(ranges))
	b = append(b, bytes.Repeat(number.Range{Family: number.IPv4}.Append(nil), ranges)...)
	return append(binary.AppendUvarint(b, uint64(links)), make([]byte, links)...)
}

func TestOneLongVerdictIsHashedInLittleMemory(t *testing.T) {
	file := hostile(1<<20, verdict.MaxLinks)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	root, _, err := verdict.ReadRoot(bytes.NewReader(file))
	runtime.ReadMemStats(&after)
	if used := after.TotalAlloc - before.TotalAlloc; err != nil || root != entry.Hash(tlog.RecordHash(file[1:])) || used > 1<<20 {
		t.Fatalf("a file of %d bytes took %d: %v", len(file), used, err)
	}
}

func TestAVerdictPastALimitIsRefusedUnread(t *testing.T) {
	for limit, start := range map[string][]byte{
		"64":        hostile(0, verdict.MaxLinks+1),
		"134217728": binary.AppendUvarint(hostile(0, 0)[:36], 1<<27+1),
	} {
		file := bytes.NewReader(append(start, make([]byte, 4<<20)...))
		if _, _, err := verdict.ReadRoot(file); err == nil || !strings.Contains(err.Error(), "limit is "+limit) || file.Len() < 3<<20 {
			t.Errorf("past the limit of %s, %d bytes are left: %v", limit, file.Len(), err)
		}
	}
}

func BenchmarkReadRoot(b *testing.B) {
	file := someVerdicts(100_000).Append(nil)
	for b.Loop() {
		if _, _, err := verdict.ReadRoot(bytes.NewReader(file)); err != nil {
			b.Fatal(err)
		}
	}
}
