package backup

import (
	"context"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"meridian.example/cadastre/internal/store/archive"
)

func TestAFailingBackupDeletesNoFinishedOne(t *testing.T) {
	t.Parallel()
	a, chain := live(t)
	asked := make(chan struct{})
	announce := sync.OnceFunc(func() { close(asked) })
	frozen := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		announce()
		<-r.Context().Done()
	}))
	defer frozen.Close()
	dir := filepath.Join(t.TempDir(), "monday")
	ctx, giveUp := context.WithCancel(t.Context())
	var first sync.WaitGroup
	first.Go(func() { _, _ = Make(ctx, frozen.URL, dir, chain, registrar) })
	<-asked
	_, refused := Make(t.Context(), a.Dir, dir, chain, registrar)
	giveUp()
	first.Wait()
	if refused != nil {
		_, err := Make(t.Context(), a.Dir, dir, chain, registrar)
		must(t, err)
	}
	_, err := Check(t.Context(), dir, chain, nil)
	must(t, err)
}

func TestAKilledBackupIsNotInTheWayOfTheNext(t *testing.T) {
	t.Parallel()
	a, chain := live(t)
	dir := t.TempDir()
	left := filepath.Join(dir, ".unfinished")
	must(t, archive.Create(left))
	must(t, os.WriteFile(archive.StatePath(left), []byte("half"), 0o600))
	_, err := Make(t.Context(), a.Dir, dir, chain, registrar)
	must(t, err)
	_, err = Check(t.Context(), dir, chain, nil)
	must(t, err)
	if _, err := os.Stat(archive.StatePath(dir)); err == nil {
		t.Error("the backup took in a file of the killed one")
	}
}
