package provenlog

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/store/archive/tiles"
	"meridian.example/cadastre/internal/testenv"
)

func TestWhatThereIsNoRoomForIsNotDownloadedToSeeThatItIsStillHeld(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	m, own := newMirrors(t, 2*stitch.ChunkSize), Sources{OwnCopy: filepath.Join(t.TempDir(), "copy")}
	prove := func() (l *Log, sent int64) {
		l = m.open(t, own)
		keeperAmong(l.Tree.Sources()).Limit = 0
		must(t, l.ProveUnkept(t.Context()))
		return l, m.sent.Swap(0)
	}
	_, whole := prove()
	if l, sent := prove(); sent > fixedCost || len(l.NewHoles()) > 0 {
		t.Errorf("the first pass pulled %d bytes, and the second %d", whole, sent)
	}

	answers, err := os.ReadFile(own.OwnCopy + unkeptSuffix)
	must(t, err)
	answers[len(answers)-1]++
	must(t, os.WriteFile(own.OwnCopy+unkeptSuffix, append(answers, "cut short"...), 0o600))
	if _, sent := prove(); sent < whole/3 || sent > whole*2/3+fixedCost {
		t.Errorf("with one answer damaged it pulled %d bytes of %d", sent, whole)
	}
	if _, sent := prove(); sent > fixedCost {
		t.Errorf("the answer was not mended: it pulled %d bytes", sent)
	}

	path := filepath.Join(archive.LogDir(m.archive.Dir), segment.Name(0))
	file, err := os.ReadFile(path)
	must(t, err)
	clear(file[len(file)*3/4:][:2000])
	must(t, os.WriteFile(path, file, 0o644))
	if l, _ := prove(); len(l.NewHoles()) == 0 {
		t.Error("entries that every node has lost since were taken to be held")
	}
}

func TestOneSilentMirrorDoesNotHoldUpTheAnswersForWhatThereIsNoRoomFor(t *testing.T) {
	t.Parallel()
	if testenv.RanApart(t) {
		return
	}
	unkept := keptLog{newMirrors(t, stitch.ChunkSize), Sources{OwnCopy: filepath.Join(t.TempDir(), "copy")}}
	first := unkept.open(t, unkept.own)
	keeperAmong(first.Tree.Sources()).Limit = 0
	must(t, first.ProveUnkept(t.Context()))
	whole := unkept.archive.Handler(nil)
	synctest.Test(t, func(t *testing.T) {
		silent := answeredAt(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }), whole, tiles.HoldingPath)
		log, began := unkept.among(t, slowNode{silent, 0}, slowNode{whole, 0}), time.Now()
		if answered := log.answered(t.Context()); !answered[0] || time.Since(began) > proofsDrag {
			t.Errorf("after %v, these are answered for: %v", time.Since(began), answered)
		}
	})
}

func TestALiarDoesNotMakeAFollowerFetchTheLastChunkAgain(t *testing.T) {
	t.Parallel()
	m, own := newMirrors(t, 30_000), Sources{OwnCopy: filepath.Join(t.TempDir(), "copy")}
	m.pass(t, m.open(t, own))
	m.grow(t, 32_000)
	liar := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		reply := httptest.NewRecorder()
		r.Header.Del("Accept-Encoding")
		m.ServeHTTP(reply, r)
		if body := reply.Body.Bytes(); strings.Contains(r.URL.Path, "/tile/entries/") {
			body[len(body)-1]++
		}
		w.WriteHeader(reply.Code)
		_, _ = w.Write(reply.Body.Bytes())
	}))
	defer liar.Close()
	own.Locations = []string{liar.URL}
	m.bundles.Store(0)
	m.pass(t, m.open(t, own))
	if bundles, fresh := m.bundles.Load(), int64(2000/segment.TileSize+2); bundles > 3*fresh {
		t.Errorf("%d tiles were fetched, and %d are new", bundles, fresh)
	}
}
