package rehearsal

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/drill/cluster/clustertest"
	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/testenv"
)

var binary string

func TestMain(m *testing.M) { clustertest.Main(m, &binary) }

func generate(t *testing.T, o history.Options) Options {
	t.Helper()
	options := Options{Dir: history.Dir(t.TempDir()), Log: progress.New(t.Output()), Binary: binary}
	if _, err := history.Generate(t.Context(), options.Dir, o, options.Log); err != nil {
		t.Fatal(err)
	}
	return options
}

func rehearse(t *testing.T, o Options) *Result {
	t.Helper()
	result, err := Run(t.Context(), o)
	if err != nil {
		t.Fatal(err)
	}
	return result
}

func expectRight(t *testing.T, r *Result) {
	t.Helper()
	if r.WrongVerdicts > 0 || r.Quarantined == 0 {
		t.Errorf("%d of %d verdicts are wrong:\n%s", r.WrongVerdicts, r.Quarantined, strings.Join(r.Wrong, "\n"))
	}
}

func TestNoAttackGetsAWrongVerdict(t *testing.T) {
	for i, attack := range history.Attacks() {
		o := history.Options{Changes: 4000, Attack: attack, Seed: uint64(i)}
		switch attack {
		case "no-good-copy", "every-chunk-damaged":
			o.Changes = 60_000 // a whole chunk, so that there is a segment to damage
		case "bad-signatures-bunched":
			o.Changes = 20_000
		}
		t.Run(attack, func(t *testing.T) {
			t.Parallel()
			expectRight(t, rehearse(t, generate(t, o)))
		})
	}
}

// Two of these leave no head, so the rehearsal takes the cut that the refusal marks.
func TestNoAttackOnTheOldKindOfEpochGetsAWrongVerdict(t *testing.T) {
	testenv.Slow(t)
	for i, attack := range []string{history.Standard, history.StolenKeys, history.LyingWitnesses, "hidden-note", "split-votes", "checkpoint-flood", "lying-mirror"} {
		t.Run(attack, func(t *testing.T) {
			t.Parallel()
			o := history.Options{Changes: history.MinChanges, Attack: attack, Seed: uint64(i), OldKind: true, Witnesses: 11}
			expectRight(t, rehearse(t, generate(t, o)))
		})
	}
}

func TestSpoiledHintsAndLostDisksChangeNoVerdict(t *testing.T) {
	t.Parallel()
	o := generate(t, history.Options{Changes: 60_000, Seed: 2})
	hints := func(dir string) []byte { return segment.ReadHints(archive.LogDir(dir), 0)[0].Bytes }
	written := hints(o.Dir.Copy("replica0"))
	for _, o.Hints = range []string{HintsDeleted, HintsFalse} {
		expectRight(t, rehearse(t, o))
		used := hints(filepath.Join(o.Dir.Scratch(), "copies", "replica0"))
		if bytes.Equal(used, written) || (len(used) == 0) != (o.Hints == HintsDeleted) {
			t.Errorf("with hints %s, the first source has %d bytes of them, of %d written", o.Hints, len(used), len(written))
		}
	}
	if !bytes.Equal(hints(o.Dir.Copy("replica0")), written) {
		t.Error("a rehearsal changed the history's own hints")
	}
	o.Hints, o.MirrorsOnly = HintsTrue, true
	expectRight(t, rehearse(t, o))
}

func TestASecondRunStartsAfreshAndAWrongVerdictFailsIt(t *testing.T) {
	t.Parallel()
	o := generate(t, history.Options{Changes: history.MinChanges, Seed: 1})
	o.AuditFirst = true
	first := rehearse(t, o)
	expectRight(t, first)
	if first.WritesStopped <= 0 || first.WritesStopped > first.Seconds {
		t.Errorf("writes were stopped for %v s of a recovery of %v s", first.WritesStopped, first.Seconds)
	}

	path := filepath.Join(string(o.Dir), "expected.json")
	file, err := os.ReadFile(path)
	if err == nil {
		err = os.WriteFile(path, bytes.Replace(file, []byte(`"class":"dependent"`), []byte(`"class":"voided"`), 1), 0o644)
	}
	if err != nil {
		t.Fatal(err)
	}
	// The verdict itself, and the quarantine root.
	if o.AuditFirst = false; rehearse(t, o).WrongVerdicts != 2 {
		t.Error("one altered expectation did not make exactly two differences")
	}
}
