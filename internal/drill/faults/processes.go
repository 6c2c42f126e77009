package faults

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/internal/drill/promises"
)

func (r *run) awaitLeader(ctx context.Context) (*cluster.Node, api.Status, error) {
	for {
		leader, status, err := r.cluster.Leader(ctx)
		if err == nil || ctx.Err() != nil {
			return leader, status, err
		}
		time.Sleep(50 * time.Millisecond)
	}
}

// leader returns the leader as a list of one, or of none if other faults leave none.
func (r *run) leader() []*cluster.Node {
	ctx, cancel := context.WithTimeout(r.ctx, time.Second)
	defer cancel()
	if leader, _, err := r.awaitLeader(ctx); err == nil {
		return []*cluster.Node{leader}
	}
	return nil
}

// victims takes some nodes of each role, and the leader half of the time.
func (r *run) victims() (nodes []*cluster.Node) {
	c := r.cluster
	if r.random.IntN(2) == 0 {
		nodes = r.take(r.leader(), 1)
	}
	return slices.Concat(nodes, r.take(c.Replicas, r.random.IntN(3)), r.take(c.Mirrors, r.random.IntN(2)),
		r.take(c.Witnesses, 1+r.random.IntN(len(c.Witnesses)-c.Quorum+1)))
}

// checkAlive records nodes that died by themselves, before a fault hides that.
func (r *run) checkAlive(nodes []*cluster.Node) {
	for _, n := range nodes {
		if !r.cluster.Running(n) {
			r.recorder.Saw(promises.Progress, "%s exited by itself. The end of %s:\n%s", n.Name, n.Log, n.LogTail())
		}
	}
}

func (r *run) crash(nodes ...*cluster.Node) error {
	r.checkAlive(nodes)
	return r.cluster.Kill(nodes...)
}

func (r *run) starter(nodes ...*cluster.Node) func() error {
	return func() error { return errors.Join(r.cluster.Start(r.ctx, nodes...), r.network.err()) }
}

func (r *run) kill() (activeFault, error) {
	nodes := r.victims()
	return activeFault{names(nodes), r.starter(nodes...)}, r.crash(nodes...)
}

func (r *run) pause() (activeFault, error) {
	nodes := r.victims()
	return activeFault{names(nodes), func() error { return r.cluster.Resume(nodes...) }}, r.cluster.Pause(nodes...)
}

// restart shuts nodes down cleanly.
func (r *run) restart() (activeFault, error) {
	nodes := r.victims()
	r.checkAlive(nodes)
	return activeFault{detail: names(nodes)}, errors.Join(r.cluster.Stop(nodes...), r.starter(nodes...)())
}

func (r *run) restartAll() (activeFault, error) {
	r.sleep(r.upTo(time.Second))
	nodes := r.take(r.cluster.Nodes(), len(r.cluster.Nodes()))
	return activeFault{fmt.Sprintf("%d nodes", len(nodes)), r.starter(nodes...)}, r.crash(nodes...)
}

// twoDown loses the largest minority of replicas for the next few episodes.
func (r *run) twoDown() (activeFault, error) {
	minority := (len(r.cluster.Replicas) - 1) / 2
	if len(r.gone) > 0 || minority == 0 {
		return activeFault{}, noVictim
	}
	nodes := r.take(r.leader(), 1)
	nodes = append(nodes, r.take(r.cluster.Replicas, minority-len(nodes))...)
	r.gone = nodes
	return activeFault{names(nodes), r.heal}, r.crash(nodes...)
}

func (r *run) bringBack() error {
	nodes := r.gone
	r.gone = nil
	return r.starter(nodes...)()
}

// silence kills, pauses or cuts off nodes.
func (r *run) silence(nodes []*cluster.Node) (activeFault, error) {
	switch r.random.IntN(3) {
	case 0:
		return activeFault{"killed " + names(nodes), r.starter(nodes...)}, r.crash(nodes...)
	case 1:
		return activeFault{"paused " + names(nodes), func() error { return r.cluster.Resume(nodes...) }}, r.cluster.Pause(nodes...)
	}
	return activeFault{"cut off " + names(nodes), r.sever(nodes, r.cluster.Nodes())}, nil
}

// outage leaves the witnesses one short of their quorum.
func (r *run) outage(alone bool, silence func([]*cluster.Node) (activeFault, error)) (activeFault, error) {
	needed := len(r.cluster.Witnesses) - r.cluster.Quorum + 1
	if len(r.free(r.cluster.Witnesses)) < needed {
		return activeFault{}, noVictim
	}
	b, err := silence(r.take(r.cluster.Witnesses, needed))
	return r.stopsWrites(b, alone), err
}

// stopsWrites records an outage from now until b is lifted.
func (r *run) stopsWrites(b activeFault, alone bool) activeFault {
	r.sleep(100 * time.Millisecond) // A signal takes a moment to stop every thread.
	began := r.recorder.Now()
	return activeFault{b.detail, func() error {
		r.recorder.With(func(record *promises.Record) {
			record.Outages = append(record.Outages, promises.Outage{Span: r.recorder.Since(began), Alone: alone})
		})
		return b.lift()
	}}
}

// longOutage is enough for quick refusals to be owed for a second.
const longOutage = promises.Notice + promises.Quickly + time.Second

func (r *run) quorumLoss() (activeFault, error) { return r.outage(false, r.silence) }

func (r *run) longQuorumLoss() (activeFault, error) {
	b, err := r.outage(true, r.silence)
	r.sleep(longOutage)
	return b, err
}

func (r *run) mirrorLoss() (activeFault, error) {
	nodes := r.take(r.cluster.Mirrors, (len(r.cluster.Mirrors)+1)/2)
	if len(nodes) == 0 {
		return activeFault{}, noVictim
	}
	return r.silence(nodes)
}

func (r *run) longMirrorLoss() (activeFault, error) {
	b, err := r.mirrorLoss()
	if err == nil {
		b = r.stopsWrites(b, true)
		r.sleep(longOutage)
	}
	return b, err
}

// threeDown kills a majority of the replicas. It spares the leader, since only
// that one is sure to hold the newest checkpoint that a client has seen.
func (r *run) threeDown() (activeFault, error) {
	if err := errors.Join(r.bringBack(), r.heal()); err != nil {
		return activeFault{}, err
	}
	c, leader := r.cluster, r.leader()
	if leader == nil || len(c.Replicas) < 2 {
		return activeFault{}, noVictim
	}
	nodes := r.take(without(c.Replicas, leader), (len(c.Replicas)+1)/2)
	err := r.crash(nodes...)
	b := r.stopsWrites(activeFault{names(nodes), r.starter(nodes...)}, true)
	r.sleep(longOutage)
	return b, err
}
