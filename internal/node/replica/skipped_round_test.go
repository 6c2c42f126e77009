package replica

import (
	"testing"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/store/archive/document"
)

// A catch-up brings only entries. The next compaction drops the round, which may have the last copy of their documents.
func TestARoundThatACatchUpOvertookStillGivesItsDocuments(t *testing.T) {
	g := newRegistry(t, 3)
	g.hold(g.save(0, g.fresh()))
	cfg := g.at(2).cfg
	g.stop(2)
	erased, kept := entry.NewDocument([]byte("a home address")), entry.NewDocument([]byte("an office"))
	acme, other := g.save(0, g.enrol("ACME", erased)), g.save(0, g.enrol("OTHER", kept))
	g.eraseAt(acme, erased, 0, 1)
	r, err := openReplica(cfg)
	check(t, err)
	defer func() { check(t, r.close()) }()
	_, err = r.starter.boot(t.Context())
	check(t, err)

	stores := func(saved savedChange, data entry.Document, rival bool) bool {
		key := document.Key{Index: uint64(saved.index), Hash: data.Hash()}
		rd := &round{entries: [][]byte{saved.Change.Bytes()}, documents: []document.Document{{Key: key, Data: data}}}
		for i, tree := range []*checkpoint.Tree{&rd.from, &rd.to} {
			tree.Size = key.Index + uint64(i)
			tree.Root, err = r.archive.Log.Root(tree.Size)
			check(t, err)
		}
		if rival {
			rd.to.Root[0]++
		}
		check(t, r.advancer.apply(t.Context(), rd.command()))
		return r.archive.Documents.OnDisk(key)
	}
	if stores(acme, erased, false) || stores(other, kept, true) {
		t.Error("it stores an erased document, or one of a round that was never saved")
	}
	if !stores(other, kept, false) {
		t.Error("it drops the document")
	}
}
