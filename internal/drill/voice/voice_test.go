package voice

import (
	"strings"
	"testing"
)

func TestATrusteeSaysYesOnlyToTheWordsThatTheCommanderRead(t *testing.T) {
	call := NewCall()
	for _, line := range []string{"The words: a b", "  2.00s  Wait. The words: a b", "The words: c d"} {
		call.Commander(line)
	}
	call.AskFor(Fence)
	call.AskFor(Record)
	for _, c := range []struct {
		words, question string
		signs           bool
	}{{"a b", questions[0], true}, {"c d", questions[1], true}, {"a b", questions[1], false}, {"a x", questions[0], false}} {
		var typed strings.Builder
		person := Trustee{Call: call, Keyboard: &typed}
		if err := person.See(t.Context(), "Words:  "+c.words); err != nil || typed.Len() > 0 {
			t.Fatalf("before any question, it typed %q (%v)", &typed, err)
		}
		if err := person.See(t.Context(), c.question); (err == nil) != c.signs || (typed.String() == "yes\n") != c.signs {
			t.Errorf("%+v: it typed %q (%v)", c, &typed, err)
		}
	}
}
