package document

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/sleep"
)

// A cutNode breaks off each reply after so many documents, as a server's time limit does.
type cutNode struct {
	each, size int
	lacks      []uint64
	requests   int
}

func (n *cutNode) scan(_ context.Context, first, end uint64, visit func(Key, []byte)) error {
	n.requests++
	for index, sent := first, 0; index < end; index++ {
		if sent == n.each {
			return io.ErrUnexpectedEOF
		}
		if !slices.Contains(n.lacks, index) {
			visit(Key{Index: index}, make([]byte, n.size))
			sent++
		}
	}
	return nil
}

func findIn(t *testing.T, n *cutNode, held int) (missing []uint64, answer Answer) {
	t.Helper()
	keys, found := make([]Key, 1000), make([]bool, 1000)
	for i := range keys {
		keys[i].Index, found[i] = uint64(i), i < held
	}
	answer = NewFinder([]Source{{Scan: n.scan}}).Find(t.Context(), keys, found, func(Key, []byte) {})[0]
	for i, k := range keys {
		if !found[i] {
			missing = append(missing, k.Index)
		}
	}
	return missing, answer
}

func TestRepliesThatAreCutShortStillBringEveryDocument(t *testing.T) {
	for _, lacks := range [][]uint64{nil, {0}, {3, 500, 999}} {
		n := &cutNode{each: 70, size: 1 << 10, lacks: lacks}
		missing, answer := findIn(t, n, 0)
		if !slices.Equal(missing, lacks) || len(answer.Lacks) != len(lacks) || answer.Err != nil || n.requests > 60 {
			t.Errorf("lacking %v: %d are missing and %d called lacking, after %d requests: %v", lacks, len(missing), len(answer.Lacks), n.requests, answer.Err)
		}
	}
}

func TestASecondSearchDoesNotFetchWhatTheFirstFound(t *testing.T) {
	n := &cutNode{each: 70, size: 1}
	if missing, _ := findIn(t, n, 950); len(missing) > 0 || n.requests != 1 {
		t.Errorf("%d are missing after %d requests", len(missing), n.requests)
	}
}

func TestASourceThatBreaksOffAtOnceIsNotAskedForEachDocument(t *testing.T) {
	n := &cutNode{each: 1, size: 1}
	if _, answer := findIn(t, n, 0); !errors.Is(answer.Err, io.ErrUnexpectedEOF) || n.requests != 1 {
		t.Errorf("%v, after %d requests", answer.Err, n.requests)
	}
}

// A slowLink brings 100 KB a second.
type slowLink struct {
	ctx context.Context
	io.Reader
}

func (l slowLink) Read(b []byte) (int, error) {
	if !sleep.For(l.ctx, 100*time.Millisecond) {
		return 0, l.ctx.Err()
	}
	return l.Reader.Read(b[:min(len(b), 10_000)])
}

func TestALargeDocumentOnASlowLinkIsNoStallButAFloodIs(t *testing.T) {
	data := make(entry.Document, entry.MaxDocument)
	want := Key{Index: 1, Hash: data.Hash()}
	for sent, copies := range map[Key]int{want: 1, {Index: 1}: 5} {
		synctest.Test(t, func(t *testing.T) {
			var pack bytes.Buffer
			w := NewWriter(&pack)
			for range copies {
				w.Add(Document{sent, data})
			}
			must(t, w.Flush())
			source := Source{Scan: func(ctx context.Context, _, _ uint64, visit func(Key, []byte)) error {
				return ReadPack(Arriving(ctx, slowLink{ctx, bytes.NewReader(pack.Bytes())}), visit)
			}}
			start, found := time.Now(), []bool{false}
			answers := NewFinder([]Source{source, source}).Find(t.Context(), []Key{want}, found, func(Key, []byte) {})
			if found[0] != (sent == want) || !found[0] && !errors.Is(answers[0].Err, errStalled) || time.Since(start) > 3*time.Minute {
				t.Errorf("found: %v, after %v: %v", found[0], time.Since(start), answers[0].Err)
			}
		})
	}
}

// A sharedLink gives its reader a turn at 100 kB a second, in rotation with the others.
type sharedLink struct {
	slowLink
	turn chan struct{}
}

func (l sharedLink) Read(b []byte) (int, error) {
	l.turn <- struct{}{}
	defer func() { <-l.turn }()
	return l.slowLink.Read(b)
}

func TestStreamsThatShareASlowLinkAreNoStall(t *testing.T) {
	data := make(entry.Document, entry.MaxDocument)
	key := Key{Index: 1, Hash: data.Hash()}
	var pack bytes.Buffer
	w := NewWriter(&pack)
	w.Add(Document{key, data})
	must(t, w.Flush())
	synctest.Test(t, func(t *testing.T) {
		turn := make(chan struct{}, 1)
		finder := NewFinder([]Source{{Scan: func(ctx context.Context, _, _ uint64, visit func(Key, []byte)) error {
			return ReadPack(Arriving(ctx, sharedLink{slowLink{ctx, bytes.NewReader(pack.Bytes())}, turn}), visit)
		}}})
		var streams sync.WaitGroup
		for range 8 { // as in a backup
			streams.Go(func() {
				found := []bool{false}
				if answers := finder.Find(t.Context(), []Key{key}, found, func(Key, []byte) {}); !found[0] {
					t.Error(answers[0].Err)
				}
			})
		}
		streams.Wait()
	})
}
