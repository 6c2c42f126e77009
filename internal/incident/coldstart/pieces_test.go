package coldstart

import (
	"crypto/sha256"
	"errors"
	"math/rand/v2"
	"net/http"
	"os"
	"path"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/cadastre/bases"
	"meridian.example/cadastre/internal/base/fetch/fetchtest"
	"meridian.example/cadastre/internal/base/packing"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/store/basestore"
)

const (
	pieceBytes = 100_000
	linkSpeed  = 100_000
	roundTrip  = 300 * time.Millisecond
	mostIdle   = 3 * time.Second
)

// A stock is some pieces, compressed, by their hashes.
type stock map[string][]byte

func newStock(count int) (s stock, pieces []bases.Piece) {
	s, random := stock{}, rand.NewChaCha8([32]byte{})
	for range count {
		plain := make([]byte, pieceBytes)
		_, _ = random.Read(plain)
		p := bases.Piece{Kind: bases.State, Length: len(plain), Hash: sha256.Sum256(plain)}
		s[p.Hash.String()], pieces = packing.Pack(nil, plain), append(pieces, p)
	}
	_, _ = basestore.Unpack(pieces[0], s[pieces[0].Hash.String()]) // which makes the shared decoder outside any fake clock
	return s, pieces
}

func (s stock) honest(w http.ResponseWriter, r *http.Request) {
	if !sleep.For(r.Context(), roundTrip) {
		return
	}
	if packed, has := s[path.Base(r.URL.Path)]; has {
		_, _ = w.Write(packed)
	} else {
		http.NotFound(w, r)
	}
}

func down(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusBadGateway) }

// over returns a download from two mirrors that share a link.
func over(t *testing.T, link *fetchtest.Link, own basestore.Folder, first, second http.HandlerFunc) *download {
	mux := http.NewServeMux()
	mux.Handle("first.example/", first)
	mux.Handle("second.example/", second)
	return newDownload(t.Context(), own, nil, []string{"http://first.example", "http://second.example"}, link.Client(mux))
}

func TestABadMirrorCostsLittleAndTheLinkStaysFull(t *testing.T) {
	s, pieces := newStock(40)
	for name, bad := range map[string]http.HandlerFunc{
		"is honest":  s.honest,
		"has none":   stock{}.honest,
		"is down":    down,
		"hangs":      func(w http.ResponseWriter, r *http.Request) { <-r.Context().Done(); down(w, r) },
		"lies":       func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(s[pieces[39].Hash.String()]) },
		"never ends": func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(make([]byte, 50*pieceBytes)) },
	} {
		own := basestore.Folder(t.TempDir())
		synctest.Test(t, func(t *testing.T) {
			link, began := fetchtest.New(linkSpeed), time.Now()
			err := over(t, link, own, bad, s.honest).all(t.Context(), slices.Clone(pieces), nil)
			// A liar has the few pieces that are asked for before its first is checked.
			busy := time.Duration(link.Bytes.Load()) * time.Second / linkSpeed
			if took := time.Since(began); err != nil || link.Bytes.Load() > 48*pieceBytes || took > busy+mostIdle {
				t.Errorf("one mirror %s: %d bytes took %v: %v", name, link.Bytes.Load(), took, err)
			}
		})
		if lacking := own.Lacks(&bases.Base{Pieces: pieces}); len(lacking) > 0 {
			t.Errorf("one mirror %s: %d pieces were not kept", name, len(lacking))
		}
	}
}

func TestAMirrorThatWasJustSilentIsAskedOnlyForWhatTheOthersLack(t *testing.T) {
	s, pieces := newStock(2)
	hangs := func(w http.ResponseWriter, r *http.Request) { <-r.Context().Done(); down(w, r) }
	for name, mirrors := range map[string][2]http.HandlerFunc{"it is frozen": {hangs, s.honest}, "it alone has them": {s.honest, stock{}.honest}} {
		synctest.Test(t, func(t *testing.T) {
			d, began := over(t, fetchtest.New(100*linkSpeed), basestore.Folder(t.TempDir()), mirrors[0], mirrors[1]), time.Now()
			d.suspect(func(url string) bool { return url == "http://first.example" })
			if err := d.all(t.Context(), slices.Clone(pieces), nil); err != nil || time.Since(began) > mostIdle {
				t.Errorf("%s: it took %v: %v", name, time.Since(began), err)
			}
		})
	}
}

func TestADownloadThatIsCutOffGoesOnWhereItStopped(t *testing.T) {
	s, pieces := newStock(12)
	own := basestore.Folder(t.TempDir())
	synctest.Test(t, func(t *testing.T) {
		link := fetchtest.New(linkSpeed)
		var asked atomic.Int32
		failing := func(w http.ResponseWriter, r *http.Request) {
			if asked.Add(1) > 6 {
				down(w, r)
			} else {
				s.honest(w, r)
			}
		}
		if err := over(t, link, own, failing, down).all(t.Context(), slices.Clone(pieces), nil); !errors.Is(err, ErrCutOff) {
			t.Fatalf("with every mirror gone: %v", err)
		}
		lacking, d := len(own.Lacks(&bases.Base{Pieces: pieces})), over(t, link, own, down, s.honest)
		link.Bytes.Store(0)
		if err := d.all(t.Context(), slices.Clone(pieces), nil); err != nil || lacking == len(pieces) || link.Bytes.Load()/pieceBytes != int64(lacking) {
			t.Fatalf("%d bytes were pulled for %d pieces: %v", link.Bytes.Load(), lacking, err)
		}
		if err := os.WriteFile(own.PiecePath(pieces[3].Hash), []byte("rot"), 0o644); err != nil {
			t.Fatal(err)
		}
		if plain, err := d.read(t.Context(), pieces[3]); err != nil || pieces[3].Check(plain) != nil {
			t.Errorf("a piece that has rotted is not fetched again: %v", err)
		}
	})
}

func TestAPieceThatNoMirrorHasSendsTheCheckFurtherBack(t *testing.T) {
	s, pieces := newStock(6)
	delete(s, pieces[5].Hash.String())
	for name, mirrors := range map[string][2]http.HandlerFunc{"one lacks it": {s.honest, down}, "none ever answers": {down, down}} {
		synctest.Test(t, func(t *testing.T) {
			d := over(t, fetchtest.New(linkSpeed), basestore.Folder(t.TempDir()), mirrors[0], mirrors[1])
			if err := d.all(t.Context(), slices.Clone(pieces), nil); err == nil || errors.Is(err, ErrCutOff) {
				t.Errorf("%s: %v", name, err)
			}
		})
	}
}
