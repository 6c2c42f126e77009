package recovery

import (
	"context"
	"slices"

	"meridian.example/cadastre/internal/cosigners"
	"meridian.example/cadastre/trust"
)

// outgoing returns those of the fenced epoch's members whom the recovery's record drops.
func outgoing(chain *trust.Chain, members []trust.Cosigner) []trust.Cosigner {
	return slices.DeleteFunc(slices.Clone(members), func(c trust.Cosigner) bool {
		_, role := chain.Current().CosignerByKey(c.Key)
		return role != trust.NoRole
	})
}

// tellOutgoing gives chain's newest record to cosigners that it drops, whom no leader
// will call again, and returns those that took it. Once one has, it waits little for the others.
func (r *recovery) tellOutgoing(ctx context.Context, chain *trust.Chain, whom []trust.Cosigner) []trust.Cosigner {
	poll := cosigners.Ask(ctx, whom, func(ctx context.Context, c trust.Cosigner) (bool, error) {
		return true, r.Client.OpenEpoch(ctx, c, chain)
	})
	poll.Wait(func() bool { return len(poll.Replies) > 0 }, cosigners.Grace)
	return slices.DeleteFunc(slices.Clone(whom), func(c trust.Cosigner) bool { return !poll.Replies[c.Name] })
}

// handingOver returns the old mirrors from which the new ones can be fed their documents.
// Writes are stopped meanwhile, so it asks none if any mirror stays.
func (r *recovery) handingOver(ctx context.Context, chain *trust.Chain) []trust.Cosigner {
	old := chain.Epoch(r.Record.Epoch - 1).Config.Mirrors.Members
	replaced := outgoing(chain, old)
	if len(replaced) < len(old) {
		return nil
	}
	return r.tellOutgoing(ctx, chain, replaced)
}

// dismiss tells every witness and mirror that a complete recovery drops. Until a mirror has
// the record, it gives the new epoch's nodes no document. Witnesses are told no sooner,
// since they would answer no further fence if the attempt failed.
func (r *recovery) dismiss(ctx context.Context) error {
	chain, err := r.Chain.Extend(r.certificate.Records...)
	if err != nil {
		return err
	}
	chain = chain.UpTo(r.Record.Epoch)
	fenced := chain.Epoch(r.Record.Epoch - 1).Config
	r.tellOutgoing(ctx, chain, outgoing(chain, fenced.Witnesses.Members))
	mirrors := outgoing(chain, fenced.Mirrors.Members)
	told := r.tellOutgoing(ctx, chain, mirrors)
	for _, m := range mirrors {
		if !slices.Contains(told, m) {
			r.Log.Printf("the replaced mirror %s has not taken the new record, so the new nodes cannot fetch its documents: if they lack any, run the same command again once it is up", m.Name)
		}
	}
	return nil
}
