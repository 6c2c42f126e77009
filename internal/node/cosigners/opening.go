package cosigners

import (
	"context"
	"maps"
	"slices"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/trust"
)

// An Offer is what one cosigner has been shown of an epoch's opening.
type Offer struct {
	// Record is its copy of the epoch's record. Anybody can add a signature to that, or drop a spare one.
	Record *trust.Record
	// Tree is the last that it voted for or cosigned in that epoch, or zero. The epoch's log key has signed it.
	Tree checkpoint.Tree
}

// Offers asks the cosigners of the chain's newest epoch, which is not the first, and lists those that hold its record.
func Offers(ctx context.Context, client *cosign.Client, chain *trust.Chain) []*Offer {
	ctx, cancel := context.WithTimeout(ctx, learnTimeout)
	defer cancel()
	e := chain.Current()
	poll := Ask(ctx, e.Config.Cosigners(), func(ctx context.Context, c trust.Cosigner) (*Offer, error) {
		return offerTo(ctx, client, chain, c)
	})
	offers := func() []*Offer {
		return slices.DeleteFunc(slices.Collect(maps.Values(poll.Replies)), func(o *Offer) bool { return o == nil })
	}
	quorum := func() bool { return Quorum(e, poll.Replies) }
	// Writes are stopped, so slow cosigners get their grace only if there has been an offer.
	poll.WaitUnless(func() bool { return quorum() && len(offers()) == 0 }, quorum, Grace)
	return offers()
}

// offerTo returns nil for a cosigner that lacks the record.
func offerTo(ctx context.Context, client *cosign.Client, chain *trust.Chain, c trust.Cosigner) (*Offer, error) {
	e := chain.Current()
	status, err := client.Status(ctx, c, chain)
	if err != nil || status.Epoch < e.Number {
		return nil, err
	}
	before := chain.UpTo(e.Number - 1)
	bundle, err := client.Statements(ctx, c, before)
	if err != nil {
		return nil, err
	}
	theirs, _ := before.Salvage(bundle.Records...) // what no trustees signed counts for nothing
	held := theirs.Epoch(e.Number)
	if held == nil || held.Digest != e.Digest {
		return nil, nil
	}
	offer := &Offer{Record: held.Record}
	if last, err := status.Last(e); err == nil && last != e.Record.Head {
		offer.Tree = last
	} else if status.Voted != nil {
		if _, err := e.CheckLog(status.Voted); err == nil {
			offer.Tree = status.Voted.Tree
		}
	}
	return offer, nil
}
