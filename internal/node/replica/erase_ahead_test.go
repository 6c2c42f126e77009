package replica

import (
	"bytes"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/node/replica/consensus"
	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/trust"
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
			return o != nil && o.served > uint64(saved.index) && len(o.sound) == 2 && eraser.pass(t.Context(), node) == nil && eraser.edge.Size() > uint64(saved.index)
		})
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

	// If the other follower were full too, and did the same, only the leader would have the rounds that they acknowledged.
	check(t, os.WriteFile(wal, (&round{documents: documents}).command(), 0o600))
	current := g.at(0).known.Load().claim()
	current.Serving = true
	for i := range 2 {
		mux, c := http.NewServeMux(), current
		c.Stuck = i == 1
		mux.HandleFunc(newestPath, func(w http.ResponseWriter, _ *http.Request) { writeJSON(w, c) })
		g.standIn(i, mux)
	}
	g.eventually("the leader answers", func() bool {
		o := r.surveyor.newest(t.Context(), nil)
		return o != nil && len(o.sound) > 0 && eraser.pass(t.Context(), node) == nil
	})
	if _, err := os.Stat(wal); err != nil {
		t.Errorf("it deletes a log that the leader depends on: %v", err)
	}
}

func (r *Replica) claimsToBeStuck() bool {
	reply := httptest.NewRecorder()
	r.readiness.serveNewest(reply, httptest.NewRequest(http.MethodPost, newestPath, nil))
	var c claim
	return json.Unmarshal(reply.Body.Bytes(), &c) == nil && c.Stuck
}

func TestAReplicaThatCannotApplyACommandTellsItsPeers(t *testing.T) {
	g := newRegistry(t, 1)
	g.save(0, g.fresh())
	g.eventually("it says that it is stuck", func() bool {
		g.at(0).trouble.Store(new("no space left on device"))
		return g.at(0).claimsToBeStuck()
	})
}

func TestAReplicaThatMayLackADocumentTellsItsPeersUnlessMirrorsHaveIt(t *testing.T) {
	g := newRegistry(t, 1)
	g.save(0, g.fresh())
	r := g.at(0)
	fetched := r.archive.ExpectEntries()
	g.eventually("the mirror excuses it", func() bool { return !r.claimsToBeStuck() })

	g.open(g.fenceFor(func(c *trust.Config) { c.Mirrors = trust.Group{} }))
	g.save(0, g.fresh())
	g.eventually("it says that it is stuck", r.claimsToBeStuck)
	fetched()
	g.eventually("it is sound again", func() bool { return !r.claimsToBeStuck() })
}

func TestErasedDataLeavesARaftLogThatHasNoRoomToBeRewritten(t *testing.T) {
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
	filler := filepath.Join(disk, "filler")
	check(t, os.WriteFile(filler, make([]byte, free-20<<10), 0o600))
	g.start(2)

	g.save(0, g.sign(&entry.Erase{Holder: acme.Change.ID(), Index: uint64(acme.index), Document: details.Hash()}, testKey("ACME")))
	g.eventually("the Raft log is deleted", func() bool { return !isInRaftLog() })
	check(t, os.Remove(filler))
	g.eventually("it rejoins", func() bool { return g.at(2).node.Load().Status().Role != "joining" })
}

func TestADocumentThatDoesNotFitKeepsNoErasedDataInARaftLog(t *testing.T) {
	testenv.Slow(t)
	for name, hasMirror := range map[string]bool{"with a mirror": true, "with none": false} {
		t.Run(name, func(t *testing.T) {
			disk := t.TempDir()
			testenv.MountSmallDisk(t, disk, "32k")
			g := newRegistry(t, 3)
			if !hasMirror {
				g.open(g.fenceFor(func(c *trust.Config) { c.Mirrors = trust.Group{} }))
			}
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
		})
	}
}
