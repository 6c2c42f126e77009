package rehearsal

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"time"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/cli/command"
	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/internal/store/archive"
)

// A storm is a recovery during which workers, waiting replicas and the command itself fail
// at random. Each strike follows a line of the command's progress, so that a seed
// reaches the same stage on a fast machine as on a slow one.

// The faults that only a storm has. A node that is wiped starts again with an empty disk.
const (
	faultRestart = "restart"
	faultWipe    = "wipe"
)

// A cue is a line of progress, and how long after it a strike may come.
type cue struct {
	text   string
	within time.Duration
}

// A strike is one fault of a storm.
type strike struct {
	cue   string
	after time.Duration
	// victim is nil for the command, which is killed.
	victim *cluster.Node
	fault  string
	lasts  time.Duration
}

type storm struct {
	*run
	// cues has, for each text, a channel that is closed once the command has printed it.
	cues    map[string]chan struct{}
	strikes []strike
	// kills asks for the command to be killed.
	kills chan struct{}
}

func (r *run) newStorm(random *rand.Rand) *storm {
	s := &storm{run: r, cues: map[string]chan struct{}{}, kills: make(chan struct{}, 1)}
	const step = 300 * time.Millisecond
	replay := cue{"replaying on", max(r.FaultAfter, step)}
	ofWorkers := []cue{{"have answered", step}, replay, replay, replay, replay, {"replayed", step / 10}}
	ofReplicas := []cue{replay, {"replayed", step}, {"replayed", step}, {"replayed", step / 3}, {"opening epoch", step}, {"fully cosigned", step / 3}}
	upTo := func(d time.Duration) time.Duration { return time.Duration(random.Int64N(int64(d))) }
	add := func(victim *cluster.Node, cues []cue, faults ...string) {
		c := cues[random.IntN(len(cues))]
		s.cues[c.text] = make(chan struct{})
		// That is on both sides of the times after which a worker or a replica is passed over.
		const longest = 6 * time.Second
		s.strikes = append(s.strikes, strike{c.text, upTo(c.within), victim, faults[random.IntN(len(faults))], upTo(longest)})
	}
	// It strikes from one of the nodes to all of them.
	some := func(nodes []*cluster.Node, cues []cue) {
		for i, n := range random.Perm(len(nodes)) {
			if i == 0 || random.IntN(2) == 0 {
				add(nodes[n], cues, FaultKill, FaultFreeze, FaultFreeze, FaultSlow, faultRestart, faultWipe)
			}
		}
	}
	some(r.workers, ofWorkers)
	if r.Replicas == ReplicasDelivered {
		some(r.cluster.Replicas, ofReplicas)
	}
	if random.IntN(3) == 0 {
		add(nil, ofReplicas, FaultKill)
	}
	return s
}

// Printf passes on a line of the command's progress.
func (s *storm) Printf(format string, args ...any) {
	line := fmt.Sprintf(format, args...)
	s.Log.Printf("%s", line)
	for text, seen := range s.cues {
		if !strings.Contains(line, text) {
			continue
		}
		select {
		case <-seen:
		default:
			close(seen)
		}
	}
}

// recoverInStorm runs the command to its end under the faults, and then mends every node.
// Replicas that were struck may still lack their seed.
func (r *run) recoverInStorm(ctx context.Context, flags []string) error {
	s := r.newStorm(rand.New(rand.NewPCG(r.Storm, uint64(r.result.Recoveries))))
	raging, calm := context.WithCancel(ctx)
	var striking sync.WaitGroup
	errs := make([]error, len(s.strikes))
	for i, planned := range s.strikes {
		striking.Go(func() { errs[i] = s.strike(raging, planned) })
	}
	err := s.runCommand(ctx, flags)
	if errors.Is(err, errKilled) {
		err = s.runCommand(ctx, flags)
	}
	calm()
	striking.Wait()
	if err := errors.Join(append(errs, err)...); err != nil {
		return err
	}
	for _, n := range slices.Concat(r.workers, r.cluster.Replicas) {
		struck := slices.ContainsFunc(s.strikes, func(planned strike) bool { return planned.victim == n })
		if !struck && n.Await {
			r.expect(archive.Exists(n.Seed), "%s had no fault, and got no seed", n.Name)
		}
		if err := s.awaitMended(ctx, n); err != nil {
			return err
		}
	}
	return nil
}

var errKilled = errors.New("the command was killed")

func (s *storm) runCommand(ctx context.Context, flags []string) error {
	binary, err := s.cluster.Binary(ctx)
	if err != nil {
		return err
	}
	// A recovery that hangs must fail the rehearsal.
	ctx, cancel := context.WithTimeout(ctx, patience+10*s.FaultAfter)
	defer cancel()
	output := &relay{prefix: "recover", log: s}
	cmd := exec.CommandContext(ctx, binary, append([]string{"recover"}, flags...)...)
	cmd.Stderr = output
	ended := make(chan error, 1)
	go func() { ended <- cmd.Run() }()
	select {
	case <-s.kills:
		cancel()
		return errors.Join(errKilled, <-ended)
	case err = <-ended:
	}
	// A replica that was struck may miss its seed. The caller checks that every other has one.
	if cmd.ProcessState.ExitCode() == command.UnfinishedStatus {
		return nil
	}
	if err != nil {
		return fmt.Errorf("cadastre recover, in storm %d: %w: %s", s.Storm, err, output.last)
	}
	return nil
}

// strike waits for its moment, and undoes the fault when its time is up or ctx ends.
func (s *storm) strike(ctx context.Context, planned strike) error {
	select {
	case <-s.cues[planned.cue]:
	case <-ctx.Done():
	}
	if !sleep.For(ctx, planned.after) || ctx.Err() != nil {
		return nil
	}
	n := planned.victim
	if n == nil {
		s.Log.Printf("fault: kill the command")
		s.kills <- struct{}{}
		return nil
	}
	s.Log.Printf("fault: %s %s, %v after %q", planned.fault, n.Name, planned.after.Round(time.Millisecond), planned.cue)
	defer s.Log.Printf("mended: %s", n.Name)
	switch planned.fault {
	case FaultFreeze:
		err := s.cluster.Pause(n)
		sleep.For(ctx, planned.lasts)
		return errors.Join(err, s.cluster.Resume(n))
	case FaultSlow:
		return s.slowDown(ctx, n)
	}
	err := s.cluster.Kill(n)
	switch planned.fault {
	case FaultKill:
		<-ctx.Done()
	case faultWipe:
		err = errors.Join(err, wipe(n))
	default:
		sleep.For(ctx, planned.lasts/10)
	}
	return errors.Join(err, s.cluster.Start(context.WithoutCancel(ctx), n))
}

// checkEachReplica asks each alone, since a client passes over one that gives a bad answer.
func (r *run) checkEachReplica(ctx context.Context, a *attempt) error {
	for _, n := range r.cluster.Replicas {
		c, err := client.Open(r.cluster.Trust, client.Options{Dir: r.scratch("client"), Replicas: []string{n.URL}})
		if err != nil {
			return err
		}
		probe := r.expected.Probe
		answer, err := c.Find(ctx, probe.Stolen.String())
		c.Close()
		right := err == nil && answer.Head.Number.Epoch == a.lookup.Head.Number.Epoch && answer.Holder != nil && answer.Holder.ID == probe.Holder
		r.expect(right, "%s does not show the victim at %s in the new epoch (%v)", n.Name, probe.Stolen, err)
	}
	return nil
}

func wipe(n *cluster.Node) error {
	err := errors.Join(os.RemoveAll(n.Dir), os.MkdirAll(n.Dir, 0o755))
	if n.Seed == "" {
		return err
	}
	return errors.Join(err, os.RemoveAll(n.Seed), os.RemoveAll(n.Seed+".incoming"))
}

// awaitMended returns once a worker or a waiting replica listens. None may have exited by itself.
func (s *storm) awaitMended(ctx context.Context, n *cluster.Node) error {
	if n.Role == cluster.Worker {
		return s.awaitListener(ctx, n, n.Address())
	}
	if n.Await {
		return s.awaitListener(ctx, n, n.Peer)
	}
	return nil
}
