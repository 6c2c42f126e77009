package provenlog

import (
	"context"
	"path/filepath"
	"runtime"
	"slices"
	"sort"
	"sync"

	"golang.org/x/sync/errgroup"

	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/provenlog/owncopy"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/stored"
)

// LocalCopying is how much the own copy keeps of what directories give.
type LocalCopying int

// The ways of copying.
const (
	CopyNone LocalCopying = iota
	// CopyIfIdle keeps what the disk can take without holding up the replay. See Log.AwaitKept.
	CopyIfIdle
	CopyAll
)

// A keeper is the reader's own copy as a pool's source, and decides what goes into it. It comes after
// Copies.Opened in the pool, and is not among them: it is evidence of nothing, and has no documents.
// A nil keeper keeps nothing.
type keeper struct {
	*owncopy.Copy
	// copied says of each open source whether what it gives is kept.
	copied []bool
	// remote says of each whether it is a node, and answers stand in for what those give and there is no room for.
	remote  []bool
	answers answers
	// background, unless nil, is offered what the other sources give.
	background *owncopy.Background
	// relied has the number of each whole chunk that Kept has vouched for.
	relied sync.Map
	dense  *denseChunks
}

func newKeeper(s Sources, opened []*Source) *keeper {
	k := &keeper{Copy: owncopy.Open(s.OwnCopy), answers: answers{path: filepath.Clean(s.OwnCopy) + unkeptSuffix}}
	for _, src := range opened {
		k.copied, k.remote = append(k.copied, src.Remote || s.CopyLocal == CopyAll), append(k.remote, src.Remote)
		if src.Remote {
			src.ownHashes = k.Hash
		}
	}
	k.dense = newDenseChunks(s.OwnCopy, opened)
	if s.CopyLocal == CopyIfIdle {
		k.background = owncopy.NewBackground(k.Copy)
	}
	return k
}

func keeperAmong(sources []stitch.Source) *keeper {
	for _, src := range sources {
		if k, ok := src.(*keeper); ok {
			return k
		}
	}
	return nil
}

// takes is false for a chunk that was pieced together. A seed must carry such a chunk,
// and a later audit would not know that if it found the chunk whole here.
func (k *keeper) takes(source int) bool {
	return k != nil && source >= 0 && source < len(k.copied) && k.copied[source]
}

func (k *keeper) keepRead(tree *stitch.Tree, c stitch.Chunk) {
	if k.takes(c.Source) {
		k.Keep(tree, c)
	}
}

func (k *keeper) keepFound(tree *stitch.Tree, chunk uint64, root merkle.Hash, found stored.Found) {
	switch {
	case k.takes(found.Source):
		if k.KeepPacked(tree.Size(), chunk, root, *found.Packed); k.remote[found.Source] && !k.Claims(chunk, root) {
			k.answers.add(root, found.Packed)
		}
	// A chunk that some source failed to give is left for the next audit to read, whose findings then name that source.
	case k != nil && k.background != nil && len(found.Damaged)+len(found.Doubted) == 0 && !k.Claims(chunk, root):
		k.background.Offer(tree.Size(), chunk, root, found.Packed)
	}
}

// AwaitKept waits for the chunks that CopyIfIdle is still writing, and until the answers that stand in for others are on disk.
func (l *Log) AwaitKept() {
	own := keeperAmong(l.Tree.Sources())
	if own == nil {
		return
	}
	if own.answers.sync(); own.background != nil {
		own.background.Wait()
	}
}

// NoteKeptMeanwhile is for copies that were opened while a reader of others was still filling the own copy. They would fetch those chunks again.
func (c *Copies) NoteKeptMeanwhile() {
	if c.own != nil {
		c.own.LookAgain()
	}
}

// SeedLocations is Locations with the own copy, if that holds anything.
func (c *Copies) SeedLocations() []string {
	own, err := filepath.Abs(c.Given.OwnCopy)
	if c.Given.OwnCopy == "" || err != nil || !archive.Exists(own) {
		return c.Locations()
	}
	return append(c.Locations(), own)
}

// Kept reports whether the own copy claims the nth chunk under its proven hash. Only a last, partial chunk is read.
func (l *Log) Kept(n uint64) bool {
	own, span := keeperAmong(l.Tree.Sources()), l.Tree.ChunkSpan(n)
	root, proven := l.Tree.Node(span)
	if own == nil || !proven {
		return false
	}
	if span.Len() < stitch.ChunkSize {
		return own.Holds(span, root)
	}
	if !own.Claims(n, root) {
		return false
	}
	own.relied.Store(n, true)
	return true
}

// KeptFrom returns the entry from which on no whole chunk would be downloaded a second time, since the own copy has room for those that only nodes have.
func (l *Log) KeptFrom() uint64 {
	chunks := l.Tree.Size() / stitch.ChunkSize
	if own := keeperAmong(l.Tree.Sources()); own != nil {
		chunks = uint64(sort.Search(int(chunks), func(n int) bool { return own.HasRoomFor(l.Tree.Size(), uint64(n)) }))
	}
	for chunks > 0 && !l.isDistant(chunks-1) {
		chunks--
	}
	return chunks * stitch.ChunkSize
}

// Relied lists the whole chunks for which Kept has reported true.
func (l *Log) Relied() (chunks []uint64) {
	if own := keeperAmong(l.Tree.Sources()); own != nil {
		for n := range own.relied.Range {
			chunks = append(chunks, n.(uint64))
		}
	}
	slices.Sort(chunks)
	return chunks
}

// ProveSpans reads the chunks with any of these entries, even if they are Kept, and notes their holes.
func (l *Log) ProveSpans(ctx context.Context, spans []stitch.Span) error {
	var chunks []uint64
	for _, s := range stitch.Join(spans) {
		for n := s.First / stitch.ChunkSize; n*stitch.ChunkSize < min(s.End, l.Tree.Size()); n++ {
			if !l.read[n] {
				chunks = append(chunks, n)
			}
		}
	}
	return l.prove(ctx, slices.Compact(chunks))
}

// RehashKept hashes these whole chunks of the own copy, and fetches again those that are damaged
// or gone. It returns the entries of those that no source has.
func (l *Log) RehashKept(ctx context.Context, chunks []uint64) (lost []stitch.Span, err error) {
	own := keeperAmong(l.Tree.Sources())
	if own == nil {
		return nil, nil
	}
	var mu sync.Mutex
	var damaged []uint64
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	// Fingerprints spare most of the hashing. A chunk that is not found so may only be large.
	for _, n := range l.notStoredIn(ctx, []*stored.Source{own.Stored()}, chunks) {
		group.Go(func() error {
			span := l.Tree.ChunkSpan(n)
			if root, _ := l.Tree.Node(span); ctx.Err() == nil && !own.Holds(span, root) {
				mu.Lock()
				defer mu.Unlock()
				damaged = append(damaged, n)
			}
			return nil
		})
	}
	_ = group.Wait() // no hashing fails
	slices.Sort(damaged)
	// No later audit may skip these. Keeping one again takes its mark away.
	for _, n := range damaged {
		if err := own.MarkDamaged(n); err != nil {
			return nil, err
		}
	}
	again := l.Again()
	if err := again.prove(ctx, damaged); err != nil {
		return nil, err
	}
	// The seed is written by now, so only this copy can carry a chunk that had to be pieced together.
	for _, n := range again.Repaired() {
		c := l.Tree.NewReader().Chunk(n)
		own.Keep(l.Tree, c)
		again.holes = append(again.holes, c.Holes...)
	}
	return SpansOf(again.NewHoles()), ctx.Err()
}
