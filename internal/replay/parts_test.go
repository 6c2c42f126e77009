package replay

import (
	"fmt"
	"strings"
	"testing"

	"meridian.example/cadastre/rules"
)

// splitting is a log in which sales and then edits cut a record of 8 KB. Neither the sales nor the
// edits alone take it past its limit. Each edit that does is followed by verdict.
func splitting(t *testing.T, verdict string) (*script, map[string]string) {
	var text strings.Builder
	want := map[string]string{}
	line := func(format string, args ...any) { fmt.Fprintf(&text, format+"\n", args...) }
	line("registrar add 10/8\na+registrar enrol alpha a\nb+registrar enrol beta b\nregistrar+a transfer pool alpha 10.1/16")
	line("a create alpha 10.1/16 descr=%s", strings.Repeat("x", 8000))
	for i := range 11 {
		line("a+b+registrar transfer alpha beta 10.1.%d/24", 100+2*i)
	}
	line("a edit alpha 10.1/16@10.1.0.1/32 note=x\na edit alpha 10.1/16@10.1.0.3/32 note=x # it now has 16 copies of the fields")
	for i, change := range []string{"edit alpha 10.1/16@10.1.0.5/32 note=x", "delete alpha 10.1/16@10.1.0.7/32", "edit alpha 10.1/16@10.1.0.9/32 note=x"} {
		label := fmt.Sprint("cut", i)
		line("%s: a %s %s", label, change, verdict)
		want[label] = "too-many-parts"
	}
	line("t1+t2 edit alpha 10.1/16@10.1.0.99/32 note=x # an order")
	line("a delete alpha 10.1/16@10.1.0.0/24\na delete alpha 10.1/16@10.1.101.0/24")
	return parseScript(t, text.String()), want
}

func TestEveryReplayFindsChangesThatSplitARecordPastItsLimit(t *testing.T) {
	s, want := splitting(t, "")
	s.checkEveryWay(rules.Ruling{}, want)

	s, want = splitting(t, "=> voided voided")
	for label := range want {
		want[label] += " voided"
	}
	s.checkEveryWay(rules.Ruling{VoidIrregular: &rules.Stretch{End: s.size()}}, want)
}

func TestWhatAnEarlierReleaseAdmittedSplitsNoRecordTooFar(t *testing.T) {
	s, _ := splitting(t, "")
	s.epochs[0].Version = 3
	s.checkEveryWay(rules.Ruling{VoidIrregular: &rules.Stretch{End: s.size()}}, map[string]string{})
}
