package backup

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

func TestADocumentErasedDuringABackupIsNotMissing(t *testing.T) {
	t.Parallel()
	t.Run("in one epoch", func(t *testing.T) { eraseDuringABackup(t, false) })
	t.Run("across an upkeep", func(t *testing.T) { eraseDuringABackup(t, true) })
}

func eraseDuringABackup(t *testing.T, withUpkeep bool) {
	t.Parallel()
	a, chain := live(t)
	latest := chain
	if withUpkeep {
		root, err := a.Log.Root(a.Log.Size())
		must(t, err)
		r := trusttest.Recovery(chain.Current(), checkpoint.Tree{Size: a.Log.Size(), Root: root})
		r.Kind, r.Pool, r.StateRoot = trust.Upkeep, entry.Setup{}, trust.Hash{}
		latest = trusttest.Extend(t, chain, r)
	}
	e := latest.Current()
	_, data := logtest.Evidence(1)
	erase := entry.Change{Context: e.Context, Op: &entry.Erase{Index: 5, Document: data.Hash()}}
	for _, name := range []string{"trustee-0", "trustee-1", "trustee-2"} {
		erase.Sign(trusttest.Key(name))
	}
	change, later := logtest.Evidence(2)
	must(t, errors.Join(a.Documents.Put(document.Document{Key: document.Key{Index: a.Log.Size(), Hash: later.Hash()}, Data: later}),
		a.Log.Append([][]byte{change, erase.Bytes()}), a.Documents.Erase(document.Key{Index: 5, Hash: data.Hash()})))
	root, err := a.Log.Root(a.Log.Size())
	must(t, err)
	note := trusttest.Cosign(trusttest.Sign(e, checkpoint.Tree{Size: a.Log.Size(), Root: root}), time.Unix(1e9, 0), e.Config.Cosigners()...)

	// A replica stores a checkpoint some time after it has acted on its erasures.
	var asked atomic.Int32
	handler := a.Handler(func(sig.PublicKey) bool { return true })
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/checkpoint") && asked.Add(1) == 4 {
			if err := errors.Join(a.PutRecords(latest.Files()), a.PutCheckpoint(note.Bytes())); err != nil {
				t.Error(err)
			}
		}
		handler.ServeHTTP(w, r)
	}))
	defer server.Close()
	dir := t.TempDir()
	made, err := Make(t.Context(), server.URL, dir, chain, registrar)
	must(t, err)
	checked, err := Check(t.Context(), dir, chain, nil)
	must(t, err)
	if *made != *checked || made.MissingDocuments != 0 || made.Checkpoint.Size != note.Size {
		t.Fatalf("made %+v, checked %+v", made, checked)
	}
}
