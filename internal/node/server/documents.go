package server

import (
	"net/http"

	"github.com/valyala/fasthttp"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/direct"
)

// documentRoom is what a stream of documents holds at a time: one as read, and as framed.
const documentRoom = 2 * entry.MaxDocument

// withRoomForDocuments charges a request for documents to its address's memory for as long
// as the handler runs. A stream outlasts its turn at the disk, and has no length to charge.
func withRoomForDocuments(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if direct.CarriesDocuments(r.URL.Path) {
			c := connOf(r.Context().(*fasthttp.RequestCtx).Conn())
			if !c.reserve(documentRoom) {
				http.Error(w, errMemory.Error(), http.StatusTooManyRequests)
				return
			}
			defer c.release(documentRoom)
		}
		handler.ServeHTTP(w, r)
	})
}
