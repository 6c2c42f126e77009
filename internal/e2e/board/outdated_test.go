package board

import (
	"os"
	"strings"
	"testing"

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
