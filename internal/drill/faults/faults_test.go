package faults_test

import (
	"slices"
	"testing"

	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/internal/drill/cluster/clustertest"
	"meridian.example/cadastre/internal/drill/faults"
	"meridian.example/cadastre/internal/drill/promises"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/trust"
)

var binary string

func TestMain(m *testing.M) { clustertest.Main(m, &binary) }

func small(t *testing.T) cluster.Options {
	return cluster.Options{Dir: t.TempDir(), Witnesses: 8, Binary: binary}
}

// drill deals each kind once. The tests of package promises deal long-quorum-loss and recovery.
func drill(t *testing.T, c cluster.Options, seed uint64, kinds ...string) *promises.Report {
	t.Helper()
	var missed []string
	report, err := faults.Run(t.Context(), faults.Options{
		Cluster: c, Seed: seed, Rate: 40, Kinds: kinds, Narration: t.Output(),
		Missed: func(what string) { missed = append(missed, what) },
	})
	if err != nil {
		t.Fatal(err)
	}
	if report.Describe(t.Output()); report.Violations > 0 {
		t.Fatal("a promise was broken")
	}
	if missed != nil {
		testenv.Lacks(t, "some faults could not strike: %q", missed)
	}
	for _, kind := range kinds {
		if report.FaultsByKind[kind] == 0 {
			t.Errorf("%s never struck", kind)
		}
	}
	return report
}

func TestCrashesLoseNothing(t *testing.T) {
	besideOthers(t)
	drill(t, small(t), 1, "kill", "pause", "restart", "restart-all", "two-down", "mirror-loss", "quorum-loss")
}

func TestASiteThatIsLostAndReturnsLosesNothing(t *testing.T) {
	besideOthers(t)
	drill(t, small(t), 40, "site-loss")
}

func TestPartitionsNeverForkTheLog(t *testing.T) {
	besideOthers(t)
	drill(t, small(t), 2, "partition", "one-way", "cut-leader", "slow-links")
}

func TestBrokenConnectionsLogNothingThatWasRefused(t *testing.T) {
	besideOthers(t)
	drill(t, small(t), 9, "resets", "resets-without-quorum")
}

func TestReadsGoOnWithoutMirrorsOrAMajority(t *testing.T) {
	besideOthers(t)
	drill(t, small(t), 10, "long-mirror-loss", "three-down")
}

func TestDistantReplicasResumeWritesAfterARestart(t *testing.T) {
	besideOthers(t)
	drill(t, small(t), 11, "distant-restart")
}

// It judges latency, so it does not share the processors with the other drills.
func TestLimpingLeaderHandsOver(t *testing.T) {
	drill(t, small(t), 12, "slow-leader")
}

func TestLeaderDyingMidRoundLeavesOneBranch(t *testing.T) {
	besideOthers(t)
	if report := drill(t, small(t), 3, "leader-dies-each-step"); report.FaultsByKind["leader-dies"] != 11 {
		t.Errorf("a leader died at %d of the 11 steps", report.FaultsByKind["leader-dies"])
	}
}

func TestDamagedDisksAreRepaired(t *testing.T) {
	besideOthers(t)
	drill(t, small(t), 4, "empty-disk", "old-disk", "torn-write", "flipped-bit", "most-disks-lost", "lost-round")
}

func TestReplicasWithLongOldLogsRejoin(t *testing.T) {
	besideOthers(t)
	drill(t, small(t), 17, "old-raft-logs")
}

func TestLateRequestUndoesNoHold(t *testing.T) {
	besideOthers(t)
	drill(t, small(t), 41, "late-request")
}

func TestFailingDisksAcknowledgeNothing(t *testing.T) {
	besideOthers(t)
	drill(t, small(t), 5, "full-disk", "failed-fsync")
}

func TestLiesAreRejected(t *testing.T) {
	besideOthers(t)
	if report := drill(t, small(t), 6, "bad-witnesses", "hostile-replica"); report.Lies == 0 {
		t.Error("no client met the hostile replicas")
	}
}

func TestWrongClocksDoNotDateAnAnswer(t *testing.T) {
	besideOthers(t)
	drill(t, small(t), 8, "wrong-clocks")
}

func TestABrokenHandoverLosesNothing(t *testing.T) {
	besideOthers(t)
	drill(t, small(t), 13, "broken-handover")
}

func TestLiarsMoveNoNewEpochsHead(t *testing.T) {
	besideOthers(t)
	if report := drill(t, small(t), 14, "upkeep-among-liars", "recovery-on-workers"); report.Quarantined == 0 {
		t.Error("the recovery set nothing aside")
	}
}

func TestAnOpenRoundAmongLiarsNeedsNoRuling(t *testing.T) {
	besideOthers(t)
	drill(t, small(t), 16, "recovery-mid-round")
}

// No earlier release is at hand here, so only the rules are old: the oldest that take writes.
func TestRollingRestartAndNewRulesLoseNothing(t *testing.T) {
	besideOthers(t)
	c := small(t)
	c.Rules = trust.OldestWritableRules
	report, err := faults.Run(t.Context(), faults.Options{Cluster: c, Seed: 15, Rate: 40, UpgradeFrom: binary, Narration: t.Output()})
	if err != nil {
		t.Fatal(err)
	}
	if report.Describe(t.Output()); report.Violations > 0 || report.FaultsByKind["new-rules"] != 1 {
		t.Fatal("a promise was broken, or the rules stayed")
	}
}

func TestUpkeepUnderLoadLeavesTheClusterRunning(t *testing.T) {
	besideOthers(t)
	o := small(t)
	before, err := cluster.Up(t.Context(), o)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if c, err := cluster.Load(o); err != nil || c.Down() != nil {
			t.Error("the cluster could not be stopped")
		}
	})
	drill(t, o, 7, "replace-replica", "rotate-log-key", "change-witness")
	after, err := cluster.Load(o)
	if err != nil {
		t.Fatal(err)
	}
	if !slices.Equal(before.ReplicaURLs(), after.ReplicaURLs()) || slices.ContainsFunc(after.Nodes(), func(n *cluster.Node) bool { return !after.Running(n) }) {
		t.Error("a node is down, or has moved")
	}
}
