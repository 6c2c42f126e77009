package replica

import (
	"context"
	"slices"

	"meridian.example/cadastre/internal/node/replica/holds"
	"meridian.example/cadastre/internal/node/replica/operator"
	"meridian.example/cadastre/trust"
)

// replace returns once a quorum of witnesses keeps a replacement, in the list of holds.
func (l *leader) replace(ctx context.Context, change operator.Replacement) (any, error) {
	k := l.keeper.Load()
	if k == nil { // it is about to start
		return nil, errNotLeading
	}
	if err := l.raft.Replace(change.Old, change.New); err != nil {
		return nil, err
	}
	sealed, err := l.raft.SealedReplacements()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, drainFor)
	defer cancel()
	err = k.Apply(ctx, holds.AddReplaced(sealed))
	return nil, err
}

// squareReplacements gives Raft and the witnesses the replacements that only the other has, and carries on those from before a recovery.
func (l *leader) squareReplacements(k *holds.Keeper) {
	if k.AwaitHeard(l.ctx) != nil {
		return
	}
	former, _ := holds.FormerReplacements(l.ctx, k.Config) // it fails only as the leadership ends
	sealed, err := l.raft.SealedReplacements()
	if sealed = slices.Concat(former, sealed); len(k.Copy().In(k.Chain.Current().Number).Unlisted(sealed)) > 0 {
		err = k.Apply(l.ctx, holds.AddReplaced(sealed))
	}
	if err != nil && l.ctx.Err() == nil {
		l.log.Warn("the witnesses may lack a replica's replacement", "cause", err)
	}
}

// witnessedReplacements asks until enough witnesses answer. The replica may learn of other witnesses between two tries.
func (v *surveyor) witnessedReplacements(ctx context.Context) [][]byte {
	for v.group.Size() > 1 && ctx.Err() == nil {
		limited, cancel := context.WithTimeout(ctx, longestLimit)
		witnesses := holds.Config{Chain: v.withTrustFile(v.line.Load().tip().chain), Ask: v.cosigners.Holds}
		former, unheard := holds.FormerReplacements(limited, witnesses) // first, since a leader moves them to the present list
		list, err := holds.Read(limited, witnesses)
		if cancel(); err == nil && unheard == nil {
			return slices.Concat(former, list.Replaced)
		}
	}
	return nil
}

// formerClusters returns the change contexts that recoveries have ended.
func formerClusters(chain *trust.Chain) (contexts [][32]byte) {
	for _, r := range chain.Records(1) {
		if r.Kind == trust.Recovery {
			contexts = append(contexts, chain.Epoch(r.Epoch-1).Context)
		}
	}
	return contexts
}
