package mirror

import (
	"context"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/internal/trusttest"
)

func TestAHungPeerCostsANewMirrorsFeedOneWait(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	f := setUp(t)
	var keys []document.Key
	for range 12 {
		change, key := f.evidence()
		f.save(change)
		keys = append(keys, key)
	}
	for _, absent := range keys[1:] {
		must(t, f.leader.Documents.Remove(absent))
	}
	f.restart(func() { f.config.Dir = t.TempDir() })

	ctx, resign := context.WithCancel(t.Context())
	var calls atomic.Int32
	hung := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		if calls.Add(1) > 1 {
			resign()
		}
		<-ctx.Done()
	}))
	defer hung.Close()
	defer resign()
	f.leader.SetPeers([]string{hung.URL}, trusttest.Key("log-1"))

	must(t, f.leader.Log.Append([][]byte{[]byte("later")}))
	if _, err := NewPusher(f.url, trusttest.Key("log-1"), nil).Push(ctx, f.round()); err != nil {
		t.Fatalf("after %d calls to the hung peer: %v", calls.Load(), err)
	}
	if !f.holds(keys[0]) {
		t.Error("the mirror lacks the document that the leader has")
	}
}

// On a slow link, those between would take longer than a leader's turn.
func TestAFeedAsksPeersOnlyForTheDocumentsThatTheLeaderLacks(t *testing.T) {
	t.Parallel()
	f := setUp(t)
	var keys []document.Key
	for i := range uint64(4) {
		data := entry.NewDocument(make([]byte, 1<<16))
		keys = append(keys, document.Key{Index: i, Hash: data.Hash()})
		if i%2 == 1 {
			must(t, f.leader.Documents.Put(document.Document{Key: keys[i], Data: data}))
		}
	}
	asked := make(chan string, 100)
	peer := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Query().Has("first") {
			asked <- r.URL.Query().Get("first") + "-" + r.URL.Query().Get("end")
		}
		http.NotFound(w, r)
	}))
	defer peer.Close()
	f.leader.SetPeers([]string{peer.URL}, nil)

	must(t, RoundFrom(f.leader).Gather(t.Context(), keys, func(document.Key, []byte) {}))
	var ranges []string
	for len(asked) > 0 {
		ranges = append(ranges, <-asked)
	}
	if want := []string{"0-1", "2-3"}; !slices.Equal(ranges, want) {
		t.Errorf("it asked for the documents of entries %v, not %v", ranges, want)
	}
}
