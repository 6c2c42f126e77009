package roots

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"testing"

	"meridian.example/cadastre/trie"
)

// someKeys have every length, and many of them extend each other or agree on whole words.
func someKeys(dice *rand.Rand, count int) (keys []trie.Key) {
	for range count {
		k := trie.Key{Bytes: make([]byte, longestKey), Bits: []int{dice.IntN(8*longestKey + 1), 64 * dice.IntN(4), dice.IntN(40)}[dice.IntN(3)]}
		binary.BigEndian.PutUint32(k.Bytes[[]int{0, 6, 33, 76}[dice.IntN(4)]:], dice.Uint32())
		keys = append(keys, k)
	}
	return keys
}

func TestEveryRootIsThatOfThePlainTrie(t *testing.T) {
	t.Run("in memory", func(t *testing.T) { compareRoots(t, 1<<30) })
	t.Run("mostly on disk", func(t *testing.T) { compareRoots(t, 2000) })
}

func compareRoots(t *testing.T, room int64) {
	dice := rand.New(rand.NewPCG(3, 3))
	for _, count := range []int{1, 3, 40, 3000} {
		keys, tree := someKeys(dice, count), New(3, room, t.TempDir())
		var plain trie.Txn
		for _, batches := range []int{1, 2500, 0, 30, 400} {
			var window Window
			var want []Hash
			deleting := dice.IntN(4)
			for first := 0; first <= batches; first += 700 {
				lists := []*Writes{NewWrites(), NewWrites()}
				// The writes after the last batch count for the next window's first.
				for batch := first; batch < min(first+700, batches+1); batch++ {
					for range dice.IntN(5) {
						k := keys[dice.IntN(1+dice.IntN(count))]
						list := lists[k.Bits%2]
						if list.Batch = batch - first; dice.IntN(4) < deleting {
							list.Delete(k)
							plain.Delete(k)
							continue
						}
						value := binary.BigEndian.AppendUint64(nil, dice.Uint64())[:dice.IntN(9)]
						list.Put(k, value)
						plain.Put(k, value)
					}
					want = append(want, plain.Root())
				}
				for _, list := range lists {
					list.Flush()
					window.Add(list, first)
				}
			}
			seen := 0
			err := tree.Apply(&window, batches, func(batch int, root Hash) {
				if seen++; root != want[batch] {
					t.Fatalf("with %d keys, batch %d of %d has another root", count, batch, batches)
				}
			})
			if err != nil || seen != batches {
				t.Fatalf("it gave %d roots for %d batches: %v", seen, batches, err)
			}
			if held := tree.pages.held.Load(); held != bytesBelow(tree.root) || held > room {
				t.Fatalf("its pages have %d bytes, it counts %d, and has room for %d", bytesBelow(tree.root), held, room)
			}
		}
	}
}

func bytesBelow(b *branch) int64 {
	switch {
	case b == nil:
		return 0
	case b.page != nil:
		return b.page.size()
	}
	return bytesBelow(b.child[0]) + bytesBelow(b.child[1])
}

func TestATreeWhoseDiskFailsGivesNoRoot(t *testing.T) {
	list := NewWrites()
	list.Put(trie.Whole([]byte{1}), nil)
	list.Flush()
	var window Window
	window.Add(list, 0)
	tree := New(1, 0, filepath.Join(t.TempDir(), "absent"))
	if err := tree.Apply(&window, 1, func(int, Hash) { t.Error("it gave a root") }); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("it ends with %v", err)
	}
}

// BenchmarkWrites is for a million keys, with six writes a batch, on one core.
func BenchmarkWrites(b *testing.B) {
	const keys, each = 1 << 20, 1 << 19
	dice, tree := rand.New(rand.NewPCG(1, 1)), New(1, 1<<40, "")
	apply := func(count int, pick func(i int) uint32) {
		list, key := NewWrites(), []byte{4, 0, 0, 0, 0}
		for i := range count {
			binary.BigEndian.PutUint32(key[1:], pick(i)*0x9e3779b1)
			list.Batch = i / 6
			list.Put(trie.Whole(key), key)
		}
		list.Flush()
		var window Window
		window.Add(list, 0)
		if err := tree.Apply(&window, list.Batch, func(int, Hash) {}); err != nil {
			b.Fatal(err)
		}
	}
	apply(keys, func(i int) uint32 { return uint32(i) })
	for b.Loop() {
		apply(each, func(int) uint32 { return dice.Uint32N(keys) })
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*each), "ns/write")
}
