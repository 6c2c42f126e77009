package incidents

import (
	"strings"
	"testing"

	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/settle"
)

func TestBranchesThatEveryMirrorExcludesNeedNoCut(t *testing.T) {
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

func TestACutThatKeepsARoundIsRefusedOnceMoreAnswersExcludeIt(t *testing.T) {
	s := breakIn(t)
	dir, round := s.Branch(1, 0)
	s.Branch(0, 1)
	s.Check(s.Stop(s.Witnesses[5], s.Witnesses[6], s.Mirrors[0]))
	sources := words("--source", dir, "--skip-mirror", s.Mirrors[0].Name)
	s.Refused(findings.Scattered, nil, sources...)

	s.Check(s.Start(s.Context(), s.Witnesses[5:]...))
	s.Check(s.Wait(s.Context(), s.Witnesses[5:]...))
	s.Refused(findings.BadCut, words("not needed"), append(sources, "--cut-at", settle.CutName(round.Tree))...)
	if r := s.Recover(0, sources...); r.Head != s.saved {
		t.Fatalf("with no cut the head is %v, want %v", r.Head, s.saved)
	}
}
