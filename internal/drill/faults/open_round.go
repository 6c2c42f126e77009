package faults

import (
	"errors"
	"slices"
	"time"

	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/internal/drill/liar"
)

func (r *run) recoveryMidRound() (activeFault, error) { return r.intrudeAndRecover(r.withARoundOpen) }

// withARoundOpen runs recover while the leader's last round is one witness short
// of its quorum, and the suspects sign a fork with the stolen log key.
func (r *run) withARoundOpen(_ string, args []string) (began int64, _ activeFault, _ error) {
	c := r.cluster
	stolen, err := cluster.ReadKeys(c.Keys.Log)
	if err != nil {
		return 0, activeFault{}, err
	}
	lies, err := r.standIn(func() misbehaviour { return misbehaviour{lie: liar.Forked, logKey: stolen[0]} })
	if err != nil {
		return 0, activeFault{}, err
	}
	began, err = r.recoverCutOff(func() error { return r.must(args...) })
	if err != nil {
		return 0, activeFault{}, errors.Join(err, lies.lift())
	}
	return began, lies, nil
}

// recoveryUnmirrored runs recover while the leader's last round is one witness short of
// its quorum, and has reached no mirror. The answers then prove that round unsaved.
func (r *run) recoveryUnmirrored() (activeFault, error) {
	return r.intrudeAndRecover(func(_ string, args []string) (int64, activeFault, error) {
		began, err := r.recoverCutOff(func() error { return r.must(args...) }, r.cluster.Mirrors...)
		return began, activeFault{"with a round at no mirror", func() error { return nil }}, err
	})
}

// recoverCutOff runs a recovery with the replicas cut off from one witness too many, and from some others.
func (r *run) recoverCutOff(recovery func() error, others ...*cluster.Node) (began int64, _ error) {
	c := r.cluster
	reconnect := r.sever(c.Replicas, slices.Concat(r.take(c.Witnesses, len(c.Witnesses)-c.Quorum+1), others))
	r.sleep(time.Second)
	began = r.recorder.Now()
	return began, errors.Join(recovery(), reconnect())
}
