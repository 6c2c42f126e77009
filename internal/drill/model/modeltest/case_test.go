package modeltest

import (
	"testing"
	"unicode"

	"meridian.example/cadastre/rules"
)

// State roots and bases depend on letter case. The product and the model both take that from Go, so no comparison would show a change.
func TestLetterCaseIsStillThatOfUnicode15(t *testing.T) {
	if unicode.Version != "15.0.0" {
		t.Fatalf("this Go has Unicode %s, which may give old logs other state roots and bases: keep the case tables of 15.0.0 for handles and facts", unicode.Version)
	}
	for r := range rune(unicode.MaxRune + 1) {
		if got, want := rules.FoldHandle(string(r)), string(unicode.ToUpper(r)); got != want {
			t.Fatalf("the handle %+q is compared as %+q, want %+q", r, got, want)
		}
	}
}
