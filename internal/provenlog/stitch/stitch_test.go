package stitch

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"golang.org/x/mod/sumdb/tlog"

	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/testenv"
)

// A inMemory source stores a hash for each whole chunk, as an archive does.
type inMemory struct {
	entries [][]byte
	hashes  map[uint64]Hash
	size    uint64
}

func (m *inMemory) Name() string { return "memory" }
func (m *inMemory) Size() uint64 { return max(m.size, uint64(len(m.entries))) }
func (m *inMemory) Hash(level int, index uint64) (Hash, bool) {
	if level != ChunkLevel {
		return Hash{}, false
	}
	h, ok := m.hashes[index]
	return h, ok
}

func (m *inMemory) NewReader() ReadFunc {
	return func(first uint64, n int) ([][]byte, bool) {
		size := uint64(len(m.entries))
		return slices.Clone(m.entries[min(first, size):min(first+uint64(n), size)]), false
	}
}

func (m *inMemory) rehash() *inMemory {
	m.hashes = map[uint64]Hash{}
	for i := range len(m.entries) / ChunkSize {
		m.hashes[uint64(i)] = merkle.RootOf(m.entries[i*ChunkSize:][:ChunkSize], 0, nil)
	}
	return m
}

func (m *inMemory) forge(indexes ...int) *inMemory {
	for _, i := range indexes {
		m.entries[i] = fmt.Appendf(nil, "forged %d", i)
	}
	return m
}

func (m *inMemory) lose(first, end int) *inMemory {
	clear(m.entries[first:end])
	return m
}

func copyOf(log [][]byte) *inMemory { return (&inMemory{entries: slices.Clone(log)}).rehash() }

func makeLog(n int) [][]byte {
	log := make([][]byte, n)
	for i := range log {
		log[i] = fmt.Appendf(nil, "entry %d", i)
	}
	return log
}

// rootOf follows RFC 6962's definition, sharing no code with the package.
func rootOf(log [][]byte) Hash {
	if len(log) == 1 {
		return tlog.RecordHash(log[0])
	}
	k := 1
	for 2*k < len(log) {
		k *= 2
	}
	return tlog.NodeHash(rootOf(log[:k]), rootOf(log[k:]))
}

func prove(t *testing.T, log [][]byte, sources ...Source) *Tree {
	t.Helper()
	tree := NewPool(t.Context(), sources...).Prove(uint64(len(log)), rootOf(log), Exhaustive)
	if tree == nil {
		t.Fatal("the root was not proven")
	}
	return tree
}

// readAllOf fails on any wrong entry, and returns the holes.
func readAllOf(t *testing.T, tree *Tree, log [][]byte) []Span {
	t.Helper()
	var holes []Span
	r := tree.NewReader()
	for n := range tree.Chunks() {
		c := r.Chunk(n)
		for _, h := range c.Holes {
			if h.Hash != rootOf(log[h.First():h.End()]) {
				t.Fatalf("wrong hash for the hole at %s", SpanOf(h))
			}
			holes = append(holes, SpanOf(h))
		}
		for i, e := range c.Entries {
			index := c.First + uint64(i)
			_, inHole := c.Holes.Covering(index)
			if inHole != (e == nil) || !inHole && !bytes.Equal(e, log[index]) {
				t.Fatalf("entry %d is %q", index, e)
			}
		}
	}
	return Join(holes)
}

func TestDamagedCopiesAddUpToTheTruth(t *testing.T) {
	log := makeLog(2*ChunkSize + 1000)
	const second, tail = ChunkSize, 2 * ChunkSize
	destroy := func(m *inMemory) *inMemory { m.hashes = nil; return m }
	falsify := func(m *inMemory) *inMemory { m.hashes[1] = Hash{1}; return m }
	cases := map[string]func() []Source{
		"a wrong majority": func() []Source {
			wrong := copyOf(log).forge(7, tail+5).rehash()
			return []Source{wrong, wrong, wrong, copyOf(log)}
		},
		"other entries of one chunk flipped": func() []Source {
			return []Source{copyOf(log).forge(1, 3, 900, 40000), copyOf(log).forge(2, 4, 901, 50000)}
		},
		"other entries of one chunk forged and rehashed": func() []Source {
			return []Source{copyOf(log).forge(1, 900).rehash(), copyOf(log).forge(2, 50000).rehash()}
		},
		"other chunks forged and rehashed": func() []Source {
			return []Source{copyOf(log).forge(5, tail+1).rehash(), copyOf(log).forge(second+5, tail+2).rehash()}
		},
		"cuts that leave one copy of everything": func() []Source {
			return []Source{copyOf(log).lose(100, second+7), copyOf(log).lose(second+7, tail+500), copyOf(log[:50])}
		},
		"stored hashes destroyed": func() []Source {
			return []Source{destroy(copyOf(log).forge(9)), destroy(copyOf(log).forge(second))}
		},
		"the same false stored hash everywhere": func() []Source {
			return []Source{falsify(copyOf(log)), falsify(copyOf(log))}
		},
		"an absurd length": func() []Source {
			return []Source{&inMemory{size: 1 << 62}, copyOf(log)}
		},
	}
	for name, sources := range cases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := sources()
			for range 2 {
				if holes := readAllOf(t, prove(t, log, s...), log); holes != nil {
					t.Fatalf("holes at %v", holes)
				}
				slices.Reverse(s)
			}
		})
	}
}

func TestScatteredDamageInManyCopiesIsStitched(t *testing.T) {
	for seed := range uint64(20) {
		rng := rand.New(rand.NewPCG(seed, 0))
		log := makeLog(200 + rng.IntN(3000))
		places := rng.Perm(len(log))
		var sources []Source
		for i := range 3 + rng.IntN(4) {
			sources = append(sources, copyOf(log).forge(places[i*30:][:30]...))
		}
		if holes := readAllOf(t, prove(t, log, sources...), log); holes != nil {
			t.Fatalf("seed %d: holes at %v", seed, holes)
		}
	}
}

func TestAWrongMajorityIsFoundWhenNoTwoCopiesSuffice(t *testing.T) {
	for seed := range uint64(10) {
		log := makeLog(3000)
		places := rand.New(rand.NewPCG(seed, 1)).Perm(len(log))
		foreign := &inMemory{entries: slices.Clone(log)}
		sources := []Source{foreign.forge(places...)}
		for i := range foreign.entries {
			foreign.entries[i] = append(foreign.entries[i], '!')
		}
		for i := range 9 { // each lacks two thirds of the log, and has its own damage
			c := copyOf(log).forge(places[1+i*8:][:8]...)
			if i >= 3 {
				c.forge(places[0])
			}
			sources = append(sources, c.lose(0, i%3*1000).lose(i%3*1000+1000, 3000))
		}
		if holes := readAllOf(t, prove(t, log, sources...), log); holes != nil {
			t.Fatalf("seed %d: holes at %v", seed, holes)
		}
	}
}

func TestTwoGoodEnoughCopiesAreFoundAmongManyBadOnes(t *testing.T) {
	for seed := range uint64(5) {
		log := makeLog(3000)
		places := rand.New(rand.NewPCG(seed, 2)).Perm(len(log))
		sources := []Source{copyOf(log).forge(places[:6]...), copyOf(log).forge(places[6:12]...)}
		for i := range 5 {
			sources = append(sources, copyOf(log).forge(places[:30]...).forge(places[30+i*20:][:20]...))
		}
		if holes := readAllOf(t, prove(t, log, sources...), log); holes != nil {
			t.Fatalf("seed %d: holes at %v", seed, holes)
		}
	}
}

func TestEntriesInNoSourceAreNamedAndNeverGuessed(t *testing.T) {
	log := makeLog(2*ChunkSize + 10)
	a, b := copyOf(log).forge(ChunkSize+3), copyOf(log).lose(ChunkSize, ChunkSize+9)
	if got, want := readAllOf(t, prove(t, log, a, b), log), (Span{ChunkSize, 2 * ChunkSize}); !slices.Equal(got, []Span{want}) {
		t.Fatalf("holes %v, want %v", got, want)
	}
	// One leaf hash narrows the hole to one entry.
	hint := NewSparse("hint")
	hint.AddHash(Span{ChunkSize + 3, ChunkSize + 4}, tlog.RecordHash(log[ChunkSize+3]))
	b.lose(ChunkSize, ChunkSize+9)
	if got, want := readAllOf(t, prove(t, log, a, b, hint), log), (Span{ChunkSize + 3, ChunkSize + 4}); !slices.Equal(got, []Span{want}) {
		t.Fatalf("holes %v, want %v", got, want)
	}
}

func TestASourceThatChangesAfterTheProofIsNotBelieved(t *testing.T) {
	log := makeLog(ChunkSize + 10)
	fickle := copyOf(log)
	tree := prove(t, log, fickle, copyOf(log))
	fickle.forge(4, ChunkSize+4).rehash()
	if holes := readAllOf(t, tree, log); holes != nil {
		t.Fatalf("holes at %v", holes)
	}
}

func TestPhantomRootsAreNotProven(t *testing.T) {
	log := makeLog(1024)
	pool := NewPool(t.Context(), copyOf(log), &inMemory{size: 1 << 62})
	for _, size := range []uint64{0, 1, 512, 1000, 1024, 1025, 1 << 40, 1<<60 + 1, 1<<64 - 1} {
		if pool.Prove(size, Hash{9}, Exhaustive) != nil {
			t.Errorf("proved a made-up root at size %d", size)
		}
	}
}

func TestProofsFromAStitchedTreeVerify(t *testing.T) {
	log := makeLog(ChunkSize + 777)
	tree := prove(t, log, copyOf(log).forge(5), copyOf(log).forge(ChunkSize+5))
	for _, old := range []int{1, 6, 4097, ChunkSize, ChunkSize + 6, len(log)} {
		proof, err := merkle.ProveConsistency(tree, uint64(old), tree.Size())
		if err != nil {
			t.Fatal(err)
		}
		root := rootOf(log[:old])
		if err := tlog.CheckTree(proof, int64(len(log)), tree.Root(), int64(old), root); err != nil || !tree.Contains(uint64(old), root) {
			t.Errorf("size %d is not proven a prefix: %v", old, err)
		}
	}
}

func TestDepartureIsExactInLogarithmicProbes(t *testing.T) {
	testenv.Slow(t)
	log := makeLog(3*ChunkSize + 321)
	truth := copyOf(log)
	for _, at := range []int{0, 1, ChunkSize - 1, ChunkSize, 100_001, len(log) - 1} {
		d := prove(t, log, copyOf(log).forge(at, len(log)-1).rehash(), truth).Departure(0)
		if d.Agreed != uint64(at) || !d.Exact || d.Probes > 21 {
			t.Errorf("rewritten at %d: got %+v", at, d)
		}
	}
	misfiled := copyOf(log[:len(log)-5])
	misfiled.hashes[1] = Hash{1}
	d := prove(t, log, misfiled, truth).Departure(0)
	if d.Agreed != misfiled.Size() || !d.Exact || len(d.Damaged) != 1 {
		t.Errorf("true entries under a false stored hash: got %+v", d)
	}
}

// A tiled source also stores the hashes between tiles and chunks, as an archive does.
type tiled struct {
	*inMemory
	hashed [][]byte
}

func (s tiled) Hash(level int, index uint64) (Hash, bool) {
	if level < tileLevel || level > ChunkLevel || (index+1)<<level > uint64(len(s.hashed)) {
		return Hash{}, false
	}
	return merkle.RootOf(s.hashed[index<<level:][:1<<level], 0, nil), true
}

func TestDamageUnderTrueHashesIsNotTakenForTheRewrite(t *testing.T) {
	testenv.Slow(t)
	log := makeLog(2 * ChunkSize)
	const head, rewritten = 2*ChunkSize - 1000, ChunkSize + 40_000
	for _, damaged := range []int{ChunkSize, ChunkSize + 300, ChunkSize + 32_767, rewritten - 256} {
		for want, hashed := range map[uint64]*inMemory{rewritten: copyOf(log).forge(rewritten), head: copyOf(log)} {
			source := tiled{copyOf(hashed.entries).forge(damaged), hashed.entries}
			d := prove(t, log[:head], source, copyOf(log)).Departure(0)
			if d.Agreed != want || !d.Exact || !slices.Equal(d.Damaged, []Span{{ChunkSize, head}}) {
				t.Errorf("true up to %d, and damaged at %d: got %+v", want, damaged, d)
			}
		}
	}
}
