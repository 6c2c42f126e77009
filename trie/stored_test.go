package trie

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	spilling "meridian.example/cadastre/internal/base/spill"
)

// heavyModel has values from empty to larger than a pack, so that subtrees of every kind are stored.
func heavyModel(rng *rand.Rand, n int) model {
	m := model{}
	for range n {
		size := []int{0, 1, 200, 900, 3000}[rng.IntN(5)]
		if rng.IntN(100) == 0 {
			size = maxPack + rng.IntN(4*maxPack)
		}
		m[randomKey(rng)] = strings.Repeat(string(rune('a'+rng.IntN(26))), size)
	}
	return m
}

// buildStored adds half of the keys beforehand, and the rest by interval. Half of the bytes go to disk.
func (m model) buildStored(t *testing.T, rng *rand.Rand) (Tree, Cuts) {
	return m.buildIn(t, rng, spilling.NewBytes(t.TempDir(), 600*int64(len(m))))
}

func (m model) buildIn(t testing.TB, rng *rand.Rand, storage Storage) (Tree, Cuts) {
	b := Builder{Storage: storage}
	var later []string
	for _, k := range slices.Sorted(maps.Keys(m)) {
		if rng.IntN(2) == 0 {
			b.Add(key(k), []byte(m[k]))
		} else {
			later = append(later, k)
		}
	}
	cuts := CutEvery(1+rng.IntN(30), append(b.Sample(10), key(""), key(""), key("1")))
	tree, err := b.BuildIntervals(cuts, func(n int, p *Part) error {
		for _, k := range later {
			if cuts.Find(key(k)) == n {
				p.Add(key(k), []byte(m[k]))
			}
		}
		return nil
	}, nil)
	if err != nil {
		t.Fatal(err)
	}
	return tree, cuts
}

func indexed(t testing.TB, tree Tree) []byte {
	var file bytes.Buffer
	if err := tree.WriteIndexed(&file); err != nil {
		t.Fatal(err)
	}
	return file.Bytes()
}

func openIndexed(file []byte) (Tree, error) {
	return OpenIndexed(bytes.NewReader(file), int64(len(file)))
}

func TestAStoredTreeActsAsThePlainOne(t *testing.T) {
	rng := rand.New(rand.NewPCG(5, 5))
	for _, size := range []int{0, 1, 5, 40, 300, 1500} {
		m := heavyModel(rng, size)
		tree, cuts := m.buildStored(t, rng)
		for round := range 4 {
			plain := m.build(t)
			loaded, err := ReadSnapshot(bytes.NewReader(snapshot(t, tree)))
			if err != nil || tree.Root() != plain.Root() || loaded.Root() != plain.Root() || !maps.Equal(contents(tree), m) {
				t.Fatalf("%d keys, round %d: the root, the snapshot or the pairs differ (%v)", size, round, err)
			}
			checkSkimming(t, tree, cuts, m)
			for range 20 {
				a, b := randomKey(rng), randomKey(rng)
				skimmed, _ := tree.Skimmer().Get(key(a))
				if !bytes.Equal(prove(tree, a, b), prove(plain, a, b)) || !maps.Equal(contents(tree.Under(key(a))), contents(plain.Under(key(a)))) || string(skimmed) != m[a] {
					t.Fatalf("%d keys, round %d: a reading of %q differs", size, round, a)
				}
			}
			x := tree.Begin()
			for _, k := range slices.Sorted(maps.Keys(m)) {
				if rng.IntN(20) <= 9*round {
					delete(m, k)
					x.Delete(key(k))
				}
			}
			for k, v := range heavyModel(rng, size/50) {
				m[k] = v
				x.Put(key(k), []byte(v))
			}
			if tree = x.Commit(); round%2 == 1 {
				if tree, err = openIndexed(indexed(t, tree)); err != nil || tree.Check() != nil {
					t.Fatalf("%d keys, round %d: the indexed tree cannot be read (%v)", size, round, err)
				}
			}
		}
	}
}

func checkSkimming(t *testing.T, tree Tree, cuts Cuts, want model) {
	s, got := tree.Skimmer(), model{}
	for n := range cuts.Intervals() {
		err := s.Each(cuts.Interval(n), func(k Key, v []byte) {
			if got[text(k)] = string(v); cuts.Find(k) != n {
				t.Fatalf("key %s is in interval %d", text(k), n)
			}
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	if !maps.Equal(got, want) {
		t.Fatalf("the intervals have %d pairs, which differ from the %d expected", len(got), len(want))
	}
	for k, v := range want {
		if skimmed, err := s.Get(key(k)); err != nil || string(skimmed) != v {
			t.Fatalf("key %s has another value (%v)", k, err)
		}
	}
}

func TestAnyDamageToAnIndexedTreeIsNoticed(t *testing.T) {
	rng := rand.New(rand.NewPCG(6, 6))
	file := indexed(t, heavyModel(rng, 60).build(t))
	for n := range 400 {
		at := rng.IntN(len(file))
		if n%2 == 0 { // in the index
			at = len(file) - 1 - n
		}
		file[at] ^= 1
		tree, err := openIndexed(file)
		if err == nil && (!errors.Is(tree.Check(), ErrStorage) || !errors.Is(tree.WriteSnapshot(new(bytes.Buffer)), ErrStorage)) {
			t.Fatalf("a change at byte %d of %d goes unnoticed", at, len(file))
		}
		file[at] ^= 1
		if _, err := openIndexed(file[:at]); err == nil {
			t.Fatalf("a cut at byte %d goes unnoticed", at)
		}
	}
}

func FuzzOpenIndexed(f *testing.F) {
	file := indexed(f, heavyModel(rand.New(rand.NewPCG(6, 6)), 40).build(f))
	index, _ := readIndex(bytes.NewReader(file), int64(len(file)))
	f.Add(file[:len(file)-trailerSize-len(index)], index)
	f.Fuzz(func(_ *testing.T, pairs, index []byte) {
		file := binary.BigEndian.AppendUint64(slices.Concat(pairs, index), uint64(len(index)))
		if tree, err := openIndexed(binary.BigEndian.AppendUint32(file, crc32.Checksum(index, castagnoli))); err == nil {
			_ = tree.Check() // it must only not panic
		}
	})
}
