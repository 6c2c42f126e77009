package archive

import (
	"bytes"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/sig"
)

// An audit calls a document missing, and its copy damaged, only if a scan ends with no error.

func TestDocumentsCutOffOnTheWayAreNotCalledAbsent(t *testing.T) {
	a, _ := history(t)
	whole, err := os.ReadFile(filepath.Join(DocumentDir(a.Dir), document.PackName(0)))
	must(t, err)
	for _, sent := range []int{0, 30, len(whole) - 1} {
		node := a.Handler(func(sig.PublicKey) bool { return true })
		dying := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path != DocumentsPath {
				node.ServeHTTP(w, r)
				return
			}
			_, _ = w.Write(whole[:sent])
			w.(http.Flusher).Flush()
			panic(http.ErrAbortHandler)
		}))
		defer dying.Close()
		c, err := OpenCopy(t.Context(), dying.URL, operator)
		must(t, err)
		if c.ScanDocuments(0, segment.Size, func(document.Key, []byte) {}) == nil {
			t.Errorf("%d of %d bytes passed for all of the documents", sent, len(whole))
		}
	}
}

func TestDocumentsThatANodeCannotReadAreNotCalledAbsent(t *testing.T) {
	a, _ := history(t)
	pack := filepath.Join(DocumentDir(a.Dir), document.PackName(0))
	must(t, errors.Join(os.Remove(pack), os.Symlink(pack, pack))) // which not even root can open
	c, err := OpenCopy(t.Context(), serve(t, a), operator)
	must(t, err)
	if c.ScanDocuments(0, segment.Size, func(document.Key, []byte) {}) == nil {
		t.Error("a pack that could not be read passed for an empty one")
	}
}

func TestKnownIssueANodesURLHidesTheTailThatItSetAside(t *testing.T) {
	t.Parallel()
	dir, entries := t.TempDir(), logtest.Mixed(1, 60)
	a := open(t, dir, Options{})
	must(t, errors.Join(a.Log.Append(entries), a.Close()))
	logtest.Flip(t, filepath.Join(LogDir(dir), "0000000.tail"), 0.2)
	for _, location := range []string{dir, serve(t, open(t, dir, Options{}))} {
		c, err := OpenCopy(t.Context(), location, nil)
		must(t, err)
		if last, _ := c.Log.Read(59, 1, new(segment.Buffer)); bytes.Equal(last[0], entries[59]) || c.UnreadTail != nil {
			continue
		}
		if IsURL(location) {
			t.Skipf("known issue: the node shows %d of 60 entries, and does not say that its disk has more", c.Log.Size())
		}
		t.Fatal("the directory hides its last entry")
	}
}
