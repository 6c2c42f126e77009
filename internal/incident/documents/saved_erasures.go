package documents

import (
	"context"
	"slices"
	"sync"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/trust"
)

// nodePatience is for a node's checkpoint. One that is silent must not hold up the erasures at the others.
const nodePatience = 5 * time.Second

// A SavedLog is the longest saved log, since the latest recovery, that the mirrors prove.
type SavedLog struct {
	tree *stitch.Tree // nil if they prove none
}

// OpenSavedLog reads the mirrors of the chain's newest epoch, until ctx ends.
func OpenSavedLog(ctx context.Context, chain *trust.Chain) (log SavedLog) {
	copies := provenlog.Sources{Locations: mirrorURLs(chain, nil), Patient: true}.Open(ctx, chain)
	// Until a leader has run, the mirrors have no checkpoint since a recovery. They go by its head then.
	trees := []checkpoint.Tree{recoveredHead(chain)}
	for _, note := range copies.Notes {
		if isSaved(chain, note) {
			trees = append(trees, note.Tree)
		}
	}
	for _, t := range trees {
		if t.Size <= log.Size() {
			continue
		}
		if tree := copies.Pool.Prove(t.Size, t.Root, stitch.Exhaustive); tree != nil {
			log.tree = tree
		}
	}
	return log
}

// recoveredHead returns the head of the latest recovery, or the empty tree.
func recoveredHead(chain *trust.Chain) (head checkpoint.Tree) {
	for _, r := range chain.Records(0) {
		if r.Kind == trust.Recovery {
			head = r.Head
		}
	}
	return head
}

func isSaved(chain *trust.Chain, note *checkpoint.Signed) bool {
	v, err := chain.Verify(note)
	return err == nil && chain.Epoch(v.Number.Epoch).Context == chain.Current().Context
}

// SavedSize returns the size of the newest fully cosigned checkpoint, since the latest recovery, that any node shows, or 0.
// It asks the replicas too, since mirrors learn that a round is saved only with the next.
func SavedSize(ctx context.Context, chain *trust.Chain) uint64 {
	ctx, cancel := context.WithTimeout(ctx, nodePatience)
	defer cancel()
	urls := archive.Nodes(chain)
	sizes := make([]uint64, len(urls)+1)
	var asking sync.WaitGroup
	for i, url := range urls {
		asking.Go(func() {
			file, _ := archive.NewRemote(url, nil, nil).Get(ctx, "/archive/checkpoint", checkpoint.MaxNoteBytes) // Replicas may be down.
			if note, err := checkpoint.Parse(file); err == nil && isSaved(chain, note) {
				sizes[i] = note.Size
			}
		})
	}
	asking.Wait()
	return slices.Max(sizes)
}

// Size is the number of its entries.
func (l SavedLog) Size() uint64 {
	if l.tree == nil {
		return 0
	}
	return l.tree.Size()
}

// Erasures returns those of a list that the log is proven to hold.
func (l SavedLog) Erasures(list []trust.Erasure) (proven []trust.Erasure) {
	var within []trust.Erasure
	var indexes []uint64
	for _, e := range list {
		if e.By < l.Size() {
			within, indexes = append(within, e), append(indexes, e.By)
		}
	}
	if len(within) == 0 {
		return nil
	}
	for i, logged := range l.tree.EntriesAt(indexes) {
		change := document.ParseUnlessRecord(logged)
		if change == nil {
			continue
		}
		if op, ok := change.Op.(*entry.Erase); ok && op.Index == within[i].Index && op.Document == within[i].Document {
			proven = append(proven, within[i])
		}
	}
	return proven
}
