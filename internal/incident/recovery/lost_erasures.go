package recovery

import (
	"context"
	"fmt"
	"maps"
	"os"
	"slices"
	"sync"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/incident/audit"
	"meridian.example/cadastre/internal/node/mirror"
	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/internal/store/archive/erasure"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/trust"
)

// Nodes obey only erasures that the log holds. If a recovery gives up an erasure's entry, they fetch the document again from any
// backup. But if the trustees had passed that erasure on, the mirrors still have their signed statement of it. So the
// recovery drafts an order to erase the document again, gives the document to no node, and is unfinished until that is saved.

// lostErasuresFile is that order. It is not signed with the record, since the trustees must judge erasures by keys that they now rule stolen.
const lostErasuresFile = "erasures.change"

// lostErasures are the documents that are to be erased again.
type lostErasures map[document.Key]*client.Change

func (l lostErasures) without(docs []document.Document) []document.Document {
	return slices.DeleteFunc(docs, func(doc document.Document) bool { return l[doc.Key] != nil })
}

// findLostErasures drafts the order, or adds to an earlier run's, which may have heard from other mirrors.
func (d *documentsLeft) findLostErasures(ctx context.Context, result *audit.Result) (lostErasures, error) {
	lost, record := lostErasures{}, d.opened.record
	if !record.GivesUp() {
		return lost, nil
	}
	drafted, err := durable.Load(d.dir.path(lostErasuresFile), client.ParseBundle)
	if err != nil {
		return nil, fmt.Errorf("%w: delete that file, to have it drafted again", err)
	}
	for _, change := range drafted {
		if op, erases := change.Op.(*entry.Erase); erases {
			lost[erasure.Named(op)] = change
		}
	}
	keys := d.passedOnAndGivenUp(ctx)
	for _, doc := range result.Findings.Documents.Erased {
		delete(keys, doc.Key())
	}
	maps.DeleteFunc(keys, func(k document.Key, _ bool) bool { return lost[k] != nil })
	news := document.Sorted(slices.Collect(maps.Keys(keys)))
	indexes := make([]uint64, len(news))
	for i, k := range news {
		indexes[i] = k.Index
	}
	known := len(lost)
	for i, source := range result.Log.Tree.EntriesAt(indexes) {
		k := news[i]
		if source == nil && !erasure.GivenUp(d.nodes.chain(), k.Index) {
			return nil, fmt.Errorf("entry %d, whose document the trustees had erased, could not be read", k.Index)
		}
		// A statement can erase only personal data, and an order evidence too.
		marks := erasure.Marks(d.nodes.chain(), k, document.ParseUnlessRecord(source))
		personal := slices.IndexFunc(marks, func(m rules.Mark) bool { return m.Kind == rules.MarkErased })
		if personal < 0 {
			continue
		}
		op := &entry.Erase{Holder: marks[personal].Holder, Index: k.Index, Document: k.Hash}
		if fallen := result.Findings.Skipped(k.Index); fallen != nil && len(fallen.Skipped) == 0 {
			op.Holder = entry.Pool // as in erasure.PoolsOrder
		}
		stamp := entry.Stamp{Seen: record.Head.Size + 1, Seq: 1} // the lowest that follows the record's own writes
		lost[k] = &client.Change{Change: &entry.Change{Context: record.Context(), Stamp: stamp, Op: op}}
	}
	if err := ctx.Err(); err != nil || len(lost) == known {
		return lost, err
	}
	return lost, d.writeOrder(lost)
}

// passedOnAndGivenUp returns the head's documents whose erasure the trustees passed on, and whose erasure's entry the record gives up.
func (d *documentsLeft) passedOnAndGivenUp(ctx context.Context) map[document.Key]bool {
	ctx, cancel := context.WithTimeout(ctx, d.options.patience())
	defer cancel()
	record, chain := d.opened.record, d.nodes.chain()
	closed := &chain.Epoch(record.Epoch - 1).Config
	isGivenUp := func(e trust.Erasure) bool {
		inHole := slices.ContainsFunc(record.Lost, func(h trust.Hole) bool { return h.First <= e.By && e.By < h.End })
		return e.Index < record.Head.Size && (inHole || e.By >= record.Head.Size)
	}
	keys, shown := map[document.Key]bool{}, map[trust.Hash]int{}
	var mu sync.Mutex
	take := func(s *trust.Erasures) {
		mu.Lock()
		defer mu.Unlock()
		// The keys of retired trustees may be loose. An honest mirror took their statement while they were in office.
		if shown[s.Digest()]++; s.Epoch >= record.Epoch || closed.Approved(s) != nil && shown[s.Digest()] < max(2, closed.Mirrors.Quorum) {
			return
		}
		for _, e := range s.List {
			if isGivenUp(e) {
				keys[document.Key{Index: e.Index, Hash: e.Document}] = true
			}
		}
	}
	var asking sync.WaitGroup
	for _, url := range slices.Compact(slices.Sorted(slices.Values(d.nodes.allMirrors()))) {
		asking.Go(func() {
			if err := mirror.EachStatement(ctx, url, chain, take); err != nil {
				d.log.Printf("WARNING: %s did not show which erasures the trustees had passed on, and some may have been given up: %v", url, err)
			}
		})
	}
	asking.Wait()
	return keys
}

// writeOrder leaves out what one bundle has no room for. The next run drafts that, once these are saved.
func (d *documentsLeft) writeOrder(lost lostErasures) error {
	var order client.Bundle
	for _, k := range document.Sorted(slices.Collect(maps.Keys(lost))) {
		order = append(order, lost[k])
	}
	return d.dir.write(lostErasuresFile, order[:min(len(order), client.MaxBundleChanges)].Marshal())
}

// awaitErasures returns an *Unfinished until the saved log has erased each of those documents again.
func (d *documentsLeft) awaitErasures(ctx context.Context, result *audit.Result) error {
	if len(d.lost) == 0 {
		return nil
	}
	var docs []document.Document
	for k := range d.lost {
		docs = append(docs, document.Document{Key: k})
	}
	left := lostErasures{}
	for _, doc := range result.LaterErasures(ctx, d.nodes.chain()).Without(docs) {
		left[doc.Key] = d.lost[doc.Key]
	}
	order, trustFile := d.dir.path(lostErasuresFile), d.dir.path(PublicTrustFile)
	if len(left) == 0 {
		return os.Remove(order)
	}
	if len(left) < len(d.lost) {
		if err := d.writeOrder(left); err != nil {
			return err
		}
	}
	return &Unfinished{fmt.Sprintf("epoch %d is open and replicas can start, but it gives up the erasures of %d documents that the trustees had passed on to the mirrors. "+
		"Replicas may fetch those from a backup until they are erased again. Have the trustees sign %s with `cadastre change sign --trust %s`, "+
		"submit it with `cadastre change submit`, and run the same command again. A holder that refuses orders must erase its own. "+
		"If a stolen key made those erasures, and the documents are to stay, delete %s",
		d.opened.record.Epoch, len(left), order, trustFile, d.dir.path(documentsOwed))}
}
