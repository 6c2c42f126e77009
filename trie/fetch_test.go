package trie

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"weak"

	"meridian.example/cadastre/internal/base/packing"
)

// A meter counts what a fetch exchanges with a tree.
type meter struct{ requests, bytes atomic.Int64 }

func (m *meter) ask(source Tree) Ask {
	return func(_ context.Context, request []byte, limit int) ([]byte, error) {
		reply, err := source.Answer(request)
		m.requests.Add(1)
		m.bytes.Add(int64(len(request) + len(reply)))
		if len(reply) > limit {
			return nil, errors.New("too long")
		}
		return reply, err
	}
}

func mustFetch(t testing.TB, from, to Tree) (Tree, *meter) {
	t.Helper()
	f, m := Fetcher{Tree: from}, new(meter)
	if err := f.Fetch(t.Context(), to.Root(), m.ask(to)); err != nil {
		t.Fatal(err)
	}
	return f.Tree, m
}

// edited returns m with about n keys added, changed or removed.
func (m model) edited(rng *rand.Rand, n int) model {
	m, keys := maps.Clone(m), slices.Sorted(maps.Keys(m))
	for range n {
		if len(keys) > 0 && rng.IntN(2) == 0 {
			delete(m, keys[rng.IntN(len(keys))])
		} else {
			m[randomKey(rng)] = strings.Repeat("x", []int{0, 1, 30, 30, 30, 900, 2 * largeValue}[rng.IntN(7)])
		}
	}
	return m
}

func someSize(rng *rand.Rand) int { return []int{0, 1, 2, 10, 100, 1500}[rng.IntN(6)] }

func TestAFetchGetsFromAnyTreeToAnyOther(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 9))
	for round := range 100 {
		old := randomModel(rng, someSize(rng))
		next := old.edited(rng, someSize(rng))
		if rng.IntN(2) == 0 {
			old, next = next, old
		}
		from := old.build(t)
		got, _ := mustFetch(t, from, next.build(t))
		if !maps.Equal(contents(got), next) || !maps.Equal(contents(from), old) || got.Weight() != next.build(t).Weight() {
			t.Fatalf("round %d: the fetched tree is wrong, or the old one changed", round)
		}
	}
}

// withRecords sets the keys that pick gives to values of 100 bytes, which do not compress.
func withRecords(t Tree, n int, seed byte, pick func(i int) int) Tree {
	x, random, value := t.Begin(), rand.NewChaCha8([32]byte{seed}), make([]byte, 100)
	for i := range n {
		_, _ = random.Read(value)
		x.Put(Whole(binary.BigEndian.AppendUint32(nil, uint32(pick(i))*2654435761)), value)
	}
	return x.Commit()
}

func everyKey(i int) int { return i }

func TestAFetchCostsWhatChanged(t *testing.T) {
	const records = 30_000
	old := withRecords(Tree{}, records, 1, everyKey)
	whole := int64(len(snapshot(t, old)))
	for name, c := range map[string]struct {
		from      Tree
		mostBytes int64
	}{
		"the same":          {old, 0},
		"one key":           {withRecords(old, 1, 2, everyKey), 4 << 10},
		"one in every pack": {withRecords(old, records/30, 2, everyKey), whole / 10},
		"nothing":           {Tree{}, whole * 103 / 100},
		"every value":       {withRecords(old, records, 2, everyKey), whole * 110 / 100},
		"other keys":        {withRecords(Tree{}, records, 2, func(i int) int { return records + i }), whole * 110 / 100},
	} {
		if _, m := mustFetch(t, c.from, old); m.bytes.Load() > c.mostBytes {
			t.Errorf("%s: %d bytes were exchanged, of a tree of %d", name, m.bytes.Load(), whole)
		}
	}
}

func TestAFetchThatIsCutOffGoesOnToALaterRoot(t *testing.T) {
	source := withRecords(Tree{}, 30_000, 1, everyKey)
	var f Fetcher
	var m meter
	tries := 0
	for err := errors.New("not begun"); err != nil; tries++ {
		source = withRecords(source, 1, byte(2+tries), everyKey)
		var left atomic.Int64
		left.Store(4)
		err = f.Fetch(t.Context(), source.Root(), func(ctx context.Context, request []byte, limit int) ([]byte, error) {
			if left.Add(-1) < 0 {
				return nil, errors.New("cut off")
			}
			return m.ask(source)(ctx, request, limit)
		})
		if _, unsound := ReadSnapshot(bytes.NewReader(snapshot(t, f.Tree))); unsound != nil || tries > 100 {
			t.Fatalf("after %d tries, what it has is %v", tries, unsound)
		}
	}
	if whole := int64(len(snapshot(t, source))); tries < 2 || m.bytes.Load() > whole*12/10 {
		t.Errorf("%d tries took %d bytes, for a tree of %d", tries, m.bytes.Load(), whole)
	}
}

func TestAValueOfAnySizeIsFetched(t *testing.T) {
	m := model{"0": strings.Repeat("a", maxReply+1), "00": "b", "01": strings.Repeat("c", usualReply+1), "1": "d"}
	if got, _ := mustFetch(t, Tree{}, m.build(t)); !maps.Equal(contents(got), m) {
		t.Error("it has other values")
	}
}

func TestAHintWithTheFingerprintOfATrueValueCostsOnlyTime(t *testing.T) {
	seen := map[fingerprint]string{}
	for i := 0; ; i++ {
		value := fmt.Sprint(i)
		leaf := newLeaf(key("0"), [][]byte{[]byte(value)})
		leaf.asLoose().rehash()
		twin, ok := seen[fingerprint(leaf.hash[:])]
		if seen[fingerprint(leaf.hash[:])] = value; !ok {
			continue
		}
		if got, _ := mustFetch(t, model{"0": twin, "1": ""}.build(t), model{"0": value, "1": ""}.build(t)); contents(got)["0"] != value {
			t.Error("it kept the false value")
		}
		return
	}
}

// FuzzFalseReplies alters one reply. Whatever the outcome, the fetcher may hold only what it had, and what is true.
func FuzzFalseReplies(f *testing.F) {
	rng := rand.New(rand.NewPCG(3, 9))
	old := randomModel(rng, 400)
	next := old.edited(rng, 12)
	from, source := old.build(f), next.build(f)
	for range 200 {
		f.Add(uint8(rng.IntN(3)), uint16(rng.IntN(300)), uint8(rng.IntN(3)), []byte{byte(rng.IntN(256))})
	}
	f.Fuzz(func(t *testing.T, which uint8, at uint16, cut uint8, put []byte) {
		var asked atomic.Int64
		fetcher := Fetcher{Tree: from}
		err := fetcher.Fetch(t.Context(), source.Root(), func(_ context.Context, request []byte, _ int) ([]byte, error) {
			reply, err := source.Answer(request)
			if asked.Add(1)-1 != int64(which) {
				return reply, err
			}
			plain, err := packing.Unpack(nil, reply, maxReply)
			start := int(at) % len(plain)
			return packing.Pack(nil, slices.Concat(plain[:start], put, plain[min(start+int(cut), len(plain)):])), err
		})
		got := contents(fetcher.Tree)
		if err == nil && !maps.Equal(got, next) || err != nil && !errors.Is(err, ErrFalseReply) || got.build(t).Root() != fetcher.Tree.Root() {
			t.Fatalf("it ended with %v, and a false tree", err)
		}
		for k, v := range got {
			was, had := old[k]
			if is, has := next[k]; (!had || was != v) && (!has || is != v) {
				t.Fatalf("it took a false value for %s", k)
			}
		}
	})
}

func TestASourceCannotKeepAFetchGoingByRepeatingTheQuestion(t *testing.T) {
	root := Hash{1}
	stub := append(append(appendPairHead([]byte{tagStub}, Key{}, len(root)), root[:]...), tagEnd)
	for name, reply := range map[string][]byte{"the hash": stub, "no piece": {tagEnd}, "no answer": nil} {
		ask := func(context.Context, []byte, int) ([]byte, error) { return packing.Pack(nil, reply), nil }
		if err := new(Fetcher).Fetch(t.Context(), root, ask); !errors.Is(err, ErrFalseReply) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func FuzzAnswer(f *testing.F) {
	source := randomModel(rand.New(rand.NewPCG(4, 9)), 200).build(f)
	f.Add(append(appendPairHead([]byte{fetchVersion}, key("01"), 5), 4, 1, 2, 3, 4))
	f.Add(append(appendPairHead([]byte{fetchVersion}, Key{}, 1), maxDepth+1))
	f.Fuzz(func(t *testing.T, request []byte) {
		reply, err := source.Answer(request)
		if _, long := packing.Unpack(nil, reply, maxReply); long != nil && !errors.Is(err, ErrRequest) {
			t.Fatal(err, long)
		}
	})
}

func TestATreeArrivesBeforeItsPacksAreCopied(t *testing.T) {
	const count = 2000
	from := withRecords(Tree{}, count, 1, func(i int) int { return i })
	to := withRecords(from, count/20, 2, func(i int) int { return 20 * i })
	old, differing := weak.Make(packs(from.root)[0]), 0
	f := Fetcher{Tree: from, Arrived: func(arrived Tree) {
		Diff(from, arrived, func(Key) { differing++ })
		from = arrived
		if runtime.GC(); old.Value() == nil {
			t.Error("the first pack has been copied already")
		}
	}}
	if err := f.Fetch(t.Context(), to.Root(), new(meter).ask(to)); err != nil || differing != count/20 {
		t.Fatalf("%d keys differed on arrival (%v)", differing, err)
	}
	if runtime.GC(); old.Value() != nil || !maps.Equal(contents(from), contents(to)) {
		t.Error("the tree that arrived keeps an old pack, or is wrong")
	}
}
