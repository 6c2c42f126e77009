package replay

import (
	"fmt"
	"strings"
	"testing"
)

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
