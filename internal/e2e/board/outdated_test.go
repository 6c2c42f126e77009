package board

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/internal/incident/board"
)

func TestARefusedRerunWithdrawsTheOldRecord(t *testing.T) {
	s := newScene(t).theft(func() {})
	commander := s.operator()
	all := []*program{s.trustee(0).attend(), s.trustee(1).attend(), s.trustee(2).attend()}
	args := recoverArgs("--wait", "--ruling", s.ruling)
	recovering := commander.start(args...)
	words := recovering.words()
	for _, r := range all {
		r.asks(fenceQuestion, words)
	}
	for _, r := range all {
		r.say("yes")
	}
	words = recovering.words()
	for _, r := range all {
		r.asks(recordQuestion, words)
	}
	recovering.interrupt()
	<-recovering.ended
	s.Check(os.Rename(s.Ruling("{}"), s.ruling))
	out := commander.run(1, args...)
	s.Expect(out, "--take-back")
	if isAsked := s.trustee(4).status().Stage == board.Drafted; isAsked || !strings.Contains(out, "must not sign") {
		t.Fatalf("the record with the earlier ruling is still in the mailbox (%t), or the commander is not told to stop the trustees", isAsked)
	}
}

// amend puts a ruling in place of the theft's, with one more decision.
func (s theft) amend(void uint64) {
	more := fmt.Sprintf(`{"void": [{"index": %d}],`, void)
	s.Check(os.Rename(s.Ruling(strings.Replace(string(site.Must(os.ReadFile(s.ruling))), "{", more, 1)), s.ruling))
}

func TestAnEditWithdrawsTheQuestionThoughNoOtherCanBeDrafted(t *testing.T) {
	for name, c := range map[string]struct {
		question   string
		lacksNodes bool
	}{
		"the fence, while mirrors are away":  {fenceQuestion, true},
		"the record, while mirrors are away": {recordQuestion, true},
		"the record, once a source is gone":  {recordQuestion, false},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t).theft(func() {})
			later, source := s.sell("100.64.2.0/24"), filepath.Join(s.TempDir(), "copy")
			s.Enrol(s.Client(), "LAST")
			s.Check(os.Symlink(s.Mirrors[0].Dir, source))
			all := []*program{s.trustee(0).attend(), s.trustee(1).attend(), s.trustee(2).attend()}
			recovering := s.operator().start(recoverArgs("--wait", "--ruling", s.ruling, "--source", source)...)
			words := recovering.words()
			for _, r := range all {
				r.asks(fenceQuestion, words)
			}
			if c.question == recordQuestion {
				for _, r := range all {
					r.say("yes")
				}
				all[0].asks(recordQuestion, recovering.words())
			}
			if c.lacksNodes {
				s.Check(s.Kill(s.Mirrors[1:]...))
				s.amend(later)
				recovering.await("tries again by itself")
			} else {
				s.Check(os.Remove(source))
				s.amend(later)
				s.Expect(recovering.exits(1), "must not sign")
			}
			all[0].await("WITHDRAWN")
			if c.lacksNodes {
				s.Check(s.Start(t.Context(), s.Mirrors[1:]...))
				if recovering.words() == words {
					t.Error("once the mirrors are back, it posts the same words")
				}
			}
		})
	}
}
