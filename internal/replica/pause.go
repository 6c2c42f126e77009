package replica

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/replica/operator"
	"meridian.example/cadastre/internal/sleep"
	"meridian.example/cadastre/rules"
)

// A pause is the operators' word that the leader admit no transfer. The intruder may
// hold their key too, so it lives only in Raft: the log, the state and the verdicts
// know nothing of it, and it holds back no order. An upkeep keeps the Raft log, and so
// the pause. A recovery starts another.

// A storedPause is a pause as Raft has it.
type storedPause struct {
	api.Pause
	// Lasting is unset in a pause of release 0.7.0, which ended with its epoch. A Raft log may still hold one.
	Lasting bool `json:"lasting,omitempty"`
}

// paused returns the pause that is in force in an epoch, or nil.
func (r *Replica) paused(epoch uint64) *api.Pause {
	if p := r.pause.Load(); p != nil && (p.Epoch == epoch || p.Lasting) {
		return &api.Pause{Epoch: epoch, Since: p.Since, Reason: p.Reason}
	}
	return nil
}

// pauseCommand replaces the pause with p, which is nil to resume.
func pauseCommand(p *api.Pause) []byte {
	var stored *storedPause
	if p != nil {
		stored = &storedPause{*p, true}
	}
	body, _ := json.Marshal(stored) // its fields always encode
	return append([]byte{commandPause}, body...)
}

// prolongPause makes a pause of release 0.7.0 outlast the upkeep that is about to be committed.
func (l *leader) prolongPause() error {
	if p := l.pause.Load(); p != nil && !p.Lasting && p.Epoch == l.line.Load().tip().epoch().Number {
		return l.raft.Propose(0, pauseCommand(&p.Pause))
	}
	return nil
}

func (r *Replica) applyPause(body []byte) error {
	var p *storedPause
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
