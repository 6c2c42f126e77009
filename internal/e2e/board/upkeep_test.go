package board

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"testing"

	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/internal/incident/board"
	"meridian.example/cadastre/sig"
)

// newWitness starts one, and gives the commander a roster in which it replaces another.
func (p party) newWitness(name, replaced string) {
	key, file, address := sig.GenerateKey(), p.path(name+".key"), site.Must(cluster.FreePorts(1))[0]
	p.Check(sig.WriteKeyFile(file, key))
	p.party(file).start("witness", "--trust", "trust", "--key", "mine.key", "--dir", "data", "--listen", address)
	for status := 0; status == 0; status, _ = site.Post("http://"+address+"/add-checkpoint", nil) {
		p.pause()
	}
	roster := regexp.MustCompile(`(?m)^witness `+replaced+` .*`).ReplaceAllString(p.run(0, "trust", "roster", "trust"), fmt.Sprintf("witness %s %s http://%s", name, key.Public(), address))
	p.Check(os.WriteFile(p.path("roster"), []byte(roster), 0o600))
}

func (p party) upkeepArgs(dir string, more ...string) []string {
	return p.UpkeepArgs(dir, append(more, "--trust", "trust", "--key", "mine.key")...)
}

func TestTrusteesSeeAWitnessReplacedBeforeTheyStopWrites(t *testing.T) {
	s := newScene(t)
	commander, onlooker := s.operator(), s.trustee(0)
	attending := []*program{s.trustee(0).attend(), s.trustee(1).attend(), s.trustee(2).attend()}

	// One trustee signs for a first proposal. That signature must not count for the next.
	commander.newWitness("mistake", "witness-1")
	args := commander.upkeepArgs("change", "--roster", "roster")
	first := commander.start(args...)
	words := first.words()
	first.exits(3)
	attending[0].signs(fenceQuestion, words)
	for _, a := range attending[1:] {
		a.asks(fenceQuestion, words)
	}
	for len(onlooker.status().Signed()) == 0 {
		s.pause()
	}
	s.Expect(commander.run(3, args...), "trustee-1 +ready, signed the fence", "has 1 of the 3 signatures")

	commander.newWitness("successor", "witness-4")
	upkeep := commander.start(append(args, "--wait")...)
	words = upkeep.words()
	for _, a := range attending[1:] { // whose question was on the screen
		a.await(whichQuestion)
		a.say(words)
	}
	for onlooker.status().Words != words || onlooker.status().LacksReady() > 0 {
		s.pause()
	}
	got := onlooker.status() // with the key of one who attends
	if got.Stage != board.Proposed || got.Words != words || len(got.Ready()) != 3 || got.Signed() != nil {
		t.Errorf("before the fence: %+v", got)
	}
	s.Enrol(s.Client(), "BEFORE")
	for _, a := range attending {
		s.Expect(a.signs(fenceQuestion, words), `- Witness: .*witness-4`, `\+ Witness: .*successor`, "!mistake")
	}

	words = upkeep.words()
	for commander.status().Stage != board.Drafted {
		s.pause()
	}
	if got := commander.status(); got.Words != words || got.Signed() != nil {
		t.Errorf("before the record: %+v", got)
	}
	for _, a := range attending {
		a.signs(recordQuestion, words)
	}
	s.Expect(upkeep.exits(0), "Epoch 2 is open", "!SOMEONE ELSE")
	for _, a := range attending {
		a.exits(0)
	}
	s.Enrol(s.Client(), "AFTER")
	if got := onlooker.status(); got.Stage != board.Complete || got.Epoch != 2 || !slices.Equal(got.Signed(), []string{"trustee-1", "trustee-2", "trustee-3"}) {
		t.Errorf("afterwards: %+v", got)
	}
}

func TestAWaitingUpkeepEndsOnceAnotherHasClosedItsEpoch(t *testing.T) {
	s := newScene(t)
	commander := s.operator()
	waiting := commander.start(commander.upkeepArgs("change", "--newest-record", "--wait")...)
	waiting.words()
	if output, status := s.Upkeep("--newest-record"); status != 0 {
		t.Fatal(output)
	}
	s.Expect(waiting.exits(1), "has closed epoch 1 meanwhile")
}
