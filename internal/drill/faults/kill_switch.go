package faults

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"os"
	"sync"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/internal/drill/faults/relay"
)

// A moment in a round is one that can be told from outside the leader.
type moment int

const (
	// replicating: it sends a follower more than a heartbeat. The link is
	// encrypted, so this may be a batch or a round's cosignatures.
	replicating moment = iota
	// asking: it shows a cosigner a larger log than any before.
	asking
	// cosigning: it shows a witness an escrowed note of a larger log than any before.
	cosigning
	// acknowledging: a receipt is on its way to a client.
	acknowledging

	largerThanHeartbeat = 2000
	all                 = math.MaxInt
)

// A step is how far a round gets: from a moment on, the leader reaches only so
// many nodes of each role, and then it dies. Where witnesses vote, the steps that begin with asking stop at their votes.
type step struct {
	name                          string
	from                          moment
	followers, witnesses, mirrors int
}

func (r *run) steps() []step {
	quorum := r.cluster.Quorum
	return []step{
		{"sealed, and sent to no follower", replicating, 0, all, all},
		{"sent to one follower", replicating, 1, all, all},
		{"sent to a bare majority", replicating, len(r.cluster.Replicas) / 2, 0, 0},
		{"committed, and shown to no cosigner", asking, 0, 0, 0},
		{"cosigned by one witness", asking, 0, 1, 0},
		{"cosigned by one witness too few", asking, all, quorum - 1, all},
		{"cosigned by witnesses and no mirror", asking, all, all, 0},
		{"cosigned by mirrors and no witness", asking, all, 0, all},
		{"fully cosigned, which no follower knows", asking, 0, quorum, all},
		{"fully cosigned, which one follower knows", asking, 1, all, all},
		{"saved, and no client told", acknowledging, all, all, all},
	}
}

// A killSwitch waits for the leader to reach a step. A nil one lets everything pass.
type killSwitch struct {
	step
	leader       *cluster.Node // or nil, to hold back every replica
	sprung, over chan struct{}
	spring       func()

	mu      sync.Mutex
	reached map[*cluster.Node]bool
	left    map[cluster.Role]int
}

func (a *killSwitch) watches(n *cluster.Node) bool {
	return a != nil && (n == a.leader || a.leader == nil && n.Role == cluster.Replica)
}

func (a *killSwitch) on(m moment, n *cluster.Node) {
	if a.watches(n) && m == a.from {
		a.spring()
	}
}

// lets reports whether traffic passes. If not, it returns once the leader is dead.
func (a *killSwitch) lets(w way, size int) bool {
	if !a.watches(w.from) {
		return true
	}
	if w.to.Role == cluster.Replica && size > largerThanHeartbeat {
		a.on(replicating, w.from)
	}
	select {
	case <-a.sprung:
	default:
		return true
	}
	a.mu.Lock()
	if !a.reached[w.to] && a.left[w.to.Role] > 0 {
		a.reached[w.to] = true
		a.left[w.to.Role]--
	}
	passes := a.reached[w.to]
	a.mu.Unlock()
	if !passes {
		<-a.over
	}
	return passes
}

// loseReceipts is a meddler for the leader's tap.
func (a *killSwitch) loseReceipts(call *relay.Call, honest func(*relay.Call) *relay.Reply) *relay.Reply {
	reply := honest(call)
	if reply == nil || call.URL.Path != api.PathSubmit || !bytes.Contains(reply.Body, []byte(`"`+api.Saved+`"`)) {
		return reply
	}
	a.on(acknowledging, a.leader)
	return nil
}

func (r *run) arm(s step, leader *cluster.Node) (a *killSwitch, disarm func()) {
	a = &killSwitch{
		step: s, leader: leader, sprung: make(chan struct{}), over: make(chan struct{}), reached: map[*cluster.Node]bool{},
		left: map[cluster.Role]int{cluster.Replica: s.followers, cluster.Witness: s.witnesses, cluster.Mirror: s.mirrors},
	}
	a.spring = sync.OnceFunc(func() { close(a.sprung) })
	r.network.alter(func() { r.network.killSwitch = a })
	return a, func() {
		r.network.alter(func() {
			r.network.killSwitch = nil
			close(a.over)
		})
	}
}

func (r *run) killLeaderAt(s step) (activeFault, error) {
	leader := r.take(r.leader(), 1)
	if leader == nil {
		return activeFault{}, noVictim
	}
	a, disarm := r.arm(s, leader[0])
	defer disarm()
	if s.from == acknowledging {
		tap := r.tapOf(a.leader)
		tap.Meddle(a.loseReceipts)
		defer tap.Meddle(nil)
	}
	select {
	case <-a.sprung:
	case <-time.After(4 * time.Second):
		return activeFault{}, skipped("the leader began no round")
	}
	if s.from != acknowledging {
		r.sleep(200 * time.Millisecond) // for what is let through to take effect
	}
	return activeFault{a.leader.Name + ": " + s.name, r.starter(a.leader)}, r.crash(a.leader)
}

func (r *run) leaderDies() (activeFault, error) {
	steps := r.steps()
	return r.killLeaderAt(steps[r.random.IntN(len(steps))])
}

func (r *run) leaderDiesEachStep() (activeFault, error) { return r.killLeaderAtEach(r.steps()) }

// killLeaderAtEach leaves each dead leader's round to the others, if they are enough.
func (r *run) killLeaderAtEach(steps []step) (activeFault, error) {
	for _, s := range steps {
		began := r.recorder.Now()
		b, err := r.insistOnKillingAt(s)
		if reason, ok := errors.AsType[skipped](err); ok {
			r.miss(fmt.Sprintf("leader-dies %q", s.name), reason)
			continue
		} else if err != nil {
			return activeFault{}, err
		}
		r.say("leader-dies: %s", b.detail)
		if len(r.gone) == 0 && len(r.cluster.Replicas) > 2 {
			r.load.Calm(r.ctx)
		}
		r.noteFault(began, "leader-dies", b.detail)
		clear(r.busy)
		if err := errors.Join(b.lift(), r.heal()); err != nil {
			return activeFault{}, err
		}
	}
	return activeFault{detail: "done"}, nil
}

// insistOnKillingAt tries again if there was no leader, or it lost its place before the step.
func (r *run) insistOnKillingAt(s step) (activeFault, error) {
	for try := 1; ; try++ {
		b, err := r.killLeaderAt(s)
		reason, isSkipped := errors.AsType[skipped](err)
		if !isSkipped {
			return b, err
		}
		r.say("leader-dies: skipped %q: %s", s.name, reason)
		clear(r.busy)
		if try == maxTries {
			return b, err
		}
		if err := r.heal(); err != nil {
			return activeFault{}, err
		}
	}
}

// lostRound hides a committed round. Of the three replicas that have it, the leader
// is paused, one is cut off and one loses its disk. At most one witness has seen
// it, and the leader's calls to the others arrive when all that is over.
func (r *run) lostRound() (activeFault, error) {
	c, leader := r.cluster, r.leader()
	if len(c.Replicas) != 5 || len(r.gone) > 0 || leader == nil {
		return activeFault{}, noVictim
	}
	followers := r.some(without(c.Replicas, leader), all)
	wiped := followers[:1]
	hidden := followers[1:2]
	told := r.some(c.Witnesses, r.random.IntN(2))
	mends := []func() error{r.sever(leader, followers[2:])}
	r.sleep(700 * time.Millisecond)
	r.network.alter(func() { r.network.muted = leader[0] })
	mends = append(mends, r.cut(leader, without(c.Cosigners(), told)))
	r.sleep(700 * time.Millisecond)
	mends = append(mends, r.sever(hidden, c.Replicas), func() error { return c.Resume(leader...) })
	r.wounded = wiped
	err := errors.Join(c.Pause(leader...), r.crash(wiped...), os.RemoveAll(wiped[0].Dir), r.starter(wiped...)())
	r.sleep(2*time.Second + r.upTo(4*time.Second))
	r.network.alter(func() { r.network.muted = nil }) // Any new round that it shows after waking must last.
	return activeFault{fmt.Sprintf("%s paused, %s wiped, %s cut off; shown to [%s]",
		names(leader), names(wiped), names(hidden), names(told)), func() (err error) {
		for _, i := range r.random.Perm(len(mends)) {
			err = errors.Join(err, mends[i]())
			r.sleep(r.upTo(300 * time.Millisecond))
		}
		return errors.Join(err, r.heal())
	}}, err
}
