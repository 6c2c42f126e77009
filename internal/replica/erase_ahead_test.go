package replica

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/archive/document"
	"meridian.example/cadastre/internal/replica/consensus"
)

func TestReplicaThatCannotStoreAnErasureCarriesItOut(t *testing.T) {
	g := newRegistry(t, 3)
	details, other := entry.NewDocument([]byte("a home address")), entry.NewDocument([]byte("an office"))
	acme, second := g.save(0, g.enrol("ACME", details)), g.save(0, g.enrol("OTHER", other))
	g.hold(acme, second)
	erased, kept := document.Key{Index: uint64(acme.index), Hash: details.Hash()}, document.Key{Index: uint64(second.index), Hash: other.Hash()}
	cfg := g.at(2).cfg
	g.stop(2)
	// It has booted, and stores nothing more.
	r, err := openReplica(cfg)
	check(t, err)
	defer func() { check(t, r.close()) }()
	_, err = r.starter.boot(t.Context())
	check(t, err)
	documents := []document.Document{{Key: erased, Data: details}, {Key: kept, Data: other}}
	check(t, r.archive.Documents.Put(documents...))
	wal := filepath.Join(t.TempDir(), "wal")
	check(t, os.WriteFile(wal, (&round{documents: documents}).command(), 0o600))
	node, eraser := consensus.New(consensus.Config{Dir: filepath.Dir(wal), Group: r.group}), r.newAheadEraser()
	followTo := func(saved savedChange) (inPack, inRaftLog bool) {
		g.eventually("it follows the erasure", func() bool {
			o := r.surveyor.newest(t.Context(), nil)
			return o != nil && o.note.Size > uint64(saved.index) && eraser.follow(t.Context(), o) == nil
		})
		check(t, eraser.erase(node))
		file, _ := os.ReadFile(wal)
		return r.archive.Documents.OnDisk(erased), bytes.Contains(file, details)
	}
	erase := func(k document.Key) entry.Op {
		return &entry.Erase{Holder: acme.Change.ID(), Index: k.Index, Document: k.Hash}
	}

	inPack, inRaftLog := followTo(g.saveUnchecked(g.sign(erase(kept), testKey("ACME"))))
	if !inPack || !inRaftLog || !r.archive.Documents.OnDisk(kept) {
		t.Fatal("an erasure by a holder that is no party deleted something")
	}
	if inPack, inRaftLog = followTo(g.save(0, g.sign(erase(erased), testKey("ACME")))); inPack || inRaftLog {
		t.Errorf("the erased document is in its pack: %t, and in the Raft log: %t", inPack, inRaftLog)
	}
}
