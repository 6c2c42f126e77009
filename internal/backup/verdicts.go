package backup

import (
	"context"

	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/archive"
	"meridian.example/cadastre/trust"
)

// copyVerdicts stores what each recovery quarantined. A later recovery needs the
// latest list, as do replicas that start from the backup, so if the node that is
// being copied lacks that one, the registry's other nodes are asked.
func copyVerdicts(ctx context.Context, from, to string, chain *trust.Chain) error {
	latest := history.LatestRecovery(chain, chain.Current().Number)
	for _, r := range chain.Records(0) {
		if r.Kind != trust.Recovery {
			continue
		}
		list, _ := archive.FindQuarantine(ctx, []string{from}, r.QuarantineRoot, r.Head.Size, to)
		if list == nil && r.Epoch == latest.Epoch {
			list, _ = archive.FindQuarantine(ctx, archive.Nodes(chain), r.QuarantineRoot, r.Head.Size, to)
		}
		var err error
		switch {
		case list == nil: // the summary says so if it matters
		case r.Epoch == latest.Epoch:
			err = archive.PutQuarantine(to, list)
		default:
			err = archive.KeepQuarantine(to, list)
		}
		if err != nil {
			return err
		}
	}
	return ctx.Err()
}

func lacksVerdicts(dir string, chain *trust.Chain) bool {
	latest := history.LatestRecovery(chain, chain.Current().Number)
	return latest != nil && !archive.HasRoot(archive.QuarantinePath(dir), latest.QuarantineRoot)
}
