package sources

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/incident/audit"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/rules"
)

// A liar is a node that spoils some tiles of a true archive.
type liar struct {
	url string

	mu      sync.Mutex
	archive http.Handler
	// spoils says whether to spoil the nth request for a tile, counted from 1.
	spoils func(tile, nth int) bool
	asked  map[int]int
	// storedToo has it serve its stored chunks, which are true.
	storedToo bool
}

func (r *registry) liar() *liar {
	l := new(liar)
	node := httptest.NewServer(l)
	r.Cleanup(node.Close)
	l.url = node.URL
	return l
}

// hold has the witnesses cosign the log, and gives it to the liar.
func (r *registry) hold(l *liar) {
	a := must(archive.Open(r.copy(), archive.Options{}))
	r.Cleanup(func() { ok(a.Close()) })
	ok(a.Log.Seal())
	l.mu.Lock()
	defer l.mu.Unlock()
	l.archive = a.Handler(nil)
}

func (l *liar) behave(storedToo bool, spoils func(tile, nth int) bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.storedToo, l.spoils, l.asked = storedToo, spoils, map[int]int{}
}

func never(_, _ int) bool { return false }

func only(spoiled int) func(tile, nth int) bool {
	return func(tile, _ int) bool { return tile == spoiled }
}

func (l *liar) ServeHTTP(w http.ResponseWriter, req *http.Request) {
	var tile int
	_, err := fmt.Sscanf(req.URL.Path, "/log/tile/entries/%d", &tile)
	l.mu.Lock()
	handler, hidden, spoil := l.archive, !l.storedToo && strings.HasPrefix(req.URL.Path, "/archive/segments/"), false
	if err == nil {
		l.asked[tile]++
		spoil = l.spoils(tile, l.asked[tile])
	}
	l.mu.Unlock()
	switch {
	case hidden:
		http.NotFound(w, req)
	case spoil:
		req.Header.Del("Accept-Encoding")
		reply := httptest.NewRecorder()
		handler.ServeHTTP(reply, req)
		maps.Copy(w.Header(), reply.Header())
		body := reply.Body.Bytes()
		body[len(body)-1] ^= 1
		_, _ = w.Write(body) // the audit may have gone
	default:
		handler.ServeHTTP(w, req)
	}
}

// addTile fills the next tile, with an enrolment and a forgery. It returns the enrolment.
func (r *registry) addTile() rules.Void {
	index := uint64(len(r.log))
	id := r.enrol(fmt.Sprint("HOLDER", index))
	forgery := &entry.Change{Context: r.chain.Current().Context, Stamp: entry.Stamp{Seen: index}, Op: &entry.AddNumbers{Range: block}}
	forgery.Signatures = []entry.Signature{{Key: key("registrar-1").Public()}}
	r.log = append(r.log, forgery.Bytes())
	r.sealUpTo((len(r.log)/segment.TileSize + 1) * segment.TileSize)
	return rules.Void{Index: index, ID: id}
}

// wantFreshRoots compares an audit with a replay, from nothing, under the record that it would lead to.
func (r *registry) wantFreshRoots(result *audit.Result) {
	r.Helper()
	f, log := result.Findings, slices.Clone(r.log)
	result.Holes.Clear(log, 0)
	read := func(_ context.Context, first, count uint64) ([][]byte, error) { return log[first : first+count], nil }
	want := must(replay.Replay(r.Context(), replay.Log{
		Size: f.Head.Size, Epochs: r.chain.Effects(), NewReader: func() replay.Reader { return read },
	}, replay.Options{Pending: f.Ruling}))
	if f.HeadStateRoot != want.State.Root() || f.QuarantineRoot != want.Ledger.Root() {
		r.Fatalf("resumed from %d and without %v, it quarantined %d changes and has state %s; a fresh replay has %d and %x",
			f.Resumed, f.Missing, f.Quarantined, f.HeadStateRoot, want.Ledger.Len(), want.State.Root())
	}
}

func (r *registry) auditUnder(l *liar, decision findings.Decision, void ...rules.Void) (*audit.Result, error) {
	a := r.auditor(from(l.url))
	a.Irregular, a.Draft, a.Purpose = decision, ruling.DraftOf(rules.Ruling{Void: void}), audit.BeforeFence
	return a.Run(r.Context())
}

// fourTiles returns a registry with a directory, a liar that holds its log, and its first enrolment.
func fourTiles(t *testing.T, size int, approvers ...string) (*registry, *liar, rules.Void) {
	t.Parallel()
	r := found(t)
	r.dir, r.approvers = t.TempDir(), approvers
	l, first := r.liar(), r.addTile()
	for range 3 {
		r.addTile()
	}
	r.sealUpTo(size)
	r.hold(l)
	return r, l, first
}

func TestAFilledHoleNeverAppliesAForgery(t *testing.T) {
	r, l, first := fourTiles(t, segment.ChunkSize+10)
	l.behave(false, only(2))
	if result := must(r.auditUnder(l, findings.Keep)); len(result.Holes) == 0 {
		t.Fatal("the spoiled tile is no hole")
	}
	l.behave(true, only(2))
	r.wantFreshRoots(must(r.auditUnder(l, findings.Keep, first)))
}

func TestAPassThatVoidsNeverAppliesAForgery(t *testing.T) {
	r, l, _ := fourTiles(t, segment.ChunkSize+10)
	for spoiled := range 4 {
		r.dir = t.TempDir()
		l.behave(false, func(tile, nth int) bool { return tile == 2 && nth <= spoiled })
		result := must(r.auditUnder(l, findings.Void))
		if len(result.Findings.Ruling.Void) == 0 {
			t.Fatal("nothing was voided")
		}
		r.wantFreshRoots(result)
	}
}

func TestEntriesThatAreGivenUpLeaveTheSavedState(t *testing.T) {
	r, l, _ := fourTiles(t, 0)
	l.behave(true, never)
	must(r.auditUnder(l, findings.Keep))
	r.sealUpTo(segment.ChunkSize + 10)
	r.hold(l)
	l.behave(false, only(2))
	r.wantFreshRoots(must(r.auditUnder(l, findings.Keep)))
}

func TestAResumedAuditNoticesOldEntriesThatNoSourceHolds(t *testing.T) {
	r, l, _ := fourTiles(t, segment.ChunkSize+10)
	l.behave(true, never)
	must(r.auditUnder(l, findings.Keep))
	l.behave(false, only(2))
	if f := must(r.auditUnder(l, findings.Keep)).Findings; len(f.Missing) > 0 {
		t.Errorf("%v are called missing, though the directory's own copy has them", f.Missing)
	}
	if err := os.RemoveAll(filepath.Join(r.dir, workdir.CopyDir)); err != nil {
		t.Fatal(err)
	}
	result := must(r.auditUnder(l, findings.Keep))
	want := provenlog.SpansOf(merkle.Holes{{Level: segment.TileLevel, N: 2}})
	if f := result.Findings; !slices.Equal(f.Missing, want) || f.Refusal == nil {
		t.Errorf("missing %v, and the refusal is %v", f.Missing, f.Refusal)
	}
}

func TestAReusedDirectoryGivesTheRootsOfAFreshReplay(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			r, l, first := fourTiles(t, 0)
			random, enrolments, finished := rand.New(rand.NewPCG(seed, 1)), []rules.Void{first}, 0
			for step := range 12 {
				if random.IntN(3) == 0 {
					enrolments = append(enrolments, r.addTile())
					if step > 3 {
						r.sealUpTo(segment.ChunkSize)
					}
					r.hold(l)
				}
				// One tile is true for some requests, and spoiled for the others.
				spoiled, turn, atFirst := 1+random.IntN(3), random.IntN(5), random.IntN(2) == 0
				l.behave(random.IntN(3) == 0, func(tile, nth int) bool { return tile == spoiled && (nth <= turn) == atFirst })
				decision := []findings.Decision{findings.Keep, findings.Void}[random.IntN(2)]
				void := []rules.Void{enrolments[random.IntN(len(enrolments))]}[:random.IntN(2)]
				result, err := r.auditUnder(l, decision, void...)
				if err != nil || result.Replay == nil {
					t.Logf("step %d gives no roots, as it may when the only source changes under it: %v", step, err)
					continue
				}
				r.wantFreshRoots(result)
				finished++
			}
			if finished < 6 {
				t.Errorf("only %d audits came to an end", finished)
			}
		})
	}
}
