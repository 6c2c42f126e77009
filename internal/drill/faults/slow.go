package faults

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/internal/drill/promises"
)

const (
	// ocean is half of the round trip between replicas, and from them to mirrors.
	ocean = 125 * time.Millisecond
	// resumeWithin is how soon writes are owed after distant replicas restart together.
	resumeWithin = 15 * time.Second

	// slowSync is what one fsync takes on a disk that does 20 operations a second.
	slowSync = 450 * time.Millisecond
	// From handOverWithin after a leader starts to limp, 99 of 100 updates must take less than promptly.
	handOverWithin, promptly = 3 * time.Second, 2 * time.Second
	limpFor                  = handOverWithin + 4*time.Second
)

// distantRestart puts oceans between the replicas, kills them all and starts them together.
func (r *run) distantRestart() (activeFault, error) {
	c := r.cluster
	if err := errors.Join(r.bringBack(), r.heal()); err != nil {
		return activeFault{}, err
	}
	r.network.alter(func() {
		for _, from := range c.Replicas {
			for _, to := range c.Nodes() {
				r.network.distances[way{from, to}] = ocean
				if to.Role != cluster.Witness {
					r.network.distances[way{to, from}] = ocean
				}
			}
		}
	})
	lift := func() error {
		r.network.alter(func() { clear(r.network.distances) })
		return nil
	}
	r.sleep(time.Second + r.upTo(time.Second))
	if err := r.crash(c.Replicas...); err != nil {
		return activeFault{}, errors.Join(err, lift())
	}
	began := time.Now()
	if err := r.starter(c.Replicas...)(); err != nil {
		return activeFault{}, errors.Join(err, lift())
	}
	for since := r.recorder.Now(); !r.load.SavedNewSince(since) && r.ctx.Err() == nil; r.sleep(20 * time.Millisecond) {
		if time.Since(began) > resumeWithin {
			r.recorder.Saw(promises.Progress, "no new change was saved within %v of a restart of replicas %v apart", resumeWithin, 2*ocean)
			return activeFault{"writes did not resume", lift}, nil
		}
	}
	return activeFault{fmt.Sprintf("writes resumed in %.1f s", time.Since(began).Seconds()), lift}, nil
}

// slowLeader slows the leader's disk, and then cuts the next leader off from the witnesses.
func (r *run) slowLeader() (activeFault, error) {
	disk, err := r.limp("a slow disk", func(leader *cluster.Node) (func() error, error) { return slowSyncs(leader.PID) })
	if reason, ok := errors.AsType[skipped](err); ok && reason != noVictim {
		r.miss("slow-leader's slow disk", reason)
		disk = "no slow disk"
	} else if err != nil {
		return activeFault{}, err
	}
	cut, err := r.limp("no way to the witnesses", func(leader *cluster.Node) (func() error, error) {
		return r.sever([]*cluster.Node{leader}, r.cluster.Witnesses), nil
	})
	return activeFault{detail: disk + "; " + cut}, err
}

// brokenHandover gives the leader cause to hand over, and silences it or two
// followers at about the moment when it does.
func (r *run) brokenHandover() (activeFault, error) {
	if err := errors.Join(r.bringBack(), r.heal()); err != nil {
		return activeFault{}, err
	}
	c, leader := r.cluster, r.leader()
	if leader == nil || len(c.Replicas) < 3 {
		return activeFault{}, noVictim
	}
	reconnect := r.sever(leader, c.Witnesses)
	r.sleep(300*time.Millisecond + r.upTo(1200*time.Millisecond))
	victims := leader
	if r.random.IntN(2) == 0 {
		victims = r.some(without(c.Replicas, leader), (len(c.Replicas)-1)/2)
	}
	silenced, err := r.silence(r.take(victims, all))
	if err != nil {
		return activeFault{}, errors.Join(err, reconnect())
	}
	return activeFault{fmt.Sprintf("%s leads; %s", leader[0].Name, silenced.detail), func() error {
		// A majority can still reach the witnesses, so writes are owed before anything is mended.
		r.load.Calm(r.ctx)
		return errors.Join(reconnect(), silenced.lift())
	}}, nil
}

// limp gives the leader of a healthy cluster a handicap, and judges the updates that follow.
func (r *run) limp(handicap string, give func(leader *cluster.Node) (mend func() error, err error)) (detail string, _ error) {
	if err := errors.Join(r.bringBack(), r.heal()); err != nil {
		return "", err
	}
	leader := r.leader()
	if leader == nil || len(r.cluster.Replicas) < 3 {
		return "", noVictim
	}
	mend, err := give(leader[0])
	if err != nil {
		return "", err
	}
	began := r.recorder.Now()
	r.sleep(limpFor + promptly)
	if err := mend(); err != nil {
		return "", err
	}
	if err := r.heal(); err != nil { // which also lets the slowest updates end
		return "", err
	}
	var took []time.Duration
	r.recorder.With(func(record *promises.Record) { took = updateTimes(record, began, r.load.Roams) })
	if len(took) == 0 {
		return "", skipped("the load sent no update")
	}
	p99 := took[len(took)*99/100].Round(time.Millisecond)
	if p99 >= promptly {
		r.recorder.Saw(promises.Progress, "from %v after leader %s got %s, the p99 of %d updates was %v", handOverWithin, leader[0].Name, handicap, len(took), p99)
	}
	return fmt.Sprintf("%s with %s: p99 %v", leader[0].Name, handicap, p99), nil
}

// updateTimes returns, in order, the times of the updates that are judged after a
// leader got a handicap, by clients that may ask any replica. One that got no firm
// answer counts as too slow. A change that fell into doubt before the judged time
// rightly stays unknown when the rules refuse it, so that refusal is a firm answer.
func updateTimes(record *promises.Record, handicapped int64, roams func(client string) bool) (took []time.Duration) {
	inDoubt := map[string]bool{}
	for _, w := range record.Writes {
		if time.Duration(w.Began-handicapped) < handOverWithin && w.Result.Outcome == api.Unknown {
			inDoubt[string(w.Entry)] = true
		}
	}
	for _, w := range record.Writes {
		if after := time.Duration(w.Began - handicapped); after < handOverWithin || after > limpFor || !roams(w.Client) {
			continue
		}
		d := time.Duration(w.Ended - w.Began)
		firm := w.Result.Outcome != api.Unknown || inDoubt[string(w.Entry)] && refusedByTheRules(record, w)
		if w.Result.Retry || !firm {
			d = max(d, promptly)
		}
		took = append(took, d)
	}
	slices.Sort(took)
	return took
}

// refusedByTheRules reports whether a replica refused w's change, without retry, during that call.
func refusedByTheRules(record *promises.Record, w promises.Write) bool {
	return slices.ContainsFunc(record.Submissions, func(s promises.Submission) bool {
		during := w.Began <= s.Began && s.Began <= w.Ended
		return during && bytes.Equal(s.Entry, w.Entry) && s.Result.Outcome == api.Refused && !s.Result.Retry
	})
}
