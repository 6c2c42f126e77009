package backup

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/sig"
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

// The source may still keep the document, and a recovery may void the erasure.
func TestAnErasureDoesNotExcuseASourceThatWasNotRead(t *testing.T) {
	t.Parallel()
	chain := trusttest.Found(t, trusttest.Founding(4, 3, 1))
	change, data := logtest.Evidence(0)
	k := document.Key{Index: 1, Hash: data.Hash()}
	erasure := entry.Change{Context: chain.Current().Context, Op: &entry.Erase{Index: k.Index, Document: k.Hash}}
	for _, name := range []string{"trustee-0", "trustee-1", "trustee-2"} {
		erasure.Sign(trusttest.Key(name))
	}
	a := cosignedArchive(t, chain, [][]byte{entry.Seal([32]byte{}), change, erasure.Bytes()})
	must(t, a.Documents.Put(document.Document{Key: k, Data: data}))
	files := a.Handler(func(sig.PublicKey) bool { return true })
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == archive.DocumentsPath && r.FormValue("first") == "1" {
			http.Error(w, "not just now", http.StatusServiceUnavailable)
			return
		}
		files.ServeHTTP(w, r)
	}))
	defer server.Close()
	if _, err := Make(t.Context(), server.URL, t.TempDir(), chain, registrar); err == nil || !strings.Contains(err.Error(), "were not read") {
		t.Errorf("the backup gives %v", err)
	}
}
