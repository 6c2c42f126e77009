package replica

import (
	"context"

	"meridian.example/cadastre/internal/node/replica/holds"
	"meridian.example/cadastre/internal/node/replica/operator"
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

// squareReplacements gives Raft and the witnesses the replacements that only the other has.
func (l *leader) squareReplacements(k *holds.Keeper) {
	if k.AwaitHeard(l.ctx) != nil {
		return
	}
	sealed, err := l.raft.SealedReplacements()
	if len(k.Copy().In(k.Chain.Current().Number).Unlisted(sealed)) > 0 {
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
		list, err := holds.Read(limited, holds.Config{Chain: v.withTrustFile(v.line.Load().tip().chain), Ask: v.cosigners.Holds})
		if cancel(); err == nil {
			return list.Replaced
		}
	}
	return nil
}
