package incidents

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"meridian.example/cadastre/internal/audit"
)

func TestBranchesThatEveryMirrorExcludesNeedNoRuling(t *testing.T) {
	s := breakIn(t)
	left, _ := s.Branch(2, 0, 1, 2, 3)
	right, _ := s.Branch(80, 4, 5, 6)
	if r := s.Recover(0, "--source", left, "--source", right); r.Head != s.saved {
		t.Fatalf("the head is %v, want %v", r.Head, s.saved)
	}
	if v := s.Verify(0, "--log", s.Seed()); v.GivesUp || strings.Contains(strings.Join(v.NotProven, "\n"), "branch") {
		t.Fatalf("the certificate says that something saved may be lost: %+v", v)
	}
	s.Serve()
}

func TestARulingThatKeepsARoundIsRefusedOnceMoreAnswersExcludeIt(t *testing.T) {
	s := breakIn(t)
	dir, round := s.Branch(1, 0)
	s.Branch(0, 1)
	s.Check(s.Stop(s.Witnesses[5], s.Witnesses[6], s.Mirrors[0]))
	sources := words("--source", dir, "--skip-mirror", s.Mirrors[0].Name)
	choices := s.Refused(audit.Scattered, nil, sources...).Choices
	if len(choices) != 2 || choices[1].Head != round.Tree {
		t.Fatalf("the choices are %+v", choices)
	}
	ruling := s.Ruling(fmt.Sprintf(`{"give_up": %s}`, must(json.Marshal(choices[1].GiveUp))))

	s.Check(s.Start(s.Context(), s.Witnesses[5:]...))
	s.Check(s.Wait(s.Context(), s.Witnesses[5:]...))
	s.Refused(audit.UnmatchedRuling, words(fmt.Sprintf("keeps at least %d entries", round.Size)), append(sources, "--ruling", ruling)...)
	if r := s.Recover(0, sources...); r.Head != s.saved {
		t.Fatalf("with no ruling the head is %v, want %v", r.Head, s.saved)
	}
}
