package faults_test

import (
	"testing"

	"meridian.example/cadastre/internal/testenv"
)

func TestLeaderDyingAfterTheEscrowLeavesOneBranch(t *testing.T) {
	testenv.Slow(t)
	besideOthers(t)
	if report := drill(t, small(t), 21, "leader-dies-escrowed"); report.FaultsByKind["leader-dies"] != 3 {
		t.Errorf("a leader died at %d of the 3 steps", report.FaultsByKind["leader-dies"])
	}
}

func TestAFenceInsideAnyStepNeedsNoCut(t *testing.T) {
	testenv.Slow(t)
	besideOthers(t)
	drill(t, small(t), 22, "fence-in-vote", "fence-in-escrow", "fence-in-cosign")
}

func TestSplitVotesNeedNoCut(t *testing.T) {
	testenv.Slow(t)
	besideOthers(t)
	drill(t, small(t), 23, "recovery-split-votes", "upkeep-split-votes")
}

func TestAMirrorThatDeniesWhatItSignedLosesNothing(t *testing.T) {
	testenv.Slow(t)
	besideOthers(t)
	drill(t, small(t), 24, "recovery-lying-mirror")
}
