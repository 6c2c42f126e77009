package faults_test

import "testing"

func TestARecoveryLeavesOutARoundThatNoQuorumAndNoMirrorSaw(t *testing.T) {
	besideOthers(t)
	drill(t, small(t), 16, "recovery-unmirrored")
}
