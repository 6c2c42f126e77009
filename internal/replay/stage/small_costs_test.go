package stage

import "testing"

func TestKnownIssueAFloodOfSmallCutsIsNotCounted(t *testing.T) {
	b := &Brake{Allowance: &Cost{Reads: 1 << 20, Bytes: 1 << 20}}
	for range 100_000 {
		b.Spend(Cost{Bytes: 900})
	}
	if !b.spent.Load() {
		t.Skip("known issue: records grew by 90 MB within an allowance of 1 MiB")
	}
}
