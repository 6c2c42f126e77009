package client_test

import (
	"bytes"
	"net/http"
	"sync"
	"testing"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/server/servertest"
	"meridian.example/cadastre/internal/trusttest"
)

func TestADocumentIsReadAsAnOutageEnds(t *testing.T) {
	r := servertest.New(t)
	r.Clock = func() time.Time { return time.Now().Add(-time.Hour) }
	alice, details := r.Member("ALICE", "10.1.0.0/16"), entry.NewDocument([]byte("a name and an address"))
	op := &entry.SetDetails{Holder: alice, Key: trusttest.Key("ALICE").Public(), Details: details.Hash()}
	change := &client.Change{Change: r.Change(op, "ALICE"), Documents: []entry.Document{details}}
	var ends sync.Once
	c := open(t, r.Trust, t.TempDir(), proxy(t, r.URL(), func(req *http.Request, forward func() (int, []byte)) (int, []byte) {
		if req.URL.Path == api.PathDocument {
			ends.Do(func() {
				r.Clock = time.Now
				r.Pad(1)
			})
		}
		return forward()
	}))
	saved := must(c.Submit(t.Context(), change))
	if got, err := c.Document(t.Context(), saved.Index, details.Hash(), trusttest.Key("ALICE")); err != nil || !bytes.Equal(got, details) {
		t.Errorf("got %q, %v", got, err)
	}
}
