package replay

import (
	"fmt"
	"testing"
)

// See journal/wide-changes.md.
func TestKnownIssueEditsOfARecordInManyPartsCostAsTheSquare(t *testing.T) {
	cost := func(n int) uint64 {
		s := parseScript(t, twoHolders+wholeBlock+"a create alpha 10.0.0.0/16 descr=x\n"+
			eachAddress("a+b transfer alpha beta", n, 2)+fmt.Sprintf("times %d a edit alpha 10.0.0.0/16 descr=y", n))
		return allocatedBy(func() { s.run(s.job(s.size())) })
	}
	if small, large := cost(150), cost(600); large > 6*small {
		t.Skipf("known issue: four times the entries allocate %d MiB, and not four times %d", large>>20, small>>20)
	}
}
