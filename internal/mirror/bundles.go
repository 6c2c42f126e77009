package mirror

import (
	"bytes"
	"net/http"
	"strings"

	"meridian.example/cadastre/internal/witness"
)

const (
	// maxBundling bounds the entry bundles being cut and compressed. Each can take 16 MiB.
	maxBundling = 8
	// replyRoom is the memory for those that their readers have yet to take.
	replyRoom = 128 << 20
)

// boundBundles serves entry bundles in bounded memory. Anyone can ask for one and
// then not read it, so it is finished first, which frees its compressor, and what
// remains is charged as an upload is.
func boundBundles(next http.Handler) http.Handler {
	turns, replies := witness.NewTurns(maxBundling), witness.NewUploads(replyRoom)
	finish := func(w http.ResponseWriter, r *http.Request) []byte {
		done, err := turns.Await(r)
		if err != nil {
			w.WriteHeader(http.StatusServiceUnavailable)
			return nil
		}
		defer done()
		held := &heldReply{ResponseWriter: w}
		next.ServeHTTP(held, r)
		return held.body.Bytes()
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost || !strings.Contains(r.URL.Path, "/tile/entries/") {
			next.ServeHTTP(w, r)
			return
		}
		replies.Send(w, r, finish(w, r))
	})
}

// A heldReply keeps a reply's body back.
type heldReply struct {
	http.ResponseWriter
	body bytes.Buffer
}

func (h *heldReply) Write(p []byte) (int, error) { return h.body.Write(p) }
