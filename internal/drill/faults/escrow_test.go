package faults_test

import (
	"testing"

	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/internal/drill/faults"
	"meridian.example/cadastre/internal/testenv"
)

func oldKind(t *testing.T) cluster.Options {
	o := small(t)
	o.OldKind = true
	return o
}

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

func TestTheOldKindOfEpochSurvivesDeadLeadersAndDamagedDisks(t *testing.T) {
	testenv.Slow(t)
	besideOthers(t)
	drill(t, oldKind(t), 4, "leader-dies-each-step", "old-disk", "most-disks-lost", "lost-round", "bad-witnesses")
}

// A recovery's own epoch escrows, so each fault needs a registry of its own.
func TestAnOpenRoundOfTheOldKindLosesNothing(t *testing.T) {
	testenv.Slow(t)
	for _, kind := range []string{"recovery-mid-round", "recovery-unmirrored"} {
		t.Run(kind, func(t *testing.T) {
			besideOthers(t)
			drill(t, oldKind(t), 16, kind)
		})
	}
}

// No earlier release is at hand here, so only the epoch is old.
func TestOneUpkeepUnderLoadTakesTheNewKind(t *testing.T) {
	testenv.Slow(t)
	besideOthers(t)
	report, err := faults.Run(t.Context(), faults.Options{Cluster: oldKind(t), Seed: 25, Rate: 40, UpgradeFrom: binary, Narration: t.Output()})
	if err != nil {
		t.Fatal(err)
	}
	if report.Describe(t.Output()); report.Violations > 0 || report.FaultsByKind["new-kind"] != 1 {
		t.Fatal("a promise was broken, or the epoch stayed of the old kind")
	}
}
