package archive

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/internal/store/archive/logstore"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/store/archive/tiles"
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

func TestANodesURLShowsTheTailThatItSetAside(t *testing.T) {
	t.Parallel()
	entries := logtest.Mixed(1, 600)
	for _, hitsHead := range []bool{false, true} {
		dir := t.TempDir()
		a := open(t, dir, Options{})
		must(t, errors.Join(a.Log.Append(entries), a.Close()))
		damageEntries(t, dir, entries, hitsHead, 100)
		for _, location := range []string{dir, serve(t, open(t, dir, Options{}))} {
			c, err := OpenCopy(t.Context(), location, nil)
			must(t, err)
			got, _ := c.Log.Read(0, len(entries), new(segment.Buffer))
			for i := range entries {
				if i != 100 && !bytes.Equal(got[i], entries[i]) {
					t.Fatalf("%s hides entry %d, of the %d that it shows", location, i, c.Log.Size())
				}
			}
			if damage := c.TailDamage(); c.UnreadTail != nil || !slices.Equal(damage, []logstore.Range{{First: 100, End: 101}}) {
				t.Errorf("%s has the damage %v (%v), want entry 100", location, damage, c.UnreadTail)
			}
		}
	}
}

// damageEntries flips a bit in the frames of some entries: in the checksum of the head, or in that of the entry.
func damageEntries(t *testing.T, dir string, entries [][]byte, hitsHead bool, indexes ...int) {
	const header, frame = 52, 12
	logtest.Damage(t, filepath.Join(LogDir(dir), "0000000.tail"), func(b []byte) []byte {
		for _, index := range indexes {
			at := header + index*frame + len(slices.Concat(entries[:index]...))
			if hitsHead {
				b[at+4] ^= 1
			} else {
				b[at+8] ^= 1
			}
		}
		return b
	})
}

func TestNodesWhoseDamageInterleavesHealEachOther(t *testing.T) {
	t.Parallel()
	entries := logtest.Mixed(2, 600)
	var nodes []*Archive
	var urls []string
	for _, damaged := range [][]int{{8, 400}, {20, 401, 500}} {
		dir := t.TempDir()
		a := open(t, dir, Options{})
		must(t, errors.Join(a.Log.Append(entries), a.Close()))
		damageEntries(t, dir, entries, true, damaged...)
		nodes = append(nodes, open(t, dir, Options{}))
		urls = append(urls, serve(t, nodes[len(nodes)-1]))
	}
	for i, a := range nodes {
		peer := func(ctx context.Context) logstore.Source {
			return tiles.NewClient(ctx, urls[1-i]+logPrefix, defaultClient)
		}
		must(t, a.Log.CatchUpFrom(t.Context(), logstore.Copies{Peers: []logstore.Peer{peer}}, logstore.Goal{Size: 600, Root: logtest.Root(entries)}))
	}
}
