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

// Every registry that release 0.7.0 founded runs the old round until its next upkeep. The seeds are those of the tests in the new kind.
func TestTheOldKindOfEpochSurvivesTheOtherFaultsOfARound(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	for seed, kinds := range map[uint64][]string{
		1:  {"kill", "pause", "restart", "restart-all", "two-down", "mirror-loss", "quorum-loss"},
		2:  {"partition", "one-way", "cut-leader", "slow-links"},
		5:  {"full-disk", "failed-fsync"},
		8:  {"wrong-clocks"},
		9:  {"resets", "resets-without-quorum"},
		14: {"upkeep-among-liars"},
	} {
		t.Run(kinds[0], func(t *testing.T) {
			besideOthers(t)
			drill(t, oldKind(t), seed, kinds...)
		})
	}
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
