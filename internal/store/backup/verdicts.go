package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/trust"
	"meridian.example/cadastre/verdict"
)

// copyVerdicts stores what each recovery quarantined. If the node that is
// being copied lacks a list, the registry's other nodes are asked.
func copyVerdicts(ctx context.Context, from, to string, chain *trust.Chain) error {
	latest := history.LatestRecovery(chain, chain.Current().Number)
	for _, r := range chain.Records(0) {
		if r.Kind != trust.Recovery {
			continue
		}
		list, err := findVerdicts(ctx, []string{from}, r, to)
		if list == nil && err == nil {
			list, err = findVerdicts(ctx, archive.Nodes(chain), r, to)
		}
		switch {
		case list == nil: // the summary says so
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

// findVerdicts fails if a copy has the list and this machine's disk does not take it.
func findVerdicts(ctx context.Context, locations []string, r *trust.Record, to string) (*verdict.Store, error) {
	list, unread := archive.FindQuarantine(ctx, locations, r.QuarantineRoot, r.Head.Size, to)
	for _, err := range unread {
		if _, local := errors.AsType[*fs.PathError](err); local {
			return nil, fmt.Errorf("copying the verdicts of epoch %d into %s: %w", r.Epoch, to, err)
		}
	}
	return list, nil
}

func lacksVerdicts(dir string, chain *trust.Chain) bool {
	latest := history.LatestRecovery(chain, chain.Current().Number)
	return slices.ContainsFunc(chain.Records(0), func(r *trust.Record) bool {
		isKept := func() bool { return r.Epoch != latest.Epoch && archive.KeepsQuarantine(dir, r.QuarantineRoot) }
		return r.Kind == trust.Recovery && !archive.HasRoot(archive.QuarantinePath(dir), r.QuarantineRoot) && !isKept()
	})
}
