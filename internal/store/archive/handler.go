package archive

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/recipient"
	"meridian.example/cadastre/internal/store/archive/document"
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
	mux := http.NewServeMux()
	mux.Handle(logPrefix+"/", http.StripPrefix(logPrefix, log))
	mux.Handle(checkpointPath, http.StripPrefix("/archive", log))
	mux.Handle("GET "+stored.Path, stored.Handler(LogDir(a.Dir)))
	mux.HandleFunc("GET "+recordsPath+"{number}", func(w http.ResponseWriter, r *http.Request) { a.serveRecord(w, r, newest) })
	mux.HandleFunc("GET "+quarantinePath+"{root}", a.serveQuarantine)
	mux.Handle("GET "+setaside.Path, setaside.Handler(setaside.Node{Chain: a.Chain, Log: a.Log.Local(), Verdicts: a.verdictsOf, Scratch: a.Dir}))
	mux.Handle("GET "+recipient.Path, recipient.Handler(func() (*trust.Chain, *sig.PrivateKey) { return a.others.newestChain(), a.others.signer() }))
	mux.HandleFunc("GET "+DocumentsPath, guard.Require(a.serveDocuments))
	mux.HandleFunc("GET "+digestPath, guard.Require(a.serveDigest))
	mux.HandleFunc("GET "+DocumentsPath+"/{index}/{hash}", guard.Require(a.serveDocument))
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

func (a *Archive) serveRecord(w http.ResponseWriter, r *http.Request, newest Newest) {
	number, _ := strconv.ParseUint(r.PathValue("number"), 10, 64)
	// A record can take megabytes, so it is not held in memory for a slow reader.
	f, info, err := segment.OpenRegular(recordPath(a.Dir, number))
	if err != nil {
		_, chain := newest()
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

func (a *Archive) serveDocument(w http.ResponseWriter, r *http.Request) {
	index, badIndex := strconv.ParseUint(r.PathValue("index"), 10, 64)
	hash, badHash := entry.ParseHash(r.PathValue("hash"))
	if errors.Join(badIndex, badHash) != nil {
		http.Error(w, "name a document by a decimal index and a hexadecimal hash", http.StatusBadRequest)
		return
	}
	key := document.Key{Index: index, Hash: hash}
	data, err := a.ownDocument(key)
	if err != nil || a.hasState() && !a.servable(index, index+1).allows(key) {
		http.Error(w, "that document is not held here", http.StatusNotFound)
		return
	}
	binaryReply(w)
	_, _ = w.Write(data) // The client has gone.
}

// spanOf reads the entries that a request for documents is about, or refuses it.
func spanOf(w http.ResponseWriter, r *http.Request) (first, end uint64, ok bool) {
	first, badFirst := strconv.ParseUint(r.FormValue("first"), 10, 64)
	end, badEnd := strconv.ParseUint(r.FormValue("end"), 10, 64)
	if errors.Join(badFirst, badEnd) != nil || end < first || end-first > scanSpan {
		http.Error(w, fmt.Sprintf("give first and end, at most %d entries apart", scanSpan), http.StatusBadRequest)
		return 0, 0, false
	}
	return first, end, true
}

// scanServable visits the documents of some entries that may be served, and has any damage mended.
func (a *Archive) scanServable(filter *servable, visit func(document.Key, []byte)) error {
	damaged, err := a.Documents.ScanWanted(filter.first, filter.end, filter.allows, visit)
	for _, n := range damaged {
		a.reportDamage(n)
	}
	return errors.Join(err, filter.unread)
}

func (a *Archive) serveDocuments(w http.ResponseWriter, r *http.Request) {
	first, end, ok := spanOf(w, r)
	if !ok {
		return
	}
	w.Header().Set(vouchesHeader, strconv.FormatUint(a.vouchesFor(), 10))
	pack := document.NewWriter(stream(w))
	filter := a.servable(first, end)
	if list, err := entry.ParseHash(r.FormValue("list")); err == nil {
		filter.takeList(list)
	}
	err := a.scanServable(filter, func(k document.Key, data []byte) { pack.Add(document.Document{Key: k, Data: data}) })
	if err = errors.Join(err, pack.Flush()); err != nil {
		a.opts.Logger.Warn("serving documents failed", "first", first, "error", err)
		abort(w)
	}
}

// serveDigest shows that this node holds what serveDocuments would send.
func (a *Archive) serveDigest(w http.ResponseWriter, r *http.Request) {
	first, end, ok := spanOf(w, r)
	if !ok {
		return
	}
	nonce, err := entry.ParseHash(r.FormValue("nonce"))
	if err != nil {
		http.Error(w, "give a nonce of 32 bytes, in hexadecimal", http.StatusBadRequest)
		return
	}
	digest, seen := document.Digest{Nonce: nonce}, map[document.Key]bool{}
	err = a.scanServable(a.servable(first, end), func(k document.Key, data []byte) {
		if !seen[k] { // a pack may have a document twice
			seen[k] = true
			digest.Add(k, data)
		}
	})
	if err != nil {
		a.opts.Logger.Warn("hashing documents failed", "first", first, "error", err)
		http.Error(w, "the documents could not be read", http.StatusInternalServerError)
		return
	}
	binaryReply(w)
	_, _ = w.Write(digest.Sum[:]) // The client has gone.
}
