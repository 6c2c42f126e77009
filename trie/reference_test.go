package trie

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
)

// A flatFile is a Storage whose bytes a test can spoil.
type flatFile struct {
	sync.Mutex
	bytes []byte
}

func (f *flatFile) Append(b []byte) (int64, error) {
	f.Lock()
	defer f.Unlock()
	f.bytes = append(f.bytes, b...)
	return int64(len(f.bytes) - len(b)), nil
}

func (f *flatFile) ReadAt(b []byte, offset int64) (int, error) {
	f.Lock()
	defer f.Unlock()
	return bytes.NewReader(f.bytes).ReadAt(b, offset)
}

// noisyModel has values that hardly compress.
func noisyModel(rng *rand.Rand, n int) model {
	m := model{}
	for range n {
		var value []byte
		for range rng.IntN(60) {
			value = binary.BigEndian.AppendUint64(value, rng.Uint64())
		}
		m[randomKey(rng)] = string(value)
	}
	return m
}

// drift edits a tenth of the values, and deletes and adds a few.
func (m model) drift(rng *rand.Rand) {
	for _, k := range slices.Sorted(maps.Keys(m)) {
		if n := rng.IntN(100); n == 0 {
			delete(m, k)
		} else if n <= 10 {
			m[k] += fmt.Sprint(n)
		}
	}
	maps.Copy(m, noisyModel(rng, len(m)/100))
}

func written(t testing.TB, write func(io.Writer) error) []byte {
	var file bytes.Buffer
	if err := write(&file); err != nil {
		t.Fatal(err)
	}
	return file.Bytes()
}

func (r Reference) indexed(t testing.TB, tree Tree) []byte {
	return written(t, func(w io.Writer) error { return r.WriteIndexed(w, tree) })
}

func (r Reference) open(file []byte) (Tree, error) {
	return r.OpenIndexed(bytes.NewReader(file), int64(len(file)))
}

func TestATreeKeepsOnlyWhatDiffersFromItsReference(t *testing.T) {
	rng := rand.New(rand.NewPCG(7, 7))
	m, file := noisyModel(rng, 4000), new(flatFile)
	r := Reference{File: file}
	r.Guide, _ = m.buildIn(t, rng, file)
	whole := len(file.bytes)
	for round := range 4 {
		m.drift(rng)
		rest, plain := new(flatFile), m.build(t)
		built, cuts := m.buildIn(t, rng, r.Over(rest))
		checkSkimming(t, built, cuts, m)
		saved := r.indexed(t, []Tree{built, plain}[round%2])
		loaded, err := r.open(saved)
		if err != nil || loaded.Check() != nil || built.Root() != plain.Root() || loaded.Root() != plain.Root() || !maps.Equal(contents(loaded), m) {
			t.Fatalf("round %d: the root or the pairs differ (%v)", round, err)
		}
		r.Guide = loaded
		if spared, all := r.Spared(); len(file.bytes) != whole || max(len(rest.bytes), len(saved), int(all-spared)) > whole/4 {
			t.Fatalf("round %d: of %d bytes, building keeps %d and saving %d, and %d are spared", round, whole, len(rest.bytes), len(saved), spared)
		}
		if _, err := openIndexed(saved); err == nil {
			t.Fatal("it opens without its reference")
		}
	}
	fresh := new(flatFile)
	moved, err := Reference{File: fresh}.open(written(t, func(w io.Writer) error { return r.Guide.WriteAsReference(w, fresh) }))
	if err != nil || !maps.Equal(contents(moved), m) {
		t.Fatalf("in a new reference the pairs differ (%v)", err)
	}
}

func TestADamagedReferenceIsNoticedAndSpoilsNoNewTree(t *testing.T) {
	rng := rand.New(rand.NewPCG(8, 8))
	m, file := noisyModel(rng, 1000), new(flatFile)
	r := Reference{File: file}
	r.Guide, _ = m.buildIn(t, rng, file)
	m.drift(rng)
	before, _ := m.buildIn(t, rng, r.Over(new(flatFile)))
	for i := 0; i < len(file.bytes); i += 5000 {
		file.bytes[i] ^= 1
	}
	if err := before.Check(); !errors.Is(err, ErrStorage) {
		t.Errorf("the damage gives %v", err)
	}
	if after, _ := m.buildIn(t, rng, r.Over(new(flatFile))); after.Check() != nil || !maps.Equal(contents(after), m) {
		t.Error("a tree that was built since cannot be read")
	}
}

func FuzzOpenIndexedAgainstAReference(f *testing.F) {
	rng := rand.New(rand.NewPCG(9, 9))
	m, file := noisyModel(rng, 200), new(flatFile)
	r := Reference{File: file}
	r.Guide, _ = m.buildIn(f, rng, file)
	m.drift(rng)
	saved := r.indexed(f, m.build(f))
	index, _ := readIndex(bytes.NewReader(saved), int64(len(saved)))
	f.Add(saved[:len(saved)-trailerSize-len(index)], index)
	f.Fuzz(func(_ *testing.T, pairs, index []byte) {
		saved := binary.BigEndian.AppendUint64(slices.Concat(pairs, index), uint64(len(index)))
		if tree, err := r.open(binary.BigEndian.AppendUint32(saved, crc32.Checksum(index, castagnoli))); err == nil {
			_ = tree.Check() // it must only not panic
		}
	})
}
