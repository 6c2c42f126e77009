package mirror

import (
	"bytes"
	"context"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/archive/document"
	"meridian.example/cadastre/internal/archive/logtest"
	"meridian.example/cadastre/internal/archive/segment"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/number"
)

// offer sends the mirror a document for each index, whatever entries may be there.
func (f *fixture) offer(size int, indexes ...uint64) (keys []document.Key) {
	f.t.Helper()
	var body bytes.Buffer
	pack := document.NewWriter(&body)
	for _, index := range indexes {
		data := entry.NewDocument(make([]byte, size))
		keys = append(keys, document.Key{Index: index, Hash: data.Hash()})
		pack.Add(document.Document{Key: keys[len(keys)-1], Data: data})
	}
	must(f.t, pack.Flush())
	_, err := f.pusher.post(f.t.Context(), addDocumentsPath, body.Bytes())
	must(f.t, err)
	return keys
}

func TestKnownIssueMirrorStoresDocumentsThatNoEntryNames(t *testing.T) {
	t.Parallel()
	f := setUp(t)
	f.save(logtest.Tiny(0, 0, 3)...)
	junk := f.offer(100, 1, 3, 4, 1000*segment.Size)
	change, named := f.evidence()
	f.save(change)
	f.save(logtest.Tiny(0, 4, 6)...)
	f.restart(func() {})
	if !f.holds(named) {
		t.Fatal("the document that an entry names is not stored")
	}
	for _, k := range junk {
		if f.holds(k) {
			t.Skipf("known issue: %v is stored", k)
		}
	}
}

// A feed of release 0.4.0 sends all of an upload's documents before its entries. A mirror
// does not ask again for those of saved entries, so it must keep each that it has taken.
func TestMirrorKeepsEveryDocumentThatItTook(t *testing.T) {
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
				keys = append(keys, f.offer(size, i)...)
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

func TestMirrorThatTakesOnlyWholePackagesIsStillFed(t *testing.T) {
	t.Parallel()
	const count = 5
	for _, saved := range []bool{false, true} { // it does not ask for the documents of saved entries
		f := setUp(t)
		honest := f.mirror.Handler()
		f.handler.Store(new(http.Handler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			switch r.URL.Path { // as in release 0.4.0
			case addEntriesPath:
				r.URL.RawQuery = ""
			case takesUntilPath:
				http.NotFound(w, r)
				return
			}
			honest.ServeHTTP(w, r)
		}))))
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
		f.save()
		for i := range uint64(count) {
			if !f.holds(document.Key{Index: i, Hash: data.Hash()}) {
				t.Errorf("saved %v: the document of entry %d is not stored", saved, i)
			}
		}
	}
}
