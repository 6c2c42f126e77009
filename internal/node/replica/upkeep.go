package replica

import (
	"context"
	"errors"
	"fmt"

	"meridian.example/cadastre/trust"
)

// An upkeepRequest is a signed record on its way to the leader's loop.
type upkeepRequest struct {
	record *trust.Record
	done   chan error
}

func upkeepCall(withoutOldWitnesses bool) leaderCall {
	return func(ctx context.Context, l *leader, body []byte) ([]byte, error) {
		record, err := trust.ParseRecord(body)
		if err != nil {
			return nil, err
		}
		return nil, l.submitUpkeep(ctx, record, withoutOldWitnesses)
	}
}

// submitUpkeep returns once the epoch that record opens has a saved checkpoint.
func (l *leader) submitUpkeep(ctx context.Context, record *trust.Record, withoutOldWitnesses bool) error {
	// The trustees' programs may be too old to check this. A record that is logged already stands.
	if tip := l.line.Load().tip().epoch(); record.Epoch > tip.Number {
		if err := record.Config.CheckRulesAfter(&tip.Config); err != nil {
			return err
		}
	}
	if err := l.handHoldsOn(ctx, record, withoutOldWitnesses); err != nil {
		return err
	}
	u := upkeepRequest{record, make(chan error, 1)}
	l.upkeepsWaiting.Add(1)
	defer l.upkeepsWaiting.Add(-1)
	select {
	case l.upkeeps <- u:
	case <-l.ctx.Done():
		return errNotLeading
	case <-ctx.Done():
		return ctx.Err()
	}
	if err := <-u.done; err != nil {
		return err
	}
	if !l.reach(ctx, l.ctx, record.Head.Size+1) {
		return fmt.Errorf("epoch %d is in the log, but not yet cosigned: start its witnesses and mirrors", record.Epoch)
	}
	return nil
}

// openEpoch commits an upkeep record as a round. A record that does not fit is
// its sender's error, not the leader's.
func (l *leader) openEpoch(u upkeepRequest) error {
	p, err := l.stateAfterUpkeep(u.record)
	if p != nil {
		err = l.resignUnlessKeyed(&u.record.Config)
	}
	if p == nil || err != nil {
		u.done <- err
		return nil
	}
	l.refuse(errors.New("the next epoch is being opened"))
	err = l.propose(p)
	u.done <- err
	if err != nil {
		return err
	}
	l.log.Info("opening an epoch", "epoch", u.record.Epoch)
	l.continueFrom(p)
	return nil
}

// resignUnlessKeyed lets another replica open an epoch whose log key this one cannot read.
// Nothing else makes the leader of a fenced epoch resign.
func (l *leader) resignUnlessKeyed(config *trust.Config) error {
	_, err := l.replica.logKeys.of(config)
	if err == nil {
		return nil
	}
	l.log.Warn("resigning, so that another replica may open the epoch", "cause", err)
	l.raft.Resign()
	if errors.Is(err, errKeyFileHangs) {
		return errNotLeading // so the request is made again. A missing key is for the operator to hear of.
	}
	return err
}

// stateAfterUpkeep returns the sealed state that record leads to, or nil if it is already on the line.
//
// The record's head may leave out the open round. That round was sealed after
// the fence, so it can never be saved, and the record takes its place.
func (l *leader) stateAfterUpkeep(record *trust.Record) (*sealedState, error) {
	now := *l.line.Load()
	if e := now.tip().chain.Epoch(record.Epoch); e != nil && e.Digest == record.Digest() {
		return nil, nil
	}
	i := now.find(record.Head)
	if i < 0 {
		return nil, fmt.Errorf("the record continues from a tree of size %d, which is not where this log ends (%d): if the log key was misused, run cadastre recover",
			record.Head.Size, now.tip().size())
	}
	chain, err := withUpkeep(now.tip().chain, record, record.Head)
	if err != nil {
		return nil, err
	}
	return sealUpkeep(l.replica.archive.Log, now[i], chain)
}
