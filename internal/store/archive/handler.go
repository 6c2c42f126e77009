package archive

import (
	"io"
	"net/http"
	"strconv"

	"meridian.example/cadastre/internal/node/recipient"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/store/archive/setaside"
	"meridian.example/cadastre/internal/store/archive/stored"
	"meridian.example/cadastre/internal/store/archive/tiles"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// The paths that Handler serves, and Remote asks for.
const (
	logPrefix      = "/log"
	checkpointPath = "/archive/checkpoint"
	recordsPath    = "/archive/epochs/"
	quarantinePath = "/archive/quarantine/"
	DocumentsPath  = "/archive/documents"
	digestPath     = DocumentsPath + "/digest"

	// scanSpan is the most entries whose documents one request asks for.
	scanSpan = segment.Size
)

// Handler serves the archive under /log/ and /archive/. The log, the records
// and the verdicts are public. Documents go only to signers whom accepts admits.
func (a *Archive) Handler(accepts func(sig.PublicKey) bool) http.Handler {
	return a.HandlerAt(accepts, a.Stored)
}

// A Newest returns the checkpoint to serve. If its records may not be stored yet, it also returns their chain.
type Newest func() ([]byte, *trust.Chain)

// Stored is the Newest of a node that shows only what it has stored.
func (a *Archive) Stored() ([]byte, *trust.Chain) { return a.Checkpoint(), nil }

// HandlerAt is Handler for a node that may have a newer checkpoint than it has stored.
func (a *Archive) HandlerAt(accepts func(sig.PublicKey) bool, newest Newest) http.Handler {
	guard := NewGuard(accepts)
	if key := a.others.signer(); key != nil {
		guard.At(key.Public())
	}
	log := tiles.Handler(a.Log.Local(), func() []byte {
		note, _ := newest()
		return note
	})
	files, documents := publicFiles{a.Dir, newest}, documentServer{a}
	mux := http.NewServeMux()
	mux.Handle(logPrefix+"/", http.StripPrefix(logPrefix, log))
	mux.Handle(checkpointPath, http.StripPrefix("/archive", log))
	mux.Handle("GET "+stored.Path, stored.Handler(LogDir(a.Dir)))
	mux.HandleFunc("GET "+recordsPath+"{number}", files.serveRecord)
	mux.HandleFunc("GET "+quarantinePath+"{root}", files.serveQuarantine)
	mux.Handle("GET "+setaside.Path, setaside.Handler(setaside.Node{Chain: a.Chain, Log: a.Log.Local(), Verdicts: files.verdictsOf, Scratch: a.Dir}))
	mux.Handle("GET "+recipient.Path, recipient.Handler(func() (*trust.Chain, *sig.PrivateKey) { return a.others.newestChain(), a.others.signer() }))
	mux.HandleFunc("GET "+DocumentsPath, guard.Require(documents.servePack))
	mux.HandleFunc("GET "+digestPath, guard.Require(documents.serveDigest))
	mux.HandleFunc("GET "+DocumentsPath+"/{index}/{hash}", guard.Require(documents.serveOne))
	return mux
}

func binaryReply(w http.ResponseWriter) {
	w.Header().Set("Content-Type", "application/octet-stream")
	w.Header().Set("X-Content-Type-Options", "nosniff")
	w.Header().Set("Cache-Control", "no-store")
}

// abort sends what was written and then breaks the connection, so that a part does not pass for all.
func abort(w http.ResponseWriter) {
	_ = http.NewResponseController(w).Flush() // The client has gone.
	panic(http.ErrAbortHandler)
}

// publicFiles serves the records and the verdicts of the archive in dir, to anyone.
type publicFiles struct {
	dir    string
	newest Newest
}

func (p publicFiles) serveRecord(w http.ResponseWriter, r *http.Request) {
	number, _ := strconv.ParseUint(r.PathValue("number"), 10, 64)
	// A record can take megabytes, so it is not held in memory for a slow reader.
	f, info, err := segment.OpenRegular(recordPath(p.dir, number))
	if err != nil {
		_, chain := p.newest()
		if chain == nil || chain.Epoch(number) == nil {
			http.Error(w, "no such epoch", http.StatusNotFound)
			return
		}
		binaryReply(w)
		_, _ = w.Write(chain.Epoch(number).Record.Marshal()) // The client has gone.
		return
	}
	defer f.Close()
	binaryReply(w)
	w.Header().Set("Content-Length", strconv.FormatInt(info.Size(), 10))
	_, _ = io.Copy(w, f) // The client has gone.
}
