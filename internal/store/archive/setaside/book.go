// Package setaside answers a member's two questions about a recovery: which of the changes that
// concern it were set aside, and what the verdict on each is. Every answer carries its proof
// against the recovery's record.
//
// Mirrors and replicas work the answers out from the log and the list of verdicts, which they
// hold anyway. So nothing more is sent to them, or stored. A member does the same for itself if
// the record has no index.
package setaside

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/store/archive/logstore"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/trust"
	"meridian.example/cadastre/verdict"
	"meridian.example/cadastre/verdict/verdictindex"
)

const (
	// readAtOnce is the most entries in one read of the log.
	readAtOnce   = 16 * segment.TileSize
	entriesBytes = 1 << 20
)

// A Book is one recovery's verdicts, which are known to have its quarantine root.
type Book struct {
	Record   *trust.Record
	Verdicts *verdict.Store
}

// Entries returns the first of some entries of the recovery's head, and the next ones until they pass
// entriesBytes. Each has the proofs of it and of its standing, which are only as good as log.
func (b Book) Entries(log logstore.Source, indexes []uint64) (shown []history.Logged, err error) {
	var (
		tile       [][]byte
		first      uint64
		buffer     segment.Buffer
		quarantine = history.Quarantine{Store: b.Verdicts}
	)
	for size := 0; len(shown) < len(indexes) && size < entriesBytes; {
		index, end := indexes[len(shown)], b.Record.Head.Size
		if index >= end {
			return nil, fmt.Errorf("entry %d is not before the recovery of epoch %d", index, b.Record.Epoch)
		}
		if index < first || index >= first+uint64(len(tile)) { // A read costs a whole tile, and verdicts come in runs.
			first = index
			if tile, err = log.Read(first, int(min(end-first, segment.TileSize-first%segment.TileSize)), &buffer); err != nil {
				return nil, err
			}
		}
		proof, err := merkle.ProveInclusion(log, index, end)
		if err != nil {
			return nil, err
		}
		logged := history.Logged{Index: index, Entry: slices.Clone(tile[index-first]), Proof: proof, Quarantine: quarantine.Around(index)}
		shown, size = append(shown, logged), size+len(logged.Entry)+logged.Quarantine.ListBytes()
	}
	return shown, nil
}

// Index reads the entries that have verdicts, and indexes them if they hash into the recovery's
// head. It passes over the chain's holes, so a hole that a later recovery made can change the root.
func (b Book) Index(ctx context.Context, chain *trust.Chain, log logstore.Source, scratch string) (*verdictindex.Index, error) {
	builder, verdicts := verdictindex.NewBuilder(scratch), b.Verdicts.Finder()
	head := b.Record.Head
	var (
		edge    merkle.Edge
		buffer  segment.Buffer
		decoder entry.Decoder
		change  entry.Change
	)
	for {
		first, end := b.nextRun(chain, verdicts, edge.Size())
		if err := errors.Join(ctx.Err(), edge.Skip(log, first)); err != nil {
			return nil, err
		}
		if first == head.Size {
			break
		}
		entries, err := log.Read(first, int(end-first), &buffer)
		if err != nil {
			return nil, err
		}
		for _, logged := range entries {
			if index := edge.Size(); verdicts.Next(index) == index && !verdicts.Find(index).IsJunk() {
				if _, err := decoder.Decode(logged, &change); err == nil {
					builder.Add(index, &change)
				}
			}
			edge.Append(merkle.Leaf(logged))
		}
	}
	if edge.Root() != head.Root {
		return nil, fmt.Errorf("the entries do not hash to the head of the recovery of epoch %d", b.Record.Epoch)
	}
	return builder.Finish()
}

// nextRun returns the next entries to read, which start with one that has a verdict and
// include no hole. Both ends are the head's size if none is left.
func (b Book) nextRun(chain *trust.Chain, verdicts verdict.Finder, from uint64) (first, end uint64) {
	size := b.Record.Head.Size
	for first = verdicts.Next(from); first < size; {
		limit := uint64(math.MaxUint64)
		if hole, lost := chain.HoleFrom(first); lost && hole.First <= first {
			first = verdicts.Next(hole.End)
			continue
		} else if lost {
			limit = hole.First
		}
		limit = min(limit, size, first+readAtOnce)
		end = (first/segment.TileSize + 1) * segment.TileSize
		for end < limit && verdicts.Next(end) < end+segment.TileSize {
			end += segment.TileSize
		}
		return first, min(end, limit)
	}
	return size, size
}
