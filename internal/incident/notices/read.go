package notices

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/provenlog/stitch"
)

// leastReaders keeps a distant source busy from a machine with few cores.
const leastReaders = 16

// readEach returns what read gives for each of some ascending indexes. Nearly each is in
// another tile, which costs a block's decoding or a round trip, so many are read at once.
func readEach[T any](ctx context.Context, tree *stitch.Tree, indexes []uint64, read func(*stitch.Reader, uint64) (T, error)) ([]T, error) {
	all := make([]T, len(indexes))
	readers := min(len(indexes), max(leastReaders, runtime.GOMAXPROCS(0)))
	group, ctx := errgroup.WithContext(ctx)
	for n := range readers {
		group.Go(func() (err error) {
			reader := tree.NewReader()
			for i := n * len(all) / readers; i < (n+1)*len(all)/readers; i++ {
				all[i], err = read(reader, indexes[i])
				if err != nil {
					return err
				}
				if err := ctx.Err(); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return all, group.Wait()
}

// changesAtOnce bounds the memory that the changes of a flood take.
const changesAtOnce = 1 << 13

// eachChange shows visit the entries at some ascending indexes, in order. It passes over
// those that are no change, and those that the trustees gave up.
func (r *Recovery) eachChange(ctx context.Context, indexes []uint64, visit func(uint64, *entry.Change)) error {
	for some := range slices.Chunk(indexes, changesAtOnce) {
		changes, err := readEach(ctx, r.tree, some, r.change)
		if err != nil {
			return err
		}
		for i, change := range changes {
			if change != nil {
				visit(some[i], change)
			}
		}
	}
	return nil
}

func (r *Recovery) change(reader *stitch.Reader, index uint64) (*entry.Change, error) {
	var logged []byte
	if r.proven.hasRoom() { // its letter will need the proof, which takes the same tile
		item, _ := r.prove(reader, index) // and will report a failure
		logged = item.Entry
	}
	if logged == nil {
		logged = reader.Entry(index)
	}
	if logged == nil && !r.isLost(index) {
		return nil, fmt.Errorf("no source holds entry %d any more: name a copy of the log with --source", index)
	}
	change, _ := entry.ParseChange(logged) // junk names no holder
	return change, nil
}

// provenEntries keeps the first entries that were proven, since most go into two letters.
type provenEntries struct {
	byIndex sync.Map
	bytes   atomic.Int64
}

const mostProvenBytes = 64 << 20

func (p *provenEntries) hasRoom() bool { return p.bytes.Load() < mostProvenBytes }

func (r *Recovery) prove(reader *stitch.Reader, index uint64) (item history.Logged, err error) {
	if known, ok := r.proven.byIndex.Load(index); ok {
		item, _ = known.(history.Logged)
	} else if item.Entry, item.Proof, err = reader.Prove(index); err != nil {
		return item, fmt.Errorf("proving entry %d: %w", index, err)
	} else if r.proven.hasRoom() && item.Entry != nil {
		r.proven.bytes.Add(int64(len(item.Entry) + len(item.Proof)*len(stitch.Hash{})))
		r.proven.byIndex.Store(index, item)
	}
	return item, nil
}

// proveVerdict is prove, with what the quarantine says of the entry.
func (r *Recovery) proveVerdict(reader *stitch.Reader, index uint64) (history.Logged, error) {
	item, err := r.prove(reader, index)
	item.Index, item.Quarantine = index, r.verdicts.Around(index)
	return item, err
}
