package replica

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/document"
)

func TestWipedReplicaServesNoErasedDocument(t *testing.T) {
	g := newRegistry(t, 3)
	details := entry.NewDocument([]byte("a home address"))
	enrolment := g.save(0, g.enrol("ACME", details))
	key := document.Key{Index: uint64(enrolment.index), Hash: details.Hash()}
	g.hold(g.save(0, g.sign(&entry.Erase{Holder: enrolment.Change.ID(), Index: key.Index, Document: key.Hash}, testKey("ACME"))))
	cfg := g.at(2).cfg
	g.stop(2)
	g.wipe(2)

	// It has booted, and its archive has not looked for erasures yet.
	r, err := openReplica(cfg)
	check(t, err)
	defer func() { check(t, r.close()) }()
	_, err = r.starter.boot(t.Context())
	check(t, err)
	if _, err := r.archive.Document(key); err != nil {
		t.Fatalf("the mirror's copy is out of reach, so the test shows nothing: %v", err)
	}
	if got, err := r.Document(enrolment.index, key.Hash); !errors.Is(err, server.ErrNotHeld) {
		t.Fatalf("the erased document is %q: %v", got, err)
	}
}

func TestReturningReplicasArchiveServesNoErasedDocument(t *testing.T) {
	g := newRegistry(t, 3)
	details, other := entry.NewDocument([]byte("a home address")), entry.NewDocument([]byte("an office"))
	enrolment := g.save(0, g.enrol("ACME", details))
	g.hold(enrolment, g.save(0, g.enrol("OTHER", other)))
	key := document.Key{Index: uint64(enrolment.index), Hash: details.Hash()}
	cfg := g.at(2).cfg
	g.stop(2)
	g.hold(g.save(0, g.sign(&entry.Erase{Holder: enrolment.Change.ID(), Index: key.Index, Document: key.Hash}, testKey("ACME"))))

	r, err := openReplica(cfg)
	check(t, err)
	defer func() { check(t, r.close()) }()
	public := httptest.NewServer(r.archiveHandler(r.readiness.serving.Load, r.newestCheckpoint))
	defer public.Close()
	get := func(path string) []byte {
		resp, err := archive.NewRemote(public.URL, operatorKey, nil).Do(t.Context(), http.MethodGet, archive.DocumentsPath+path, nil)
		if err != nil {
			return nil
		}
		defer resp.Body.Close()
		body, _ := io.ReadAll(resp.Body)
		return body
	}
	const all = "?first=0&end=1000"
	expectNone := func(when string) {
		for _, path := range []string{all, fmt.Sprintf("/%d/%s", key.Index, key.Hash)} {
			if bytes.Contains(get(path), details) {
				t.Errorf("%s, %s serves the erased document", when, path)
			}
		}
	}
	expectNone("before it has caught up")
	_, err = r.starter.boot(t.Context())
	check(t, err)
	r.readiness.beginServing()
	if _, err := r.archive.Documents.Get(key); err != nil {
		t.Fatalf("the archive has erased it already, so the test shows nothing: %v", err)
	}
	expectNone("before its archive has looked for erasures")
	if !bytes.Contains(get(all), other) {
		t.Error("a document that stands is not served")
	}
}
