package excerpt

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"testing"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/number"
)

// someOf returns a part with about a third of a log's entries, as a reply has it.
func someOf(t testing.TB, log [][]byte, seed uint64) (Part, []byte, checkpoint.Tree) {
	random, size := rand.New(rand.NewPCG(seed, 0)), uint64(len(log))
	part := Part{Span: Span{random.Uint64N(size), size}}
	var leaves []merkle.Hash
	for i, logged := range log {
		if leaves = append(leaves, merkle.Leaf(logged)); uint64(i) >= part.First && random.IntN(3) == 0 {
			part.Entries = append(part.Entries, Entry{uint64(i), logged})
		}
	}
	reply, err := part.Append([]byte(KeepAlive), merkle.NewPyramid(0, 0, leaves, nil), size)
	logtest.Must(t, err)
	return part, reply, checkpoint.Tree{Size: size, Root: logtest.Root(log)}
}

func TestAPartProvesItsEntriesInTreesOfAnySizeAndNoOtherTree(t *testing.T) {
	log := logtest.Mixed(1, 70)
	for size := 1; size <= len(log); size++ {
		part, reply, tree := someOf(t, log[:size], uint64(size))
		if got, err := ReadPart(bytes.NewReader(reply), tree); err != nil || !reflect.DeepEqual(got, part) {
			t.Fatalf("in a tree of %d it reads %v, %v", size, got, err)
		}
		if tree.Root[0]++; len(part.Entries) > 0 {
			if _, err := ReadPart(bytes.NewReader(reply), tree); err == nil {
				t.Fatalf("in a tree of %d it passes under another root", size)
			}
		}
	}
}

func FuzzAPartHasOnlyTheLogsEntries(f *testing.F) {
	log := logtest.Mixed(1, 21)
	_, reply, tree := someOf(f, log, 3)
	bare := Part{Span: Span{2, 21}, Entries: []Entry{{Index: 2}, {Index: 20}}, OnlyIndexes: true}
	indexes, _ := bare.Append(nil, nil, 0)
	if got, err := ReadPart(bytes.NewReader(indexes), tree); err != nil || !reflect.DeepEqual(got, bare) {
		f.Fatalf("it reads %v, %v", got, err)
	}
	f.Add(indexes)
	for i := 0; i < len(reply); i += 1 + i/16 {
		f.Add(append(append(bytes.Clone(reply[:i]), reply[i]+1), reply[i+1:]...))
	}
	f.Fuzz(func(t *testing.T, reply []byte) {
		part, _ := ReadPart(bytes.NewReader(reply), tree)
		for _, e := range part.Entries {
			if e.Index < part.First || e.Index >= part.End || !part.OnlyIndexes && !bytes.Equal(e.Bytes, log[e.Index]) {
				t.Errorf("it takes a false entry %d", e.Index)
			}
		}
	})
}

func FuzzARequestThatParsesStaysWithinItsTree(f *testing.F) {
	q := &Request{Size: 1 << 20, Left: Left{{1, 70_000}, {200_000, 1 << 20}}, Wants: []Want{
		{history.Subject{Holder: entry.HolderID{1}}, Span{1, 9}}, {history.Subject{Range: number.IPv6.All()}, Span{5, 1 << 20}},
	}}
	if got, err := ParseRequest(q.Bytes()); err != nil || !reflect.DeepEqual(got, q) {
		f.Fatalf("it reads %v, %v", got, err)
	}
	f.Add(q.Bytes())
	q.Left[1].First = 100_000
	f.Add(q.Bytes())
	f.Fuzz(func(t *testing.T, b []byte) {
		q, err := ParseRequest(b)
		if err != nil {
			return
		}
		for i, s := range q.Left {
			if s.IsEmpty() || s.End > q.Size || q.Left.From(s.First/segment.ChunkSize).First != s.First {
				t.Errorf("span %d is %v, in %v of %d", i, s, q.Left, q.Size)
			}
		}
	})
}

func TestOnlyTheStartOfWhatIsLeftOfAChunkIsRemoved(t *testing.T) {
	const c = segment.ChunkSize
	left := Left{{5, 3 * c}}
	for _, step := range []struct {
		done Span
		ok   bool
	}{
		{Span{6, 9}, false}, {Span{5, c + 1}, false}, {Span{5, 5}, false}, {Span{c, c + 7}, true}, {Span{c, c + 7}, false},
		{Span{2 * c, 3 * c}, true}, {Span{5, c}, true}, {Span{5, c}, false}, {Span{c + 7, 2 * c}, true},
	} {
		if left.Remove(step.done) != step.ok {
			t.Fatalf("%v leaves %v", step.done, left)
		}
	}
	if len(left) > 0 {
		t.Errorf("%v is left", left)
	}
}
