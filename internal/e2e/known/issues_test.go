package known

import (
	"os/exec"
	"testing"
)

func TestKnownIssueUpdatesPassTwoSeconds(t *testing.T) {
	t.Parallel()
	expectToFail(t,
		"history-site-loss-passes-two-seconds",
	)
}

func TestKnownIssueACostHasNoBound(t *testing.T) {
	t.Parallel()
	expectToFail(t,
		"suspect-q72-audit-passes-its-memory-limit",
		"suspect-q102-sparse-allocations-are-refused",
	)
}

func TestKnownIssueAFullMajorityThatCopiesOnWriteKeepsErasedData(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("mkfs.btrfs"); err != nil { // Few test machines can mount one, so none is held to it.
		t.Skip("known issue, whose script needs btrfs:", err)
	}
	expectToFail(t,
		"wal-full-btrfs-keeps-erased-data",
	)
}
