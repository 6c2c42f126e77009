package backup

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"

	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/internal/store/archive/logstore"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// Check reads the whole backup in dir, and writes nothing. It checks the
// manifest, that the checkpoint is fully cosigned, and that every entry hashes
// into it. The summary doubts a signer who is not one of signers or, if there are none, a trustee, an operator or
// a registrar by the latest records of the trust file or the backup, as the pool's own changes in the backup leave them.
func Check(ctx context.Context, dir string, chain *trust.Chain, signers []sig.PublicKey) (*Summary, error) {
	summary, err := checkManifest(ctx, dir)
	if err != nil {
		return nil, err
	}
	c, err := archive.OpenCopy(ctx, dir, nil)
	if err != nil {
		return nil, err
	}
	held, err := c.Prove(chain)
	if err != nil {
		return nil, err
	}
	if extra := c.Log.Size() - held.Skeleton.Size(); extra > 0 {
		return nil, fmt.Errorf("%s holds %d entries beyond its checkpoint, which no backup does; run an audit", dir, extra)
	}
	documents := newTally(dir, held.Chain)
	// Whoever makes a backup chooses its epoch, so the later records count too.
	pool := &registrars{chain: held.Latest}
	visit := func(first uint64, entries [][]byte) {
		documents.read(first, entries)
		pool.read(first, entries)
	}
	err = eachSegment(ctx, 0, held.Skeleton.Size(), runtime.GOMAXPROCS(0), func(_ context.Context, n uint64) error {
		needed, err := checkSegment(c, held.Skeleton, n, visit)
		if err != nil {
			return err
		}
		found := map[document.Key]bool{}
		err = c.ScanDocuments(n*segment.Size, (n+1)*segment.Size, func(k document.Key, _ []byte) { found[k] = true })
		documents.lacks(slices.DeleteFunc(needed, func(k document.Key) bool { return found[k] }))
		return err
	})
	if err != nil {
		return nil, err
	}
	if err := archive.CheckSeed(dir, chain); err != nil {
		return nil, fmt.Errorf("no replica could start from %s: %w", dir, err)
	}
	summary.describe(dir, held, len(documents.missing(c.Log)))
	summary.judgeSigner(signers, pool)
	return summary, nil
}

// checkSegment hashes the entries in the range of segment n, shows them to visit, and returns the
// documents that they name.
func checkSegment(c *archive.Copy, s logstore.Skeleton, n uint64, visit func(uint64, [][]byte)) (needed []document.Key, err error) {
	for first := n * segment.Size; first < min(s.Size(), (n+1)*segment.Size); first += segment.ChunkSize {
		entries, unheld := s.Tail, s.Unheld // which the root has proven
		if chunk := first / segment.ChunkSize; chunk < uint64(len(s.Chunks)) {
			if hole, ok := s.Holes.Covering(first); ok && hole.Level >= segment.ChunkLevel {
				continue
			}
			entries, unheld, err = logstore.Hold(c.Log, first, segment.ChunkSize)
			if err != nil || unheld.RootOf(entries, first, s.Holes) != s.Chunks[chunk] {
				return nil, errors.Join(fmt.Errorf("%s: entries [%d, %d) are not those that the witnesses cosigned; run an audit",
					c.Name, first, first+segment.ChunkSize), err)
			}
		}
		err = unheld.Each(entries, first, func(first uint64, entries [][]byte) error {
			visit(first, entries)
			for i, e := range entries {
				needed = document.Needed(needed, first+uint64(i), e)
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return needed, nil
}
