package sources

import (
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/incident/audit"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/recheck"
	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/trust"
)

// revivable logs a key's removal and a forgery by that key. To void the removal, which it returns, revives the forgery.
func (r *registry) revivable() rules.Void {
	name := fmt.Sprint("MEMBER", len(r.log))
	holder, former := r.enrol(name), key("former").Public()
	r.do(&entry.AddContact{Holder: holder, Contact: entry.Contact{Key: former, Roles: entry.AllRoles, Details: entry.Hash{1}}}, name)
	removal := rules.Void{Index: uint64(len(r.log))}
	removal.ID = r.do(&entry.RemoveContact{Holder: holder, Key: former}, name)
	r.do(&entry.SetFields{Holder: holder, Fields: entry.Fields{}.With("descr", "forged")}, "former")
	r.sealUpTo(len(r.log) + 1)
	return removal
}

// pastOneChunk returns a registry whose second chunk has a revivable forgery.
func pastOneChunk(t *testing.T) (*registry, *liar, rules.Void) {
	r, l, _ := fourTiles(t, segment.ChunkSize+10)
	removal := r.revivable()
	r.hold(l)
	l.behave(true, never)
	return r, l, removal
}

// draftFrom audits in a new directory, and returns that and as much of a record as a trustee's replay goes by.
func (r *registry) draftFrom(l *liar, void ...rules.Void) (*audit.Result, *trust.Record) {
	return r.draftIn(r.TempDir(), l, rules.Ruling{Void: void})
}

func (r *registry) draftIn(dir string, l *liar, under rules.Ruling) (*audit.Result, *trust.Record) {
	a := r.auditor(from(l.url))
	a.Dir, a.Draft, a.Purpose = dir, ruling.DraftOf(under), audit.BeforeFence
	result := must(a.Run(r.Context()))
	record := r.chain.Current().Draft(trust.Recovery, result.Tree(), r.chain.Current().Fence("test"), nil)
	record.Config, record.Ruling = r.chain.Current().Config, result.Findings.Ruling
	for _, h := range result.Holes {
		record.Lost = append(record.Lost, trust.Hole{First: h.First(), End: h.End(), Hash: h.Hash})
	}
	return result, record
}

// examine checks a record in the registry's directory, from a result in memory unless that is nil.
func (r *registry) examine(l *liar, record *trust.Record, held *audit.Result) (*audit.Result, error) {
	a := r.auditor(from(l.url))
	a.From = held
	return recheck.ExamineRecord(r.Context(), &a, record)
}

func (r *registry) wantAlike(got, fresh *audit.Result) {
	r.Helper()
	outcome := func(f *findings.Findings) string {
		var revived []uint64
		for _, c := range f.Revived {
			revived = append(revived, c.Index)
		}
		return fmt.Sprint(f.HeadStateRoot, f.QuarantineRoot, f.WrongSeal, revived)
	}
	if outcome(got.Findings) != outcome(fresh.Findings) {
		r.Fatalf("resumed from %d it finds %s, and afresh %s", got.Findings.Resumed, outcome(got.Findings), outcome(fresh.Findings))
	}
}

// forgetCopy leaves the directory as on a disk with no room for the log.
func (r *registry) forgetCopy() { ok(os.RemoveAll(filepath.Join(r.dir, workdir.CopyDir))) }

// withholdFirstChunk counts the requests for the first chunk's entries, and answers none truly. Call it after hold.
func (l *liar) withholdFirstChunk() *atomic.Int32 {
	asked := new(atomic.Int32)
	l.mu.Lock()
	defer l.mu.Unlock()
	honest := l.archive
	l.archive = http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		var tile int
		_, err := fmt.Sscanf(req.URL.Path, "/log/tile/entries/%d", &tile)
		if strings.HasPrefix(req.URL.Path, "/archive/segments/") || err == nil && tile < segment.ChunkSize/segment.TileSize {
			asked.Add(1)
			http.NotFound(w, req)
			return
		}
		honest.ServeHTTP(w, req)
	})
	return asked
}

func TestAPreparedTrusteeReadsNoOldEntryForEitherReplay(t *testing.T) {
	r, l, _ := fourTiles(t, 0)
	member := key(fmt.Sprint("MEMBER", len(r.log))).Public()
	theft := rules.Ruling{Stolen: []rules.Theft{{Key: member, From: r.revivable().Index}}}
	r.sealUpTo(segment.ChunkSize + 10)
	r.hold(l)
	l.behave(true, never)
	before, _ := r.draftIn(r.dir, l, theft)
	r.do(&entry.SetFields{Holder: before.Findings.Revived[0].Parties[0], Fields: entry.Fields{}.With("descr", "again")}, "former")
	r.addTile()
	r.hold(l)
	fresh, record := r.draftIn(t.TempDir(), l, theft)
	asked := l.withholdFirstChunk()
	for _, held := range []*audit.Result{nil, before} {
		r.forgetCopy()
		got := must(r.examine(l, record, held))
		r.wantAlike(got, fresh)
		if f := got.Findings; asked.Load() > 0 || len(f.Revived) != 2 || !f.ResumedRead.Equal(before.Findings.Time) {
			t.Errorf("it asks %d times for old entries, revives %d changes, and dates its reading %v", asked.Load(), len(f.Revived), f.ResumedRead)
		}
	}
}

func TestAPreparedTrusteeGoesWithoutExactlyTheRecordsHoles(t *testing.T) {
	r, l, _ := pastOneChunk(t)
	before := must(r.auditUnder(l, findings.Keep))
	l.behave(false, only(2))
	fresh, record := r.draftFrom(l)
	for _, held := range []*audit.Result{nil, before} {
		got := must(r.examine(l, record, held)).Findings
		if len(record.Lost) == 0 || got.HeadStateRoot != fresh.Findings.HeadStateRoot || got.QuarantineRoot != fresh.Findings.QuarantineRoot {
			t.Errorf("a record that gives up %v is checked with the entries that the directory once had", record.Lost)
		}
	}
}

func TestAPreparedTrusteeTriesItsGapsAgain(t *testing.T) {
	r, l, _ := pastOneChunk(t)
	fresh, record := r.draftFrom(l)
	l.behave(false, only(2))
	before := must(r.auditUnder(l, findings.Keep))
	if _, err := r.examine(l, record, before); err == nil {
		t.Error("it passes a record whose entries it has never seen")
	}
	l.behave(true, never)
	for _, held := range []*audit.Result{nil, before} {
		r.wantAlike(must(r.examine(l, record, held)), fresh)
	}
}

func TestAHeadBelowTheProgressGoesBackToAWaypoint(t *testing.T) {
	r, l, removal := pastOneChunk(t)
	fresh, record := r.draftFrom(l, removal)
	r.addTile()
	r.hold(l)
	got := must(r.examine(l, record, must(r.auditUnder(l, findings.Keep, removal))))
	if r.wantAlike(got, fresh); got.Findings.Resumed != segment.ChunkSize {
		t.Errorf("it resumes from entry %d", got.Findings.Resumed)
	}
}

func TestAChangedRulingIsReadOnlyFromItsReach(t *testing.T) {
	r, l, first := pastOneChunk(t)
	second := r.revivable()
	r.hold(l)
	must(r.auditUnder(l, findings.Keep, second))
	fresh, record := r.draftFrom(l, first)
	r.forgetCopy()
	asked := l.withholdFirstChunk()
	if r.wantAlike(must(r.examine(l, record, nil)), fresh); asked.Load() > 0 {
		t.Errorf("it asks %d times for earlier entries", asked.Load())
	}
}

func TestADirectoryThatOnlyFollowsKeepsAWaypoint(t *testing.T) {
	r, l, _ := fourTiles(t, 2*segment.ChunkSize+10)
	l.behave(true, never)
	size := must(r.auditUnder(l, findings.Keep)).Findings.Head.Size
	r.addTile()
	r.hold(l)
	must(r.auditUnder(l, findings.Keep))
	ok(os.Truncate(filepath.Join(r.dir, workdir.ProgressFile), 0))
	got := must(r.auditUnder(l, findings.Keep))
	if r.wantFreshRoots(got); got.Findings.Resumed != size {
		t.Errorf("it resumes from entry %d", got.Findings.Resumed)
	}
}

func TestDocumentsAreLookedForAgainWithoutReadingTheLog(t *testing.T) {
	r, l, _ := fourTiles(t, 0)
	r.revivable()
	r.sealUpTo(segment.ChunkSize + 10)
	r.hold(l)
	l.behave(true, never)
	must(r.auditUnder(l, findings.Keep))
	r.revivable()
	r.hold(l)
	_, record := r.draftFrom(l)
	r.forgetCopy()
	asked := l.withholdFirstChunk()
	got := must(r.examine(l, record, nil))
	if !got.Findings.DocumentsPending {
		t.Fatal("it takes the earlier audit's word on the documents")
	}
	if err := got.FinishDocuments(t.Context()); err != nil || got.Findings.Documents.Checked != 2 || asked.Load() > 0 {
		t.Errorf("it looks for %d documents, and asks %d times for old entries: %v", got.Findings.Documents.Checked, asked.Load(), err)
	}
}

// filesIn lists the files under dir, by their paths within it.
func filesIn(dir string) (names []string) {
	ok(fs.WalkDir(os.DirFS(dir), ".", func(name string, d fs.DirEntry, err error) error {
		if err == nil && !d.IsDir() {
			names = append(names, name)
		}
		return err
	}))
	return names
}

// spoil flips a bit of a file, cuts it short or removes it.
func spoil(path string, random *rand.Rand, how int) {
	b := must(os.ReadFile(path))
	ok(os.Remove(path))
	switch at := random.IntN(len(b) + 1); {
	case how == 0 && at < len(b):
		b[at] ^= 1
		ok(os.WriteFile(path, b, 0o644))
	case how == 1:
		ok(os.WriteFile(path, b[:at], 0o644))
	}
}

func TestAPreparedTrusteeSurvivesDamageToAnyOfItsFiles(t *testing.T) {
	testenv.Slow(t)
	r, l, removal := pastOneChunk(t)
	must(r.auditUnder(l, findings.Keep, removal))
	r.addTile()
	r.hold(l)
	fresh, record := r.draftFrom(l, removal)
	whole, random := r.dir, rand.New(rand.NewPCG(1, 1))
	for _, name := range filesIn(whole) {
		for how := range 3 {
			t.Log(name, how)
			r.dir = t.TempDir()
			ok(os.CopyFS(r.dir, os.DirFS(whole)))
			spoil(filepath.Join(r.dir, name), random, how)
			r.wantAlike(must(r.examine(l, record, nil)), fresh)
		}
	}
}

// Between the early check and the fence the log grows, old entries are lost or found, the ruling changes, and files are damaged.
func TestAReusedDirectoryGivesATrusteeTheRootsOfAFreshReplay(t *testing.T) {
	testenv.Slow(t)
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			r, l, first := pastOneChunk(t)
			random, removals := rand.New(rand.NewPCG(seed, 2)), []rules.Void{first}
			someRuling := func() []rules.Void { return slices.Clone(removals[random.IntN(len(removals)+1):]) }
			perhapsLose := func() { l.behave(random.IntN(3) > 0, only(1+random.IntN(2))) }
			for range 6 {
				perhapsLose()
				void := someRuling()
				trustee := r.auditor(from(l.url))
				trustee.Draft = ruling.DraftOf(rules.Ruling{Void: void})
				held := must(trustee.CatchUp(t.Context()))
				ok(held.SaveKeepingLost(r.dir))
				if files := filesIn(r.dir); random.IntN(2) == 0 {
					spoil(filepath.Join(r.dir, files[random.IntN(len(files))]), rand.New(rand.NewPCG(seed, 3)), random.IntN(3))
					held = nil
				}
				if random.IntN(2) == 0 {
					r.forgetCopy()
				}
				removals = append(removals, r.revivable())
				r.hold(l)
				if perhapsLose(); random.IntN(2) == 0 {
					void = someRuling()
				}
				fresh, record := r.draftFrom(l, void...)
				got, err := r.examine(l, record, held)
				if err != nil {
					t.Fatal(err)
				}
				got.Holes = merkle.Outermost(got.Holes, fresh.Holes)
				r.wantFreshRoots(got)
			}
		})
	}
}
