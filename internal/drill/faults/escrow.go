package faults

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/internal/drill/intruder"
	"meridian.example/cadastre/trust"
)

// leaderDiesEscrowed is leaderDiesEachStep for the points between an escrowed note and a saved one.
func (r *run) leaderDiesEscrowed() (activeFault, error) {
	return r.killLeaderAtEach([]step{
		{"escrowed, and shown to no witness", cosigning, all, 0, all},
		{"escrowed, and cosigned by one witness", cosigning, 0, 1, 0},
		{"escrowed, and cosigned by one witness too few", cosigning, all, r.cluster.Quorum - 1, all},
	})
}

func (r *run) fenceInVote() (activeFault, error) {
	return r.fenceAt(step{"one vote short", asking, all, r.cluster.Quorum - 1, all})
}

func (r *run) fenceInEscrow() (activeFault, error) {
	return r.fenceAt(step{"with every vote, at one mirror", asking, all, all, 1})
}

func (r *run) fenceInCosign() (activeFault, error) {
	reached := 1 + r.random.IntN(max(1, r.cluster.Quorum-1))
	return r.fenceAt(step{fmt.Sprintf("escrowed, and cosigned by %d witnesses", reached), cosigning, all, reached, all})
}

// fenceAt runs recover once, among liars with the log key, while no replica can take a round past a step.
func (r *run) fenceAt(s step) (activeFault, error) {
	return r.recoverAmongLiars(func(args []string) (began int64, detail string, _ error) {
		stall, disarm := r.arm(s, nil)
		defer disarm()
		select {
		case <-stall.sprung:
		case <-time.After(time.Minute):
			return 0, "", errors.New("no round began in a minute")
		}
		r.sleep(200 * time.Millisecond) // for what is let through to take effect
		return r.recorder.Now(), "a round " + s.name, r.must(args...)
	})
}

// recoverAmongLiars is intrudeAndRecover while the suspect witnesses tell a false history, with the log key.
func (r *run) recoverAmongLiars(attempt func(args []string) (began int64, detail string, err error)) (activeFault, error) {
	return r.intrudeAndRecover(func(_ string, args []string) (int64, activeFault, error) {
		stolen, err := cluster.ReadKeys(r.cluster.Keys.Log)
		if err != nil {
			return 0, activeFault{}, err
		}
		lies, err := r.falseHistories(stolen[0])
		if err != nil {
			return 0, activeFault{}, err
		}
		began, detail, err := attempt(args)
		if err != nil {
			return 0, activeFault{}, errors.Join(err, lies.lift())
		}
		return began, activeFault{detail + "; " + lies.detail, lies.lift}, nil
	})
}

// recoveryLyingMirror has rounds saved by the suspect mirror and the fewest honest ones. The suspect then goes back
// to an old disk, which denies them, and the replicas die and give the recovery nothing, not even the last note.
func (r *run) recoveryLyingMirror() (activeFault, error) {
	c := r.cluster
	lying := without(r.suspects, c.Witnesses)
	if len(lying) == 0 {
		return activeFault{}, noVictim
	}
	return r.recoverAmongLiars(func(args []string) (began int64, detail string, _ error) {
		starved := r.some(without(c.Mirrors, lying), len(c.Mirrors)-len(lying)-1)
		reconnect := r.sever(starved, c.Nodes())
		r.load.Calm(r.ctx)
		r.sleep(r.upTo(time.Second))
		err := errors.Join(r.crash(c.Replicas...), r.crash(lying...))
		for _, n := range lying {
			_, failure := oldDisk(r.random, n.Dir, r.oldDisk(n))
			err = errors.Join(err, failure)
		}
		began = r.recorder.Now()
		if err = errors.Join(err, r.starter(lying...)()); err == nil {
			err = r.must(withoutSources(args)...)
		}
		return began, fmt.Sprintf("%s denies the rounds that %s missed", names(lying), names(starved)), errors.Join(err, reconnect())
	})
}

func withoutSources(args []string) []string {
	args = slices.Clone(args)
	for i := slices.Index(args, "--source"); i >= 0; i = slices.Index(args, "--source") {
		args = slices.Delete(args, i, i+2)
	}
	return args
}

func (r *run) recoverySplitVotes() (activeFault, error) {
	return r.recoverAmongLiars(func(args []string) (began int64, detail string, err error) {
		if detail, err = r.splitVotes(); err != nil {
			return 0, "", err
		}
		return r.recorder.Now(), detail, r.must(args...)
	})
}

// upkeepSplitVotes shows that split votes, which stop writes, need no recovery.
func (r *run) upkeepSplitVotes() (activeFault, error) {
	if err := errors.Join(r.bringBack(), r.heal()); err != nil {
		return activeFault{}, err
	}
	detail, err := r.splitVotes()
	if err == nil {
		_, err = r.rotateLogKey()
	}
	return activeFault{detail, r.heal}, err
}

// floodRounds is more than a witness's status lists.
const floodRounds = 20

// splitVotes uses the stolen log key to lead each half of the witnesses through
// a flood of rounds of its own, whose entries nobody keeps.
func (r *run) splitVotes() (detail string, err error) {
	c := r.cluster
	chain, _, err := r.lookAround()
	if err != nil {
		return "", err
	}
	// Frozen replicas add no round, so the longest of their logs extends every vote.
	defer func() { err = errors.Join(err, c.Resume(c.Replicas...)) }()
	if err := c.Pause(c.Replicas...); err != nil {
		return "", err
	}
	r.sleep(roundsEnd)
	disk, err := intruder.Longest(r.ctx, r.replicaDisks())
	if err != nil {
		return "", err
	}
	witnesses := chain.Current().Config.Witnesses.Members
	var led []int
	for half := range slices.Chunk(witnesses, (len(witnesses)+1)/2) {
		n, err := r.leadAstray(disk, chain, half)
		if err != nil {
			return "", fmt.Errorf("the intruder failed: %w", err)
		}
		led = append(led, n)
	}
	return fmt.Sprintf("%v witnesses voted for each of two floods", led), nil
}

// leadAstray returns how many of the witnesses voted for the end of a new branch.
func (r *run) leadAstray(disk string, chain *trust.Chain, witnesses []trust.Cosigner) (voted int, err error) {
	keys, err := cluster.ReadKeys(r.cluster.Keys.Log)
	dir := filepath.Join(r.scratch, "phantom")
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	if err := errors.Join(err, os.CopyFS(dir, os.DirFS(disk))); err != nil {
		return 0, err
	}
	in, err := intruder.Break(dir, chain, keys[0])
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, in.Close()) }()
	for range floodRounds {
		if err := in.Raw(fmt.Appendf(nil, "junk %d", r.random.Uint64())); err != nil {
			return 0, err
		}
		signed, err := in.Seal()
		if err != nil {
			return 0, err
		}
		voted = in.Canvass(r.ctx, signed, witnesses)
	}
	if voted == 0 {
		return 0, errors.New("no witness voted")
	}
	return voted, nil
}
