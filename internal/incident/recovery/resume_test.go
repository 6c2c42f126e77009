package recovery_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/internal/incident/ceremony"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/recovery"
	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/trust"
)

func (s *scene) file(name string) string { return filepath.Join(s.options.Dir, name) }

func TestARecoveryStoppedAtEveryStepEndsTheSame(t *testing.T) {
	s := start(t, history.Standard)
	var drafted trust.Hash
	for _, step := range []string{"fence: ", "fencing", "have answered", "head: ", "replayed", "record: ", "wrote the seed", "opening epoch"} {
		ctx, stop := context.WithCancel(t.Context())
		s.onLog(func(line string) {
			if strings.Contains(line, step) {
				stop()
			}
		})
		outcome, err := recovery.Run(ctx, s.options)
		if stop(); step == "opening epoch" {
			break // the step before had got this far
		}
		if !errors.Is(err, context.Canceled) {
			t.Fatalf("stopped at %q: %v", step, err)
		}
		if drafted == (trust.Hash{}) && outcome.Record != nil {
			drafted = outcome.Record.Digest()
		}
	}
	if s.options.Log = nil; s.recover().Record.Digest() != drafted {
		t.Fatal("the record changed on the way")
	}
	s.checkPlanted()
	if again := s.recover(); !again.Earlier || s.fencedAgain() {
		t.Fatal("running it once more began another recovery")
	}
}

func TestARecoveryThatCannotWriteEachOfItsFilesEndsTheSame(t *testing.T) {
	s := start(t, history.Standard)
	// Each write fails once, as on a full disk, because a directory is in its way.
	for _, obstacle := range []struct{ after, file string }{
		{"", recovery.TrustFile}, {"fencing", "answers"}, {"replayed", "record.ruling"}, {"replayed", recovery.RecordFile},
		{"replayed", workdir.FindingsFile}, {"wrote the seed", "certificate.partial"}, {"opening epoch", recovery.CertificateFile}, {"opening epoch", workdir.SeedDir},
	} {
		path := s.file(obstacle.file)
		block := func(line string) {
			if strings.Contains(line, obstacle.after) {
				_ = os.Remove(path)
				s.check(os.MkdirAll(filepath.Join(path, "in the way"), 0o755))
			}
		}
		block("")
		s.onLog(block)
		if _, err := recovery.Run(t.Context(), s.options); err == nil || !strings.Contains(err.Error(), obstacle.file) {
			t.Fatalf("with no way to write %s: %v", obstacle.file, err)
		}
		s.check(os.RemoveAll(path))
		if obstacle.file != workdir.FindingsFile {
			continue
		}
		// The epoch is opened meanwhile, and a run that found any of these would do no audit.
		for _, name := range []string{"certificate.partial", recovery.CertificateFile, workdir.SeedDir} {
			if _, err := os.Stat(s.file(name)); err == nil {
				t.Fatalf("there is a %s, and no findings", name)
			}
		}
	}
	s.options.Log = nil
	s.recover()
	s.checkPlanted()
}

func TestARerunKnowsItsOwnFenceThoughNoAnswerWasSaved(t *testing.T) {
	s := generateWith(t, history.Options{Changes: history.MinChanges, Attack: history.Standard, Seed: 1, Witnesses: 7}).started()
	// The disk goes away as the first witness gets the fence.
	away := filepath.Join(t.TempDir(), "away")
	failDisk := sync.OnceValue(func() error { return os.Rename(s.options.Dir, away) })
	for _, n := range s.witnesses {
		witness := *n.handler.Load()
		n.serve(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if strings.HasSuffix(r.URL.Path, "/fence") {
				_ = failDisk()
			}
			witness.ServeHTTP(w, r)
		}))
	}
	if _, err := recovery.Run(t.Context(), s.options); err == nil || s.fenced() == 0 {
		t.Fatalf("want a failure after the fence, got %v with %d fenced", err, s.fenced())
	}
	s.check(errors.Join(failDisk(), os.RemoveAll(s.options.Dir), os.Rename(away, s.options.Dir)))

	if s.recover().Findings.Closed {
		t.Error("the findings take the recovery's own fence for another's")
	}
	s.checkPlanted()
}

// waiting runs the recovery, and returns the statement that it wants signed.
func (s *scene) waiting(file string, have int) []byte {
	s.Helper()
	_, err := recovery.Run(s.Context(), s.options)
	if w, ok := errors.AsType[*ceremony.Waiting](err); !ok || w.File != s.file(file) || w.Have != have {
		s.Fatalf("want it to wait with %d signatures on %s, got: %v", have, file, err)
	}
	return must(os.ReadFile(s.file(file)))
}

func (s *scene) signApart(file []byte, trustees ...int) {
	s.options.Signatures.Copies = nil
	for _, i := range trustees {
		statement := must(trust.ParseStatement(file))
		statement.Sign(s.Key(history.Name("trustee", i)))
		s.options.Signatures.Copies = append(s.options.Signatures.Copies, statement)
	}
}

func TestTrusteesSignApartAndOnlyWhatTheyWereShown(t *testing.T) {
	s := start(t, history.StolenKeys)
	s.options.Signatures.AtHand = nil
	order := s.waiting(recovery.FenceFile, 0)
	s.signApart(order, 4, 1)
	if s.waiting(recovery.FenceFile, 2); s.fenced() > 0 {
		t.Fatal("two trustees fenced the registry")
	}
	s.signApart(order, 3)
	unruled := s.waiting(recovery.RecordFile, 0)

	// Having read the findings, they rule. Nobody has signed, so it is drafted anew.
	s.options.Ruling = new(ruling.DraftOf(s.Ruling))
	ruled := s.waiting(recovery.RecordFile, 0)
	s.options.Ruling = nil
	s.signApart(unruled, 0, 1)
	if _, err := recovery.Run(t.Context(), s.options); err == nil || !strings.Contains(err.Error(), "not a copy") {
		t.Fatalf("signatures on the old draft: %v", err)
	}
	s.signApart(ruled, 0)
	s.waiting(recovery.RecordFile, 1)
	s.options.Ruling, s.options.Signatures.Copies = new(ruling.Draft), nil
	if _, err := recovery.Run(t.Context(), s.options); err == nil || !strings.Contains(err.Error(), "different ruling") {
		t.Fatalf("another ruling, after a signature: %v", err)
	}
	s.options.Ruling = nil
	s.signApart(ruled, 2, 3)
	if f := s.recover().Findings; f.Resumed != s.Head.Size {
		t.Errorf("the replay was repeated from %d", f.Resumed)
	}
	s.checkPlanted()
}

func TestASignedRecordWithAFalseRootIsNotOpened(t *testing.T) {
	s := start(t, history.Standard)
	s.options.Signatures.AtHand = nil
	s.signApart(s.waiting(recovery.FenceFile, 0), 0, 1, 2)
	record := must(trust.ParseRecord(s.waiting(recovery.RecordFile, 0)))
	record.StateRoot[0] ^= 1
	s.check(os.WriteFile(s.file(recovery.RecordFile), record.Marshal(), 0o644))
	s.signApart(record.Marshal(), 0, 1, 2)
	if _, err := recovery.Run(t.Context(), s.options); err == nil || !strings.Contains(err.Error(), "do not follow from the log") {
		t.Fatalf("got %v", err)
	}
}

func TestADifferentRecordTakesTheNextEpoch(t *testing.T) {
	for _, reached := range []int{0, 20} {
		t.Run(fmt.Sprint(reached, " witnesses saw the first"), func(t *testing.T) {
			s := start(t, history.StolenKeys)
			s.options.Patience = time.Second
			s.onLog(func(line string) {
				if strings.Contains(line, "opening epoch") {
					setDown(true, s.witnesses[reached:]...)
				}
			})
			_, _ = s.refused(findings.NoQuorum)
			setDown(false, s.witnesses...)

			s.options = s.attempt("second", append(s.options.Sources.Locations, s.file("seed.partial"))...)
			// The intruder's last seal is no news to a monitor of the epoch after it.
			if f := must(s.audit(t.Context())).Findings; f.Audited != 2 || f.WrongSeal {
				t.Errorf("an audit meanwhile: %+v", f.Summary)
			}
			s.options.Ruling = new(ruling.DraftOf(s.Ruling))
			record := s.recover().Record
			c, _ := s.certified()
			if wrong := history.CompareVerdicts(s.Verdicts, c.Quarantine); record.Epoch != 3 || len(wrong) > 0 {
				t.Fatalf("epoch %d, wrong verdicts %q", record.Epoch, wrong)
			}
		})
	}
}
