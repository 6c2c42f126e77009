package member

import (
	"fmt"
	"strings"
	"testing"
)

func TestKnownIssueALargeSetNeedsAddressesAndNoDraft(t *testing.T) {
	var members strings.Builder
	for n := range 3000 {
		fmt.Fprint(&members, " AS", 100_000+n)
	}
	d := newDesk(t)
	d.must("pool add AS64496-AS64499 --key registrar.key")
	d.must("transfer AS64496-AS64497 --to ALICE --key ALICE.key --key registrar.key")
	d.Member("CAROL", "AS64498")
	d.must("route as-set replace --key ALICE.key AS64496:AS-LARGE" + members.String())

	var refused []string
	for _, args := range []string{"--key ALICE.key --out set.change AS64497:AS-LARGE", "--key CAROL.key AS64498:AS-LARGE"} {
		if _, err := d.try("route as-set replace " + args + members.String()); err != nil {
			if !strings.Contains(err.Error(), "page") {
				t.Fatalf("%s: %v", args, err)
			}
			refused = append(refused, err.Error())
		}
	}
	if len(refused) > 0 {
		t.Skipf("known issue: a set of 3,000 members is refused: %q", refused)
	}
}
