package backup

import (
	"context"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/internal/store/archive/erasure"
	"meridian.example/cadastre/internal/store/archive/logstore"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/sig"
)

// A running node goes on erasing while it is copied. Only the log can excuse an absent
// document, so the backup then moves on to a checkpoint that has the erasure.

const (
	// maxExtensions bounds that, since the entries gained may lose their documents too.
	maxExtensions = 16
	// A replica on a slow disk stores a checkpoint many seconds after it has acted on it.
	checkpointPatience = 30 * time.Second
	lookAgainAfter     = 100 * time.Millisecond
)

// pastErasures returns a later checkpoint with no recovery since held's, if the node at from has
// since erased one of the missing documents. Otherwise it returns nil.
func pastErasures(ctx context.Context, from string, key *sig.PrivateKey, held *archive.Proven, missing []document.Key) (*archive.Proven, error) {
	c, err := openSource(ctx, held.Latest, from, key)
	if err != nil {
		return nil, err
	}
	end, err := endOfErasures(ctx, c.Log, held.Skeleton.Size(), missing)
	if end == 0 || err != nil {
		return nil, err
	}
	for deadline := time.Now().Add(checkpointPatience); time.Now().Before(deadline); {
		later, err := c.Prove(held.Latest)
		if err != nil || later.Chain.Current().Context != held.Chain.Current().Context {
			return nil, err
		}
		if later.Skeleton.Size() >= end {
			return later, nil
		}
		if !sleep.For(ctx, lookAgainAfter) {
			return nil, ctx.Err()
		}
		if c, err = openSource(ctx, held.Latest, from, key); err != nil {
			return nil, err
		}
	}
	return nil, nil
}

// endOfErasures returns the size at which log has its last request, from index first on, to
// erase one of keys, or 0. The entries are unproven, so they only say what is worth waiting for.
func endOfErasures(ctx context.Context, log logstore.Source, first uint64, keys []document.Key) (end uint64, err error) {
	sought := map[document.Key]bool{}
	for _, k := range keys {
		sought[k] = true
	}
	var buf segment.Buffer
	for first < log.Size() && ctx.Err() == nil {
		count := min(log.Size()-first, segment.BlockSize-first%segment.BlockSize)
		entries, err := log.Read(first, int(count), &buf)
		if err != nil {
			break // Damage beyond the checkpoint is no reason to go without a backup.
		}
		for i, e := range entries {
			c := document.ParseUnlessRecord(e)
			if c == nil {
				continue
			}
			if op, ok := c.Op.(*entry.Erase); ok && sought[erasure.Named(op)] {
				end = first + uint64(i) + 1
			}
		}
		first += count
	}
	return end, ctx.Err()
}
