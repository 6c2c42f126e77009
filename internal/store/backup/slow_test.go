package backup

import (
	"bytes"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/internal/store/archive/tiles"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/sig"
)

func TestABackupReadsATileThatKeepsArriving(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	a, chain := live(t)
	files := a.Handler(func(sig.PublicKey) bool { return true })
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !strings.HasSuffix(r.URL.Path, "/tile/entries/300") { // it is in the log's tail
			files.ServeHTTP(w, r)
			return
		}
		r.Header.Del("Accept-Encoding")
		trickle(w, r, files, tiles.RequestTimeout+time.Second)
	}))
	defer server.Close()
	_, err := Make(t.Context(), server.URL, t.TempDir(), chain, registrar)
	must(t, err)
}

func TestABackupOutlastsABreakOfItsLink(t *testing.T) {
	t.Parallel()
	a, chain := live(t)
	files := a.Handler(func(sig.PublicKey) bool { return true })
	// Each request for the log's bulk fails the first time.
	var hasBroken atomic.Bool
	var asked sync.Map
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Connection", "close") // or net/http itself would try again
		isBulk := strings.Contains(r.URL.Path, "/segments/") || strings.HasSuffix(r.URL.Path, "/tile/entries/300")
		if _, isAgain := asked.LoadOrStore(r.URL.String(), true); isBulk && !isAgain {
			hasBroken.Store(true)
			panic(http.ErrAbortHandler)
		}
		files.ServeHTTP(w, r)
	}))
	defer server.Close()
	if _, err := Make(t.Context(), server.URL, t.TempDir(), chain, registrar); err != nil || !hasBroken.Load() {
		t.Errorf("the link broke: %t, and it ended with: %v", hasBroken.Load(), err)
	}
}

// trickle sends the reply of next a byte at a time, over about so long.
func trickle(w http.ResponseWriter, r *http.Request, next http.Handler, over time.Duration) {
	whole := httptest.NewRecorder()
	next.ServeHTTP(whole, r)
	body := whole.Body.Bytes()
	for i := 0; i < len(body) && sleep.For(r.Context(), over/time.Duration(len(body))); i++ {
		_, _ = w.Write(body[i : i+1]) // if the reader has gone, the loop ends
		w.(http.Flusher).Flush()
	}
}

// A cutReply breaks off once it has sent so many bytes.
type cutReply struct {
	http.ResponseWriter
	left int
}

func (c *cutReply) Unwrap() http.ResponseWriter { return c.ResponseWriter }

func (c *cutReply) Write(b []byte) (int, error) {
	if len(b) > c.left {
		_, _ = c.ResponseWriter.Write(b[:c.left]) // the reply ends either way
		c.ResponseWriter.(http.Flusher).Flush()
		panic(http.ErrAbortHandler)
	}
	c.left -= len(b)
	return c.ResponseWriter.Write(b)
}

func TestABackupHasEveryDocumentThoughTheyOutlastAReply(t *testing.T) {
	t.Parallel()
	const count, size = 200, 25_000
	for name, limit := range map[string]func(http.ResponseWriter) http.ResponseWriter{
		"the server's time for a reply is up": func(w http.ResponseWriter) http.ResponseWriter {
			_ = http.NewResponseController(w).SetWriteDeadline(time.Unix(1, 0)) // a plain server supports it
			return w
		},
		"each reply is cut after a seventh": func(w http.ResponseWriter) http.ResponseWriter { return &cutReply{w, count * size / 7} },
	} {
		t.Run(name, func(t *testing.T) {
			chain, random := trusttest.Found(t, trusttest.Founding(4, 3, 1)), rand.NewChaCha8([32]byte{})
			var entries [][]byte
			var docs []document.Document
			for i := range uint64(count) {
				data := make(entry.Document, size)
				_, _ = random.Read(data) // it never fails
				change := entry.Change{Op: &entry.AddEvidence{Range: number.IPv4.All(), Document: data.Hash()}}
				entries, docs = append(entries, change.Bytes()), append(docs, document.Document{Key: document.Key{Index: i, Hash: data.Hash()}, Data: data})
			}
			a := cosignedArchive(t, chain, entries)
			must(t, a.Documents.Put(docs...))
			files := a.Handler(func(sig.PublicKey) bool { return true })
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if r.URL.Path == archive.DocumentsPath && r.Header.Get("Authorization") != "" {
					w = limit(w)
				}
				files.ServeHTTP(w, r)
			}))
			defer server.Close()
			dir := t.TempDir()
			made, err := Make(t.Context(), server.URL, dir, chain, registrar)
			if must(t, err); made.MissingDocuments > 0 {
				t.Errorf("%d documents are missing", made.MissingDocuments)
			}
			copied := document.NewDir(archive.DocumentDir(dir))
			for _, d := range docs {
				if data, err := copied.Get(d.Key); err != nil || !bytes.Equal(data, d.Data) {
					t.Fatalf("the backup lacks the document of entry %d: %v", d.Index, err)
				}
			}
		})
	}
}
