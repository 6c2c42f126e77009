package mirror

import (
	"bytes"
	"context"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/witness/gate"
	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/number"
)

// tryOffer sends the mirror a document for an index, whatever entry may be there.
func (f *fixture) tryOffer(size int, index uint64) (document.Key, error) {
	f.t.Helper()
	var body bytes.Buffer
	pack := document.NewWriter(&body)
	data := entry.NewDocument(make([]byte, size))
	key := document.Key{Index: index, Hash: data.Hash()}
	pack.Add(document.Document{Key: key, Data: data})
	must(f.t, pack.Flush())
	_, err := f.pusher.post(f.t.Context(), addDocumentsPath, body.Bytes())
	return key, err
}

// leaveRoomFor lowers the bound on unnamed documents, to about so many small ones.
func (f *fixture) leaveRoomFor(count int64) {
	f.mirror.mu.Lock()
	defer f.mirror.mu.Unlock()
	f.mirror.unnamed.room = count * (documentOverhead + 200)
}

func TestMirrorBoundsTheDocumentsThatNoEntryNames(t *testing.T) {
	t.Parallel()
	const room = 4
	f := setUp(t)
	f.leaveRoomFor(room)
	f.save(logtest.Tiny(0, 0, 3)...)
	var taken []document.Key
	for i := range 3 * room {
		// At a saved index, far beyond the log, and at the next, which the log then passes.
		size := f.leader.Log.Size()
		key, err := f.tryOffer(100, []uint64{1, 1000 * segment.Size, size}[i%3])
		if err == nil {
			taken = append(taken, key)
		} else if gate.StatusOf(err) != http.StatusInsufficientStorage || f.holds(key) {
			t.Fatalf("%v, stored %v: %v", key, f.holds(key), err)
		}
		f.save(logtest.Tiny(0, int(size), int(size)+1)...)
	}
	if len(taken) != room {
		t.Fatalf("it took %d, with room for %d", len(taken), room)
	}

	f.recoverAt(f.leader.Log.Size())
	change, named := f.evidence()
	f.save(change)
	for _, k := range append(taken, named) {
		if !f.holds(k) {
			t.Errorf("after a recovery, %v is not stored", k)
		}
	}
}

func TestDocumentsThatEntriesNameUseUpNoRoom(t *testing.T) {
	t.Parallel()
	f := setUp(t)
	f.leaveRoomFor(2)
	for range 8 {
		change, named := f.evidence()
		f.save(change)
		data, err := f.leader.Documents.Get(named)
		must(t, err)
		must(t, f.mirror.archive.Documents.Remove(named))
		must(t, f.pusher.addDocuments(t.Context(), []document.Document{{Key: named, Data: data}})) // after its entry
	}
}

// A sender may give all of an upload's documents before its entries. A mirror
// does not ask again for those of saved entries, so it must keep each that it has taken.
func TestMirrorKeepsEveryDocumentThatItTook(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	const size = entry.MaxDocument - entry.SaltSize
	for name, c := range map[string]struct {
		count   uint64
		restart bool
	}{
		"more than it would hold in memory": {count: 34},
		"a restart before the entries":      {count: 1, restart: true},
	} {
		t.Run(name, func(t *testing.T) {
			f := setUp(t)
			var keys []document.Key
			for i := range c.count {
				key, err := f.tryOffer(size, i)
				must(t, err)
				keys = append(keys, key)
				change := &entry.Change{Op: &entry.AddEvidence{Range: number.IPv4.All(), Document: keys[i].Hash}}
				must(t, f.leader.Log.Append([][]byte{change.Bytes()}))
			}
			if c.restart {
				f.restart(func() {})
			}
			f.previous = trusttest.Cosign(f.witnessed(), time.Now(), f.chain.Current().Config.Mirrors.Members...).Bytes()
			f.save(logtest.Tiny(0, int(c.count), int(c.count)+1)...)
			for _, k := range keys {
				if !f.holds(k) {
					t.Errorf("%v was taken and is not stored", k)
				}
			}
		})
	}
}

// A leader that lacks a quorum resigns after a while, and the next starts afresh.
func TestFeedKeepsWhatEachLeaderSent(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	const count, perTurn = 10, 4 // documents, of which each fills a request
	for _, saved := range []bool{false, true} {
		f := setUp(t)
		data := entry.NewDocument(make([]byte, entry.MaxDocument-entry.SaltSize))
		change := (&entry.Change{Op: &entry.AddEvidence{Range: number.IPv4.All(), Document: data.Hash()}}).Bytes()
		for i := range uint64(count) {
			must(t, f.leader.Documents.Put(document.Document{Key: document.Key{Index: i, Hash: data.Hash()}, Data: data}))
			must(t, f.leader.Log.Append([][]byte{change}))
		}
		if saved {
			f.previous = trusttest.Cosign(f.witnessed(), time.Now(), f.chain.Current().Config.Mirrors.Members...).Bytes()
			must(t, f.leader.Log.Append(logtest.Tiny(0, count, count+1)))
		}
		honest := f.mirror.Handler()
		turn := func() error {
			ctx, resign := context.WithCancel(t.Context())
			defer resign()
			var sent atomic.Int32
			f.handler.Store(new(http.Handler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if r.URL.Path == addDocumentsPath && r.Header.Get("Authorization") != "" && sent.Add(1) > perTurn {
					resign()
					panic(http.ErrAbortHandler)
				}
				honest.ServeHTTP(w, r)
			}))))
			_, err := NewPusher(f.url, trusttest.Key("log-1"), nil).Push(ctx, f.round())
			return err
		}
		for turns := 1; turn() != nil; turns++ {
			if turns == count {
				t.Fatalf("saved %v: after %d leaders the mirror has %d entries", saved, turns, f.mirror.archive.Log.Size())
			}
		}
		for i := range uint64(count) {
			if !f.holds(document.Key{Index: i, Hash: data.Hash()}) {
				t.Fatalf("saved %v: the document of entry %d is not stored", saved, i)
			}
		}
	}
}
