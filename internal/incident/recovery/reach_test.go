package recovery_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/internal/incident/recovery"
	"meridian.example/cadastre/internal/provenlog/owncopy"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/sig"
)

// The mirrors that stay have lost every document and some entries. However the runs go, the seed has those once one succeeds.
func TestARecoveryEndsOnlyOnceTheNewNodesCanGetAllThatAnySourceHad(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	const oldReplica, droppedMirror, lateBackup = "an old replica", "a dropped mirror that is down", "only a late backup"
	for seed := range uint64(6) {
		holder, scans := []string{oldReplica, droppedMirror, lateBackup}[seed%3], seed%2 == 0
		t.Run(fmt.Sprint(seed, " ", holder), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			s := generate(t, history.Standard, segment.ChunkSize+history.MinChanges)
			backup := s.TempDir()
			s.check(os.CopyFS(backup, os.DirFS(s.history.Copy("mirror0"))))
			whole := must(archive.Open(backup, archive.Options{}))
			replica := httptest.NewServer(whole.Handler(func(sig.PublicKey) bool { return true }))
			t.Cleanup(func() { replica.CloseClientConnections(); replica.Close(); _ = whole.Close() })
			root, _ := whole.Log.StoredHash(0)
			s.startWitnesses()
			s.options.Sources.Locations = []string{replica.URL}
			must(s.audit(t.Context())) // which fills the own copy
			for _, m := range s.mirrors {
				s.ruin(m.name, root)
			}
			s.startMirrors()
			if holder != oldReplica {
				s.options.Sources.Locations = nil
			}
			if holder == droppedMirror {
				config := s.chain.Current().Record.Config.Clone()
				config.Mirrors.Members = config.Mirrors.Members[1:]
				s.options.Config = &config
				setDown(true, s.mirrors[0])
			}
			s.options.Scan, s.options.FenceAnyway = scans, true

			stops := []string{"the recovery is complete", "replicas can start", "checking the remaining documents"}
			if holder != lateBackup { // there every copy answers, so a whole run rightly calls the documents missing
				stops = append(stops, "looking again", "no mirror gave", "hashing "+s.options.Dir, "never")
			}
			isOver := false
			for runs := 1 + random.IntN(2); runs > 0 && !isOver; runs-- {
				isOver = s.recoverUntil(stops[random.IntN(len(stops))])
			}
			if !isOver {
				s.options.Sources.Locations = []string{backup}
				s.recover()
			}

			held, all, lacking := document.NewDir(archive.DocumentDir(s.seed())), 0, 0
			s.check(document.NewDir(archive.DocumentDir(backup)).Scan(0, s.Head.Size, func(k document.Key, _ []byte) {
				all++
				if _, err := held.Get(k); err != nil {
					lacking++
				}
			}))
			if all == 0 || lacking > 0 {
				t.Errorf("the seed lacks %d of %d documents", lacking, all)
			}
			if !owncopy.Open(s.seed()).Holds(stitch.Span{End: segment.ChunkSize}, root) {
				t.Error("the seed lacks the entries")
			}
		})
	}
}

func TestWhatALateMirrorHoldsIsNotPutInTheSeed(t *testing.T) {
	testenv.Slow(t)
	s := generate(t, history.Standard, segment.ChunkSize+history.MinChanges).started()
	var isAway, wasAwaited atomic.Bool
	for _, m := range s.mirrors {
		honest := *m.handler.Load()
		m.serve(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if isAway.Load() {
				w.WriteHeader(http.StatusServiceUnavailable)
				return
			}
			honest.ServeHTTP(w, r)
		}))
	}
	s.options.Sources.Locations = nil
	s.options.Opened = func(*recovery.Outcome) { isAway.Store(true) }
	s.onLog(func(line string) {
		if strings.Contains(line, "waiting for") && isAway.Swap(false) {
			wasAwaited.Store(true)
		}
		if strings.Contains(line, "still holds") {
			t.Error(line)
		}
	})
	if s.recover(); !wasAwaited.Load() {
		t.Error("it did not wait for the mirrors")
	}
}

func TestTheSeedGetsTheDocumentsOfADroppedMirrorThatMissedTheRecord(t *testing.T) {
	s := start(t, history.Standard)
	for i, m := range s.mirrors { // only the first gives documents, and only the others take the record
		honest := *m.handler.Load()
		m.serve(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			fails := strings.HasPrefix(r.URL.Path, archive.DocumentsPath)
			if i == 0 {
				body, _ := io.ReadAll(r.Body)
				r.Body, fails = io.NopCloser(bytes.NewReader(body)), bytes.Contains(body, []byte("kind recovery"))
			}
			if fails {
				w.WriteHeader(http.StatusForbidden)
				return
			}
			honest.ServeHTTP(w, r)
		}))
	}
	config := s.chain.Current().Record.Config.Clone()
	config.Mirrors.Members = config.Mirrors.Members[1:]
	s.options.Config, s.options.Sources.Locations, s.options.Sources.Key = &config, nil, s.options.Signatures.AtHand[0].Key
	named, held := s.recover().Findings.Documents.Checked, uint64(0)
	s.check(document.NewDir(archive.DocumentDir(s.seed())).Scan(0, s.Head.Size, func(document.Key, []byte) { held++ }))
	if named == 0 || held == 0 {
		t.Errorf("the seed has %d of %d documents", held, named)
	}
}

func TestADirectoryThatLostDocumentsIsStillBlamedOnceItIsOpenedAgain(t *testing.T) {
	s := start(t, history.Standard)
	backup := must(filepath.Rel(must(os.Getwd()), s.TempDir()))
	s.check(os.CopyFS(backup, os.DirFS(s.history.Copy("mirror0"))))
	s.check(os.RemoveAll(archive.DocumentDir(backup)))
	s.options.Sources.Locations, s.options.Sources.Key = []string{backup}, nil
	if src := s.recover().Findings.Sources[0]; src.Name != backup || src.BadDocuments == 0 {
		t.Errorf("%s has %d bad documents", src.Name, src.BadDocuments)
	}
}

// ruin takes from a copy its documents, and part of the first chunk, which has this root.
func (s *scene) ruin(name string, root merkle.Hash) {
	s.withCopy(name, func(a *archive.Archive) { s.check(a.Log.Seal()) })
	dir := s.history.Copy(name)
	s.check(os.RemoveAll(archive.DocumentDir(dir)))
	var packed segment.Packed
	if segment.NewDir(archive.LogDir(dir)).Pack(0, root, &packed) != nil {
		return // the intruder has rewritten it
	}
	path := filepath.Join(archive.LogDir(dir), "000000.seg")
	file := must(os.ReadFile(path))
	clear(file[bytes.Index(file, packed.Blocks):][400:700])
	s.check(errors.Join(os.Remove(path), os.WriteFile(path, file, 0o644))) // copies may share the file
}

// recoverUntil interrupts a run once it logs these words, and reports whether it succeeded.
func (s *scene) recoverUntil(words string) bool {
	ctx, stop := context.WithCancel(s.Context())
	defer stop()
	s.onLog(func(line string) {
		if strings.Contains(line, words) {
			stop()
		}
	})
	_, err := recovery.Run(ctx, s.options)
	s.Logf("until %q: %v", words, err)
	if ctx.Err() == nil && !errors.As(err, new(*recovery.Unfinished)) {
		s.check(err)
	}
	return err == nil
}
