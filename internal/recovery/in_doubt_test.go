package recovery_test

import (
	"bytes"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"meridian.example/cadastre/internal/archive/segment"
	"meridian.example/cadastre/internal/audit"
	"meridian.example/cadastre/internal/drill/history"
)

// falsify has a mirror serve junk for the entries of the tiles with these indexes in them.
func falsify(mirror *node, indexes ...uint64) {
	intercept(func(_ *node, w http.ResponseWriter, r *http.Request) bool {
		isHidden := slices.ContainsFunc(indexes, func(index uint64) bool {
			return strings.HasPrefix(r.URL.Path, fmt.Sprintf("/log/tile/entries/%03d", index/segment.TileSize))
		})
		if isHidden {
			_, _ = w.Write(bytes.Repeat([]byte("\x00\x01x"), segment.TileSize))
		}
		return isHidden
	}, mirror)
}

func TestATileThatTheReplicasLackDoesNotDiscardThoseThatTheyServe(t *testing.T) {
	s := start(t, history.Standard)
	saved := s.planted()
	open := s.grow(saved, "open", 900, s.witnesses...)
	s.feed(open, s.mirrors[0])
	s.options.Sources.Locations = nil
	s.options.Sources.SkipMirrors = []string{s.mirrors[1].name, s.mirrors[2].name}
	falsify(s.mirrors[0], saved.Size-2*segment.TileSize, saved.Size+2*segment.TileSize)
	s.withReplica(saved.dir)
	refusal, _ := s.refused(audit.MissingEntries)
	if offer := refusal.GiveUp; offer == nil || len(offer.Entries) != 1 || offer.Entries[0].First < saved.Size {
		t.Fatalf("a replica serves %d entries, and it offers %+v", saved.Size, offer)
	}
}

func TestARoundThatNobodyHoldsDoesNotDiscardTheSavedOneThatTheReplicasServe(t *testing.T) {
	s := start(t, history.Standard)
	saved := s.grow(s.planted(), "saved", 7, s.witnesses...)
	s.grow(saved, "withheld", 9, s.witnesses...)
	s.withReplica(saved.dir)
	s.giveUp(audit.MissingEntries, saved)
}
