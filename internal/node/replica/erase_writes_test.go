package replica

import (
	"context"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/internal/testenv"
)

func TestErasureThatCannotFinishHoldsUpNoWrite(t *testing.T) {
	g := newRegistry(t, 1)
	details := entry.NewDocument([]byte("a home address"))
	enrolment := g.save(0, g.enrol("ACME", details))
	obstacle := filepath.Join(archive.DocumentDir(g.data(0)), "erased")
	check(t, os.Mkdir(obstacle, 0o700))
	g.save(0, g.sign(&entry.Erase{Holder: enrolment.Change.ID(), Index: uint64(enrolment.index), Document: details.Hash()}, testKey("ACME")))
	if _, err := g.at(0).Document(enrolment.index, details.Hash()); !errors.Is(err, server.ErrNotHeld) {
		t.Errorf("the erased document is served: %v", err)
	}
	g.save(0, g.enrol("OTHER", entry.NewDocument(nil)))
}

func TestErasureInAdvanceAndARestartDoNotStopWrites(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 1)
	holder := g.save(0, g.enrol("ACME", entry.NewDocument(nil))).Change.ID()
	details := entry.NewDocument([]byte("a home address"))
	key := document.Key{Index: g.at(0).archive.Log.Size() + 2, Hash: details.Hash()} // after the erasure and its seal
	g.saveUnchecked(g.sign(&entry.Erase{Holder: holder, Index: key.Index, Document: key.Hash}, testKey("ACME")))
	setting := g.sign(&entry.SetDetails{Holder: holder, Key: testKey("ACME").Public(), Details: key.Hash}, testKey("ACME"))
	setting.Documents = [][]byte{details}
	g.intercept.Store(new(func(_ string, r *http.Request) bool { return r.URL.Path != "/add-documents" }))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var wg sync.WaitGroup
	first := g.at(0)
	wg.Go(func() { first.Submit(ctx, []server.Submission{setting}) })
	g.eventually("the round is open", func() bool { return g.at(0).line.Load().tip().size() > key.Index })
	g.kill(0)
	cancel()
	wg.Wait()

	// Release 0.4.0 erased it at its next start.
	store, err := document.Open(archive.DocumentDir(g.data(0)))
	check(t, err)
	check(t, store.Erase(key))
	g.start(0)
	g.eventually("the start's check is over", g.at(0).archive.Complete)
	g.silence()
	if saved := g.save(0, setting); uint64(saved.index) != key.Index {
		t.Fatalf("the details are entry %d, so the test shows nothing", saved.index)
	}
	g.eventually("the document is erased once it is saved", func() bool {
		_, err := document.NewDir(archive.DocumentDir(g.data(0))).Get(key)
		return errors.Is(err, document.ErrNotHeld)
	})
}
