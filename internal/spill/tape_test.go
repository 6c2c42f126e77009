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

// filled returns a tape of n records, which is on disk if n is some thousands.
func filled(dir string, n int) (*Tape, []uint64) {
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
		tape, keys := filled(dir, n)
		if names, _ := os.ReadDir(dir); tape.Err() != nil || len(names) > 0 || (tape.file != nil) != (n == 10_000) || len(tape.tail) > 2*inMemory {
			t.Fatalf("%d records: %v, with files %v and %d bytes in memory", n, tape.Err(), names, len(tape.tail))
		}
		var saved bytes.Buffer
		if err := tape.Save(&saved); err != nil {
			t.Fatal(err)
		}
		tape, err := Load(bufio.NewReader(&saved), dir)
		if err != nil || tape.Len() != n {
			t.Fatalf("%d records load as %d: %v", n, tape.Len(), err)
		}
		c, random, key := tape.At(n/2), rand.New(rand.NewPCG(2, 2)), uint64(0)
		for range 5000 {
			if key += random.Uint64N(4); random.IntN(20) == 0 {
				key = random.Uint64N(uint64(2*n + 9))
			}
			place, want := slices.BinarySearch(keys, key)
			record, found := tape.Find(key)
			if c.Seek(key) != want || c.Place != place || found != want {
				t.Fatalf("%d records: key %d is at place %d (%v), not %d", n, key, place, want, c.Place)
			}
			if want && (!bytes.Equal(c.Record, recordOf(key)) || !bytes.Equal(record, c.Record)) {
				t.Fatalf("%d records: key %d has the wrong record", n, key)
			}
		}
	}
}

func TestMergeKeepsTheOrderOfKeysThenTapes(t *testing.T) {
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
	tape, _ := filled(filepath.Join(t.TempDir(), "absent"), 10_000)
	if tape.Err() == nil || tape.Save(new(bytes.Buffer)) == nil {
		t.Error("a tape with nowhere to go reports nothing")
	}
	tape, keys := filled("", 3)
	if tape.Add(keys[2], nil); tape.Err() == nil {
		t.Error("a repeated key is taken")
	}
}

func FuzzLoad(f *testing.F) {
	tape := New("")
	tape.Add(3, []byte("a"))
	tape.Add(900, nil)
	var saved bytes.Buffer
	_ = tape.Save(&saved)
	f.Add(saved.Bytes())
	f.Fuzz(func(t *testing.T, b []byte) {
		if tape, err := Load(bufio.NewReader(bytes.NewReader(b)), t.TempDir()); err == nil {
			for _, c := range Merge(tape) {
				if _, found := tape.Find(c.Key); !found {
					t.Fatalf("key %d is listed and not found", c.Key)
				}
			}
		}
	})
}
