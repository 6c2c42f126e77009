package faults_test

import "testing"

func TestARecoveryLeavesOutARoundThatNoQuorumAndNoMirrorSaw(t *testing.T) {
	t.Parallel()
	drill(t, small(t), 16, "recovery-unmirrored")
}
