package provenlog

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"meridian.example/cadastre/internal/base/fetch"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/store/archive/tiles"
)

// A recovery makes sure, before its fence and after, that the sources still hold each chunk that its own copy lacks. To spare
// it those downloads, a chunk for which there was no room leaves a challenge and its answer, which only that chunk's bytes give.
//
// A challenge is put again and again, so a hostile node can keep the answer and drop the chunk. That gains it
// nothing: it could as well send the chunk now, and refuse it afterwards. See journal/what-a-check-fetches.md.

// unkeptSuffix turns the name of an own copy into that of its file of answers. That is only appended
// to, has no header, and is synced when a reading ends. A damaged answer matches no node's, and the chunk is downloaded.
const unkeptSuffix = ".unkept"

// An answer is one record of that file. Its integer is big-endian.
type answer struct {
	Root  merkle.Hash
	Nonce [32]byte
	Words uint32
	Proof tiles.HoldingProof
}

// callsPerNode keeps a node's turns busy across a round trip, and is well within what it lets wait.
const callsPerNode = 16

// answers are those that an own copy has in place of chunks.
type answers struct {
	path string

	mu sync.Mutex
	// byRoot is nil until the file has been read. The latest for a chunk counts.
	byRoot map[merkle.Hash]answer
}

func (a *answers) of(root merkle.Hash) (answer, bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.byRoot == nil {
		a.byRoot = map[merkle.Hash]answer{}
		file, _ := os.ReadFile(a.path) // then there are none
		for record := range slices.Chunk(file, binary.Size(answer{})) {
			var next answer
			if _, err := binary.Decode(record, binary.BigEndian, &next); err == nil {
				a.byRoot[next.Root] = next
			}
		}
	}
	found, ok := a.byRoot[root]
	return found, ok
}

// add notes the answer for a proven chunk, unless the one that it has is right for these bytes.
func (a *answers) add(root merkle.Hash, p *segment.Packed) {
	challenge := tiles.NewChallenge(true)
	old, had := a.of(root)
	if had {
		challenge.Nonce = old.Nonce
	}
	next := answer{root, challenge.Nonce, uint32(len(p.Words)), challenge.OfPacked(p)}
	if next == old {
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.byRoot[root] = next
	file, err := os.OpenFile(a.path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return // It only saves time.
	}
	defer file.Close()
	if info, err := file.Stat(); err == nil {
		record, _ := binary.Append(nil, binary.BigEndian, next)
		_, _ = file.WriteAt(record, info.Size()-info.Size()%int64(len(record))) // over any that a crash cut short
	}
}

// sync keeps a loss of power from costing a download of all that was answered for, perhaps while writes are stopped.
func (a *answers) sync() {
	for _, path := range []string{a.path, filepath.Dir(a.path)} {
		file, err := os.Open(path)
		if err != nil {
			return
		}
		_ = errors.Join(file.Sync(), file.Close()) // It only saves time.
	}
}

// answered returns those of the unread and unkept chunks for which some node gives the answer that was noted.
func (l *Log) answered(ctx context.Context) map[uint64]bool {
	own, found := keeperAmong(l.Tree.Sources()), map[uint64]bool{}
	var nodes []int
	for i, src := range l.Tree.Sources() {
		if node := asNode(src); node != nil && !node.IsAttached() {
			nodes = append(nodes, i)
		}
	}
	if own == nil || len(nodes) == 0 {
		return nil
	}
	// A node that has been late is asked after the others, so a silent one costs one wait.
	lateness := make([]atomic.Int32, len(l.Tree.Sources()))
	var mu sync.Mutex
	var asking errgroup.Group
	asking.SetLimit(callsPerNode * len(nodes))
	for n := uint64(0); n < l.Tree.Chunks() && ctx.Err() == nil; n++ {
		root, whole := l.ChunkHash(n)
		if !whole || l.read[n] || own.Claims(n, root) {
			continue
		}
		noted, ok := own.answers.of(root)
		if !ok || !l.isDistant(n) {
			continue
		}
		asking.Go(func() error {
			first := int(n / segment.Chunks % uint64(len(nodes))) // A node then reads each dictionary once.
			inTurn := slices.Concat(nodes[first:], nodes[:first])
			slices.SortStableFunc(inTurn, func(a, b int) int { return cmp.Compare(lateness[a].Load(), lateness[b].Load()) })
			gives := func(ctx context.Context, node int) bool {
				defer time.AfterFunc(proofsDrag, func() { lateness[node].Store(1) }).Stop()
				return l.gives(ctx, node, n, noted)
			}
			for isRight := range fetch.InTurn(ctx, new(fetch.Turns), proofsDrag, inTurn, gives) {
				if isRight {
					mu.Lock()
					defer mu.Unlock()
					found[n] = true
					break
				}
			}
			return nil
		})
	}
	_ = asking.Wait() // A chunk that nobody answers for is downloaded.
	return found
}

// gives reports whether a node answers for the nth chunk as was noted.
func (l *Log) gives(ctx context.Context, node int, n uint64, noted answer) bool {
	if !l.Tree.Claims(node, n) {
		return false
	}
	proofs := asNode(l.Tree.Sources()[node]).askHolding(ctx, tiles.Challenge{Nonce: noted.Nonce, Stored: true, Words: int(noted.Words)}, n, 1)
	return len(proofs) > 0 && proofs[0] == noted.Proof && noted.Proof != tiles.HoldingProof{}
}
