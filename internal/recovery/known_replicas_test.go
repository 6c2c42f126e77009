package recovery_test

import (
	"encoding/binary"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/cadastre/internal/archive/segment"
	"meridian.example/cadastre/internal/audit"
	"meridian.example/cadastre/internal/drill/history"
)

// These tests are expected to fail, and are skipped when they do.

// givenUpBeside drafts a record that gives up a round, and then names a hostile replica
// ahead of the others. That one may pass requests on to a replica that serves the round.
func givenUpBeside(t *testing.T, keepHonest bool, hostile func(w http.ResponseWriter, r *http.Request, honest http.Handler, saved round)) *scene {
	s := start(t, history.Standard)
	saved := s.grow(s.planted(), "saved", 7, s.witnesses...)
	refusal, _ := s.refused(audit.MissingEntries)
	s.options.Ruling = &audit.Draft{GiveUp: *refusal.GiveUp}
	s.draft()
	s.withReplica(s.withNote(saved))
	addresses := s.options.Chain.Addresses()
	honest := httputil.NewSingleHostReverseProxy(must(url.Parse(addresses.Replicas[1])))
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { hostile(w, r, honest, saved) }))
	t.Cleanup(func() { server.CloseClientConnections(); server.Close() })
	if addresses.Replicas[0] = server.URL; !keepHonest {
		addresses.Replicas = addresses.Replicas[:1]
	}
	s.chain = s.chain.WithAddresses(addresses)
	return s
}

// See journal/bugs/hung-replica-hides-anothers-round.md.
func TestKnownIssueAHungReplicaHidesTheRoundThatAnotherServes(t *testing.T) {
	s := givenUpBeside(t, true, func(w http.ResponseWriter, r *http.Request, honest http.Handler, _ round) {
		if !strings.HasPrefix(r.URL.Path, "/log/tile/") {
			honest.ServeHTTP(w, r)
			return
		}
		select {
		case <-r.Context().Done():
		case <-time.After(time.Minute):
		}
	})
	if len(s.faultsOf(unedited).Wrong) == 0 {
		t.Skip("known issue: a replica serves the round, and the check passes its loss")
	}
}

// See journal/bugs/junk-replicas-exhaust-a-check.md. The junk is small here, and only counted.
func TestKnownIssueACheckReadsAReplicasJunkPastTheRoundThatItSeeks(t *testing.T) {
	var past atomic.Int32
	s := givenUpBeside(t, false, func(w http.ResponseWriter, r *http.Request, honest http.Handler, saved round) {
		tile, isEntries := strings.CutPrefix(r.URL.Path, "/log/tile/entries/")
		switch {
		case r.URL.Path == "/log/extent":
			reply := httptest.NewRecorder()
			r.Header.Del("Accept-Encoding")
			honest.ServeHTTP(reply, r)
			const sizeAt = 18
			binary.BigEndian.PutUint64(reply.Body.Bytes()[sizeAt:], 1<<40)
			_, _ = w.Write(reply.Body.Bytes())
		case isEntries:
			tile, _, _ = strings.Cut(strings.NewReplacer("x", "", "/", "").Replace(tile), ".")
			if must(strconv.ParseUint(tile, 10, 64)) > saved.Size/segment.TileSize {
				past.Add(1)
			}
			_, _ = w.Write([]byte(strings.Repeat("\x00\x01x", segment.TileSize)))
		case strings.HasPrefix(r.URL.Path, "/log/tile/"):
			_, _ = w.Write(make([]byte, 32*segment.TileSize))
		default:
			honest.ServeHTTP(w, r)
		}
	})
	if wrong := s.faultsOf(unedited).Wrong; len(wrong) > 0 {
		t.Errorf("a replica with only junk fails the check: %q", wrong)
	}
	if past.Load() > 0 {
		t.Skipf("known issue: it read %d tiles past the round's end, each of which may take 16 MiB", past.Load())
	}
}
