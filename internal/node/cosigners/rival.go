package cosigners

import (
	"context"
	"slices"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/trust"
)

// RivalMayHaveOpened reports whether a quorum of witnesses may have cosigned in the chain's newest
// epoch, but under another record than the chain's. If any has, the silent ones may have too.
func RivalMayHaveOpened(ctx context.Context, client *cosign.Client, chain *trust.Chain) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	e := chain.Current()
	witnesses := e.Config.Witnesses
	poll := Ask(ctx, witnesses.Members, func(ctx context.Context, c trust.Cosigner) (onRival bool, _ error) {
		status, err := client.Status(ctx, c, chain)
		if err != nil {
			return false, err
		}
		_, err = status.Last(e)
		return status.Epoch == e.Number && err != nil, nil
	})
	onRival := func() (n int) {
		for _, is := range poll.Replies {
			if is {
				n++
			}
		}
		return n
	}
	poll.Wait(func() bool {
		return onRival() >= witnesses.Quorum || len(poll.Replies)-onRival() > len(witnesses.Members)-witnesses.Quorum
	}, 0)
	elsewhere := len(poll.Replies) - onRival()
	return onRival() > 0 && len(witnesses.Members)-elsewhere >= witnesses.Quorum
}

// RivalHeads returns the heads of any other records for the chain's newest epoch, which is not the first,
// whose openings may have saved something. It asks those whose answers to its fence show nothing cosigned under the
// chain's own record, and those that gave no answer too if they are needed, or if everyone is set.
// silent are those whose record is still unknown, or is empty if quorums have cosigned under the chain's.
func RivalHeads(ctx context.Context, client *cosign.Client, chain *trust.Chain, answers []trust.Answer, everyone bool) (heads []checkpoint.Tree, silent []trust.Cosigner) {
	ctx, cancel := context.WithTimeout(ctx, learnTimeout)
	defer cancel()
	e := chain.Current()
	before := chain.UpTo(e.Number - 1)
	known, answered := map[string]*trust.Epoch{}, map[string]bool{}
	for _, answer := range answers {
		answered[answer.Cosigner] = true
		if answer.Tree != e.Record.Head {
			known[answer.Cosigner] = e
		}
	}
	// Quorums that have cosigned under this record need nobody from a rival's side, so nobody is waited for long.
	opened := Quorum(e, known) && mirrorQuorum(e, known)
	whom := slices.DeleteFunc(e.Config.Cosigners(), func(c trust.Cosigner) bool {
		return known[c.Name] != nil || opened && !everyone && !answered[c.Name]
	})
	poll := Ask(ctx, whom, func(ctx context.Context, c trust.Cosigner) (*trust.Epoch, error) {
		bundle, err := client.Statements(ctx, c, before)
		if err != nil {
			return nil, err
		}
		theirs, _ := before.Salvage(bundle.Records...) // a record that no trustees signed is no rival
		return theirs.Epoch(e.Number), nil
	})
	grace := Grace
	if opened { // those whom it misses may stay on their record for good
		grace = 4 * Grace
	}
	poll.Wait(func() bool { return Quorum(e, known, poll.Replies) && mirrorQuorum(e, known, poll.Replies) }, grace)
	for _, theirs := range poll.Replies {
		if theirs == nil || theirs.Digest == e.Digest || slices.Contains(heads, theirs.Record.Head) {
			continue
		}
		// A rival that names other witnesses may have had a quorum of its own.
		if !opened || sharedWitnesses(e, theirs, known) < theirs.Config.Witnesses.Quorum {
			heads = append(heads, theirs.Record.Head)
		}
	}
	slices.SortFunc(heads, func(a, b checkpoint.Tree) int { return slices.Compare(a.Root[:], b.Root[:]) })
	for _, c := range whom {
		if _, replied := poll.Replies[c.Name]; !replied && !opened {
			silent = append(silent, c)
		}
	}
	return heads, silent
}

// sharedWitnesses counts the cosigners of e, among the names, that are witnesses of rival.
func sharedWitnesses[T any](e, rival *trust.Epoch, byName map[string]T) (n int) {
	for name := range byName {
		cosigner, _ := e.Cosigner(name)
		if _, role := rival.CosignerByKey(cosigner.Key); role == trust.Witness {
			n++
		}
	}
	return n
}

func mirrorQuorum(e *trust.Epoch, byName ...map[string]*trust.Epoch) bool {
	n := 0
	for _, m := range e.Config.Mirrors.Members {
		if slices.ContainsFunc(byName, func(names map[string]*trust.Epoch) bool { _, ok := names[m.Name]; return ok }) {
			n++
		}
	}
	return n >= e.Config.Mirrors.Quorum
}

// HeldInstead returns a witness's copy of own, if quorums of both own's witnesses and rival's hold
// own's newest record, so that rival cannot open. Otherwise it returns nil.
func HeldInstead(ctx context.Context, client *cosign.Client, own *trust.Chain, rival *trust.Epoch) *trust.Chain {
	ctx, cancel := context.WithTimeout(ctx, learnTimeout)
	defer cancel()
	e := own.Current()
	before := own.UpTo(e.Number - 1)
	poll := Ask(ctx, e.Config.Witnesses.Members, func(ctx context.Context, c trust.Cosigner) (*trust.Chain, error) {
		bundle, err := client.Statements(ctx, c, before)
		if err != nil {
			return nil, err
		}
		theirs, _ := before.Salvage(bundle.Records...) // what no trustees signed counts for nothing
		if theirs.Current().Digest != e.Digest {
			return nil, trust.ErrOtherRecord
		}
		return theirs, nil
	})
	var held *trust.Chain
	isSettled := func() bool {
		shared := 0
		for name, theirs := range poll.Replies {
			witness, _ := e.Cosigner(name)
			if _, role := rival.CosignerByKey(witness.Key); role == trust.Witness {
				held = theirs
				shared++
			}
		}
		return Quorum(e, poll.Replies) && shared >= rival.Config.Witnesses.Quorum
	}
	poll.Wait(isSettled, 0)
	if !isSettled() {
		return nil
	}
	return held
}
