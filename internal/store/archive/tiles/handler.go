// Package tiles serves and fetches a log as c2sp.org/tlog-tiles.
//
// Tiles are cut from the log on demand, so a partial tile of any width exists.
// There are two additions: proofs of holding, and the resource "extent": how many entries the server
// holds, which may be more than its checkpoint covers, and its holes. Inside a
// hole, hashes are zero and entries are empty.
package tiles

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"filippo.io/torchwood"
	"github.com/klauspost/compress/gzhttp"
	"golang.org/x/mod/sumdb/tlog"

	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/store/archive/logstore"
	"meridian.example/cadastre/internal/store/archive/segment"
)

const (
	extentMagic = "cadastre extent 1\n"
	revalidate  = "public, no-cache"
	maxLevel    = 4 // of a tile in the largest log
	// notHeldReply is the body by which a node tells a tile that it does not have from one that it cannot read just now.
	notHeldReply = "this copy has no true version of that tile; ask another"
	// noCheckpointReply is the body by which a node that is not current tells itself from one that serves no log.
	noCheckpointReply = "there is no checkpoint yet"
)

type handler struct {
	log    logstore.Source
	latest func() []byte
	blocks *blockCache
	// holdingTurns has a place taken for each call that is hashing chunks.
	holdingTurns chan struct{}
}

// Handler serves log at /checkpoint, /tile/ and /extent. Latest returns the
// signed checkpoint to publish, or nil if there is none.
func Handler(log logstore.Source, latest func() []byte) http.Handler {
	h := handler{log, latest, new(blockCache), make(chan struct{}, holdingTurns)}
	mux := h.routes()
	h.handleWholeDisk(mux)
	return mux
}

func (h handler) routes() *http.ServeMux {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /checkpoint", h.checkpoint)
	mux.HandleFunc("GET /extent", h.extent)
	mux.HandleFunc("GET /tile/", h.tile)
	mux.HandleFunc("GET /"+HoldingPath+"{chunk}", h.holding)
	mux.HandleFunc("GET /"+heldPath+"{block}", h.held)
	mux.Handle("GET /tile/entries/", gzhttp.GzipHandler(http.HandlerFunc(h.tile)))
	return mux
}

func reply(w http.ResponseWriter, contentType, caching string, body []byte) {
	w.Header().Set("Content-Type", contentType)
	w.Header().Set("Cache-Control", caching)
	w.Header().Set("X-Content-Type-Options", "nosniff")
	_, _ = w.Write(body) // The client has gone.
}

func (h handler) checkpoint(w http.ResponseWriter, _ *http.Request) {
	if note := h.latest(); note != nil {
		reply(w, "text/plain; charset=utf-8", "no-store", note)
		return
	}
	http.Error(w, noCheckpointReply, http.StatusNotFound)
}

func (h handler) extent(w http.ResponseWriter, _ *http.Request) {
	holes := h.log.Holes()
	b := binary.BigEndian.AppendUint64([]byte(extentMagic), h.log.Size())
	reply(w, "application/octet-stream", "no-store", logstore.AppendHoles(b, holes))
}

func (h handler) tile(w http.ResponseWriter, r *http.Request) {
	t, err := torchwood.ParseTilePath(strings.TrimPrefix(r.URL.Path, "/"))
	if err != nil || t.L > maxLevel || t.N < 0 || t.N >= logstore.MaxSize/segment.TileSize {
		http.Error(w, "no such tile", http.StatusNotFound)
		return
	}
	body, err := h.read(t)
	if err != nil {
		refuse(w, err)
		return
	}
	// A path names no epoch, and a recovery that gives up a branch replaces even
	// cosigned tiles. So a cache may keep a tile, but must ask whether it still holds.
	tag := fmt.Sprintf(`W/"%x"`, sha256.Sum256(body))
	w.Header().Set("ETag", tag)
	if strings.Contains(r.Header.Get("If-None-Match"), tag) {
		w.Header().Set("Cache-Control", revalidate)
		w.WriteHeader(http.StatusNotModified)
		return
	}
	reply(w, "application/octet-stream", revalidate, body)
}

func refuse(w http.ResponseWriter, err error) {
	switch {
	case errors.Is(err, merkle.ErrBeyond):
		http.Error(w, "the tile lies beyond the end of the log", http.StatusNotFound)
	case logstore.Lacks(err):
		http.Error(w, notHeldReply, http.StatusServiceUnavailable)
	default:
		http.Error(w, "this copy lacks that tile for now; ask another", http.StatusServiceUnavailable)
	}
}

// read returns the bytes of a tile, or of an entry bundle if its level is -1.
func (h handler) read(t tlog.Tile) (body []byte, err error) {
	first := uint64(t.N) * segment.TileSize
	if t.L >= 0 {
		hashes, err := h.log.Hashes(t.L*segment.TileLevel, first, t.W)
		for _, hash := range hashes {
			body = append(body, hash[:]...)
		}
		return body, err
	}
	body = h.blocks.bundle(h.log, t)
	if body != nil {
		return body, nil
	}
	bundles, err := cut(h.log, first, t.W, maxBundle)
	if err != nil {
		return nil, err
	}
	return bundles[0], nil
}
