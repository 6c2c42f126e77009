package recovery_test

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/recovery"
	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/statefile"
	"meridian.example/cadastre/trust"
)

// flip replaces a file with one that differs in a bit, and returns what it held.
func (s *scene) flip(name string) []byte {
	before := must(os.ReadFile(s.file(name)))
	after := bytes.Clone(before)
	after[len(after)/2] ^= 1
	s.check(errors.Join(os.Remove(s.file(name)), os.WriteFile(s.file(name), after, 0o644)))
	return before
}

// stopAt runs the recovery until it reports a step.
func (s *scene) stopAt(step string) {
	s.Helper()
	ctx, stop := context.WithCancel(s.Context())
	defer stop()
	s.onLog(func(line string) {
		if strings.Contains(line, step) {
			stop()
		}
	})
	if _, err := recovery.Run(ctx, s.options); !errors.Is(err, context.Canceled) {
		s.Fatalf("stopped at %q: %v", step, err)
	}
	s.options.Log = nil
}

func TestADamagedFileOfAnUnfinishedRecoveryIsWrittenAgain(t *testing.T) {
	s := start(t, history.Standard)
	failAfterRollCall(s.mirrors...)
	s.stopAt("opening epoch")
	names := []string{"certificate.partial", "seed.sums", recovery.RecordFile, recovery.FenceFile, recovery.TrustFile}
	s.check(fs.WalkDir(os.DirFS(s.options.Dir), "seed.partial", func(name string, d fs.DirEntry, err error) error {
		if err == nil && !d.IsDir() && must(d.Info()).Size() > 0 {
			names = append(names, name)
		}
		return err
	}))
	for _, name := range names {
		whole := s.flip(name)
		damaged := must(os.ReadFile(s.file(name)))
		s.stopAt("opening epoch")
		if now := must(os.ReadFile(s.file(name))); bytes.Equal(now, damaged) || len(now) != len(whole) {
			t.Errorf("%s is still damaged", name)
		}
	}
	setDown(false, s.mirrors...)
	s.recover()
	s.checkPlanted()
}

func TestACompleteRecoveryWritesALostOrDamagedSeedAgain(t *testing.T) {
	s := start(t, history.Standard)
	s.recover()
	snapshot := func() []byte { // a file that was begun before the fence is laid out otherwise
		var b bytes.Buffer
		_, loaded, err := statefile.Open(archive.StatePath(s.seed()))
		s.check(err)
		s.check(loaded.WriteSnapshot(&b))
		return b.Bytes()
	}
	published, state := must(os.ReadFile(s.file(recovery.CertificateFile))), snapshot()
	for name, harm := range map[string]func(){
		"lost":       func() { s.check(os.RemoveAll(s.seed())) },
		"state":      func() { s.flip("seed/state") },
		"checkpoint": func() { s.flip("seed/checkpoint") },
	} {
		harm()
		if outcome := s.recover(); outcome.Earlier || outcome.Record.Epoch != 2 || s.fencedAgain() {
			t.Fatalf("%s: %+v", name, outcome)
		}
		if !bytes.Equal(must(os.ReadFile(s.file(recovery.CertificateFile))), published) || !bytes.Equal(snapshot(), state) {
			t.Fatalf("%s: the certificate or the state is not as it was", name)
		}
		s.check(must(archive.Open(t.TempDir(), archive.Options{Trust: s.chain, Seed: s.seed()})).Close())
	}
}

func TestARunThatEndedBetweenItsSeedAndItsReportLeavesTheReportToTheNext(t *testing.T) {
	s := start(t, history.Standard)
	s.recover()
	s.check(os.Remove(s.file("report.html")))
	s.check(os.WriteFile(s.file("documents.pending"), nil, 0o644))
	s.recover()
	if page := must(os.ReadFile(s.file("report.html"))); !bytes.Contains(page, []byte("</html>")) {
		t.Errorf("the report is not whole: %.200s", page)
	}
}

func TestTrusteesAtHandDoNotSignADamagedDraft(t *testing.T) {
	s := start(t, history.Standard)
	trustees := s.options.Signatures.AtHand
	s.options.Signatures.AtHand = nil
	s.signApart(s.waiting(recovery.FenceFile, 0), 0, 1, 2)
	record := must(trust.ParseRecord(s.waiting(recovery.RecordFile, 0)))
	record.StateRoot[0] ^= 1
	s.check(os.WriteFile(s.file(recovery.RecordFile), record.Marshal(), 0o644))
	s.options.Signatures.AtHand = trustees
	if _, err := recovery.Run(t.Context(), s.options); err == nil || !strings.Contains(err.Error(), "delete it") {
		t.Fatalf("got %v", err)
	}
	s.check(os.Remove(s.file(recovery.RecordFile)))
	s.recover()
	s.checkPlanted()
}

func TestADirectoryOfAClosedEpochSaysSoAndFencesNothing(t *testing.T) {
	for name, stop := range map[string]func(*scene){
		"no witness answered": func(s *scene) {
			setDown(true, s.witnesses...)
			_, _ = s.refused(findings.NoQuorum)
			setDown(false, s.witnesses...)
		},
		"its record awaits signatures": func(s *scene) {
			s.options.Signatures.AtHand = nil
			s.signApart(s.waiting(recovery.FenceFile, 0), 0, 1, 2)
			s.waiting(recovery.RecordFile, 0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := start(t, history.Standard)
			stop(s)
			stale := s.options
			s.options = s.attempt("elsewhere", stale.Sources.Locations...)
			s.recover()
			_, err := recovery.Run(t.Context(), stale)
			if err == nil || !strings.Contains(err.Error(), "is in epoch 2") || !strings.Contains(err.Error(), "new --dir") {
				t.Fatalf("the stale directory gave: %v", err)
			}
			// A recovery waits only for a quorum, so a slow witness may still be in the fenced epoch 1.
			// It learns the new one from the replicas, which the fault drill's recoveries check.
			open := 0
			for i, n := range s.witnesses {
				state := n.witness.Store().State()
				if state.Chain.Current().Number == 1 {
					continue
				}
				open++
				if state.Fence != nil {
					t.Errorf("witness %d knows the new epoch, and is fenced in epoch %d", i, state.Fence.Epoch)
				}
			}
			if quorum := s.chain.Current().Config.Witnesses.Quorum; open < quorum {
				t.Errorf("%d witnesses are in the new epoch, and writes need %d", open, quorum)
			}
		})
	}
}

func TestARecordWithAQuorumOfSignaturesCompletes(t *testing.T) {
	// Each case starts with the record of ruling A signed apart, and that of B drafted since.
	for name, finish := range map[string]func(s *scene, signed []byte){
		"with its ruling":    func(*scene, []byte) {},
		"with no ruling":     func(s *scene, _ []byte) { s.options.Ruling = nil },
		"in a new directory": func(s *scene, _ []byte) { s.options.Dir, s.options.Ruling = s.TempDir(), nil },
		"a copy at a time": func(s *scene, signed []byte) {
			for i := range 2 {
				s.signApart(signed, i)
				s.waiting(recovery.RecordFile, i+1)
			}
			s.signApart(signed, 2)
		},
		"after another trustee signed the other draft": func(s *scene, signed []byte) {
			ruling := s.options.Ruling
			s.options.Ruling = nil
			s.signApart(must(os.ReadFile(s.file(recovery.RecordFile))), 4)
			s.waiting(recovery.RecordFile, 1)
			s.options.Ruling = ruling
			s.signApart(signed, 0, 1, 2)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := start(t, history.StolenKeys)
			a := new(ruling.DraftOf(s.Ruling))
			s.options.Signatures.AtHand, s.options.Ruling = nil, a
			setDown(true, s.witnesses[0])
			s.signApart(s.waiting(recovery.FenceFile, 0), 0, 1, 2)
			signed := s.waiting(recovery.RecordFile, 0)
			setDown(false, s.witnesses[0])
			s.ruleInstead(new(ruling.Draft))
			s.waiting(recovery.RecordFile, 0)

			s.signApart(signed, 0, 1, 2)
			if _, err := recovery.Run(t.Context(), s.options); err == nil || !strings.Contains(err.Error(), "different ruling") {
				t.Fatalf("the signed record passed for that of another ruling: %v", err)
			}
			s.ruleInstead(a)
			finish(s, signed)
			if s.recover().Record.Digest() != must(trust.ParseRecord(signed)).Digest() {
				t.Fatal("another record was opened")
			}
			s.checkPlanted()
		})
	}
}

func TestTheNextIncidentUsesTheSameDirectoryAndKeepsTheFirstsFiles(t *testing.T) {
	s := start(t, history.Standard)
	s.recover()
	first := map[string][]byte{}
	for _, name := range []string{workdir.FindingsFile, "report.html", recovery.CertificateFile, recovery.RecordFile, "seed/state"} {
		first[name] = must(os.ReadFile(s.file(name)))
	}
	for range 2 { // the monitor starts, and starts again
		s.check(recovery.KeepIncident(&s.options.Setup))
		must(s.audit(t.Context()))
	}
	dir := s.options.Dir
	s.options = s.attempt("second", s.options.Sources.Locations...)
	s.options.Dir = dir
	if outcome := s.recover(); outcome.Record.Epoch != 3 || outcome.Findings.Resumed <= s.Head.Size {
		t.Fatalf("epoch %d, resumed from entry %d", outcome.Record.Epoch, outcome.Findings.Resumed)
	}
	s.certified()
	for name, want := range first {
		if !bytes.Equal(must(os.ReadFile(filepath.Join(dir, "epoch-2", name))), want) {
			t.Errorf("the first incident's %s was not kept", name)
		}
	}
}
