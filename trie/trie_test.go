package trie

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"meridian.example/cadastre/internal/testenv"
)

// A model maps keys, written in 0s and 1s, to values.
type model map[string]string

func key(s string) Key {
	// The spare bits are set, to show that they are ignored.
	b := bytes.Repeat([]byte{0xff}, byteLen(len(s)))
	for i := range s {
		if s[i] == '0' {
			b[i/8] &^= 0x80 >> (i % 8)
		}
	}
	return Key{b, len(s)}
}

func text(k Key) string {
	var s strings.Builder
	for i := range k.Bits {
		s.WriteByte('0' + byte(k.bit(i)))
	}
	return s.String()
}

// randomKey makes keys that often extend each other, both short and long.
func randomKey(rng *rand.Rand) string {
	s := strings.Repeat("01101", []int{0, 0, 1, 20, 60}[rng.IntN(5)])
	for range rng.IntN(11) {
		s += string(rune('0' + rng.IntN(2)))
	}
	return s
}

func (m model) build(t testing.TB) Tree {
	var b Builder
	for k, v := range m {
		b.Add(key(k), []byte(v))
	}
	tree, err := b.Build(nil)
	if err != nil {
		t.Fatal(err)
	}
	return tree
}

func randomModel(rng *rand.Rand, n int) model {
	m := model{}
	for i := range n {
		m[randomKey(rng)] = strings.Repeat(fmt.Sprint(i), i%3)
	}
	return m
}

func contents(t Tree) model {
	m, r := model{}, t.Reader()
	r.Scan(Key{}, Key{}, func(k Key, v []byte) bool { m[text(k)] = string(v); return true })
	return m
}

func TestHistoryDoesNotChangeTheRootOrOlderTrees(t *testing.T) {
	testenv.Slow(t)
	rng := rand.New(rand.NewPCG(1, 1))
	m, x := model{}, Tree{}.Begin()
	var trees []Tree
	var models []model
	for round := range 200 {
		for range []int{1, 6, 30, 2 * parallelWrites}[rng.IntN(4)] {
			if k := randomKey(rng); rng.IntN(2) == 0 {
				delete(m, k)
				x.Delete(key(k))
			} else {
				m[k] = fmt.Sprint(round)
				x.Put(key(k), []byte(m[k][:1]), []byte(m[k][1:]))
			}
		}
		if x.Root() != m.build(t).Root() {
			t.Fatalf("round %d: the transaction and the builder disagree", round)
		}
		if round%3 == 0 {
			trees, models = append(trees, x.Commit()), append(models, maps.Clone(m))
		}
	}
	for k := range m {
		x.Delete(key(k))
	}
	if x.Root() != (Hash{}) {
		t.Error("deleting every key did not give the empty root")
	}
	for i, tree := range trees {
		if !maps.Equal(contents(tree), models[i]) || tree.Root() != models[i].build(t).Root() {
			t.Fatalf("tree %d changed after its commit", i)
		}
	}
}

// read runs one of each kind of reading, and describes what it saw.
func read(r *Reader, a, b string) (out []string) {
	if v, ok := r.Get(key(a)); ok {
		out = append(out, "get "+string(v))
	}
	r.Path(key(b), func(k Key, v []byte) bool { out = append(out, "path "+text(k)+string(v)); return true })
	n := 0
	r.Scan(key(a[:len(a)/2]), key(b), func(k Key, v []byte) bool {
		out = append(out, "scan "+text(k)+string(v))
		n++
		return n < 4
	})
	return out
}

func (m model) read(a, b string) (out []string) {
	if v, ok := m[a]; ok {
		out = append(out, "get "+v)
	}
	var scan []string
	for _, k := range slices.Sorted(maps.Keys(m)) {
		if strings.HasPrefix(b, k) {
			out = append(out, "path "+k+m[k])
		}
		if strings.HasPrefix(k, a[:len(a)/2]) && k >= b && len(scan) < 4 {
			scan = append(scan, "scan "+k+m[k])
		}
	}
	return append(out, scan...)
}

func prove(tree Tree, a, b string) []byte {
	var r Reader
	r.Trace(tree)
	read(&r, a, b)
	return r.AppendProof(nil)
}

func verify(root Hash, proof []byte, a, b string) ([]string, error) {
	r := new(Reader)
	if err := r.Open(root, proof); err != nil {
		return nil, err
	}
	out := read(r, a, b)
	return out, r.Finish()
}

func TestOnlyTheTrueProofIsAccepted(t *testing.T) {
	rng := rand.New(rand.NewPCG(2, 2))
	for size := range 60 {
		m := randomModel(rng, size*size/10)
		tree := m.build(t)
		var previous []byte
		for i := range 30 {
			a, b := randomKey(rng), randomKey(rng)
			proof := prove(tree, a, b)
			got, err := verify(tree.Root(), proof, a, b)
			if want := m.read(a, b); err != nil || !slices.Equal(got, want) {
				t.Fatalf("reading %s, %s: got %v, %v; want %v", a, b, got, err, want)
			}
			wrong := [][]byte{previous, append(slices.Clone(proof), 0)}
			for j := 0; i == 0 && j < len(proof); j++ {
				flipped := slices.Clone(proof)
				flipped[j] ^= 1 << rng.IntN(8)
				wrong = append(wrong, flipped, proof[:j])
			}
			for _, w := range wrong {
				if _, err := verify(tree.Root(), w, a, b); !errors.Is(err, ErrProof) && !bytes.Equal(w, proof) {
					t.Fatalf("accepted %x in place of %x", w, proof)
				}
			}
			previous = proof
		}
	}
}

// The bytes here are written out from docs/spec/state.md.
func TestHashesAndProofsKeepTheirPublishedForm(t *testing.T) {
	sum := func(s string) string {
		h := sha256.Sum256([]byte(s))
		return string(h[:])
	}
	left, right := sum("\x01\x00\x03\x40"+sum("")), sum("\x01\x00\x09\x60\x80"+sum("b"))
	root := sum("\x05\x00\x01\x00" + sum("a") + sum("\x06\x00\x02\x40"+left+right))
	tree := model{"0": "a", "010": "", "011000001": "b"}.build(t)
	if tree.Root() != Hash([]byte(root)) {
		t.Errorf("got root %x, want %x", tree.Root(), root)
	}
	var r Reader
	r.Trace(tree)
	r.Get(key("011000001"))
	if got, want := r.AppendProof(nil), "\x01"+"\x61\x01\x00"+sum("a")+"\x24"+left+"\x42\x09\x60\x80\x01b"; string(got) != want {
		t.Errorf("got proof %x, want %x", got, want)
	}
}

// Whoever chooses the root can make any shape hash to it.
func TestMisshapenTrieIsRejectedUnderItsOwnRoot(t *testing.T) {
	leaf := func(k string) *node { return newLeaf(key(k), nil) }
	fork := func(k string, a, b *node) *node {
		n := newFork(key(k))
		n.below = [2]*node{a, b}
		return &n.node
	}
	for name, root := range map[string]*node{
		"fork with one child":  fork("0", leaf("00"), nil),
		"swapped children":     fork("0", leaf("011"), leaf("001")),
		"one key twice":        fork("0", leaf("001"), leaf("001")),
		"child outside parent": fork("000000000", leaf("10000000001"), leaf("0000000001")),
		"child above parent":   fork("000", leaf("0"), leaf("0001")),
	} {
		root.asLoose().rehash()
		var r Reader
		r.Trace(Tree{root})
		r.Scan(Key{}, Key{}, func(Key, []byte) bool { return true })
		if err := new(Reader).Open(root.hash, r.AppendProof(nil)); !errors.Is(err, ErrProof) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func snapshot(t testing.TB, tree Tree) []byte {
	var buf bytes.Buffer
	if err := tree.WriteSnapshot(&buf); err != nil {
		t.Fatal(err)
	}
	return buf.Bytes()
}

func TestSnapshotKeepsEveryPair(t *testing.T) {
	rng := rand.New(rand.NewPCG(3, 3))
	for _, size := range []int{0, 1, 50, 30000} {
		m := randomModel(rng, size)
		if size > 1 {
			m["1"] = strings.Repeat("x", 5*blockSize)
		}
		in := bytes.NewReader(append(snapshot(t, m.build(t)), "next"...))
		got, err := ReadSnapshot(in)
		if err != nil || !maps.Equal(contents(got), m) || in.Len() != len("next") {
			t.Fatalf("%d keys: %v, with %d bytes left", size, err, in.Len())
		}
	}
}

func TestDamagedSnapshotIsRefused(t *testing.T) {
	good := snapshot(t, randomModel(rand.New(rand.NewPCG(4, 4)), 20).build(t))
	for i := range good {
		flipped := slices.Clone(good)
		flipped[i] ^= 1 << (i % 8)
		for _, bad := range [][]byte{flipped, good[:i]} {
			if _, err := ReadSnapshot(bytes.NewReader(bad)); !errors.Is(err, ErrSnapshot) {
				t.Fatalf("damage at byte %d: got %v", i, err)
			}
		}
	}
}

func FuzzOpen(f *testing.F) {
	tree := randomModel(rand.New(rand.NewPCG(5, 5)), 40).build(f)
	good := prove(tree, "0110", "01101")
	f.Add(good)
	f.Fuzz(func(t *testing.T, proof []byte) {
		if _, err := verify(tree.Root(), proof, "0110", "01101"); (err == nil) != bytes.Equal(proof, good) {
			t.Fatalf("got %v", err)
		}
	})
}

func FuzzReadSnapshot(f *testing.F) {
	f.Add(snapshot(f, randomModel(rand.New(rand.NewPCG(6, 6)), 10).build(f)))
	f.Fuzz(func(t *testing.T, data []byte) {
		tree, err := ReadSnapshot(bytes.NewReader(data))
		if err == nil && contents(tree).build(t).Root() != tree.Root() {
			t.Fatal("the root is not true to the content")
		}
	})
}
