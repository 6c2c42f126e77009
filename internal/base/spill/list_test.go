package spill

import (
	"bufio"
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func recordOf(key uint64) []byte { return bytes.Repeat([]byte{byte(key)}, int(key%7)*1500) }

// filled returns a list of n records, which is on disk if n is some thousands.
func filled(dir string, n int) (*List, []uint64) {
	t, random := New(dir), rand.New(rand.NewPCG(1, uint64(n)))
	keys := make([]uint64, n)
	for i, key := 0, random.Uint64N(3); i < n; i, key = i+1, key+1+random.Uint64N(3) {
		keys[i] = key
		t.Add(key, recordOf(key))
	}
	return t, keys
}

func TestATapeGivesBackWhatItWasGivenInMemoryAndOnDisk(t *testing.T) {
	for _, n := range []int{0, 1, 63, 64, 65, 128, 10_000} {
		dir := t.TempDir()
		list, keys := filled(dir, n)
		if names, _ := os.ReadDir(dir); list.Err() != nil || len(names) > 0 || (list.file != nil) != (n == 10_000) || len(list.tail) > 2*inMemory {
			t.Fatalf("%d records: %v, with files %v and %d bytes in memory", n, list.Err(), names, len(list.tail))
		}
		var saved bytes.Buffer
		if err := list.Save(&saved); err != nil {
			t.Fatal(err)
		}
		list, err := Load(bufio.NewReader(&saved), dir)
		if err != nil || list.Len() != n {
			t.Fatalf("%d records load as %d: %v", n, list.Len(), err)
		}
		c, random, key := list.At(n/2), rand.New(rand.NewPCG(2, 2)), uint64(0)
		for range 5000 {
			if key += random.Uint64N(4); random.IntN(20) == 0 {
				key = random.Uint64N(uint64(2*n + 9))
			}
			place, want := slices.BinarySearch(keys, key)
			record, found := list.Find(key)
			if c.Seek(key) != want || c.Place != place || found != want {
				t.Fatalf("%d records: key %d is at place %d (%v), not %d", n, key, place, want, c.Place)
			}
			if want && (!bytes.Equal(c.Record, recordOf(key)) || !bytes.Equal(record, c.Record)) {
				t.Fatalf("%d records: key %d has the wrong record", n, key)
			}
		}
	}
}

func TestMergeKeepsTheOrderOfKeysThenLists(t *testing.T) {
	a, keysA := filled("", 200)
	b, keysB := filled("", 90)
	var got, want []uint64
	for which, c := range Merge(a, nil, b) {
		got = append(got, 3*c.Key+uint64(which))
	}
	for which, keys := range [][]uint64{keysA, nil, keysB} {
		for _, key := range keys {
			want = append(want, 3*key+uint64(which))
		}
	}
	if slices.Sort(want); !slices.Equal(got, want) {
		t.Errorf("got %v", got)
	}
}

func TestATapeThatLostRecordsSaysSo(t *testing.T) {
	list, _ := filled(filepath.Join(t.TempDir(), "absent"), 10_000)
	if list.Err() == nil || list.Save(new(bytes.Buffer)) == nil {
		t.Error("a tape with nowhere to go reports nothing")
	}
	list, keys := filled("", 3)
	if list.Add(keys[2], nil); list.Err() == nil {
		t.Error("a repeated key is taken")
	}
}

func FuzzLoad(f *testing.F) {
	list := New("")
	list.Add(3, []byte("a"))
	list.Add(900, nil)
	var saved bytes.Buffer
	_ = list.Save(&saved)
	f.Add(saved.Bytes())
	f.Fuzz(func(t *testing.T, b []byte) {
		if list, err := Load(bufio.NewReader(bytes.NewReader(b)), t.TempDir()); err == nil {
			for _, c := range Merge(list) {
				if _, found := list.Find(c.Key); !found {
					t.Fatalf("key %d is listed and not found", c.Key)
				}
			}
		}
	})
}
