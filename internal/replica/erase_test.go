package replica

import (
	"errors"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/archive/document"
	"meridian.example/cadastre/internal/server"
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
	check(t, r.boot(t.Context()))
	if _, err := r.archive.Document(key); err != nil {
		t.Fatalf("the mirror's copy is out of reach, so the test shows nothing: %v", err)
	}
	if got, err := r.Document(enrolment.index, key.Hash); !errors.Is(err, server.ErrNotHeld) {
		t.Fatalf("the erased document is %q: %v", got, err)
	}
}
