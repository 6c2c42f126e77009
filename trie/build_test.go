package trie

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"meridian.example/cadastre/internal/testenv"
)

// The builder hashes nodes together, in pages, parts and runs, and a Txn one by one.
func TestALargeBuildHasTheRootOfSingleWrites(t *testing.T) {
	testenv.Slow(t)
	rng := rand.New(rand.NewPCG(9, 9))
	var x Txn
	var pairs []pair
	for range 40_000 {
		// Keys of every length, many of which tie on their first words, extend each other or repeat.
		k := Key{make([]byte, maxKeyBytes), rng.IntN(MaxKeyBits + 1)}
		binary.BigEndian.PutUint32(k.Bytes[[]int{0, 6, 33, 90}[rng.IntN(4)]:], rng.Uint32())
		value := bytes.Repeat([]byte{byte(k.Bits)}, []int{0, 55, 56, 200, 900}[k.Bits%5])
		if k.Bits == 500 {
			value = make([]byte, 2*maxPack)
		}
		x.Put(k, value)
		pairs = append(pairs, pair{k, value})
	}
	var b Builder
	var adding sync.WaitGroup
	for some := range slices.Chunk(pairs, len(pairs)/7) {
		into := &b
		if rng.IntN(2) == 0 {
			into = &Builder{Serial: true}
		}
		adding.Go(func() {
			for _, p := range some {
				into.Add(p.key, p.value[:len(p.value)/2], p.value[len(p.value)/2:])
			}
			if into != &b {
				b.Absorb(into)
			}
		})
	}
	adding.Wait()
	var preview *Preview
	b.Show = func(p *Preview) { preview = p }
	built, err := b.Build(func(_ Key, values [][]byte) ([]byte, error) { return values[0], nil })
	if err != nil || built.Root() != x.Root() {
		t.Fatalf("the roots differ (%v)", err)
	}
	var parts bytes.Buffer
	err = WriteParts(&parts, x.Root(), preview.Parts())
	if _, unread := ReadSnapshot(&parts); err != nil || unread != nil {
		t.Fatalf("the preview's parts make another tree (%v, %v)", err, unread)
	}
	for _, p := range pairs[:20] {
		var want Txn
		prefix := Key{p.key.Bytes, rng.IntN(min(p.key.Bits, 70) + 1)}
		prefix.Bytes = prefix.appendTo(nil)
		for _, q := range pairs {
			if q.key.HasPrefix(prefix) {
				want.Put(q.key, q.value)
			}
		}
		if built.Under(prefix).Root() != want.Root() {
			t.Fatalf("it has other keys under %v", prefix)
		}
	}
	file := snapshot(t, built)
	if loaded, err := ReadSnapshot(bytes.NewReader(file)); err != nil || loaded.Root() != x.Root() {
		t.Fatalf("the snapshot has another root (%v)", err)
	}
}
