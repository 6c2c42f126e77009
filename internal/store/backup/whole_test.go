package backup

import (
	"net/http"
	"net/http/httptest"
	"os"
	"testing"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/sig"
)

func TestABackupWhoseSourceBreaksOffIsNotPublished(t *testing.T) {
	t.Parallel()
	a, chain := live(t)
	files := a.Handler(func(sig.PublicKey) bool { return true })
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == archive.DocumentsPath && r.FormValue("end") != "1" {
			panic(http.ErrAbortHandler)
		}
		files.ServeHTTP(w, r)
	}))
	defer server.Close()
	dir := t.TempDir()
	summary, err := Make(t.Context(), server.URL, dir, chain, registrar)
	if left, _ := os.ReadDir(dir); err == nil || len(left) > 0 {
		t.Fatalf("it left %d files, and gave %+v", len(left), summary)
	}
}

// A mirror learns of a recovery before it sees a checkpoint of the new epoch.
func TestABackupSaysIfARecoveryHasClosedItsEpoch(t *testing.T) {
	t.Parallel()
	a, chain := live(t)
	root, err := a.Log.Root(saved)
	must(t, err)
	later := trusttest.Extend(t, chain, trusttest.Recovery(chain.Current(), checkpoint.Tree{Size: saved, Root: root}))
	must(t, a.PutRecords(later.Files()))
	made, err := Make(t.Context(), a.Dir, t.TempDir(), chain, registrar)
	if must(t, err); !made.BeforeRecovery {
		t.Errorf("got %+v", made)
	}
}
