package entry

import (
	"strings"
	"testing"
)

// A registrar who approves it must not have to notice that some words are missing.
func TestAnEnrolmentThatNoOrderCanReachSaysSo(t *testing.T) {
	for lastResort, want := range map[bool]string{true: "the trustees are its last resort", false: "no order of the trustees can act for it"} {
		if got := (&Enrol{LastResort: lastResort}).String(); !strings.HasSuffix(got, want) {
			t.Errorf("an enrolment says %q, want %q at its end", got, want)
		}
	}
}
