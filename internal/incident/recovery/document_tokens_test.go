package recovery_test

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/document"
)

// A tokenScene has only the mirrors as sources, and a directory that has audited them once.
type tokenScene struct {
	*scene
	// sent counts the documents that the mirrors have sent since, and nonces has those that any has seen.
	sent   atomic.Int32
	nonces sync.Map
	// onDigest, if set, may answer a mirror's request for a digest in its place.
	onDigest atomic.Pointer[func(mirror int, w http.ResponseWriter) (answered bool)]
}

func startWithTokens(t *testing.T) *tokenScene {
	s := &tokenScene{scene: generateWith(t, history.Options{Changes: history.MinChanges, Attack: history.Standard, Seed: 1, Witnesses: 7}).started()}
	s.options.Sources.Locations = nil
	for i, m := range s.mirrors {
		m.onDocuments(func(w http.ResponseWriter, r *http.Request, honest http.Handler) { s.serve(i, w, r, honest) })
	}
	if docs := must(s.audit(t.Context())).Findings.Documents; docs.Checked == 0 || docs.Confirmed > 0 || s.sent.Swap(0) == 0 {
		t.Fatalf("the first audit did not download the documents: %+v", docs)
	}
	return s
}

func (s *tokenScene) serve(mirror int, w http.ResponseWriter, r *http.Request, honest http.Handler) {
	if nonce := r.FormValue("nonce"); nonce != "" {
		if _, seen := s.nonces.LoadOrStore([2]any{mirror, nonce}, true); seen {
			s.Errorf("mirror %d was shown a nonce twice", mirror)
		}
		if answer := s.onDigest.Load(); answer != nil && (*answer)(mirror, w) {
			return
		}
	}
	if r.URL.Path != archive.DocumentsPath {
		honest.ServeHTTP(w, r)
		return
	}
	reply := httptest.NewRecorder()
	honest.ServeHTTP(reply, r)
	_ = document.ReadPack(strings.NewReader(reply.Body.String()), func(document.Key, []byte) { s.sent.Add(1) })
	w.WriteHeader(reply.Code)
	_, _ = reply.Body.WriteTo(w)
}

func (s *tokenScene) finalFindings() *findings.Findings {
	s.Helper()
	s.recover()
	f := must(findings.Read(s.options.Dir))
	if f.DocumentsPending || f.DocumentsMissing+f.DocumentsUnread > 0 || f.Documents.Checked == 0 {
		s.Fatalf("not every document was found: %+v", f.Documents)
	}
	return f
}

func TestAPreparedRecoveryDownloadsNoDocumentAgainHoweverManyAuditsCameFirst(t *testing.T) {
	s := startWithTokens(t)
	var downloads []int
	for audit := 2; audit <= 12; audit++ {
		must(s.audit(t.Context()))
		if s.sent.Swap(0) > 0 {
			downloads = append(downloads, audit)
		}
	}
	if !slices.Equal(downloads, []int{7}) {
		t.Errorf("audits %v downloaded the documents", downloads)
	}
	if docs := s.finalFindings().Documents; docs.Confirmed != docs.Checked || s.sent.Load() > 0 {
		t.Errorf("%d of %d documents were confirmed, and %d downloaded", docs.Confirmed, docs.Checked, s.sent.Load())
	}
}

func TestAMirrorThatHasLostItsDocumentsSinceTheAuditIsBlamed(t *testing.T) {
	s := startWithTokens(t)
	// It keeps its answer to one audit in their place.
	var kept atomic.Pointer[[]byte]
	s.mirrors[0].onDocuments(func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
		if r.FormValue("nonce") == "" {
			_ = document.NewWriter(w).Flush()
			return
		}
		reply := httptest.NewRecorder()
		honest.ServeHTTP(reply, r)
		kept.CompareAndSwap(nil, new(reply.Body.Bytes()))
		_, _ = w.Write(*kept.Load())
	})
	if docs := must(s.audit(t.Context())).Findings.Documents; docs.Confirmed != docs.Checked || kept.Load() == nil {
		t.Fatalf("a true answer confirmed %d of %d documents", docs.Confirmed, docs.Checked)
	}
	f := s.finalFindings()
	i := slices.IndexFunc(f.Sources, func(src findings.Source) bool { return src.Name == s.mirrors[0].url })
	if f.Documents.Confirmed > 0 || f.Sources[i].BadDocuments != f.Documents.Checked {
		t.Errorf("it is blamed for %d of %d documents, and %d were confirmed", f.Sources[i].BadDocuments, f.Documents.Checked, f.Documents.Confirmed)
	}
}

func TestMirrorsThatGiveNoDigestArePassedOver(t *testing.T) {
	s := startWithTokens(t)
	auditWith := func(statuses ...int) findings.Documents {
		s.onDigest.Store(new(func(mirror int, w http.ResponseWriter) bool {
			if mirror < len(statuses) {
				http.Error(w, "no", statuses[mirror])
			}
			return mirror < len(statuses)
		}))
		return must(s.audit(t.Context())).Findings.Documents
	}
	const earlierRelease = http.StatusNotFound
	docs := auditWith(earlierRelease, http.StatusInternalServerError)
	if docs.Confirmed != docs.Checked || len(docs.Unread) != 1 || docs.Unread[s.mirrors[1].url] == "" {
		t.Errorf("with one that answers: %+v", docs)
	}
	docs = auditWith(earlierRelease, earlierRelease, earlierRelease)
	if docs.Confirmed > 0 || len(docs.Unread)+len(docs.Missing) > 0 || uint64(s.sent.Load()) < docs.Checked {
		t.Errorf("with none, %d were downloaded: %+v", s.sent.Load(), docs)
	}
}

func TestAScanAndDamagedTokensDownloadTheDocuments(t *testing.T) {
	s := startWithTokens(t)
	for _, scan := range []bool{true, false} {
		if s.options.Scan = scan; !scan {
			s.check(os.Truncate(s.file(workdir.TokensFile), 100))
		}
		if docs := must(s.audit(t.Context())).Findings.Documents; docs.Confirmed > 0 || len(docs.Missing) > 0 || s.sent.Swap(0) == 0 {
			t.Errorf("scan %t: %+v", scan, docs)
		}
	}
}

func TestARestoredDirectoryShowsNoNonceAgain(t *testing.T) {
	s, snapshot := startWithTokens(t), t.TempDir() // whose mirrors fail the test if they see one twice
	s.check(os.CopyFS(snapshot, os.DirFS(s.options.Dir)))
	unspent := must(os.ReadFile(s.file(workdir.TokensFile)))
	must(s.audit(t.Context()))
	s.check(os.WriteFile(s.file(workdir.TokensFile), unspent, 0o600))
	for _, s.options.Dir = range []string{s.options.Dir, snapshot} {
		if docs := must(s.audit(t.Context())).Findings.Documents; docs.Confirmed > 0 || s.sent.Swap(0) == 0 {
			t.Errorf("the documents were not downloaded: %+v", docs)
		}
	}
}

func TestADeliveredSeedCostsNoDownloadOfWhatADirectoryAndTheMirrorsHold(t *testing.T) {
	s := startWithTokens(t)
	s.options.Dir, s.options.Sources.Locations = t.TempDir(), []string{s.history.Copy("mirror0")}
	var digests atomic.Int32
	s.onDigest.Store(new(func(int, http.ResponseWriter) bool { digests.Add(1); return false }))
	s.onLog(func(line string) {
		if strings.Contains(line, "the recovery is complete") { // as a run with --deliver leaves it
			s.check(os.WriteFile(filepath.Join(s.options.Dir, "seed.sent"), nil, 0o644))
		}
	})
	s.finalFindings()
	if digests.Load() == 0 || s.sent.Load() > 0 {
		t.Errorf("the mirrors were asked for %d digests, and sent %d documents", digests.Load(), s.sent.Load())
	}
}
