package recovery_test

import (
	"encoding/binary"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/internal/store/archive/segment"
)

// See journal/bugs/junk-replicas-exhaust-a-check.md. The junk is small here, and only counted.
func TestAReplicaOfEndlessJunkNeitherFailsACheckNorIsReadToItsEnd(t *testing.T) {
	const mostExtra = 1<<20 + segment.ChunkSize // any source is searched this far for unwitnessed changes
	s := startOld(t, history.Standard)
	base := s.planted()
	saved := s.grow(base, "saved", 7, s.witnesses...)
	s.draftCut(base.Tree)
	replica := s.withReplica(s.withNote(saved))
	honest := behind(replica, func(http.ResponseWriter, *http.Request) bool { return false })
	var lies, past atomic.Int32
	hostile := s.listReplica(behind(replica, func(w http.ResponseWriter, r *http.Request) bool {
		switch tile, isEntries := strings.CutPrefix(r.URL.Path, "/log/tile/entries/"); {
		case r.URL.Path == "/log/extent":
			reply := httptest.NewRecorder()
			r.Header.Del("Accept-Encoding")
			honest.ServeHTTP(reply, r)
			const sizeAt = 18
			binary.BigEndian.PutUint64(reply.Body.Bytes()[sizeAt:], 1<<40)
			_, _ = w.Write(reply.Body.Bytes())
		case isEntries:
			tile, _, _ = strings.Cut(strings.NewReplacer("x", "", "/", "").Replace(tile), ".")
			if must(strconv.ParseUint(tile, 10, 64)) > (saved.Size+mostExtra)/segment.TileSize {
				past.Add(1)
			}
			_, _ = w.Write([]byte(strings.Repeat("\x00\x01x", segment.TileSize)))
		case strings.HasPrefix(r.URL.Path, "/log/tile/"):
			_, _ = w.Write(make([]byte, 32*segment.TileSize))
		default:
			return false
		}
		lies.Add(1)
		return true
	}))
	if wrong := s.checker(unedited, hostile)(&base.Tree).Wrong; len(wrong) > 0 {
		t.Errorf("a replica with only junk fails the check: %q", wrong)
	}
	if lies.Load() == 0 || past.Load() > 0 {
		t.Errorf("of %d false replies, %d were tiles too far past the round's end", lies.Load(), past.Load())
	}
}
