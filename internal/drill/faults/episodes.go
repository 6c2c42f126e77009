package faults

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/internal/drill/faults/traffic"
	"meridian.example/cadastre/internal/drill/promises"
)

// errStuck ends the episodes early. Its cause has been recorded as a violation.
var errStuck = errors.New("the cluster did not heal")

// maxTries is enough for a fault that needs luck, such as a moment between two rounds.
const maxTries = 20

func (r *run) episodes(deck []kind) error {
	var hand []kind
	var err error
	if r.UpgradeFrom != "" {
		err = r.upgrade()
	}
	end := time.Now().Add(r.Duration)
	deals := 0
	goneFor := 0
	for err == nil && (time.Now().Before(end) || len(r.Kinds) > 0 && (deals == 0 || deals == 1 && len(hand) > 0)) {
		if len(hand) == 0 {
			hand, deals = slices.Clone(deck), deals+1
			r.random.Shuffle(len(hand), func(i, j int) { hand[i], hand[j] = hand[j], hand[i] })
		}
		n := 1
		for most := 1 + r.random.IntN(3); n < min(most, len(hand)) && !hand[0].alone && !hand[n].alone && hand[n].skips == 0; n++ {
		}
		var again []kind
		again, err = r.episode(hand[:n])
		hand = append(hand[n:], again...)
		goneFor++
		if len(r.gone) == 0 {
			goneFor = 0
		} else if goneFor > 4 && err == nil {
			err = r.bringBack()
		}
	}
	return err
}

// settle brings every node back after the episodes, which ended with err.
func (r *run) settle(err error) error {
	if err == nil && len(r.gone) > 0 {
		err = r.heal()
	}
	if err == nil {
		err = r.bringBack()
	}
	if err == nil {
		err = r.heal()
	}
	if errors.Is(err, errStuck) {
		return r.bringBack()
	}
	return err
}

// episode returns the kinds that could not strike, and are worth another try.
func (r *run) episode(hand []kind) (again []kind, err error) {
	if hand[0].alone || hand[0].skips > 0 || r.random.IntN(2) == 0 {
		if err := r.heal(); err != nil {
			return nil, err
		}
	}
	var lifts []func() error
	for _, k := range hand {
		began := r.recorder.Now()
		b, failure := k.strike(r)
		if reason, ok := errors.AsType[skipped](failure); ok {
			r.say("%s: skipped: %s", k.name, reason)
			k.skips++
			if k.skips < maxTries {
				again = append(again, k)
			} else {
				r.miss(k.name, reason)
			}
			continue
		}
		if failure != nil {
			err = fmt.Errorf("%s: %w", k.name, failure)
			break
		}
		r.say("%s: %s", k.name, b.detail)
		lifts = append(lifts, func() (err error) {
			if b.lift != nil {
				err = b.lift()
			}
			r.noteFault(began, k.name, b.detail)
			return err
		})
		r.sleep(r.upTo(600 * time.Millisecond))
	}
	if err == nil && len(lifts) > 0 && !hand[0].alone {
		r.sleep(500*time.Millisecond + r.upTo(3*time.Second))
	}
	for _, i := range r.random.Perm(len(lifts)) {
		err = errors.Join(err, lifts[i]())
		r.sleep(r.upTo(400 * time.Millisecond))
	}
	clear(r.busy)
	return again, errors.Join(err, r.ctx.Err())
}

func (r *run) noteFault(began int64, kind, detail string) {
	r.recorder.With(func(record *promises.Record) {
		record.Faults = append(record.Faults, promises.Fault{Span: r.recorder.Since(began), Kind: kind, Detail: detail})
	})
}

// heal gives the cluster peace, and no help. Writes must resume, and each node
// must still be running, get ready and, if it serves reads, catch up.
func (r *run) heal() error {
	began := time.Now()
	if !r.load.Calm(r.ctx) {
		for _, n := range r.cluster.Replicas {
			status, err := n.Status(r.ctx)
			r.say("stuck: %s: %s, serving %t at %s: %s %v", n.Name, status.Role, status.Serving, status.Checkpoint, status.Problem, err)
		}
		return errStuck
	}
	resumed := time.Since(began)
	ctx, cancel := context.WithTimeout(r.ctx, traffic.Patience)
	defer cancel()
	err := r.cluster.Wait(ctx, r.free(r.cluster.Nodes())...)
	if err == nil {
		err = r.catchUp(ctx)
	}
	if err != nil {
		r.recorder.Saw(promises.Progress, "with no fault in force: %v", err)
		return errStuck
	}
	r.wounded = nil
	r.say("calm: a new change was saved in %.1f s, and every node was well in %.1f s", resumed.Seconds(), time.Since(began).Seconds())
	return nil
}

func (r *run) catchUp(ctx context.Context) error {
	_, goal, err := r.awaitLeader(ctx)
	if err != nil {
		return err
	}
	for _, n := range r.free(slices.Concat(r.cluster.Replicas, r.cluster.Followers)) {
		for {
			status, err := n.Status(ctx)
			if err == nil && hasReached(status, goal.Checkpoint, r.firstForgery) {
				break
			}
			if ctx.Err() != nil || !r.cluster.Running(n) {
				return fmt.Errorf("%s has not caught up with %s. The end of %s:\n%s", n.Name, goal.Checkpoint, n.Log, n.LogTail())
			}
			r.sleep(50 * time.Millisecond)
		}
	}
	return nil
}

// hasReached reports whether a node has caught up with goal. While a forgery stands, a follower
// must instead have checked that far, and answer under an alarm at exactly that entry.
func hasReached(s api.Status, goal checkpoint.Number, forgery uint64) bool {
	if s.Role == api.RoleReadOnly && forgery > 0 {
		return s.Serving && s.Alarm != nil && s.Alarm.Index == forgery && !s.Checked.Through.Less(goal)
	}
	return s.Role != "catching up" && s.Alarm == nil && !s.Checkpoint.Less(goal)
}

func (r *run) upTo(d time.Duration) time.Duration { return time.Duration(r.random.Int64N(int64(d))) }

// free leaves out the nodes that another fault has.
func (r *run) free(nodes []*cluster.Node) []*cluster.Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *cluster.Node) bool { return r.busy[n] || slices.Contains(r.gone, n) })
}

// some picks up to n of the nodes.
func (r *run) some(nodes []*cluster.Node, n int) (picked []*cluster.Node) {
	for _, i := range r.random.Perm(len(nodes))[:max(0, min(n, len(nodes)))] {
		picked = append(picked, nodes[i])
	}
	return picked
}

// take picks up to n free nodes, and keeps other faults off them for the episode.
func (r *run) take(nodes []*cluster.Node, n int) []*cluster.Node {
	picked := r.some(r.free(nodes), n)
	for _, node := range picked {
		r.busy[node] = true
	}
	return picked
}

func names(nodes []*cluster.Node) string {
	var list []string
	for _, n := range nodes {
		list = append(list, n.Name)
	}
	return strings.Join(list, " ")
}
