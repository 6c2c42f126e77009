package faults

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/internal/drill/promises"
)

var (
	// witnessLags is past the 5 s that a call to a witness usually gets.
	witnessLags = []time.Duration{6 * time.Second}
	// mirrorLags are for each of a round's two calls. They differ, as a slow disk does with what it must write.
	mirrorLags = []time.Duration{700 * time.Millisecond, 1750 * time.Millisecond}
)

// A leader takes one slow round for an outage, and learns a pace from two. The sales after those are judged.
const salesToLearn, salesJudged = 2, 2

// slowWitnesses leaves no quorum without a slow witness.
func (r *run) slowWitnesses() (activeFault, error) {
	c := r.cluster
	return r.withLag(r.some(c.Witnesses, len(c.Witnesses)-c.Quorum+1), witnessLags, func() (string, error) {
		return r.sellInTurn(len(witnessLags))
	})
}

// slowMirrors leaves no quorum without a slow mirror.
func (r *run) slowMirrors() (activeFault, error) {
	return r.withLag(r.some(r.cluster.Mirrors, (len(r.cluster.Mirrors)+1)/2), mirrorLags, func() (string, error) {
		return r.sellInTurn(len(mirrorLags))
	})
}

// restartAmongSlowWitnesses restarts nodes that writes need, and that must
// hear from slow witnesses before they vote or cosign again.
func (r *run) restartAmongSlowWitnesses() (activeFault, error) {
	c := r.cluster
	return r.withLag(r.some(c.Witnesses, len(c.Witnesses)-c.Quorum+1), witnessLags, func() (string, error) {
		minority := (len(c.Replicas) - 1) / 2
		replicas := r.some(c.Replicas, minority+1)
		restarted := slices.Concat(replicas[minority:], r.some(c.Mirrors, (len(c.Mirrors)+1)/2))
		r.gone = replicas[:minority]
		if err := errors.Join(r.crash(r.gone...), r.crash(restarted...), r.starter(restarted...)()); err != nil {
			return "", err
		}
		sale, err := r.load.SellPatiently(r.ctx, 1)
		if err != nil {
			r.recorder.Saw(promises.Progress, "after %s restarted among slow witnesses: %v", names(restarted), err)
		}
		return fmt.Sprintf("%s restarted, and writes resumed in %.1f s", names(restarted), sale.Took.Seconds()), r.bringBack()
	})
}

// withLag runs judge while all that some nodes send is late.
func (r *run) withLag(nodes []*cluster.Node, lags []time.Duration, judge func() (detail string, err error)) (activeFault, error) {
	if len(nodes) == 0 {
		return activeFault{}, noVictim
	}
	if err := errors.Join(r.bringBack(), r.heal()); err != nil {
		return activeFault{}, err
	}
	r.network.alter(func() {
		for _, n := range nodes {
			r.network.lags[n] = lags
		}
	})
	defer r.network.alter(func() { clear(r.network.lags) })
	detail, err := judge()
	return activeFault{detail: fmt.Sprintf("%s by %v: %s", names(nodes), lags, detail)}, err
}

// sellInTurn demands that slow cosigners only slow writes: each sale is saved, and once
// the leader knows each of their paces, no replica turns one away. The load's other changes
// are not judged. Some break a rule, and are refused with retry if that takes too long to confirm.
func (r *run) sellInTurn(paces int) (detail string, _ error) {
	var took []time.Duration
	for i := range paces*salesToLearn + salesJudged {
		sale, err := r.load.SellPatiently(r.ctx, 1)
		if err != nil {
			r.recorder.Saw(promises.Progress, "with a quorum that is slow: %v", err)
			return "writes stopped", nil
		}
		if i >= paces*salesToLearn && (sale.Tries > 1 || sale.Refusals > 0) {
			r.recorder.Saw(promises.Progress, "with a quorum that is steadily slow, sale %d took %d tries, and replicas refused it %d times", i+1, sale.Tries, sale.Refusals)
		}
		took = append(took, sale.Took.Round(100*time.Millisecond))
	}
	return fmt.Sprintf("sales took %v", took), nil
}
