package faults

import (
	"fmt"
	"slices"
)

// A kind is one way to fail.
type kind struct {
	name   string
	strike func(*run) (activeFault, error)
	// alone kinds start from a healthy cluster, and have their episode to themselves.
	alone bool
	// skips counts the times in this deal that it could not strike.
	skips int
}

// An activeFault is a fault in force.
type activeFault struct {
	detail string
	lift   func() error // may be nil
}

// A skipped fault cannot strike just now, or on this machine.
type skipped string

func (s skipped) Error() string { return string(s) }

const noVictim = skipped("no node is free for it")

var kinds = append([]kind{
	{name: "kill", strike: (*run).kill},
	{name: "pause", strike: (*run).pause},
	{name: "restart", strike: (*run).restart},
	{name: "restart-all", strike: (*run).restartAll, alone: true},
	{name: "two-down", strike: (*run).twoDown, alone: true},
	{name: "partition", strike: (*run).partition},
	{name: "one-way", strike: (*run).oneWay},
	{name: "cut-leader", strike: (*run).cutLeader},
	{name: "slow-links", strike: (*run).slowLinks},
	{name: "leader-dies", strike: (*run).leaderDies},
	{name: "leader-dies-each-step", strike: (*run).leaderDiesEachStep, alone: true},
	{name: "empty-disk", strike: damage(emptyDisk)},
	{name: "old-disk", strike: damage(oldDisk)},
	{name: "torn-write", strike: damage(tornWrite)},
	{name: "flipped-bit", strike: damage(flippedBit)},
	{name: "most-disks-lost", strike: (*run).mostDisksLost, alone: true},
	{name: "lost-round", strike: (*run).lostRound, alone: true},
	{name: "full-disk", strike: failingDisk(fillDisk)},
	{name: "failed-fsync", strike: failingDisk(failSyncs)},
	{name: "bad-witnesses", strike: (*run).badWitnesses},
	{name: "wrong-clocks", strike: (*run).wrongClocks},
	{name: "quorum-loss", strike: (*run).quorumLoss},
	{name: "long-quorum-loss", strike: (*run).longQuorumLoss, alone: true},
	{name: "mirror-loss", strike: (*run).mirrorLoss},
	{name: "hostile-replica", strike: (*run).hostileReplica},
	{name: "replace-replica", strike: (*run).replaceReplica, alone: true},
	{name: "rotate-log-key", strike: (*run).rotateLogKey, alone: true},
	{name: "change-witness", strike: (*run).changeWitness, alone: true},
	{name: "recovery", strike: (*run).recovery, alone: true},
	{name: "resets", strike: (*run).resets},
	{name: "resets-without-quorum", strike: (*run).resetsWithoutQuorum, alone: true},
	{name: "long-mirror-loss", strike: (*run).longMirrorLoss, alone: true},
	{name: "three-down", strike: (*run).threeDown, alone: true},
	{name: "distant-restart", strike: (*run).distantRestart, alone: true},
	{name: "slow-leader", strike: (*run).slowLeader, alone: true},
	{name: "broken-handover", strike: (*run).brokenHandover, alone: true},
	{name: "upkeep-among-liars", strike: (*run).upkeepAmongLiars, alone: true},
	{name: "recovery-on-workers", strike: (*run).recoveryOnWorkers, alone: true},
	{name: "recovery-mid-round", strike: (*run).recoveryMidRound, alone: true},
	{name: "recovery-unmirrored", strike: (*run).recoveryUnmirrored, alone: true},
	{name: "old-raft-logs", strike: (*run).oldRaftLogs, alone: true},
	{name: "narrow-links", strike: (*run).narrowLinks, alone: true},
	{name: "narrow-clients", strike: (*run).narrowClients, alone: true},
	{name: "slow-witnesses", strike: (*run).slowWitnesses, alone: true},
	{name: "slow-mirrors", strike: (*run).slowMirrors, alone: true},
	{name: "restart-among-slow-witnesses", strike: (*run).restartAmongSlowWitnesses, alone: true},
	{name: "leader-dies-escrowed", strike: (*run).leaderDiesEscrowed, alone: true},
	{name: "fence-in-vote", strike: (*run).fenceInVote, alone: true},
	{name: "fence-in-escrow", strike: (*run).fenceInEscrow, alone: true},
	{name: "fence-in-cosign", strike: (*run).fenceInCosign, alone: true},
	{name: "recovery-split-votes", strike: (*run).recoverySplitVotes, alone: true},
	{name: "upkeep-split-votes", strike: (*run).upkeepSplitVotes, alone: true},
	{name: "recovery-lying-mirror", strike: (*run).recoveryLyingMirror, alone: true},
	{name: "site-loss", strike: (*run).siteLoss, alone: true},
	{name: "late-request", strike: (*run).lateRequest, alone: true},
}, followerKinds...)

// Kinds lists the kinds of fault.
func Kinds() (names []string) {
	for _, k := range kinds {
		names = append(names, k.name)
	}
	return names
}

func chosen(names []string) (deck []kind, _ error) {
	if len(names) == 0 {
		return kinds, nil
	}
	for _, name := range names {
		i := slices.Index(Kinds(), name)
		if i < 0 {
			return nil, fmt.Errorf("there is no fault called %q: choose among %v", name, Kinds())
		}
		deck = append(deck, kinds[i])
	}
	return deck, nil
}
