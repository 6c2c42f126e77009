package rehearsal

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/incidenttest"
)

// runBriefly runs cadastre, which must print no more than a person can read.
func runBriefly(t *testing.T, dir string, status int, args ...string) {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), binary, args...)
	cmd.Dir, cmd.Stderr = dir, t.Output()
	if out, _ := cmd.Output(); cmd.ProcessState.ExitCode() != status || strings.Count(string(out), "\n") > 120 {
		t.Fatalf("%v exits %d, or prints too much:\n%s", args, cmd.ProcessState.ExitCode(), out)
	}
}

// workOutRuling follows docs/ruling.md in dir. All that it learns of the history comes from the commands and from the
// holders that those name. It returns how many commands it ran.
func workOutRuling(t *testing.T, dir string, scene Scene, cast history.Cast) (commands int) {
	run := func(status int, args ...string) {
		commands++
		runBriefly(t, dir, status, args...)
	}
	run(findings.FoundStatus, "audit", "--trust", scene.Trust, "--dir", "audit")
	run(0, "explain", "--dir", "audit", "leads:", "--questions", "questions.txt")
	incidenttest.Check(t, os.Mkdir(filepath.Join(dir, "answers"), 0o755))
	for answered := map[string]bool{}; ; {
		questions, err := os.ReadFile(filepath.Join(dir, "questions.txt"))
		incidenttest.Check(t, err)
		before := len(answered)
		for line := range strings.Lines(string(questions)) {
			if handle, answer := cast.Answer(strings.Fields(line)[0]); answer != nil {
				answered[handle] = true
				incidenttest.Check(t, os.WriteFile(filepath.Join(dir, "answers", handle), answer.Marshal(), 0o644))
			}
		}
		if len(answered) == before {
			return commands
		}
		rule := []string{"rule", "--dir", "audit", "--ruling", "ruling.json", "--questions", "questions.txt", "answers"}
		run(heldBackStatus, rule...)
		run(0, append(rule, confirmAnswers(t, dir)...)...)
	}
}

const heldBackStatus = 6

// confirmAnswers returns an --accept for each answer that the questions say only to confirm. One with any fault stays held back.
func confirmAnswers(t *testing.T, dir string) (flags []string) {
	questions, err := os.ReadFile(filepath.Join(dir, "questions.txt"))
	incidenttest.Check(t, err)
	for _, match := range regexp.MustCompile(`; confirm "(.*?)"`).FindAllStringSubmatch(string(questions), -1) {
		flags = append(flags, "--accept", match[1])
	}
	return flags
}

func TestThePlantedVerdictsAreReachedInFourCommandsByAskingTheMembers(t *testing.T) {
	for name, o := range map[string]history.Options{
		"22 stolen keys": {Changes: 190_000, Attack: history.StolenKeys, Seed: 3},
		"imported":       {Changes: 20_000, Attack: history.StolenKeys, Seed: 4, Records: 1000, Holders: 20},
		"honest trade":   {Changes: 20_000, Attack: "takeover", Seed: 5},
		"only forgeries": {Changes: 4000, Attack: "long-chains", Seed: 6},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			o.Witnesses = 7
			options, dir := generate(t, o), t.TempDir()
			expected, err := options.Dir.Expected()
			incidenttest.Check(t, err)
			cast, err := expected.Cast()
			incidenttest.Check(t, err)
			commands := 0
			incidenttest.Check(t, ByHand(t.Context(), options, func(scene Scene) error {
				commands = workOutRuling(t, dir, scene, cast)
				runBriefly(t, dir, 0, "explain", "--dir", "audit", "key:THIEF")
				return nil
			}))
			found, err := findings.Read(filepath.Join(dir, "audit"))
			incidenttest.Check(t, err)
			if grade := expected.Grade(found.Verdicts()); commands > 4 || grade.Missed+grade.Wronged > 0 {
				t.Errorf("after %d commands, the verdicts differ from the planted ones by %+v", commands, grade)
			}
			// The other attacks plant no ruling, so one on the intruder's key gives some forgeries another class.
			if o.Attack == history.StolenKeys && found.QuarantineRoot != expected.Verdicts.Root() {
				t.Error("the quarantine root is not the planted one")
			}
			if grade := expected.Grade(found.Verdicts()[1:]); grade.Missed != 1 {
				t.Errorf("one verdict too few is graded %+v", grade)
			}
		})
	}
}
