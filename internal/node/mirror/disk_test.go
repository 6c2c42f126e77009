package mirror

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"

	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/testenv"
)

func (f *fixture) well() bool {
	w := httptest.NewRecorder()
	f.mirror.Handler().ServeHTTP(w, httptest.NewRequestWithContext(f.t.Context(), http.MethodGet, "/healthz", nil))
	return w.Code == http.StatusOK
}

func TestMirrorWithRoomForItsProbeAndNotForTheRoundIsUnwell(t *testing.T) {
	if testenv.RanApart(t) {
		return
	}
	f := setUp(t)
	f.save(logtest.Tiny(0, 0, 3)...)
	must(t, f.leader.Log.Append(logtest.Mixed(7, 20_000)))
	makeRoom := testenv.LimitFiles(t, 1<<20)
	if _, err := f.try(); err == nil {
		t.Fatal("the round was stored")
	}
	if f.well() {
		t.Error("it says that it is well")
	}
	makeRoom()
	if !f.well() {
		t.Error("it is still unwell with room")
	}
	f.save()
}

func TestMirrorWhoseDiskTakesNoWriteIsUnwellAndSignsNoIdleCheckpoint(t *testing.T) {
	t.Parallel()
	f := setUp(t)
	f.save(logtest.Tiny(0, 0, 3)...)
	idle := f.round()
	dir, away := f.config.Dir, f.config.Dir+"-away"
	must(t, os.Rename(dir, away))
	must(t, os.WriteFile(dir, nil, 0o600)) // no file can be made below it
	change, _ := f.evidence()
	if _, err := f.try(change); err == nil {
		t.Error("a document was stored")
	}
	if f.well() {
		t.Error("it says that it is well")
	}
	if _, err := f.pusher.Push(t.Context(), idle); err == nil {
		t.Error("it cosigned")
	}
	must(t, errors.Join(os.Remove(dir), os.Rename(away, dir)))
	if !f.well() {
		t.Error("it is still unwell with the disk back")
	}
	f.save()
}

func TestPushEndsItsDocumentReadsWithItsCaller(t *testing.T) {
	t.Parallel()
	f := setUp(t)
	change, _ := f.evidence()
	must(t, f.leader.Log.Append([][]byte{change}))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	round, ended := f.round(), false
	round.Documents = func(reading context.Context, _ document.Key) ([]byte, error) {
		cancel()
		ended = reading.Err() != nil
		return nil, document.ErrNotHeld
	}
	if _, err := f.pusher.Push(ctx, round); err == nil || !ended {
		t.Errorf("the read ended: %t, and the push with %v", ended, err)
	}
}
