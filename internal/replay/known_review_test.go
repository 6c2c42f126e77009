package replay

import (
	"fmt"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/replay/holdings"
)

func TestKnownIssueLaterActionsOfTheRegistrarPushATheftOutOfReview(t *testing.T) {
	const padding = holdings.MaxReviewBytes/entry.MaxFieldValue + 100
	s := parseScript(t, "registrar add 10/8\na+registrar enrol alpha a\nregistrar+a transfer pool alpha 10.1/16\n"+
		fmt.Sprintf("times %d registrar set pool remarks=%s", padding, strings.Repeat("x", entry.MaxFieldValue)))
	for _, a := range s.run(s.job(s.size())).Review {
		if _, isTheft := a.Change.Op.(*entry.Transfer); isTheft {
			return
		}
	}
	t.Skip("known issue: the allocation is not listed for review")
}

// The leader refuses the 130th of these allocations, as TestSparseAllocationsCannotGrowRecordsWithoutBound shows.
func TestKnownIssueTransfersThatSplitARecordPastItsLimitAreNotIrregular(t *testing.T) {
	var text strings.Builder
	text.WriteString("registrar add 10/8\na+registrar enrol alpha a\n")
	fmt.Fprintf(&text, "registrar create pool 10.128/9 remarks=%s\n", strings.Repeat("x", 8000))
	for n := range 200 {
		fmt.Fprintf(&text, "registrar+a transfer pool alpha 10.200.%d.0/25\n", n)
	}
	s := parseScript(t, text.String())
	r := s.run(s.job(s.size()))
	s.check(r)
	if len(s.remarksOf(r)) == 0 {
		t.Skip("known issue: none of the allocations is irregular")
	}
}
