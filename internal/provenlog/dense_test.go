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

// denseMirrors have the dense form of one chunk, and count the requests for it and for anything in the stored form.
type denseMirrors struct {
	*mirrors
	dense, stored atomic.Int64
}

func newDenseMirrors(t *testing.T, alter func(coded []byte)) *denseMirrors {
	return withDenseForm(t, newMirrors(t, stitch.ChunkSize+10), 0, alter)
}

func withDenseForm(t *testing.T, plain *mirrors, n uint64, alter func(coded []byte)) *denseMirrors {
	m, entries := &denseMirrors{mirrors: plain}, plain.entries[n*stitch.ChunkSize:][:stitch.ChunkSize]
	sent := new(dense.Survey).Prelude()
	prelude, err := dense.ReadPrelude(sent)
	must(t, err)
	coded, err := prelude.EncodeChunk(n*stitch.ChunkSize, entries)
	must(t, err)
	alter(coded)
	form := densewire.Form{Plain: merkle.RootOf(entries, 0, nil), Prelude: densewire.FileOf(sent), Coded: densewire.FileOf(coded)}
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

// A dense chunk is stored anew, so the own copy's dictionary may have the mirrors' words in another order.
func TestStoredChunksJoinADenseOneInItsSegmentAndNoMirrorIsBlamed(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	plain := newMirrors(t, stitch.ChunkSize)
	backwards := slices.Clone(plain.entries)
	slices.Reverse(backwards)
	must(t, plain.archive.Log.Append(backwards))
	plain.entries = append(plain.entries, backwards...)
	plain.grow(t, 2*stitch.ChunkSize+10)
	whole := plain.pass(t, plain.open(t, Sources{OwnCopy: filepath.Join(t.TempDir(), "copy")}))

	m, own := withDenseForm(t, plain, 1, func([]byte) {}), Sources{OwnCopy: filepath.Join(t.TempDir(), "copy")}
	l := m.open(t, own)
	l.StockUp(t.Context(), stitch.ChunkSize, func() bool { return true })
	if sent := m.pass(t, l); m.dense.Load() != 1 || sent > whole*3/4 || len(l.damaged) > 0 {
		t.Errorf("%d dense forms and %d other bytes came, where all takes %d, and %v are called damaged", m.dense.Load(), sent, whole, l.damaged)
	}
	if sent := m.pass(t, m.open(t, own)); sent > fixedCost {
		t.Errorf("a later process pulled %d bytes", sent)
	}
}
