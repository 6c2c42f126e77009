package replica

import (
	"testing"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/trust"
)

// A catch-up brings only entries. The next compaction drops the round, which may have the last copy of their documents.
func TestARoundThatACatchUpOvertookStillGivesItsDocuments(t *testing.T) {
	checkKeptDocuments(t, newRegistry(t, 3), func(r *Replica, command []byte) { check(t, r.advancer.apply(t.Context(), command)) })
}

func TestARaftLogThatIsReplacedStillGivesItsDocuments(t *testing.T) {
	for name, salvage := range map[string]func(*Replica, []byte){
		"from a command":    func(r *Replica, command []byte) { r.advancer.salvage(nil, [][]byte{command}) },
		"from its snapshot": func(r *Replica, command []byte) { r.advancer.salvage(appendList(nil, [][]byte{command}), nil) },
	} {
		t.Run(name, func(t *testing.T) {
			g := newRegistry(t, 3)
			g.open(g.fenceFor(func(c *trust.Config) { c.Mirrors = trust.Group{} }))
			g.save(0, g.fresh())
			g.chain = g.at(0).knownChain()
			checkKeptDocuments(t, g, salvage)
		})
	}
}

// checkKeptDocuments shows rounds to a replica that has caught up past them.
func checkKeptDocuments(t *testing.T, g *registry, show func(r *Replica, command []byte)) {
	t.Helper()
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
		show(r, rd.command())
		return r.archive.Documents.OnDisk(key)
	}
	if stores(acme, erased, false) || stores(other, kept, true) {
		t.Error("it stores an erased document, or one of a round that was never saved")
	}
	if !stores(other, kept, false) {
		t.Error("it drops the document")
	}
}
