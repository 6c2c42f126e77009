package feed

import (
	"context"
	"fmt"
	"math/bits"
	"net/http"
	"slices"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/client/watch/internal/filter"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/store/archive/tiles"
	"meridian.example/cadastre/trust"
)

const (
	readAtOnce = 16 * segment.TileSize
	// mostKept is the bytes of entries after which a read stops short. They are all held until they are proven.
	mostKept = 16 << 20
)

// A reader is a place in the log. It replaces what it points to and never changes
// that, so a copy for each mirror can read on by itself.
type reader struct {
	http  *http.Client
	chain *trust.Chain
	// shown is the size of each mirror's own checkpoint.
	shown map[string]uint64
	// next is the first entry not yet read. edge, once a mirror has supplied one that leads to a
	// cosigned root, is the tree of the entries before it. Going on from that proves one history.
	next uint64
	edge *merkle.Edge
}

func (r *reader) dial(ctx context.Context, mirror string) (*tiles.Client, error) {
	log, err := tiles.DialShown(ctx, mirror+"/log", r.http, r.shown[mirror])
	if err != nil {
		return nil, err
	}
	return log.WhileArriving(), nil // one that trickles holds up no other mirror
}

// read goes on towards the entry stop through one mirror, and returns the entries that the sieve
// keeps, but only if all that it read, and the mirror's hashes of the rest, give the root of tree.
func (r *reader) read(ctx context.Context, mirror string, sieve filter.Sieve, stop uint64, tree checkpoint.Tree) (kept []Entry, err error) {
	ctx, cancel := context.WithCancel(ctx) // which ends any reading ahead
	defer cancel()
	log, err := r.dial(ctx, mirror)
	if err != nil {
		return nil, err
	}
	edge, err := r.start(log)
	if err != nil {
		return nil, err
	}
	size := 0
	see := func(index uint64, logged []byte, about *filter.About) {
		if sieve.Keeps(about) {
			kept, size = append(kept, Entry{Index: index, Bytes: slices.Clone(logged)}), size+len(logged)
		}
	}
	chunks, describer := r.newChunkReader(ctx, mirror, log, &sieve, stop), sieve.Describer()
	var buffer segment.Buffer
	for edge.Size() < stop && size < mostKept {
		first := edge.Size()
		end := min(stop, (first/readAtOnce+1)*readAtOnce)
		if hole, lost := r.chain.HoleFrom(first); lost && hole.First == first {
			edge.AppendSubtree(bits.TrailingZeros64(hole.End-hole.First), hole.Hash)
			continue
		} else if lost {
			end = min(end, hole.First)
		}
		if first%segment.ChunkSize == 0 && first+segment.ChunkSize <= stop {
			if c := chunks.get(ctx, first/segment.ChunkSize); c != nil {
				edge.AppendSubtree(segment.ChunkLevel, c.hash)
				for i, logged := range c.entries {
					see(first+uint64(i), logged, &c.about[i])
				}
				continue
			}
		}
		entries, err := log.Read(first, int(end-first), &buffer)
		if err != nil {
			return nil, err
		}
		for i, logged := range entries {
			edge.Append(merkle.Leaf(logged))
			about := describer.Describe(logged)
			see(first+uint64(i), logged, &about)
		}
	}
	whole := edge
	if err := whole.Skip(log, tree.Size); err != nil {
		return nil, err
	}
	if whole.Root() != tree.Root {
		return nil, fmt.Errorf("its entries do not hash to the cosigned checkpoint of size %d", tree.Size)
	}
	r.next, r.edge = edge.Size(), &edge
	return kept, nil
}

// start returns the edge to go on from, which is the mirror's word unless an earlier read has left one.
func (r *reader) start(log merkle.Tree) (merkle.Edge, error) {
	if r.edge != nil {
		return *r.edge, nil
	}
	return merkle.EdgeOf(log, 0, outsideHoles(r.chain, r.next))
}

// outsideHoles returns index, or the end of the hole that hides the edge before it.
func outsideHoles(chain *trust.Chain, index uint64) uint64 {
	if hole, lost := chain.HoleFrom(index); lost && hole.First < index {
		return hole.End
	}
	return index
}
