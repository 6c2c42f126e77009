// Package backup makes and checks signed copies of a running node's archive.
//
// A backup is an archive that ends at a fully cosigned checkpoint, so it also
// serves as a seed and as a source for an audit. Its manifest lists every file
// and is signed by a registrar key. That signature says who made the copy and
// no more, since a thief of the key can sign a rewritten one. What proves the
// history is the checkpoint, so Check hashes every entry against it.
package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/archive"
	"meridian.example/cadastre/internal/archive/document"
	"meridian.example/cadastre/internal/archive/logstore"
	"meridian.example/cadastre/internal/archive/segment"
	"meridian.example/cadastre/internal/direct"
	"meridian.example/cadastre/internal/durable"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// A Summary describes a backup that was made or checked.
type Summary struct {
	Checkpoint checkpoint.Number `json:"checkpoint"`
	Signer     sig.PublicKey     `json:"signer"`
	Files      int               `json:"files"`
	Bytes      int64             `json:"bytes"`
	// MissingDocuments are named by the log, and neither held nor known to be erased.
	MissingDocuments int64 `json:"missing_documents"`
	// MissingVerdicts is set if it lacks the list of what the latest recovery quarantined.
	MissingVerdicts bool `json:"missing_verdicts"`
}

// contents is what a copy proves: its newest checkpoint and the tree under it.
type contents struct {
	chain    *trust.Chain
	verified *trust.Verified
	skeleton logstore.Skeleton
}

func prove(c *archive.Copy, chain *trust.Chain) (*contents, error) {
	chain, err := chain.SalvageFiles(c.Records())
	if err != nil {
		return nil, fmt.Errorf("%s: %w", c.Name, err)
	}
	notes := c.Checkpoints()
	if len(notes) == 0 {
		return nil, fmt.Errorf("%s has no fully cosigned checkpoint yet", c.Name)
	}
	signed, err := checkpoint.Parse(notes[0])
	var v *trust.Verified
	if err == nil {
		v, err = chain.Verify(signed)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: its checkpoint: %w", c.Name, err)
	}
	chain = chain.UpTo(v.Number.Epoch) // Later epochs had not opened here.
	holes, err := archive.HolesOf(chain)
	if err != nil {
		return nil, err
	}
	s, err := logstore.SkeletonOf(c.Log, v.Tree.Size, holes)
	if err != nil || s.Root() != v.Tree.Root {
		return nil, errors.Join(fmt.Errorf("%s does not hold the log that its checkpoint %v names; run an audit", c.Name, v.Number), err)
	}
	return &contents{chain, v, s}, nil
}

// Make copies the archive at from, a directory or a node's URL, into the new
// directory to. It checks every entry on the way, and shares no storage with
// the original. The key signs the manifest, and any requests for documents.
// If it fails it leaves the directory empty, so that the same call can be made again.
func Make(ctx context.Context, from, to string, chain *trust.Chain, key *sig.PrivateKey) (*Summary, error) {
	if files, err := os.ReadDir(to); len(files) > 0 {
		return nil, fmt.Errorf("%s is not empty; name a new directory", to)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	summary, err := write(ctx, from, to, chain, key)
	if err != nil {
		files, _ := os.ReadDir(to)
		for _, file := range files {
			err = errors.Join(err, os.RemoveAll(filepath.Join(to, file.Name())))
		}
	}
	return summary, err
}

func write(ctx context.Context, from, to string, chain *trust.Chain, key *sig.PrivateKey) (*Summary, error) {
	if !archive.IsURL(from) && archive.Exists(from) {
		// The snapshot comes before the checkpoint, so that it is not the newer.
		if err := errors.Join(archive.Create(to), copyIfAny(archive.StatePath(from), archive.StatePath(to))); err != nil {
			return nil, err
		}
	}
	c, err := archive.OpenCopyOf(ctx, chain, from, key)
	if err != nil {
		return nil, err
	}
	held, err := prove(c, chain)
	if err != nil {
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
		Skeleton:   held.skeleton,
		Records:    held.chain.Files(),
		Checkpoint: held.verified.Signed.Bytes(),
		Copies:     []string{from},
	}
	if !archive.IsURL(from) {
		if seed.Erased, err = document.ReadErased(archive.DocumentDir(from)); err != nil {
			return nil, err
		}
	}
	if err := archive.WriteSeed(to, seed); err != nil {
		return nil, err
	}
	if err := copyVerdicts(ctx, from, to, held.chain); err != nil {
		return nil, err
	}
	missing, err := fill(ctx, from, to, key, archive.Listed(held.chain, from))
	if err != nil {
		return nil, fmt.Errorf("copying %s: %w", from, err)
	}
	summary, err := Sign(ctx, to, key)
	if err != nil {
		return nil, err
	}
	summary.Checkpoint = held.verified.Number
	summary.MissingDocuments = missing
	summary.MissingVerdicts = lacksVerdicts(to, held.chain)
	return summary, nil
}

// fill fetches and checks all that the seed in to lacks.
func fill(ctx context.Context, from, to string, key *sig.PrivateKey, listed bool) (missingDocuments int64, err error) {
	quiet := slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelWarn}))
	a, err := archive.Open(to, archive.Options{Peers: []string{from}, Key: key, Unlisted: !listed, Logger: quiet})
	if err != nil {
		return 0, err
	}
	var missing atomic.Int64
	err = eachSegment(ctx, a.Log.Size(), func(ctx context.Context, n uint64) error {
		keys, err := a.Check(ctx, n)
		missing.Add(int64(len(keys)))
		if err != nil {
			return err
		}
		return a.Log.MendHints(ctx, n)
	})
	return missing.Load(), errors.Join(err, a.SetCopies(nil), a.Close())
}

func eachSegment(ctx context.Context, size uint64, do func(ctx context.Context, n uint64) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for n := uint64(0); n*segment.Size < size; n++ {
		group.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			return do(ctx, n)
		})
	}
	return group.Wait()
}

func copyIfAny(from, to string) error {
	if _, err := os.Stat(from); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return durable.Copy(from, to)
}
