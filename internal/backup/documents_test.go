package backup

import (
	"errors"
	"path/filepath"
	"testing"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/archive"
	"meridian.example/cadastre/internal/archive/document"
	"meridian.example/cadastre/internal/archive/logtest"
	"meridian.example/cadastre/internal/trusttest"
)

func TestOnlyTheLogTellsAnErasedDocumentFromAMissingOne(t *testing.T) {
	t.Parallel()
	chain := trusttest.Found(t, trusttest.Founding(4, 3, 1))
	e := chain.Current()
	var entries [][]byte
	var docs []document.Document
	for i := range 4 {
		change, data := logtest.Evidence(i)
		entries = append(entries, change)
		docs = append(docs, document.Document{Key: document.Key{Index: uint64(i), Hash: data.Hash()}, Data: data})
	}
	dropped, hidden, ordered, askedByHolder := docs[0].Key, docs[1].Key, docs[2].Key, docs[3].Key
	for k, signers := range map[document.Key][]string{ordered: {"trustee-0", "trustee-1", "trustee-2"}, askedByHolder: {"registrar"}} {
		c := entry.Change{Context: e.Context, Op: &entry.Erase{Index: k.Index, Document: k.Hash}}
		for _, name := range signers {
			c.Sign(trusttest.Key(name))
		}
		entries = append(entries, c.Bytes())
	}
	a, err := archive.Open(t.TempDir(), archive.Options{})
	must(t, err)
	note := trusttest.Cosign(trusttest.Sign(e, checkpoint.Tree{Size: uint64(len(entries)), Root: logtest.Root(entries)}), time.Unix(1e9, 0), e.Config.Cosigners()...)
	must(t, errors.Join(a.Log.Append(entries), a.PutRecord(1, e.Record.Marshal()), a.PutCheckpoint(note.Bytes()), a.Documents.Put(docs...),
		a.Documents.Erase(dropped, askedByHolder), a.Documents.Withhold(hidden, ordered), a.Close()))

	dir := filepath.Join(t.TempDir(), "backup")
	made, err := Make(t.Context(), a.Dir, dir, chain, registrar)
	must(t, err)
	store, err := document.Open(archive.DocumentDir(dir))
	must(t, err)
	_, lacksHidden := store.Get(hidden)
	_, lacksOrdered := document.NewDir(archive.DocumentDir(dir)).Get(ordered)
	if lacksHidden != nil || lacksOrdered == nil {
		t.Errorf("the listed document gives %v, and the erased one %v", lacksHidden, lacksOrdered)
	}
	// A thief of the registrar's key can sign any list.
	must(t, store.Withhold(dropped, askedByHolder))
	_, err = Sign(t.Context(), dir, registrar)
	must(t, err)
	checked, err := Check(t.Context(), dir, chain, nil)
	if must(t, err); made.MissingDocuments != 2 || checked.MissingDocuments != 2 {
		t.Errorf("of 2 missing documents the backup counts %d, and its check %d", made.MissingDocuments, checked.MissingDocuments)
	}
}
