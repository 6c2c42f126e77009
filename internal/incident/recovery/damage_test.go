package recovery_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/internal/incident/ceremony"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/recovery"
	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/trust"
)

// ruledSince starts a scene whose ruling dates a theft by the clock.
func ruledSince(t *testing.T) *scene {
	s := startOnMirrors(t)
	points := must(s.options.Client.Retained(t.Context(), s.chain.Current().Config.Witnesses.Members[0], s.chain, 0, s.Head.Size, 9))
	since := points[len(points)/2].Time.Add(time.Second)
	s.options.Ruling = &ruling.Draft{Stolen: []ruling.DraftTheft{{Key: s.Key("any").Public(), Since: &since, Unused: true}}}
	return s
}

func (s *scene) filesIn(dir string) (names []string) {
	s.check(fs.WalkDir(os.DirFS(dir), ".", func(name string, d fs.DirEntry, err error) error {
		if err == nil && !d.IsDir() && must(d.Info()).Size() > 0 {
			names = append(names, name)
		}
		return err
	}))
	return names
}

// moveToDamagedCopy gives the scene a copy of a directory, with one bit flipped in each of some files.
func (s *scene) moveToDamagedCopy(whole string, dice *rand.Rand, names ...string) {
	s.options.Dir = s.TempDir()
	s.check(os.CopyFS(s.options.Dir, os.DirFS(whole)))
	for _, name := range names {
		file := must(os.ReadFile(s.file(name)))
		file[int(dice.Float64()*float64(len(file)))] ^= 1 << dice.IntN(3) // low bits keep most text well formed
		s.check(os.WriteFile(s.file(name), file, 0o600))
	}
}

func gistOf(f *findings.Findings) string {
	return string(must(json.Marshal([]any{f.Head, f.HeadStateRoot, f.QuarantineRoot, f.Ruling, f.Dates, f.Seals, f.WrongSeal, f.Irregulars, f.Documents.Checked})))
}

func TestAFlippedBitInAnAuditsDirectoryChangesNoFinding(t *testing.T) {
	testenv.Slow(t)
	s, dice := ruledSince(t), rand.New(rand.NewPCG(1, 0))
	want, whole := gistOf(must(s.audit(t.Context())).Findings), s.options.Dir
	written := must(findings.Read(whole))
	for range 10 {
		var names []string
		for _, name := range s.filesIn(whole) {
			if dice.IntN(3) > 0 {
				names = append(names, name)
			}
		}
		s.moveToDamagedCopy(whole, dice, names...)
		if read, err := findings.Read(s.options.Dir); err == nil && !reflect.DeepEqual(read, written) || err != nil && !strings.Contains(err.Error(), s.options.Dir) {
			t.Errorf("the damaged findings are believed, or not named: %v", err)
		}
		if got := gistOf(must(s.audit(t.Context())).Findings); got != want {
			t.Errorf("the findings are\n%s, and were\n%s", got, want)
		}
	}
}

func TestAFlippedBitInARecoverysDirectoryChangesNoRedraft(t *testing.T) {
	testenv.Slow(t)
	s, dice := ruledSince(t), rand.New(rand.NewPCG(2, 0))
	s.draft()
	whole, want := s.options.Dir, must(trust.ParseRecord(must(os.ReadFile(s.file(recovery.RecordFile)))))
	s.options.Ruling = nil // so that the directory's is taken
	s.changeRegistrar("another")
	for _, name := range s.filesIn(whole) {
		if isClock := filepath.Dir(name) == workdir.DatesDir && filepath.Ext(name) == ""; isClock {
			continue // the audit's test has those
		}
		s.moveToDamagedCopy(whole, dice, name)
		outcome, err := recovery.Run(t.Context(), s.options)
		if w, waits := errors.AsType[*ceremony.Waiting](err); !waits || w.File != s.file(recovery.RecordFile) {
			if err == nil || !strings.Contains(err.Error(), s.file(name)) {
				t.Errorf("%s is damaged, and the run ends with: %v", name, err)
			}
		} else if got := outcome.Record; got.Head != want.Head || got.QuarantineRoot != want.QuarantineRoot || !reflect.DeepEqual(got.Ruling, want.Ruling) {
			t.Errorf("%s is damaged, and the record has %d entries and the ruling %+v", name, got.Head.Size, got.Ruling)
		} else if name == workdir.AnswersFile {
			t.Error("the answers are damaged, and nothing says so")
		}
	}
}

func TestTheRulingOfADeletedDraftIsNeitherDroppedNorKeptUnasked(t *testing.T) {
	s := ruledSince(t)
	s.draft()
	s.options.Ruling = nil
	s.check(os.Remove(s.file(recovery.RecordFile)))
	for _, kept := range []string{"whole", "damaged"} {
		_, err := recovery.Run(t.Context(), s.options)
		if _, absent := os.Stat(s.file(recovery.RecordFile)); absent == nil || err == nil || !strings.Contains(err.Error(), "--ruling") {
			t.Fatalf("the kept ruling is %s, and the run ends with: %v", kept, err)
		}
		s.check(os.WriteFile(s.file("record.ruling"), []byte("{"), 0o600))
	}
	s.ruleInstead(new(ruling.Draft))
	if outcome, err := recovery.Run(t.Context(), s.options); outcome.Record == nil || len(outcome.Record.Ruling.Stolen) > 0 {
		t.Errorf("an empty ruling does not withdraw it: %v", err)
	}
}

// draftWrongRoot leaves a draft as the workers of release 0.11.0 could.
func (s *scene) draftWrongRoot() { s.draftAsEarlier(func(r *trust.Record) { r.StateRoot[0]++ }) }

// draftAsEarlier leaves an edited draft, with the files that release 0.11.0 kept beside it.
func (s *scene) draftAsEarlier(edit func(*trust.Record)) {
	s.draft()
	record := must(trust.ParseStatement(must(os.ReadFile(s.file(recovery.RecordFile))))).(*trust.Record)
	edit(record)
	name := "drafts/" + record.Digest().String()
	for name, file := range map[string]string{recovery.RecordFile: string(trust.MarshalDraft(record)), name + ".ruling": "{}", name + ".decided": `{"searched":true,"searched_loss":true}`} {
		s.check(os.WriteFile(s.file(name), []byte(file), 0o644))
	}
}

func TestAWrongDraftOfAnEarlierReleaseIsNotSigned(t *testing.T) {
	s := startOnMirrors(t)
	trustees := s.options.Signatures.AtHand
	s.draftWrongRoot()
	s.options.Signatures.AtHand = trustees
	s.recover()
	s.checkPlanted()
}

func TestAnAuditThatWasKilledAfterAWaypointGoesOnFromIt(t *testing.T) {
	s := startOnMirrors(t)
	want := gistOf(must(s.audit(t.Context())).Findings)
	progress := s.file(workdir.ProgressFile)
	s.options.Dir = s.TempDir()
	s.check(os.Rename(progress, s.file(fmt.Sprint(workdir.ProgressFile, "-", s.Head.Size))))
	if f := must(s.audit(t.Context())).Findings; f.Resumed != s.Head.Size || gistOf(f) != want {
		t.Errorf("it went on from entry %d of %d, and found %s", f.Resumed, s.Head.Size, gistOf(f))
	}
}
