package provenlog

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/logstore"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/store/archive/stored"
	"meridian.example/cadastre/internal/store/archive/tiles"
)

// The own copy is read before any node, so it could hide that every source has lost some entries.
// The searches here find that out, and take nobody's word. See journal/asking-about-the-own-copy.md.

// Unshown lists, in order, the whole chunks that the own copy claims, and that no source has given to l's readers.
func (l *Log) Unshown() (chunks []uint64) {
	sources := l.Tree.Sources()
	own := keeperAmong(sources)
	for n := uint64(0); own != nil && n < l.Tree.Chunks(); n++ {
		from, wasRead := l.used[n]
		if root, whole := l.ChunkHash(n); whole && own.Claims(n, root) && (!wasRead || sources[from] == stitch.Source(own)) {
			chunks = append(chunks, n)
		}
	}
	return chunks
}

// OnlyKept lists those of some Unshown chunks that no one source holds whole. Each source that has lost part
// of one is noted as Failed. Call it once the readers are done.
func (l *Log) OnlyKept(ctx context.Context, chunks []uint64) ([]uint64, error) {
	return (&keptSearch{log: l}).run(ctx, chunks)
}

// SomeOnlyKept is OnlyKept for those whom a fence waits for. It begins at a random chunk, and leaves
// out those that it has not reached in hurriedSearch, or for which the nodes are too slow.
func (l *Log) SomeOnlyKept(ctx context.Context, chunks []uint64) ([]uint64, error) {
	return (&keptSearch{log: l, deadline: time.Now().Add(hurriedSearch)}).run(ctx, chunks)
}

// hurriedSearch is needed because the nodes take minutes to hash a long log.
const hurriedSearch = 20 * time.Second

// NotInDirectories lists those of some chunks that no source on this machine holds whole now. That
// costs a tenth of a node's proof, for a chunk that has a fingerprint.
func (l *Log) NotInDirectories(ctx context.Context, chunks []uint64) []uint64 {
	return l.notStoredIn(ctx, l.storedSourcesThat(func(src *Source) bool { return !src.Remote && !src.IsAttached() }), chunks)
}

func (l *Log) storedSourcesThat(wanted func(*Source) bool) (sources []*stored.Source) {
	for _, src := range l.Tree.Sources() {
		if src, isOpen := src.(*Source); isOpen && wanted(src) {
			sources = append(sources, src.Stored())
		}
	}
	return sources
}

// notStoredIn reads some chunks as they are stored, and lists those that no one of the sources gives. It notes nothing.
func (l *Log) notStoredIn(ctx context.Context, sources []*stored.Source, chunks []uint64) (rest []uint64) {
	if len(sources) == 0 {
		return chunks
	}
	fetcher, isFound := stored.NewFetcher(sources, l.ChunkHash), make([]bool, len(chunks))
	fetcher.OneByOne = true
	var next atomic.Int64
	var workers sync.WaitGroup
	for range min(provingCores(), len(chunks)) {
		workers.Go(func() {
			walker := new(segment.Walker)
			isTrue := func(p *segment.Packed, want entry.Hash) bool { return l.Fingerprints.Prove(walker, p, want) }
			for i := int(next.Add(1) - 1); i < len(chunks) && ctx.Err() == nil; i = int(next.Add(1) - 1) {
				fetcher.Find(ctx, chunks[i], isTrue, func(found stored.Found) { isFound[i] = found.Source >= 0 })
			}
		})
	}
	workers.Wait()
	for i, n := range chunks {
		if !isFound[i] {
			rest = append(rest, n)
		}
	}
	return rest
}

// A keptSearch looks in the sources for some chunks of the own copy, a segment at a time.
type keptSearch struct {
	log *Log
	// deadline is zero unless the search is hurried.
	deadline time.Time
	nodes    []*askedNode

	mu    sync.Mutex
	alone []uint64
	// left counts the chunks that a hurried search leaves out.
	left int
}

// callsAtOnce is as many as a node works on.
const callsAtOnce = 2

// proofsDrag is when the next node is asked too. One that answers at all does so within about that time.
const proofsDrag = 2500 * time.Millisecond

// An askedNode is a source that may be able to prove what it holds.
type askedNode struct {
	position int
	view     sourceView
	turns    chan struct{}
	// calls counts those that are begun or waiting, and chunkTime is what a chunk took in the last. The search's lock guards both.
	calls     int
	chunkTime time.Duration
}

func (k *keptSearch) isHurried() bool { return !k.deadline.IsZero() }
func (k *keptSearch) isOverdue() bool { return k.isHurried() && time.Now().After(k.deadline) }

func (k *keptSearch) run(ctx context.Context, chunks []uint64) ([]uint64, error) {
	l := k.log
	for i, src := range l.Tree.Sources() {
		if src, isOpen := src.(*Source); isOpen && src.Remote && !src.IsAttached() {
			view := src.view(k.isHurried(), tiles.RequestTimeout)
			k.nodes = append(k.nodes, &askedNode{position: i, view: view, turns: make(chan struct{}, callsAtOnce), chunkTime: time.Nanosecond})
		}
	}
	meter := l.Progress.Meter("asking whether the sources still hold this directory's copy", uint64(len(chunks))*stitch.ChunkSize)
	defer meter.Stop()
	var group errgroup.Group
	group.SetLimit(min(provingCores(), 2*callsAtOnce*max(1, len(k.nodes)))) // half of them check what a node has answered
	segments := bySegment(chunks)
	first := rand.IntN(len(segments) + 1)
	for _, part := range slices.Concat(segments[first:], segments[:first]) {
		group.Go(func() error {
			k.seek(ctx, part)
			meter.Add(uint64(len(part)) * stitch.ChunkSize)
			return nil
		})
	}
	_ = group.Wait() // a source that fails only holds nothing
	if k.left > 0 {
		l.Progress.Printf("there was no time to ask whether the sources still hold %d entries of this directory's copy: recover does that at its end", k.left*stitch.ChunkSize)
	}
	slices.Sort(k.alone)
	return k.alone, ctx.Err()
}

func bySegment(chunks []uint64) (parts [][]uint64) {
	for len(chunks) > 0 {
		count, _ := slices.BinarySearch(chunks, (chunks[0]/segment.Chunks+1)*segment.Chunks)
		parts, chunks = append(parts, chunks[:count]), chunks[count:]
	}
	return parts
}

// seek looks for some chunks of one segment, in the cheapest way first.
func (k *keptSearch) seek(ctx context.Context, chunks []uint64) {
	l := k.log
	if !k.isOverdue() {
		chunks = l.NotInDirectories(ctx, chunks)
		chunks = k.unproven(ctx, chunks, true)
		chunks = k.unproven(ctx, chunks, false)
	}
	// A static server has no proofs, nor has a node of a release before 0.16.0.
	distant := l.storedSourcesThat(func(src *Source) bool { return src.Remote || src.IsAttached() })
	for _, n := range chunks {
		var isHeld, isKnown bool
		if !k.isOverdue() && ctx.Err() == nil {
			if len(l.notStoredIn(ctx, distant, []uint64{n})) == 0 {
				continue
			}
			isHeld, isKnown = k.read(n)
		}
		k.mu.Lock()
		if !isKnown {
			k.left++
		} else if !isHeld {
			k.alone = append(k.alone, n)
		}
		k.mu.Unlock()
	}
}

// unproven lists those of some chunks in one segment for which no node gives the right proof.
func (k *keptSearch) unproven(ctx context.Context, chunks []uint64, asStored bool) (rest []uint64) {
	if len(k.nodes) == 0 || len(chunks) == 0 || k.isOverdue() {
		return chunks
	}
	// If the own copy is damaged no proof matches, and the sources are read.
	challenge, right := k.log.challengeFor(chunks[0]/segment.Chunks, asStored)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type reply struct {
		node   *askedNode
		first  uint64
		proofs []tiles.HoldingProof
	}
	// answered is where each node's answers end. While it is being asked, that is the end of the question.
	answered, left := map[*askedNode]uint64{}, slices.Clone(chunks)
	replies, open, late := make(chan reply, len(k.nodes)), map[*askedNode]bool{}, time.After(0)
	for len(left) > 0 && ctx.Err() == nil && !k.isOverdue() {
		select {
		case <-ctx.Done():
			continue
		case <-late:
		case r := <-replies:
			if delete(open, r.node); len(r.proofs) > 0 {
				answered[r.node] = r.first + uint64(len(r.proofs))
			}
			left = slices.DeleteFunc(left, func(n uint64) bool {
				i := n - r.first
				return i < uint64(len(r.proofs)) && r.proofs[i] != tiles.HoldingProof{} && r.proofs[i] == right(n)
			})
		}
		for late = nil; len(left) > 0 && !k.isOverdue(); rest, left = append(rest, left[0]), left[1:] {
			first, end := left[0], left[len(left)-1]+1
			node := k.takeQuickest(func(node *askedNode) bool {
				return !open[node] && answered[node] <= first && k.log.Tree.Claims(node.position, first)
			})
			if node != nil {
				answered[node], open[node], late = end, true, time.After(proofsDrag)
				go func() { replies <- reply{node, first, k.ask(ctx, node, challenge, first, end)} }()
			}
			if len(open) > 0 {
				break
			}
		}
	}
	return append(rest, left...)
}

// challengeFor returns a new challenge about one segment, and what answers it from the own copy.
func (l *Log) challengeFor(n uint64, asStored bool) (tiles.Challenge, func(chunk uint64) tiles.HoldingProof) {
	own, challenge := keeperAmong(l.Tree.Sources()), tiles.NewChallenge(asStored)
	if !asStored {
		read := own.NewReader()
		return challenge, func(chunk uint64) tiles.HoldingProof {
			return challenge.OfEntries(chunk, func(first uint64, count int) [][]byte {
				entries, _ := read(first, count)
				return entries
			})
		}
	}
	disk := segment.NewDir(archive.LogDir(own.Name()))
	words, _ := disk.Dictionary(n) // without it there is no proof
	challenge.Words = len(words)
	prove := challenge.OfStored(disk, n)
	return challenge, func(chunk uint64) tiles.HoldingProof {
		root, _ := l.ChunkHash(chunk)
		return prove(chunk, root)
	}
}

// takeQuickest returns the node that is likely to answer soonest, among those that may be asked, or nil. It counts a call to it.
func (k *keptSearch) takeQuickest(mayAsk func(*askedNode) bool) *askedNode {
	nodes := slices.DeleteFunc(slices.Clone(k.nodes), func(node *askedNode) bool { return !mayAsk(node) })
	if len(nodes) == 0 {
		return nil
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	wait := func(node *askedNode) time.Duration { return time.Duration(node.calls+1) * node.chunkTime }
	quickest := slices.MinFunc(nodes, func(a, b *askedNode) int { return cmp.Compare(wait(a), wait(b)) })
	quickest.calls++
	return quickest
}

// ask makes the call that takeQuickest has counted. It returns no proofs if that fails, or ctx ends first.
func (k *keptSearch) ask(ctx context.Context, node *askedNode, challenge tiles.Challenge, first, end uint64) (proofs []tiles.HoldingProof) {
	var took time.Duration
	select {
	case node.turns <- struct{}{}:
		began := time.Now()
		proofs = node.view.askHolding(ctx, challenge, first, int(end-first))
		took = time.Since(began)
		<-node.turns
	case <-ctx.Done():
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	node.calls--
	switch {
	case len(proofs) > 0:
		node.chunkTime = 1 + took/time.Duration(len(proofs))
	case ctx.Err() != nil: // Another has overtaken it.
		node.chunkTime = max(node.chunkTime, took)
	default:
		node.chunkTime = tiles.RequestTimeout
	}
	return proofs
}

// askHolding returns a node's proofs for some chunks, or none if the call fails, or ctx ends first.
func (v sourceView) askHolding(ctx context.Context, challenge tiles.Challenge, first uint64, count int) (proofs []tiles.HoldingProof) {
	span := stitch.Span{First: first * stitch.ChunkSize, End: (first + uint64(count)) * stitch.ChunkSize}
	_ = v.attempt(ctx, request{"proofs", span}, func(log logstore.Source) (err error) {
		client, isNode := log.(*tiles.Client)
		if !isNode {
			return errors.ErrUnsupported
		}
		proofs, err = client.AskHolding(challenge, first, count)
		return err
	})
	return proofs
}

// read reports whether an open source gives the nth chunk's entries, and notes those that give others.
func (k *keptSearch) read(n uint64) (isHeld, isKnown bool) {
	l, reader, wasSlow := k.log, k.log.Tree.NewReader(), false
	read := reader.Scan
	if k.isHurried() {
		read = reader.Check
	}
	for i, src := range l.Tree.Sources() {
		src, isOpen := src.(*Source)
		if !isOpen || !l.Tree.Claims(i, n) {
			continue
		}
		outcome := read(i, n)
		if outcome == stitch.True {
			return true, true
		}
		if wasSlow = wasSlow || src.slow.Load(); outcome == stitch.Different {
			l.mu.Lock()
			l.damaged[i], isKnown = append(l.damaged[i], l.Tree.ChunkSpan(n)), true
			l.mu.Unlock()
		}
	}
	return false, isKnown || !k.isHurried() || !wasSlow
}
