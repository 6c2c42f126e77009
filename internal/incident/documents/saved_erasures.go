package documents

import (
	"context"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/trust"
)

// A SavedLog is the longest fully cosigned log, since the latest recovery, that the mirrors prove.
type SavedLog struct {
	tree *stitch.Tree // nil if they prove none
}

// OpenSavedLog reads the mirrors of the chain's newest epoch, until ctx ends.
func OpenSavedLog(ctx context.Context, chain *trust.Chain) (log SavedLog) {
	copies := provenlog.Sources{Locations: mirrorURLs(chain, nil), Patient: true}.Open(ctx, chain)
	for _, note := range copies.Notes {
		v, err := chain.Verify(note)
		if err != nil || note.Size <= log.Size() || chain.Epoch(v.Number.Epoch).Context != chain.Current().Context {
			continue
		}
		if tree := copies.Pool.Prove(note.Size, note.Root, stitch.Exhaustive); tree != nil {
			log.tree = tree
		}
	}
	return log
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
