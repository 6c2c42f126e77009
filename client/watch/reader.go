package watch

import (
	"context"
	"fmt"
	"math/bits"
	"net/http"
	"slices"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/archive/segment"
	"meridian.example/cadastre/internal/archive/tiles"
	"meridian.example/cadastre/internal/merkle"
	"meridian.example/cadastre/trust"
)

const readAtOnce = 16 * segment.TileSize

// A reader is a place in the log. It replaces what it points to and never changes
// that, so a copy for each mirror can read on by itself.
type reader struct {
	http    *http.Client
	subject *subject
	chain   *trust.Chain
	// target is the newest verified tree that must be read.
	target checkpoint.Tree
	// next is the first entry not yet read. Edge, once a mirror has supplied
	// one that leads to a target, is the tree of the entries before it.
	next uint64
	edge *merkle.Edge
}

// reached reports whether the reader has read up to tree, and no further.
func (r *reader) reached(tree checkpoint.Tree) bool { return r.edge != nil && r.target == tree }

func (r *reader) dial(ctx context.Context, mirror string) (*tiles.Client, error) {
	log, err := tiles.Dial(ctx, mirror+"/log", r.http)
	if err != nil {
		return nil, err
	}
	return log.WhileArriving(), nil // one that trickles holds up no other mirror
}

// read advances to tree through one mirror.
func (r *reader) read(ctx context.Context, mirror string, tree checkpoint.Tree) ([]Event, error) {
	log, err := r.dial(ctx, mirror)
	if err != nil {
		return nil, err
	}
	before := *r
	events, err := r.advance(ctx, mirror, log, tree.Size, tree)
	if err != nil || before.edge != nil || slices.Equal(r.subject.numbers, before.subject.numbers) {
		return events, err
	}
	// A watch that catches up learns only from a sale that it should have followed those numbers from the start.
	before.subject = r.subject
	*r = before
	return r.advance(ctx, mirror, log, tree.Size, tree)
}

// advance reads the entries below stop, passes over the rest of tree, and returns
// the events only if all that hashes to its root.
func (r *reader) advance(ctx context.Context, mirror string, log *tiles.Client, stop uint64, tree checkpoint.Tree) (events []Event, err error) {
	ctx, cancel := context.WithCancel(ctx) // which ends any reading ahead
	defer cancel()
	var edge merkle.Edge
	if r.edge != nil {
		edge = *r.edge
	} else {
		if hole, lost := r.chain.HoleFrom(r.next); lost && hole.First < r.next {
			r.next = hole.End
		}
		if edge, err = merkle.EdgeOf(log, 0, r.next); err != nil {
			return nil, err
		}
	}
	subject := *r.subject
	see := func(index uint64, logged []byte) {
		if event, ok := subject.see(r.chain, index, logged); ok {
			events = append(events, event)
		}
	}
	chunks := r.newChunkReader(mirror, log, stop)
	var buffer segment.Buffer
	for edge.Size() < stop {
		first := edge.Size()
		end := min(stop, (edge.Size()/readAtOnce+1)*readAtOnce)
		if hole, lost := r.chain.HoleFrom(first); lost && hole.First == first {
			edge.AppendSubtree(bits.TrailingZeros64(hole.End-hole.First), hole.Hash)
			continue
		} else if lost {
			end = min(end, hole.First)
		}
		if first%segment.ChunkSize == 0 && first+segment.ChunkSize <= stop {
			if c := chunks.get(ctx, first/segment.ChunkSize); c != nil {
				edge.AppendSubtree(segment.ChunkLevel, c.hash)
				c.each(&subject, first, see)
				continue
			}
		}
		entries, err := log.Read(first, int(end-first), &buffer)
		if err != nil {
			return nil, err
		}
		for i, logged := range entries {
			edge.Append(merkle.Leaf(logged))
			see(first+uint64(i), logged)
		}
	}
	for edge.Size() < tree.Size {
		level := min(bits.TrailingZeros64(edge.Size()), bits.Len64(tree.Size-edge.Size())-1)
		hash, err := log.Hash(level, edge.Size()>>level)
		if err != nil {
			return nil, err
		}
		edge.AppendSubtree(level, hash)
	}
	if edge.Root() != tree.Root {
		return nil, fmt.Errorf("its entries do not hash to the cosigned checkpoint of size %d", tree.Size)
	}
	r.edge = &edge
	r.next = tree.Size
	r.target = tree
	r.subject = &subject
	return events, nil
}
