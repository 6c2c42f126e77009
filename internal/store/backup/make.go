package backup

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"runtime"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"meridian.example/cadastre/internal/base/direct"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/internal/store/archive/logstore"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// Make copies the archive at from, a directory or a node's URL, into the new
// directory to. It checks every entry on the way, and shares no storage with
// the original. The key signs the manifest, and any requests for documents.
// If it fails it leaves the directory empty, so that the same call can be made again.
func Make(ctx context.Context, from, to string, chain *trust.Chain, key *sig.PrivateKey) (_ *Summary, err error) {
	t, err := claim(to)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, t.release()) }()
	summary, err := write(direct.ThroughBreaks(ctx), from, t.unfinished(), chain, key)
	if err != nil {
		return nil, err
	}
	return summary, t.publish()
}

func write(ctx context.Context, from, to string, chain *trust.Chain, key *sig.PrivateKey) (*Summary, error) {
	if !archive.IsURL(from) && archive.Exists(from) {
		// The snapshot comes before the checkpoint, so that it is not the newer.
		if err := errors.Join(archive.Create(to), archive.CopyState(from, to)); err != nil {
			return nil, err
		}
	}
	c, err := openSource(ctx, chain, from, key)
	if err != nil {
		return nil, err
	}
	held, err := c.Prove(chain)
	if err != nil {
		return nil, err
	}
	// It would pass over the documents of an operation that it does not know, and report none missing.
	if err := held.Chain.Current().CheckRules(); err != nil {
		return nil, err
	}
	// The node proves the key that its newest record gives it, which the trust file may lack.
	if c, err = openSource(ctx, held.Latest, from, key); err != nil {
		return nil, err
	}
	err = c.ScanDocuments(0, 1, func(document.Key, []byte) {})
	if errors.Is(err, direct.ErrPlain) {
		return nil, fmt.Errorf("the backup would lack every document: %w", err)
	}
	if err != nil && archive.IsURL(from) {
		return nil, fmt.Errorf("the backup would lack every document; the node must list %s with --operator: %w", key.Public(), err)
	}
	seed := archive.Seed{
		Skeleton:   held.Skeleton,
		Records:    held.Chain.Files(),
		Checkpoint: held.Checkpoint.Signed.Bytes(),
		Copies:     []string{from},
	}
	if err := archive.WriteSeed(to, seed); err != nil {
		return nil, err
	}
	if err := copyVerdicts(ctx, from, to, held.Chain); err != nil {
		return nil, err
	}
	pool := &registrars{chain: held.Latest}
	held, missing, err := fillPastErasures(ctx, from, to, key, held, pool)
	if err != nil {
		return nil, fmt.Errorf("copying %s: %w", from, err)
	}
	if err := logstore.WriteSpares(archive.LogDir(to)); err != nil {
		return nil, err
	}
	summary, err := Sign(ctx, to, key)
	if err != nil {
		return nil, err
	}
	summary.describe(to, held, len(missing))
	summary.SignerUnlisted = archive.IsURL(from) && !pool.knows(key.Public())
	summary.judgeSigner(nil, pool)
	return summary, nil
}

// openSource opens the one copy that a backup is made from.
func openSource(ctx context.Context, chain *trust.Chain, from string, key *sig.PrivateKey) (*archive.Copy, error) {
	c, err := archive.OpenCopyOf(ctx, chain, from, key)
	if err == nil {
		c.ReadPatiently()
	}
	return c, err
}

// maxStreams keeps a backup's documents in transit within what a replica allows one address.
const maxStreams = 8

// fillPastErasures fills the seed in to, and returns where the backup ends and which documents it lacks.
func fillPastErasures(ctx context.Context, from, to string, key *sig.PrivateKey, held *archive.Proven, pool *registrars) (*archive.Proven, []document.Key, error) {
	documents := newTally(to, held.Chain)
	var filled uint64
	for extensions := 0; ; extensions++ {
		missing, err := fill(ctx, from, to, key, held, filled/segment.Size, documents, pool)
		if err != nil || len(missing) == 0 || extensions == maxExtensions {
			return held, missing, err
		}
		later, err := pastErasures(ctx, from, key, held, missing)
		if later == nil {
			return held, missing, err
		}
		filled, held = held.Skeleton.Size(), later
		documents.chain = held.Chain
	}
}

// fill brings the archive in to up to held, and fetches and checks its segments from number first on.
func fill(ctx context.Context, from, to string, key *sig.PrivateKey, held *archive.Proven, first uint64, documents *tally, pool *registrars) (missing []document.Key, err error) {
	quiet := slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelWarn}))
	var unread atomic.Pointer[error]
	a, err := archive.Open(to, archive.Options{
		Peers: []string{from}, Key: key, Unlisted: true, Roster: held.Latest, Logger: quiet, ThroughBreaks: true,
		Unread: func(err error) { unread.Store(&err) },
	})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, a.SetCopies(nil), a.Close()) }()
	if a.Log.Size() < held.Skeleton.Size() {
		if err := extend(ctx, a, from, held); err != nil {
			return nil, err
		}
	}
	documents.forget(first * segment.Size)
	atOnce := runtime.GOMAXPROCS(0)
	if archive.IsURL(from) {
		atOnce = min(atOnce, maxStreams)
	}
	err = eachSegment(ctx, first, a.Log.Size(), atOnce, func(ctx context.Context, n uint64) error {
		keys, err := a.CheckShowing(ctx, n, func(first uint64, entries [][]byte) {
			documents.read(first, entries)
			pool.read(first, entries)
		})
		documents.lacks(keys)
		if err != nil {
			return err
		}
		return a.Log.MendHints(ctx, n)
	})
	if err == nil && !archive.IsURL(from) {
		err = documents.finishErasing(from, a)
	}
	missing = documents.missing(a.Log.Local())
	if cause := unread.Load(); err == nil && len(documents.absent) > 0 && cause != nil { // The source may keep those that the log excuses.
		err = fmt.Errorf("%d documents were not read; run the backup again, or from another node: %w", len(documents.absent), *cause)
	}
	return missing, err
}

func extend(ctx context.Context, a *archive.Archive, from string, held *archive.Proven) error {
	if err := errors.Join(a.SetCopies([]string{from}), a.PutRecords(held.Chain.Files())); err != nil {
		return err
	}
	if err := a.CatchUp(ctx, held.Skeleton.Size(), held.Skeleton.Root(), held.Skeleton.Holes); err != nil {
		return err
	}
	return a.PutCheckpoint(held.Checkpoint.Signed.Bytes())
}

func eachSegment(ctx context.Context, first, size uint64, atOnce int, do func(ctx context.Context, n uint64) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(atOnce)
	for n := first; n*segment.Size < size; n++ {
		group.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			return do(ctx, n)
		})
	}
	return group.Wait()
}
