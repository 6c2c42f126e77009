package archive

import (
	"errors"
	"fmt"
	"net/http"
	"strconv"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/store/archive/document"
)

// A documentServer answers the requests for documents that a Guard has let through.
type documentServer struct{ archive *Archive }

func (s documentServer) serveOne(w http.ResponseWriter, r *http.Request) {
	index, badIndex := strconv.ParseUint(r.PathValue("index"), 10, 64)
	hash, badHash := entry.ParseHash(r.PathValue("hash"))
	if errors.Join(badIndex, badHash) != nil {
		http.Error(w, "name a document by a decimal index and a hexadecimal hash", http.StatusBadRequest)
		return
	}
	key := document.Key{Index: index, Hash: hash}
	data, err := s.archive.ownDocument(key)
	if err != nil || s.archive.hasState() && !s.archive.servable(index, index+1).allows(key) {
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

func (s documentServer) servePack(w http.ResponseWriter, r *http.Request) {
	first, end, ok := spanOf(w, r)
	if !ok {
		return
	}
	w.Header().Set(vouchesHeader, strconv.FormatUint(s.archive.vouchesFor(), 10))
	pack := document.NewWriter(stream(w))
	filter := s.archive.servable(first, end)
	if list, err := entry.ParseHash(r.FormValue("list")); err == nil {
		filter.takeList(list)
	}
	err := filter.scan(func(k document.Key, data []byte) { pack.Add(document.Document{Key: k, Data: data}) })
	if err = errors.Join(err, pack.Flush()); err != nil {
		s.archive.opts.Logger.Warn("serving documents failed", "first", first, "error", err)
		abort(w)
	}
}

// serveDigest shows that this node holds what servePack would send.
func (s documentServer) serveDigest(w http.ResponseWriter, r *http.Request) {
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
	err = s.archive.servable(first, end).scan(func(k document.Key, data []byte) {
		if !seen[k] { // a pack may have a document twice
			seen[k] = true
			digest.Add(k, data)
		}
	})
	if err != nil {
		s.archive.opts.Logger.Warn("hashing documents failed", "first", first, "error", err)
		http.Error(w, "the documents could not be read", http.StatusInternalServerError)
		return
	}
	binaryReply(w)
	_, _ = w.Write(digest.Sum[:]) // The client has gone.
}
