package replica

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/internal/testenv"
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
	eraser := r.newAheadEraser()
	b := blanker{erased: r.archive.Documents.Erased, saved: eraser.savedTree}
	unstored := &round{entries: [][]byte{{1}}, documents: documents}
	unstored.from.Size = r.persister.storedTree().Size
	unstored.to.Size = unstored.from.Size + 1
	followTo := func(saved savedChange) (inPack, inRaftLog bool) {
		g.eventually("it follows the erasure", func() bool {
			return eraser.pass(t.Context()) == nil && eraser.edge.Size() > uint64(saved.index)
		})
		return r.archive.Documents.OnDisk(erased), b.Command(unstored.command()) == nil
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

	// A check of the archive goes by the replica's own state, which lacks the erasure.
	pass := r.archive.Erasures().Begin(0)
	source, err := r.archive.Log.Entry(erased.Index)
	check(t, err)
	pass.Observe(erased.Index, [][]byte{source})
	check(t, errors.Join(pass.Finish(), r.archive.SettleErasures(), r.archive.Documents.Put(documents...)))
	if r.archive.Documents.OnDisk(erased) || b.Command(unstored.command()) == nil {
		t.Error("a check of the archive let the erased document come back")
	}
}

func TestErasedDataLeavesARaftLogOnAFullDisk(t *testing.T) {
	testenv.Slow(t)
	disk := t.TempDir()
	testenv.MountSmallDisk(t, disk, "4m")
	g := newRegistry(t, 3)
	g.stop(2)
	dir := filepath.Join(g.data(2), "raft")
	check(t, os.RemoveAll(dir))
	check(t, os.Symlink(disk, dir))
	g.compactEvery = time.Hour
	g.start(2)
	details := entry.NewDocument(bytes.Repeat([]byte("a home address"), 3000))
	isInRaftLog := func() bool {
		file, _ := os.ReadFile(filepath.Join(dir, "wal"))
		return bytes.Contains(file, details)
	}
	g.eventually("it has joined", func() bool { return g.at(2).node.Load() != nil && g.at(2).node.Load().Status().Applied > 0 })
	acme := g.save(0, g.enrol("ACME", details))
	g.eventually("its Raft log has the document", isInRaftLog)
	g.stop(2)
	free, err := durable.Free(disk)
	check(t, err)
	check(t, os.WriteFile(filepath.Join(disk, "filler"), make([]byte, free-20<<10), 0o600))
	g.compactEvery = time.Second
	g.start(2)

	g.save(0, g.sign(&entry.Erase{Holder: acme.Change.ID(), Index: uint64(acme.index), Document: details.Hash()}, testKey("ACME")))
	g.eventually("the document leaves the Raft log", func() bool { return !isInRaftLog() })
	g.eventually("it rejoins", func() bool { return g.at(2).node.Load().Status().Role != "joining" })
}

func TestADocumentThatDoesNotFitKeepsNoErasedDataInARaftLog(t *testing.T) {
	testenv.Slow(t)
	disk := t.TempDir()
	testenv.MountSmallDisk(t, disk, "32k")
	g := newRegistry(t, 3)
	g.stop(2)
	dir := filepath.Join(g.data(2), "documents")
	check(t, os.RemoveAll(dir))
	check(t, os.Symlink(disk, dir))
	g.compactEvery = time.Second
	g.start(2)
	g.eventually("it has joined", func() bool { return g.at(2).raftStatus().Applied > 0 })
	large, details := entry.NewDocument(bytes.Repeat([]byte("an office"), 5000)), entry.NewDocument([]byte("a home address"))
	g.save(0, g.enrol("OTHER", large))
	commit := max(g.at(0).raftStatus().Commit, g.at(1).raftStatus().Commit)
	g.eventually("it goes on, since others have the document", func() bool { return g.at(2).raftStatus().Applied >= commit })
	acme := g.save(0, g.enrol("ACME", details))
	isInRaftLog := func() bool {
		file, _ := os.ReadFile(filepath.Join(g.data(2), "raft", "wal"))
		return bytes.Contains(file, details)
	}
	g.eventually("its Raft log has the document", isInRaftLog)
	g.save(0, g.sign(&entry.Erase{Holder: acme.Change.ID(), Index: uint64(acme.index), Document: details.Hash()}, testKey("ACME")))
	g.eventually("the document leaves the Raft log", func() bool { return !isInRaftLog() })
}
