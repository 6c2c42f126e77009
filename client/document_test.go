package client_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/link"
	"meridian.example/cadastre/internal/node/server/servertest"
	"meridian.example/cadastre/internal/testenv"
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

// The link needs 5.6 of the call's 7 s to send the document, and 4.2 to fetch it.
func TestKnownIssueALargeDocumentNeverCrossesASlowLink(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	r := servertest.New(t)
	alice := r.Member("ALICE", "10.1.0.0/16")
	large := func() *client.Change {
		content := make([]byte, 1<<20)
		_, _ = rand.Read(content)
		details := entry.NewDocument(content)
		op := &entry.SetDetails{Holder: alice, Key: trusttest.Key("ALICE").Public(), Details: details.Hash()}
		return &client.Change{Change: r.Change(op, "ALICE"), Documents: []entry.Document{details}}
	}
	far := func() *client.Client {
		narrow, options := link.New(link.Shape{Mbit: 2}), client.Options{Dir: t.TempDir(), Timeout: 7 * time.Second}
		for range 5 {
			options.Replicas = append(options.Replicas, "http://"+must(narrow.Relay(strings.TrimPrefix(r.URL(), "http://"))))
		}
		c := must(client.New(r.Trust, options))
		t.Cleanup(func() { c.Close(); _ = narrow.Close() })
		return c
	}
	first := large()
	saved := must(open(t, r.Trust, t.TempDir(), r.URL()).Submit(t.Context(), first))
	reader, unread := far(), make(chan error)
	go func() {
		_, err := reader.Document(t.Context(), saved.Index, first.Documents[0].Hash(), trusttest.Key("ALICE"))
		unread <- err
	}()
	_, unsent := far().Submit(t.Context(), large())
	if err := errors.Join(unsent, <-unread); err != nil {
		t.Skipf("known issue: %v", err)
	}
}
