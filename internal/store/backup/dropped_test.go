package backup

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"testing"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/sig"
)

func TestNothingIsSignedForAURLThatTheTrustFileHasDropped(t *testing.T) {
	t.Parallel()
	a, err := archive.Open(t.TempDir(), archive.Options{})
	must(t, err)
	defer a.Close()
	node := httptest.NewServer(a.Handler(func(sig.PublicKey) bool { return true }))
	defer node.Close()
	target, err := url.Parse(node.URL)
	must(t, err)
	impostor := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Authorization") != "" {
			t.Errorf("%s was signed", r.URL)
		}
		if r.URL.RawQuery != "first=0&end=1" { // it passes the backup's probe with an empty reply
			httputil.NewSingleHostReverseProxy(target).ServeHTTP(w, r)
		}
	}))
	defer impostor.Close()

	founding := trusttest.Founding(4, 3, 1)
	founding.Config.Replicas = []string{impostor.URL}
	old := trusttest.Found(t, founding)
	change, data := logtest.Evidence(1)
	e, entries := old.Current(), append(logtest.Tiny(0, 0, 3), change)
	tree, key := checkpoint.Tree{Size: 4, Root: logtest.Root(entries)}, document.Key{Index: 3, Hash: data.Hash()}
	note := trusttest.Cosign(trusttest.Sign(e, tree), time.Unix(1e9, 0), e.Config.Cosigners()...)
	must(t, errors.Join(a.Log.Append(entries), a.PutRecords(old.Files()), a.PutCheckpoint(note.Bytes()), a.Documents.Put(document.Document{Key: key, Data: data})))
	record := trusttest.Recovery(e, tree)
	record.Config.Replicas = []string{node.URL}
	newest := trusttest.Extend(t, old, record)

	if _, err := Make(t.Context(), impostor.URL, filepath.Join(t.TempDir(), "backup"), newest, registrar); err == nil {
		t.Error("the backup passes for whole")
	}
	// A node that starts from an old backup first meets that epoch's peers.
	restored, err := archive.Open(t.TempDir(), archive.Options{Trust: newest, Peers: []string{impostor.URL}, Key: registrar})
	must(t, err)
	defer restored.Close()
	if _, err := restored.Document(key); err == nil {
		t.Error("a node read a document through the impostor")
	}
}
