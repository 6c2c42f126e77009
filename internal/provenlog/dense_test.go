package provenlog

import (
	"net/http"
	"net/http/httptest"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/store/archive/stored"
	"meridian.example/cadastre/internal/store/dense"
	"meridian.example/cadastre/internal/store/densewire"
	"meridian.example/cadastre/internal/testenv"
)

// denseMirrors have the dense form of their first chunk, and count the requests for it and for anything in the stored form.
type denseMirrors struct {
	*mirrors
	dense, stored atomic.Int64
}

func newDenseMirrors(t *testing.T, alter func(coded []byte)) *denseMirrors {
	m := &denseMirrors{mirrors: newMirrors(t, stitch.ChunkSize+10)}
	sent := new(dense.Survey).Prelude()
	prelude, err := dense.ReadPrelude(sent)
	must(t, err)
	coded, err := prelude.EncodeChunk(0, m.entries[:stitch.ChunkSize])
	must(t, err)
	alter(coded)
	form := densewire.Form{Plain: merkle.RootOf(m.entries[:stitch.ChunkSize], 0, nil), Prelude: densewire.FileOf(sent), Coded: densewire.FileOf(coded)}
	replies := map[string][]byte{densewire.ListOfChunk(0): densewire.MarshalList([]densewire.Form{form}), form.Prelude.Name(): sent, form.Coded.Name(): coded}
	for i := range m.nodes {
		m.nodes[i] = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			name := path.Base(r.URL.Path)
			if name == form.Coded.Name() {
				m.dense.Add(1)
			} else if strings.HasPrefix(r.URL.Path, stored.Path) {
				m.stored.Add(1)
			}
			if reply, isDense := replies[name]; isDense {
				_, _ = w.Write(reply)
			} else {
				m.ServeHTTP(w, r)
			}
		}))
		t.Cleanup(m.nodes[i].Close)
	}
	return m
}

func TestAChunkComesOnceInItsDenseFormAndCountsAsNoMirrors(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	m, own := newDenseMirrors(t, func([]byte) {}), Sources{OwnCopy: filepath.Join(t.TempDir(), "copy")}
	l := m.open(t, own)
	m.pass(t, l)
	m.pass(t, m.open(t, own))
	if m.dense.Load() != 1 || m.stored.Load() != 0 || !l.Kept(0) {
		t.Errorf("the dense form was asked for %d times, and the stored %d", m.dense.Load(), m.stored.Load())
	}
	if unshown := l.Unshown(); !slices.Equal(unshown, []uint64{0}) {
		t.Errorf("a cache passes for proof that a mirror's log has the chunk: %v are unshown", unshown)
	}
	scan := m.open(t, Sources{OwnCopy: filepath.Join(t.TempDir(), "copy")})
	scan.ScanTo = []uint64{stitch.ChunkSize}
	if m.pass(t, scan); m.dense.Load() != 1 {
		t.Error("a scan fetched the dense form")
	}
}

func TestAFalseDenseFormCostsOneDownloadAndNoMirrorItsGoodName(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	m := newDenseMirrors(t, func(coded []byte) { coded[len(coded)/2] ^= 1 })
	l := m.open(t, Sources{OwnCopy: filepath.Join(t.TempDir(), "copy")})
	if m.pass(t, l); m.dense.Load() != 1 || m.stored.Load() == 0 || !l.Kept(0) || len(l.damaged) > 0 {
		t.Errorf("the dense form was asked for %d times, and the stored %d, and %v are called damaged", m.dense.Load(), m.stored.Load(), l.damaged)
	}
}
