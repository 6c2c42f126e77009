package provenlog

import (
	"context"
	"slices"

	"github.com/dustin/go-humanize"

	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/provenlog/owncopy"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/store/archive/stored"
	"meridian.example/cadastre/internal/store/archive/tiles"
)

// fewChunks are downloaded unannounced, since learning their size would take a round trip.
const fewChunks = 2

// Meter says what a step that reads the entries from first on will download, and whether that can
// be kept. It returns the step's meter, which counts up to the size of the log.
func (l *Log) Meter(ctx context.Context, step string, first uint64) *progress.Meter {
	var chunks []uint64
	for n := first / stitch.ChunkSize; n < l.Tree.Chunks(); n++ {
		chunks = append(chunks, n)
	}
	return l.meter(ctx, step, progress.Work{First: first, End: l.Tree.Size()}, chunks)
}

func (l *Log) meter(ctx context.Context, step string, work progress.Work, chunks []uint64) *progress.Meter {
	out := l.Progress
	distant := slices.DeleteFunc(slices.Clone(chunks), func(n uint64) bool { return out == nil || !l.isDistant(n) })
	nodes := stored.NewFetcher(storedSources(l.Tree.Sources()), l.ChunkHash)
	if len(distant) > fewChunks {
		work.Bytes = nodes.Bytes(ctx, distant)
	}
	own, size := keeperAmong(l.Tree.Sources()), humanize.Bytes(work.Bytes)
	switch {
	case work.Bytes == 0:
	case own == nil:
		out.Printf("%s: downloading about %s", step, size)
	case own.Room(l.Tree.Size()) >= work.Bytes:
		out.Printf("%s: downloading about %s into %s, where later commands will find it", step, size, own.Name())
	default:
		out.Printf("%s: downloading about %s. WARNING: %s has room for only %s more, and keeps the newest part, so a ruling that reaches further back downloads the rest again: free some disk, or raise any %s",
			step, size, own.Name(), humanize.Bytes(own.Room(l.Tree.Size())), owncopy.LimitVariable)
	}
	if scanned := l.scannedBytes(ctx, nodes, chunks); scanned > work.Bytes {
		work.Bytes = scanned
		out.Printf("%s: the scan reads each node's copy, which makes about %s in all", step, humanize.Bytes(scanned))
	}
	if work.Bytes > 0 {
		before := l.downloaded()
		work.Downloaded = func() uint64 { return l.downloaded() - before }
	}
	return out.Follow(step, work)
}

// scannedBytes returns about how much a scan downloads for these chunks, or 0 if that is not worth telling.
func (l *Log) scannedBytes(ctx context.Context, nodes *stored.Fetcher, chunks []uint64) (bytes uint64) {
	for source, end := range l.ScanTo {
		scanned := slices.DeleteFunc(slices.Clone(chunks), func(n uint64) bool { return !l.isWhole(n) || l.Tree.ChunkSpan(n).End > end })
		if l.Progress != nil && len(scanned) > fewChunks && asNode(l.Tree.Sources()[source]) != nil {
			bytes += nodes.Bytes(ctx, scanned)
		}
	}
	return bytes
}

// isDistant reports whether the nth chunk is whole, and only a node can have it.
func (l *Log) isDistant(n uint64) bool {
	sources := l.Tree.Sources()
	if !slices.ContainsFunc(sources, func(src stitch.Source) bool { return asNode(src) != nil }) {
		return false
	}
	root, whole := l.ChunkHash(n)
	return whole && !slices.ContainsFunc(sources, func(src stitch.Source) bool {
		switch src := src.(type) {
		case *keeper:
			return src.Claims(n, root)
		case *Source:
			if !src.Remote {
				claimed, _ := src.Hash(stitch.ChunkLevel, n)
				return claimed == root && !src.Defers(n)
			}
		}
		return false
	})
}

// asNode returns nil unless src is a node.
func asNode(src stitch.Source) *Source {
	if node, ok := src.(*Source); ok && node.Remote {
		return node
	}
	return nil
}

// downloaded counts the bytes that nodes have sent to any reading of these copies.
func (l *Log) downloaded() (bytes uint64) {
	for _, src := range l.Tree.Sources() {
		if node := asNode(src); node != nil {
			bytes += node.Log.(*tiles.Client).Route().Carried()
		}
	}
	return bytes
}
