package mirror

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"meridian.example/cadastre/internal/archive/document"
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
