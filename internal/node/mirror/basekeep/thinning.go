package basekeep

import (
	"context"
	"slices"
	"time"

	"meridian.example/cadastre/internal/incident/dating/snapshots"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/trust"
)

// recent is the age up to which every vouched base is kept.
const recent = 200 * 24 * time.Hour

// OldUpTo returns the largest of some sizes that the log had reached 200 days ago, or 0. The log has no
// clock, so it asks the witnesses. No liars can make a base old, and one that cannot be dated is recent.
func OldUpTo(ctx context.Context, client *cosign.Client, chain *trust.Chain, sizes []uint64) (old uint64) {
	if len(sizes) == 0 {
		return 0
	}
	lasts := make([]uint64, len(sizes))
	for i, size := range sizes {
		lasts[i] = size - 1
	}
	for i, logged := range snapshots.ReaderOver(client).Periods(ctx, chain, lasts) {
		if !logged.Before.IsZero() && time.Since(logged.Before) > recent {
			old = max(old, sizes[i])
		}
	}
	return old
}

// Thin returns those of some ascending sizes whose pieces are kept: the recent ones, the newest of the
// old, from which a ruling that reaches back 200 days starts, and all that a record would go on listing.
func Thin(sizes []uint64, oldUpTo uint64) (kept []uint64) {
	for i, worth := range trust.WorthKeeping(sizes) {
		if worth || i+1 == len(sizes) || sizes[i+1] > oldUpTo {
			kept = append(kept, sizes[i])
		}
	}
	return kept
}

func sizesOf(ids []trust.BaseID) (sizes []uint64) {
	for _, id := range ids {
		sizes = append(sizes, id.Size)
	}
	return slices.Compact(sizes)
}
