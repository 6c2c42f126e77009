package recovery

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/node/cosigners"
	"meridian.example/cadastre/internal/node/witness/gate"
	"meridian.example/cadastre/trust"
)

// callRoll refuses a next epoch whose cosigners could not open it, and decides on the version of its record.
func (r *recovery) callRoll(ctx context.Context, next *trust.Config) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	now := r.Chain.Current()
	roll := cosigners.CallRoll(ctx, r.Client, r.Chain, next)
	short := roll.Witnesses.AwaitQuorum(0)
	sameKey := func(a, b trust.Cosigner) bool { return a.Key == b.Key }
	// The same witnesses' answers to the fence add up over runs, and no record is drafted without a quorum of those.
	// While too few of them are up, a fence stops no writes.
	writesAreStopped := short != nil && slices.EqualFunc(next.Witnesses.Members, now.Config.Witnesses.Members, sameKey)
	if short == nil || writesAreStopped {
		short = roll.Mirrors.AwaitQuorum(0)
	}
	// A question that was cut short looks like one that nobody answered.
	if err := ctx.Err(); err != nil {
		return err
	}
	if short != nil {
		r.cannotOpen = &findings.Refusal{
			Cause: findings.NoQuorum, Reason: "no record was drafted, since " + short.Error(),
			WayOn: "Start those that are down, or replace them with --roster, and run again.",
		}
		if !r.FenceAnyway && !writesAreStopped {
			r.cannotOpen.WayOn += " " + orFenceAnyway
			return r.cannotOpen
		}
		r.Log.Printf("WARNING: no record can be drafted until more are up, since %v", short)
	}
	if r.v2 = now.Record.V2; r.v2 {
		return nil
	}
	// An intruder may be writing, so hung cosigners get only a small part of the time that the opening gives them.
	behind := roll.NotKnowingV2(r.patience() / 30)
	if r.v2 = behind == nil; !r.v2 {
		r.Log.Printf("the next epoch stays of the old kind, since these are silent or not upgraded: %.400s", strings.Join(behind, ", "))
	}
	return ctx.Err()
}

// checkFenceCanBeAnswered refuses to stop writes that could not be resumed. Stock witnesses cosign
// and cannot answer a fence, so with them a quorum may be up for writes and not for a recovery.
// If too few are up even for writes, a fence stops nothing, and its answers add up over runs.
func (r *recovery) checkFenceCanBeAnswered(ctx context.Context) error {
	e := r.Chain.Current()
	witnesses, stock := e.Config.Witnesses, 0
	for _, w := range witnesses.Members {
		if w.Stock {
			stock++
		}
	}
	if stock == 0 || r.FenceAnyway {
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	poll := cosigners.Ask(ctx, witnesses.Members, func(ctx context.Context, w trust.Cosigner) (gate.Status, error) {
		return cosigners.StatusBeforeFence(ctx, r.Client, r.Chain, w)
	})
	poll.Wait(func() bool { return cosigners.Quorum(e, poll.Replies) }, 0)
	// A question that was cut short looks like one that nobody answered.
	if err := ctx.Err(); err != nil {
		return err
	}
	cosigning := stock
	for _, status := range poll.Replies {
		if status.Epoch < e.Number || status.Epoch == e.Number && !status.Fenced {
			cosigning++
		}
	}
	lacking := witnesses.Quorum - len(poll.Replies)
	if lacking <= 0 || cosigning < witnesses.Quorum {
		return nil
	}
	return &findings.Refusal{
		Cause: findings.NoQuorum,
		Reason: fmt.Sprintf("nothing was fenced, since only %d witnesses that can answer a fence replied, and a recovery needs %d: the %d stock ones count for writes alone",
			len(poll.Replies), witnesses.Quorum, stock),
		WayOn: fmt.Sprintf("Bring %d more online, with disks that take writes, and run again. To stop an intruder's writes now, add --fence-anyway: all writes then stay stopped until those have answered.", lacking),
	}
}

// checkAddresses makes sure that quorums of the next epoch's cosigners can be called.
// A source's URL will not do for a mirror's: it may be anyone's, and mirrors are sent documents.
func checkAddresses(addresses trust.Addresses, next *trust.Config) error {
	for _, group := range []trust.Group{next.Witnesses, next.Mirrors} {
		var lacking []string
		for _, c := range group.Members {
			if cmp.Or(addresses.Cosigners[c.Name], c.URL) == "" {
				lacking = append(lacking, c.Name)
			}
		}
		if len(group.Members)-len(lacking) < group.Quorum {
			return fmt.Errorf("nothing was fenced, since the next epoch could not be opened: the trust file gives no URL for %s. "+
				"Add lines such as \"cosigner %s URL\" to the addresses at its end. A --source is only read", strings.Join(lacking, ", "), lacking[0])
		}
	}
	return nil
}
