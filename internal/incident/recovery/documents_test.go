package recovery_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/recovery"
	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/certificates"
	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/testenv"
)

// withoutDocuments is a scene whose one local copy has lost its documents. It returns them all.
func withoutDocuments(t *testing.T) (*scene, []document.Key) {
	s := generate(t, history.Standard, history.MinChanges)
	var keys []document.Key
	truth := must(archive.OpenCopy(t.Context(), s.history.Copy("mirror0"), nil))
	s.check(truth.ScanDocuments(0, s.Head.Size, func(k document.Key, _ []byte) { keys = append(keys, k) }))
	s.options.Sources.Locations = []string{s.history.Copy("replica1")}
	s.check(os.Remove(filepath.Join(archive.DocumentDir(s.history.Copy("replica1")), document.PackName(0))))
	s.startWitnesses()
	return s, keys
}

// onDocuments has serve answer a mirror's signed requests for documents.
func (n *node) onDocuments(serve func(w http.ResponseWriter, r *http.Request, honest http.Handler)) {
	honest := *n.handler.Load()
	n.serve(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet && strings.HasPrefix(r.URL.Path, archive.DocumentsPath) && r.Header.Get("Authorization") != "" {
			serve(w, r, honest)
		} else {
			honest.ServeHTTP(w, r)
		}
	}))
}

// checkRestored fails unless the report on disk is final, and the seed has all it lists.
func (s *scene) checkRestored(keys []document.Key) *findings.Findings {
	s.Helper()
	f := must(findings.Read(s.options.Dir))
	if f.DocumentsPending || f.DocumentsMissing+f.DocumentsUnread > 0 || int(f.DocumentsRestored) != len(keys) || int(f.Documents.Checked) != len(keys) {
		s.Fatalf("of %d documents, %d were checked and %d restored; %d missing, %d unread, pending: %t",
			len(keys), f.Documents.Checked, f.DocumentsRestored, f.DocumentsMissing, f.DocumentsUnread, f.DocumentsPending)
	}
	seed := must(archive.OpenCopy(s.Context(), s.seed(), nil))
	for _, k := range keys {
		must(seed.Document(k))
	}
	return f
}

func TestLostDocumentsComeInPacksAfterWritesResume(t *testing.T) {
	s, keys := withoutDocuments(t)
	s.startMirrors()
	var requests, early atomic.Int32
	for _, m := range s.mirrors {
		m.onDocuments(func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
			if requests.Add(1); !archive.Exists(s.seed()) {
				early.Add(1)
			}
			honest.ServeHTTP(w, r)
		})
	}
	s.recover()
	s.checkRestored(keys)
	s.checkPlanted()
	if requests.Load() > 8 || early.Load() > 0 || len(keys) < 100 {
		t.Errorf("%d documents took %d requests, %d of them while writes were stopped", len(keys), requests.Load(), early.Load())
	}
	if !s.recover().Earlier {
		t.Error("the restored documents make the seed look damaged")
	}
}

func TestAMirrorThatDripsItsDocumentsIsPassedOver(t *testing.T) {
	s, keys := withoutDocuments(t)
	s.startMirrors()
	var requests, sent atomic.Int32
	s.mirrors[0].onDocuments(func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
		requests.Add(1)
		reply := httptest.NewRecorder()
		honest.ServeHTTP(reply, r)
		for _, b := range reply.Body.Bytes() {
			_, _ = w.Write([]byte{b})
			w.(http.Flusher).Flush()
			if sent.Add(1); !sleep.For(r.Context(), time.Second) {
				return
			}
		}
	})
	s.recover()
	s.checkRestored(keys)
	if requests.Load() == 0 || requests.Load() > 3 || sent.Load() > 40 {
		t.Errorf("it was asked %d times, and was listened to for %d bytes", requests.Load(), sent.Load())
	}
}

func TestARecoveryStoppedAfterItsSeedStillOwesTheReportOnDocuments(t *testing.T) {
	s, keys := withoutDocuments(t)
	s.startMirrors()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	s.onLog(func(line string) {
		if strings.Contains(line, "replicas can start") {
			stop()
		}
	})
	_, err := recovery.Run(ctx, s.options)
	first := must(findings.Read(s.options.Dir))
	if err == nil || !first.DocumentsPending || !archive.Exists(s.seed()) {
		t.Fatalf("the stopped run ended with %v, and its findings are pending: %t", err, first.DocumentsPending)
	}
	s.recover()
	second := s.checkRestored(keys)
	if !reflect.DeepEqual(first.Quarantine, second.Quarantine) || int(second.Sources[0].BadDocuments) != len(keys) {
		t.Errorf("the verdicts changed, or the copy is blamed for %d of %d documents", second.Sources[0].BadDocuments, len(keys))
	}
	if !s.recover().Earlier {
		t.Error("a third run still had something to do")
	}
}

func TestReplicasAreToldToStartBeforeAnyMirrorHasAnsweredForTheCertificate(t *testing.T) {
	s, keys := withoutDocuments(t)
	s.startMirrors()
	var told atomic.Bool
	var posted atomic.Int32
	s.onLog(func(line string) {
		if strings.Contains(line, "replicas can start") {
			told.Store(true)
		}
	})
	for _, m := range s.mirrors {
		honest := *m.handler.Load()
		m.serve(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == certificates.AddPath {
				if posted.Add(1); !told.Load() {
					t.Error("a frozen mirror would keep writes stopped")
				}
			}
			honest.ServeHTTP(w, r)
		}))
	}
	s.recover()
	if s.checkRestored(keys); posted.Load() == 0 {
		t.Error("no mirror was given the certificate")
	}
}

func TestAMirrorThatTurnsSlowIsAwaitedOnlyForDocumentsThatNoOtherGives(t *testing.T) {
	testenv.Slow(t)
	for name, c := range map[string]struct {
		slow  int
		delay time.Duration
	}{"one is frozen": {1, 20 * time.Second}, "all are slow": {3, 4 * time.Second}} {
		t.Run(name, func(t *testing.T) {
			s, keys := withoutDocuments(t)
			s.startMirrors()
			s.recoverUntil("replicas can start")
			var awaited atomic.Bool
			for _, m := range s.mirrors[:c.slow] {
				honest := *m.handler.Load()
				m.serve(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
					if strings.HasSuffix(r.URL.Path, "/checkpoint") {
						if !sleep.For(r.Context(), c.delay) {
							return
						}
						awaited.Store(true)
					}
					honest.ServeHTTP(w, r)
				}))
			}
			s.recover()
			if s.checkRestored(keys); awaited.Load() != (c.slow == len(s.mirrors)) {
				t.Errorf("it waited for a slow mirror: %t", awaited.Load())
			}
		})
	}
}

func TestDocumentsThatAWaitingRecoveryLeftAreCheckedByTheNextRun(t *testing.T) {
	s, keys := withoutDocuments(t)
	s.startMirrors()
	var hang atomic.Bool
	hang.Store(true)
	for _, m := range s.mirrors {
		m.onDocuments(func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
			if hang.Load() {
				<-r.Context().Done()
			}
			honest.ServeHTTP(w, r)
		})
	}
	// A ruling that keeps the wrong entry is refused only after the replay.
	s.options.Ruling, s.options.FenceAnyway = &ruling.Draft{Keep: []uint64{s.Head.Size - 1}}, true
	if _, f := s.refused(findings.UnmatchedRuling); !f.DocumentsPending || f.DocumentsMissing > 0 {
		t.Fatalf("%d documents are called missing, and the findings are pending: %t", f.DocumentsMissing, f.DocumentsPending)
	}
	hang.Store(false)
	s.ruleInstead(new(ruling.Draft))
	if s.recover().Findings.Resumed == 0 {
		t.Error("the second run started afresh")
	}
	s.checkRestored(keys)
}

func TestAMirrorThatLagsGetsItsDocumentsInPacks(t *testing.T) {
	s, keys := withoutDocuments(t)
	s.check(os.RemoveAll(s.history.Copy("mirror1")))
	s.startMirrors()
	setDown(true, s.mirrors[2]) // so that the empty one must cosign
	var single atomic.Int32
	s.mirrors[0].onDocuments(func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
		if r.URL.Path != archive.DocumentsPath {
			single.Add(1)
		}
		honest.ServeHTTP(w, r)
	})
	s.recover()
	s.checkRestored(keys)
	filled := must(archive.OpenCopy(t.Context(), s.history.Copy("mirror1"), nil))
	for _, k := range keys {
		must(filled.Document(k))
	}
	if single.Load() > 0 {
		t.Errorf("%d documents were fetched one by one", single.Load())
	}
}

func TestAMirrorThatIsSkippedOnlyInTheNextRunIsNoLongerRead(t *testing.T) {
	s, keys := withoutDocuments(t)
	s.startMirrors()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	s.onLog(func(line string) {
		if strings.Contains(line, "replicas can start") {
			stop()
		}
	})
	if _, err := recovery.Run(ctx, s.options); err == nil {
		t.Fatal("the stopped run went on to its end")
	}
	// From here on it fails every request.
	var asked atomic.Int32
	s.mirrors[0].serve(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet && strings.HasSuffix(r.URL.Path, "/checkpoint") {
			asked.Add(1)
		}
		http.Error(w, "gone", http.StatusServiceUnavailable)
	}))
	s.options.Sources.SkipMirrors = []string{s.mirrors[0].name}
	s.recover()
	s.checkRestored(keys)
	if asked.Load() > 0 {
		t.Errorf("the skipped mirror's copy was opened %d times", asked.Load())
	}
}

func TestAMirrorThatHasLostItsDocumentsSinceTheAuditIsBlamed(t *testing.T) {
	s := generateWith(t, history.Options{Changes: history.MinChanges, Attack: history.Standard, Seed: 1, Witnesses: 7}).started()
	s.options.Sources.Locations = nil
	must(s.audit(t.Context()))
	s.mirrors[0].onDocuments(func(w http.ResponseWriter, _ *http.Request, _ http.Handler) { _ = document.NewWriter(w).Flush() })
	s.recover()
	f := must(findings.Read(s.options.Dir))
	if f.DocumentsPending || f.DocumentsMissing+f.DocumentsUnread > 0 || f.Documents.Checked == 0 {
		t.Fatalf("not every document was found: %+v", f.Documents)
	}
	i := slices.IndexFunc(f.Sources, func(src findings.Source) bool { return src.Name == s.mirrors[0].url })
	if f.Sources[i].BadDocuments != f.Documents.Checked {
		t.Errorf("it is blamed for %d of %d documents", f.Sources[i].BadDocuments, f.Documents.Checked)
	}
}

// The seed proves the head by its hashes, and has only the last entries.
func TestAFurtherRunWaitsForSlowMirrorsThatAloneHaveTheEntries(t *testing.T) {
	testenv.Slow(t)
	s := generate(t, history.Standard, segment.ChunkSize).started()
	s.options.Sources.Locations = nil
	s.recoverUntil("replicas can start")
	s.check(os.RemoveAll(s.file(workdir.CopyDir)))
	for _, m := range s.mirrors {
		honest := *m.handler.Load()
		m.serve(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path != "/archive/checkpoint" || sleep.For(r.Context(), 4*time.Second) {
				honest.ServeHTTP(w, r)
			}
		}))
	}
	s.recover()
	if f := must(findings.Read(s.options.Dir)); f.DocumentsPending || f.DocumentsMissing+f.DocumentsUnread > 0 {
		t.Errorf("%d documents are missing, %d unread, and pending: %t", f.DocumentsMissing, f.DocumentsUnread, f.DocumentsPending)
	}
}
