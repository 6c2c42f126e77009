package audit

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"meridian.example/cadastre/internal/audit/stitch"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/trust"
)

// SeedDir is where a recovery leaves its seed, within its directory.
const SeedDir = "seed"

// OpenLog reads the log that the findings in dir are of, f.Head.Size entries,
// from the same sources and any more. Every entry is proven, or nil. Call the
// result once for each goroutine.
func OpenLog(ctx context.Context, dir string, f *Findings, more ...string) (func() replay.Reader, error) {
	lost, known := Lost(&trust.Record{Lost: f.Lost}), stitch.NewSparse("records")
	for _, h := range lost {
		known.AddHash(stitch.SpanOf(h), h.Hash)
	}
	sources := Sources{Locations: slices.Concat(more, f.Locations, []string{filepath.Join(dir, SeedDir)})}
	tree := sources.open(ctx, nil, known).Pool.Prove(f.Head.Size, f.Head.Root, stitch.Exhaustive)
	if tree == nil {
		return nil, errors.Join(ctx.Err(), fmt.Errorf("the sources of the audit in %s no longer hold its %d entries: name a copy with --source", dir, f.Head.Size))
	}
	return newReading(tree, lost).newReader, nil
}

// ReadReplay returns the replay saved in dir. A recovery that runs straight
// through saves none: its state is in its seed.
func ReadReplay(dir string) (*replay.Result, error) {
	s, err := readSaved(dir)
	if err != nil {
		return nil, err
	}
	return s.replay, nil
}
