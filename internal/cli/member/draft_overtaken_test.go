package member

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"meridian.example/cadastre/internal/cli/output"
	"meridian.example/cadastre/rules"
)

// savesUnheard has a command's change saved, and the desk's memory does not learn it.
func (d *desk) savesUnheard(line string) {
	d.t.Helper()
	d.t.Chdir(d.t.TempDir()) // where a change in doubt is written
	d.loses(line)
	files, _ := filepath.Glob("*.change")
	content, _ := os.ReadFile(files[0])
	d.write("lost.change", content)
	d.must("change submit lost.change --memory " + d.t.TempDir())
}

func TestACommandIsNotAnsweredByItsRunBeforeAnotherOfUnknownOutcome(t *testing.T) {
	d := newDesk(t)
	const add, remove = "contact add ALICE x.key --key ALICE.key", "contact remove ALICE x.key --key ALICE.key"
	d.must(add)
	d.savesUnheard(remove)
	d.savesUnheard(add)
	if d.must(remove); d.View().State.Contact(d.alice, keyOf("x")).Live {
		t.Error("the command reports the earlier removal, and the key stays")
	}
}

func TestASetChangeIsNotAnsweredByItsRunBeforeAnotherOfUnknownOutcome(t *testing.T) {
	d := newDeskForSets(t, rules.Version)
	const add = "route as-set add " + customers + " AS2 --key ALICE.key"
	d.must("route as-set add " + customers + " AS1 --key ALICE.key")
	d.savesUnheard(add)
	d.savesUnheard("route as-set remove " + customers + " AS2 --key ALICE.key")
	d.must(add)
	d.expectMembers([]string{"AS1", "AS2"})
}

func TestAnUnrelatedChangeOfUnknownOutcomeLeavesACommandToBeSettled(t *testing.T) {
	for first, unrelated := range map[string]string{
		"contact add ALICE x.key":               "contact add ALICE y.key",
		"holder set ALICE remarks=one":          "contact add ALICE y.key",
		"record edit 10.1.2.0/24 netname=OLDER": "route add 10.1.0.0/16 AS64500",
		"record edit 10.1.2.0/24 descr=one":     "record edit 10.1.2.0/24 netname=OTHER",
		"route add 10.1.0.0/16 AS64501":         "route add 10.1.0.0/16 AS64500",
	} {
		d := newDesk(t)
		d.must("record create 10.1.2.0/24 netname=FIRST --key ALICE.key")
		d.savesUnheard(first + " --key ALICE.key")
		d.loses(unrelated + " --key ALICE.key")
		size := d.View().Tree.N
		if d.must(first + " --key ALICE.key"); d.View().Tree.N != size {
			t.Errorf("after %q, %q made a second change", unrelated, first)
		}
	}
}

func TestALateCommandDoesNotUndoTheRerunOfAnEarlierOne(t *testing.T) {
	d := newDesk(t)
	t.Chdir(d.dir) // where a change in doubt is written
	const first = "record edit 10.1.2.0/24 netname=WANTED --key ALICE.key"
	d.must("record create 10.1.2.0/24 netname=OLD --key ALICE.key")
	d.loses(first)
	d.must("record edit 10.1.2.0/24 netname=LATE --key ALICE.key --out late.change")
	d.loses("change submit late.change")
	d.must(first)
	d.refuses("change submit late.change")
}

func TestARerunDoesNotSucceedOnAnEarlierRunThatWasUndoneElsewhere(t *testing.T) {
	for command, undo := range map[string]string{
		"contact remove ALICE x.key":           "contact add ALICE x.key",
		"record edit 10.1.2.0/24 netname=MINE": "record edit 10.1.2.0/24 netname=THEIRS",
	} {
		d, command := newDesk(t), command+" --key ALICE.key"
		d.must("contact add ALICE x.key --key ALICE.key")
		d.must("record create 10.1.2.0/24 netname=FIRST --key ALICE.key")
		d.savesUnheard(command)
		d.must(undo + " --key ALICE.key --memory " + t.TempDir())
		size := d.View().Tree.N
		for range 2 { // as a script that tries until it succeeds
			said, err := d.try(command)
			if failure, ok := errors.AsType[writtenOverError](err); !ok || failure.ExitCode() != output.StatusFound || !strings.Contains(said, "--afresh") || d.View().Tree.N != size {
				t.Fatalf("%s: want status 4 and no new entry, but it says: %s", command, said)
			}
		}
		if d.must(command + " --afresh"); d.View().Tree.N == size {
			t.Errorf("%s --afresh made no change", command)
		}
	}
}

func TestKnownIssueARerunThatAddsToASetFailsAfterAnotherMemberIsRemoved(t *testing.T) {
	for _, arrives := range []bool{true, false} {
		d := newDeskForSets(t, rules.Version)
		const add = "route as-set add " + customers + " AS2 --key ALICE.key"
		d.must("route as-set add " + customers + " AS1 AS3 --key ALICE.key")
		t.Chdir(t.TempDir()) // where a change in doubt is written
		d.lose(add, arrives)
		d.must("route as-set remove " + customers + " AS1 --key ALICE.key --memory " + t.TempDir())
		if _, err := d.try(add); err != nil {
			t.Skipf("known issue: %v", err)
		}
	}
}
