package faults

import (
	"fmt"
	"slices"
	"time"

	"meridian.example/cadastre/internal/drill/cluster"
)

// cut holds back what the nodes in from send to those in to.
func (r *run) cut(from, to []*cluster.Node) (mend func() error) {
	add := func(n int) {
		r.network.alter(func() {
			for _, a := range from {
				for _, b := range to {
					r.network.cuts[way{a, b}] += n
				}
			}
		})
	}
	add(1)
	return func() error {
		add(-1)
		return nil
	}
}

// sever cuts both ways.
func (r *run) sever(these, those []*cluster.Node) (mend func() error) {
	out, in := r.cut(these, those), r.cut(those, these)
	return func() error {
		_ = out()
		return in()
	}
}

func without(nodes, these []*cluster.Node) []*cluster.Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *cluster.Node) bool { return slices.Contains(these, n) })
}

// sides splits all the nodes in two.
func (r *run) sides() (these, those []*cluster.Node) {
	c := r.cluster
	these = slices.Concat(r.some(c.Replicas, 1+r.random.IntN(2)), r.some(c.Mirrors, r.random.IntN(2)), r.some(c.Witnesses, r.random.IntN(len(c.Witnesses)/2+1)))
	if r.random.IntN(2) == 0 {
		these = append(these, without(r.leader(), these)...)
	}
	return these, without(c.Nodes(), these)
}

func (r *run) partition() (activeFault, error) {
	these, those := r.sides()
	if r.random.IntN(3) == 0 && len(r.cluster.Replicas) > 2 {
		bridge := r.some(r.cluster.Replicas, 1)
		these, those = without(these, bridge), without(those, bridge)
		return activeFault{names(these) + " from all but " + names(bridge), r.sever(these, those)}, nil
	}
	return activeFault{names(these) + " from the rest", r.sever(these, those)}, nil
}

func (r *run) oneWay() (activeFault, error) {
	these, those := r.sides()
	if r.random.IntN(2) == 0 {
		return activeFault{"nobody hears " + names(these), r.cut(these, those)}, nil
	}
	return activeFault{"nothing reaches " + names(these), r.cut(those, these)}, nil
}

// cutLeader parts the leader from the other replicas, but not from clients or cosigners.
func (r *run) cutLeader() (activeFault, error) {
	leader := r.leader()
	if leader == nil {
		return activeFault{}, noVictim
	}
	others := without(r.cluster.Replicas, leader)
	switch r.random.IntN(4) {
	case 0:
		return activeFault{"no replica hears " + names(leader), r.cut(leader, others)}, nil
	case 1:
		return activeFault{names(leader) + " hears no replica", r.cut(others, leader)}, nil
	}
	return activeFault{names(leader) + " from the other replicas", r.sever(leader, others)}, nil
}

// slowLinks gives each link of a replica a delay of its own.
func (r *run) slowLinks() (activeFault, error) {
	most := 20*time.Millisecond + r.upTo(400*time.Millisecond)
	r.network.alter(func() {
		for _, from := range r.cluster.Replicas {
			for _, to := range r.cluster.Nodes() {
				r.network.delays[way{from, to}] = r.upTo(most)
			}
		}
	})
	return activeFault{fmt.Sprintf("up to %d ms", most.Milliseconds()), func() error {
		r.network.alter(func() { clear(r.network.delays) })
		return nil
	}}, nil
}
