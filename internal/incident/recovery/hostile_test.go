package recovery_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/recovery"
	"meridian.example/cadastre/internal/node/witness/gate"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/logstore"
	"meridian.example/cadastre/internal/store/archive/segment"
)

// lie makes the first mirror answer requests for its log with serve, unless
// that declines. Everything else it does honestly.
func (s *scene) lie(serve func(w http.ResponseWriter, r *http.Request, path string) bool) {
	honest := *s.mirrors[0].handler.Load()
	s.mirrors[0].serve(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if path, ok := strings.CutPrefix(r.URL.Path, "/log/"); !ok || !serve(w, r, path) {
			honest.ServeHTTP(w, r)
		}
	}))
}

func claimSize(w http.ResponseWriter, size uint64) {
	_, _ = w.Write(binary.BigEndian.AppendUint64([]byte("cadastre extent 1\n"), size))
}

func TestAMirrorThatClaimsAnEndlessLogIsNotReadToItsEnd(t *testing.T) {
	s := startOld(t, "standard")
	ctx, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	const enough = 40 * segment.ChunkSize / segment.TileSize
	var bundles atomic.Int64
	s.lie(func(w http.ResponseWriter, _ *http.Request, path string) bool {
		if strings.HasPrefix(path, "tile/entries/") && bundles.Add(1) == enough {
			giveUp()
		}
		if path == "extent" {
			claimSize(w, logstore.MaxSize)
		}
		return path == "extent"
	})
	if _, err := recovery.Run(ctx, s.options); err != nil {
		t.Fatalf("after %d requests for entries that do not exist: %v", bundles.Load(), err)
	}
	s.checkPlanted()
}

func TestAMirrorThatAnswersJustInsideEveryTimeoutIsLeftBehind(t *testing.T) {
	s := startOld(t, "standard")
	s.lie(func(w http.ResponseWriter, r *http.Request, path string) bool {
		if path == "extent" {
			claimSize(w, 4*segment.ChunkSize)
		} else if strings.HasPrefix(path, "tile/entries/") {
			sleep.For(r.Context(), 9*time.Second)
			_, _ = w.Write(make([]byte, 2*segment.TileSize))
		}
		return path == "extent" || strings.HasPrefix(path, "tile/entries/")
	})
	ctx, giveUp := context.WithTimeout(t.Context(), 60*time.Second) // reading one chunk of it takes 144 s
	defer giveUp()
	_, err := recovery.Run(ctx, s.options)
	s.check(err)
	s.checkPlanted()
}

// witnessJunk appends entries to one copy, and has every witness cosign them
// with the stolen log key.
func (s *scene) witnessJunk(name string, junk [][]byte) (tree checkpoint.Tree) {
	s.withCopy(name, func(a *archive.Archive) {
		s.check(a.Log.Truncate(s.Head.Size))
		s.check(a.Log.Append(junk))
		tree = checkpoint.Tree{Size: a.Log.Size(), Root: must(a.Log.Root(a.Log.Size()))}
		signed := must(s.chain.Current().Signer(s.Key("log"))).Sign(tree)
		for _, n := range s.witnesses {
			old := n.witness.Store().State().Last.Size
			must(s.add(n, gate.Request{Old: old, Proof: must(a.Log.ProveConsistency(old, tree.Size)), Signed: signed}))
		}
	})
	return tree
}

// junk returns count entries: the first few as large as can be, then empty and one-byte ones.
func junk(count, large int) [][]byte {
	entries, filler := make([][]byte, count), bytes.Repeat([]byte{0xff}, segment.MaxEntry)
	for i := range entries {
		if entries[i] = filler; i >= large {
			entries[i] = filler[:i%2]
		}
	}
	return entries
}

func TestWitnessedJunkIsQuarantinedAndReachesTheMirrors(t *testing.T) {
	s := generateOld(t, "takeover", history.MinChanges)
	s.startWitnesses()
	head := s.witnessJunk("replica0", junk(segment.ChunkSize, 20))
	s.startMirrors()
	s.recover()
	if c, v := s.certified(); v.Record.Head != head || len(c.Quarantine) != len(s.Verdicts)+segment.ChunkSize {
		t.Errorf("head %v with %d verdicts, want %v", v.Record.Head, len(c.Quarantine), head)
	}
}

func TestATrueChunkTooLargeForAHastyReadIsNotCalledMissing(t *testing.T) {
	s := generateOld(t, "takeover", history.MinChanges)
	s.startWitnesses()
	head := s.witnessJunk("replica0", junk(segment.ChunkSize, 2100))
	f := must(s.audit(t.Context())).Findings
	if f.Head != head || f.Refusal != nil || f.Quarantined != len(s.Verdicts)+segment.ChunkSize {
		t.Errorf("head %v with %d verdicts, want %v; refusal: %v", f.Head, f.Quarantined, head, f.Refusal)
	}
}

func TestACutGetsPastJunkThatOnlyASkippedMirrorServes(t *testing.T) {
	s := generateOld(t, "takeover", history.MinChanges)
	s.startWitnesses()
	branch := s.witnessJunk("mirror0", junk(2, 0))
	s.startMirrors()
	s.options.Sources.SkipMirrors = []string{"mirror0"}
	refusal, _ := s.refused(findings.MissingEntries)
	s.options.CutAt = &refusal.Cuts[0].Tree
	s.recover()
	if _, v := s.certified(); v.Record.Head != s.Head || v.Record.Abandoned[0] != branch {
		t.Errorf("head %v, abandoning %v", v.Record.Head, v.Record.Abandoned)
	}
}
