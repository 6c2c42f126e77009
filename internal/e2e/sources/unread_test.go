package sources

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/sig"
)

// long returns a registry with one sealed chunk, and two copies of its log.
func long(t *testing.T) (r *registry, whole, other string) {
	t.Parallel()
	r = found(t)
	r.sealUpTo(segment.ChunkSize + 10)
	whole, other = r.copy(), t.TempDir()
	a := must(archive.Open(whole, archive.Options{}))
	ok(a.Log.Seal())
	ok(a.Close())
	ok(archive.Clone(whole, other))
	return r, whole, other
}

func loseSegment(dir string) { ok(os.Remove(filepath.Join(archive.LogDir(dir), segment.Name(0)))) }

// serve is a node with the archive in dir. It answers 503 where fails says so.
func (r *registry) serve(dir string, fails func(path string) bool) string {
	a := must(archive.Open(dir, archive.Options{}))
	handler := a.Handler(func(k sig.PublicKey) bool { return k == key("trustee-0").Public() })
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		if fails(req.URL.Path) {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		handler.ServeHTTP(w, req)
	}))
	r.Cleanup(func() { node.Close(); ok(a.Close()) })
	return node.URL
}

func (r *registry) audit(sources provenlog.Sources) *findings.Findings {
	a := r.auditor(sources)
	return must(a.Run(r.Context())).Findings
}

func TestANodeThatFailsIsUnreadAndNothingIsOfferedToBeGivenUp(t *testing.T) {
	r, whole, other := long(t)
	url := r.serve(whole, func(path string) bool {
		return strings.HasPrefix(path, "/log/tile") || strings.HasPrefix(path, "/archive/segments/")
	})
	if s := r.audit(from(other, url)).Sources[1]; s.Rewritten || len(s.Damaged) > 0 || !strings.Contains(s.Describe(), "UNREAD") {
		t.Errorf("a node that answers 503: %s", s.Describe())
	}

	loseSegment(other)
	if refusal := r.audit(from(other, url)).Refusal; refusal == nil || refusal.GiveUp != nil || !strings.Contains(refusal.WayOn, url) {
		t.Errorf("with that node unread: %v", refusal)
	}
	if refusal := r.audit(from(other)).Refusal; refusal == nil || refusal.GiveUp == nil {
		t.Errorf("with that node left out: %v", refusal)
	}
}

func TestANodeThatIsSlowToOpenIsWaitedForBeforeEntriesAreCalledMissing(t *testing.T) {
	r, whole, other := long(t)
	loseSegment(other)
	url := r.serve(whole, func(path string) bool {
		if path == "/log/extent" {
			time.Sleep(3200 * time.Millisecond)
		}
		return false
	})
	if f := r.audit(from(other, url)); f.Refusal != nil || len(f.Missing) > 0 {
		t.Errorf("missing %v: %v", f.Missing, f.Refusal)
	}
}

func TestARuinedCopyThatWasNotReadIsNotVouchedFor(t *testing.T) {
	r, whole, other := long(t)
	loseSegment(other)
	sources := r.audit(from(whole, other)).Sources
	if read, spare := sources[0].Describe(), sources[1].Describe(); !strings.Contains(read, "true to its end") || strings.Contains(spare, "true to its end") {
		t.Errorf("the copy that was read: %s\nthe other: %s", read, spare)
	}
}

func TestSavedProgressDoesNotHideThatTheSourcesHaveSinceLostEntries(t *testing.T) {
	r, whole, _ := long(t)
	r.dir = t.TempDir()
	r.audit(from(whole))
	if f := r.audit(from(whole)); f.Resumed == 0 || f.Refusal != nil {
		t.Fatalf("the second audit resumed from %d: %v", f.Resumed, f.Refusal)
	}
	loseSegment(whole)
	if f := r.audit(from(whole)); len(f.Missing) == 0 {
		t.Errorf("nothing is missing: %s", f.Sources[0].Describe())
	}
}

// withDocument returns a registry whose log names one document, and a copy that holds it.
func withDocument(t *testing.T) (*registry, string) {
	t.Parallel()
	r, details := found(t), entry.NewDocument([]byte("1 Private Road"))
	enrol := &entry.Enrol{Fields: entry.Fields{}.With(entry.FieldHandle, "ACME"), Setup: setup("ACME")}
	enrol.Setup.Contacts[0].Details = details.Hash()
	name := document.Key{Index: uint64(len(r.log)), Hash: details.Hash()}
	holder := r.do(enrol, "ACME")
	r.do(&entry.AddNumbers{Range: block}, "registrar-1")
	r.do(&entry.Transfer{From: entry.Pool, To: holder, Range: block}, "registrar-1", "ACME")
	r.sealUpTo(len(r.log) + 1)
	dir := r.copy()
	ok(must(document.Open(archive.DocumentDir(dir))).Put(document.Document{Key: name, Data: details}))
	return r, dir
}

func TestDocumentsThatMayNotBeReadAreNotCalledMissing(t *testing.T) {
	r, dir := withDocument(t)
	var asked atomic.Bool
	sources := from(r.serve(dir, func(path string) bool {
		asked.CompareAndSwap(false, path == archive.DocumentsPath)
		return false
	}))
	r.dir = t.TempDir()
	if f := r.audit(sources); !asked.Load() || f.DocumentsMissing != 0 || f.DocumentsUnread != 1 {
		t.Errorf("without a key: %d missing, %d unread", f.DocumentsMissing, f.DocumentsUnread)
	}
	sources.Key = key("trustee-0")
	if f := r.audit(sources); f.Documents.Checked != 1 || f.DocumentsMissing != 0 || f.DocumentsUnread != 0 {
		t.Errorf("with one: %d missing, %d unread", f.DocumentsMissing, f.DocumentsUnread)
	}
}

func TestWhatASeedLeavesToOtherCopiesIsNotCalledRestored(t *testing.T) {
	r, dir := withDocument(t)
	r.dir = t.TempDir()
	_, _, err := r.recover(from(dir), ruling.Draft{})
	ok(err)
	seed := filepath.Join(r.dir, workdir.SeedDir)
	r.dir = ""
	if f := r.audit(from(seed, dir)); f.Documents.Checked != 1 || f.DocumentsRestored != 0 || f.DocumentsMissing != 0 || f.Sources[0].BadDocuments != 0 {
		t.Errorf("%d restored, %d missing; %s", f.DocumentsRestored, f.DocumentsMissing, f.Sources[0].Describe())
	}
}
