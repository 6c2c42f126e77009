package replica

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/replica/operator"
	"meridian.example/cadastre/internal/sleep"
	"meridian.example/cadastre/rules"
)

// A pause is the operators' word that the leader admit no transfer. The intruder may
// hold their key too, so it lives only in Raft: the log, the state and the verdicts
// know nothing of it, it holds back no order, and it names the one epoch that it is for.

// pauseSurvey bounds the wait for a replica that may be down.
const pauseSurvey = time.Second

// paused returns the pause that is in force in an epoch, or nil.
func (r *Replica) paused(epoch uint64) *api.Pause {
	if p := r.pause.Load(); p != nil && p.Epoch == epoch {
		return p
	}
	return nil
}

// pauseCommand replaces the pause with p, which is nil to resume.
func pauseCommand(p *api.Pause) []byte {
	body, _ := json.Marshal(p) // its fields always encode
	return append([]byte{commandPause}, body...)
}

func (r *Replica) applyPause(body []byte) error {
	var p *api.Pause
	if err := json.Unmarshal(body, &p); err != nil {
		return errors.Join(err, ErrInvalid)
	}
	r.pause.Store(p)
	return nil
}

// heldBack returns the refusal of a change that a pause applies to. The caller holds l.mu.
func (l *leader) heldBack(act *rules.Act) error {
	if act.Op.Code() != entry.CodeTransfer {
		return nil
	}
	epoch := l.sealed.epoch()
	p := l.paused(epoch.Number)
	if p == nil || rules.IsOrder(l.txn, act) {
		return nil
	}
	return &rules.Refusal{Code: "paused", Reason: fmt.Sprintf("%s: submit this one again when cadastre status no longer says so", p)}
}

// setPause returns once a majority has the request, and the transfers admitted before it are saved or dropped.
func (l *leader) setPause(ctx context.Context, request operator.Pausing) error {
	if len(request.Reason) > operator.MaxReason {
		return fmt.Errorf("the reason has %d bytes, and the limit is %d", len(request.Reason), operator.MaxReason)
	}
	epoch := l.line.Load().tip().epoch().Number
	var p *api.Pause
	if request.Paused {
		p = &api.Pause{Epoch: epoch, Since: l.witnessedNow().UTC().Truncate(time.Second), Reason: request.Reason}
	}
	if old := l.paused(epoch); old != nil && p != nil {
		p.Since = old.Since
	}
	if err := l.checkPeersKnowPause(ctx); err != nil {
		return err
	}
	if err := l.raft.Propose(0, pauseCommand(p)); err != nil {
		return err
	}
	l.log.Warn("an operator has paused or resumed transfers", "paused", request.Paused, "reason", request.Reason)
	ctx, cancel := context.WithTimeout(ctx, drainFor)
	defer cancel()
	for request.Paused && l.hasUnsavedTransfer() {
		if !sleep.For(ctx, 50*time.Millisecond) {
			return errors.New("transfers are paused, but one that was admitted earlier has no quorum yet, and may still be saved: pause again to wait for it")
		}
	}
	return nil
}

// hasUnsavedTransfer reports whether the draft or an open round has a transfer.
func (l *leader) hasUnsavedTransfer() bool {
	isTransfer := func(b []byte) bool { return entry.CodeOf(b) == entry.CodeTransfer }
	l.mu.Lock()
	defer l.mu.Unlock()
	line := *l.line.Load()
	for _, p := range append(slices.Clone(line), l.sealed) {
		if p.size() > line.base().size() && p.round != nil && slices.ContainsFunc(p.round.entries, isTransfer) {
			return true
		}
	}
	return slices.ContainsFunc(l.next.entries, isTransfer)
}

// checkPeersKnowPause keeps the command from a replica of release 0.3.0, which would
// stop at it. One that does not answer cannot be waited for in an incident.
func (l *leader) checkPeersKnowPause(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, l.group.Patience(pauseSurvey))
	defer cancel()
	var group errgroup.Group
	for _, id := range l.group.Others() {
		group.Go(func() error {
			other := operator.Client{Client: l.group.Client(id)}
			if report, err := other.Report(ctx); err == nil && report.Rules == 0 {
				return fmt.Errorf("the replica at %s has a release without pauses: upgrade or stop it first", other.Addr)
			}
			return nil
		})
	}
	return group.Wait()
}
