package recovery

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/incident/audit"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/incident/workdir/saved"
	"meridian.example/cadastre/internal/node/mirror"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/internal/store/archive/erasure"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/trust"
)

// Nodes delete only what the log erases. If a recovery gives up an erasure's entry, a mirror or a backup still has the
// document. But an audit in this directory may have seen that erasure, or the trustees may have passed it on. The recovery then
// drafts an order to erase it again, and is unfinished until that is saved. Until then replicas may serve it (journal/lost-erasures.md).
// No node's own list of erasures counts, since an intruder could hide every document with one.

// lostErasuresFile is that order. It is not signed with the record, since the trustees must judge erasures by keys that they now rule stolen.
const lostErasuresFile = "erasures.change"

// declinedFile is the name that the operator gives that order, if its documents are to stay.
const declinedFile = "erasures.declined"

// lostErasures are the documents that are to be erased again.
type lostErasures map[document.Key]*client.Change

func (l lostErasures) without(docs []document.Document) []document.Document {
	return slices.DeleteFunc(docs, func(doc document.Document) bool { return l[doc.Key] != nil })
}

func (l lostErasures) keys() []document.Key { return document.Sorted(slices.Collect(maps.Keys(l))) }

// An erasureSearch finds the erasures that a record's head lacks, and that no ruling has voided.
type erasureSearch struct {
	dir    directory
	log    *progress.Log
	record *trust.Record
	// chain has at least the epoch that the record closes.
	chain   *trust.Chain
	mirrors []string
	// patience is the time that the mirrors have to answer.
	patience time.Duration
}

// findLostErasures drafts the order, or adds to an earlier run's, which may have heard from other mirrors.
func (d *documentsLeft) findLostErasures(ctx context.Context, result *audit.Result) (lostErasures, error) {
	drafted, err := d.dir.readOrder(lostErasuresFile)
	if err != nil {
		return nil, fmt.Errorf("%w: delete that file, to have it drafted again", err)
	}
	search := erasureSearch{
		dir: d.dir, log: d.log, record: d.opened.record, chain: d.nodes.chain(), patience: d.options.patience(),
		mirrors: slices.Compact(slices.Sorted(slices.Values(d.nodes.allMirrors()))),
	}
	lost, err := search.run(ctx, result)
	if err != nil {
		return nil, err
	}
	declined, err := d.dir.readOrder(declinedFile)
	if err != nil {
		return nil, err
	}
	maps.DeleteFunc(lost, func(k document.Key, _ *client.Change) bool { return declined[k] != nil })
	maps.Copy(lost, drafted) // which may have signatures
	if len(lost) <= len(drafted) {
		return lost, nil
	}
	return lost, d.writeOrder(lost)
}

// readOrder returns the erasures in a file, which need not exist.
func (d directory) readOrder(name string) (lostErasures, error) {
	bundle, err := durable.Load(d.path(name), client.ParseBundle)
	order := lostErasures{}
	for _, change := range bundle {
		if op, erases := change.Op.(*entry.Erase); erases {
			order[erasure.Named(op)] = change
		}
	}
	return order, err
}

// signs are what shows that a document was erased.
type signs struct {
	// marks are those that an audit saw.
	marks []rules.Mark
	// passedOn says that a statement names it, which can erase only personal data. drafted says that the last recovery's order does.
	passedOn, drafted bool
}

// run drafts an order for each such document. result is the record's audit.
func (s erasureSearch) run(ctx context.Context, result *audit.Result) (lostErasures, error) {
	f, known := result.Findings, map[document.Key]*signs{}
	of := func(k document.Key) *signs {
		if known[k] == nil {
			known[k] = new(signs)
		}
		return known[k]
	}
	for k := range s.draftedBefore() {
		of(k).drafted = true
	}
	if s.record.GivesUp() {
		for _, m := range s.seenAndNotVoided(f) {
			seen := of(document.Key{Index: m.Index, Hash: m.Hash})
			seen.marks = append(seen.marks, m)
		}
		for k := range s.passedOnAndGivenUp(ctx) {
			of(k).passedOn = true
		}
	}
	for _, doc := range f.Documents.Erased {
		delete(known, doc.Key())
	}
	keys := slices.DeleteFunc(document.Sorted(slices.Collect(maps.Keys(known))), func(k document.Key) bool {
		return s.givesUp(k.Index) || erasure.GivenUp(s.chain, k.Index) // No document is served without its entry.
	})
	indexes := make([]uint64, len(keys))
	for i, k := range keys {
		indexes[i] = k.Index
	}
	lost := lostErasures{}
	for i, source := range result.Log.Tree.EntriesAt(indexes) {
		k := keys[i]
		if source == nil {
			return nil, fmt.Errorf("reading the entry of a document that had been erased: %w", &provenlog.MissingEntry{Index: k.Index})
		}
		fallen := f.Skipped(k.Index)
		if op := known[k].order(k, erasure.Marks(s.chain, k, document.ParseUnlessRecord(source)), fallen != nil && len(fallen.Skipped) == 0); op != nil {
			stamp := entry.Stamp{Seen: s.record.Head.Size + 1, Seq: 1} // the lowest that follows the record's own writes
			lost[k] = &client.Change{Change: &entry.Change{Context: s.record.Context(), Stamp: stamp, Op: op}}
		}
	}
	return lost, ctx.Err()
}

// order returns what erases document k again, or nil if the signs are of nothing that erased it.
// It has these erasure.Marks, and isSetAside says that all of its entry is quarantined.
func (s *signs) order(k document.Key, marks []rules.Mark, isSetAside bool) *entry.Erase {
	if isSetAside && len(marks) > 0 {
		marks = append(marks, erasure.PoolsOrder(k))
	}
	i := slices.IndexFunc(marks, func(m rules.Mark) bool {
		return slices.Contains(s.marks, m) || s.passedOn && m.Kind == rules.MarkErased
	})
	if i < 0 && (!s.drafted || len(marks) == 0) {
		return nil
	}
	op := &entry.Erase{Holder: marks[max(i, 0)].Holder, Index: k.Index, Document: k.Hash}
	if isSetAside {
		op.Holder = entry.Pool // Its parties may not exist.
	}
	return op
}

func (s erasureSearch) givesUp(index uint64) bool {
	return index >= s.record.Head.Size || slices.ContainsFunc(s.record.Lost, func(h trust.Hole) bool { return h.First <= index && index < h.End })
}

// closedEpochs are those from the last recovery, or the founding, up to the record, newest first.
func (s erasureSearch) closedEpochs() (epochs []uint64) {
	for n := s.record.Epoch - 1; ; n-- {
		if epochs = append(epochs, n); s.chain.Epoch(n).Record.Kind != trust.Upkeep {
			return epochs
		}
	}
}

// draftedBefore returns the order of the last recovery here, which may never have been saved.
func (s erasureSearch) draftedBefore() lostErasures {
	order, err := s.dir.readOrder(filepath.Join(fmt.Sprint(keptPrefix, slices.Min(s.closedEpochs())), lostErasuresFile))
	if err != nil {
		s.log.Printf("WARNING: the last recovery's order to erase documents again is left out: %v", err)
	}
	return order
}

// seenAndNotVoided returns the marks of the erasures that were valid in the last audit here before the loss, but for those that f quarantines.
func (s erasureSearch) seenAndNotVoided(f *findings.Findings) (marks []rules.Mark) {
	for _, epoch := range s.closedEpochs() {
		dir := workdir.ProgressBeforeLoss(string(s.dir), epoch)
		before, err := saved.ReadWithoutState(dir)
		if err != nil {
			if !errors.Is(err, fs.ErrNotExist) {
				s.log.Printf("WARNING: the progress in %s does not show which erasures it had seen, and some may have been given up: %v", dir, err)
			}
			continue
		}
		fallen := map[entry.Erase]bool{}
		for index, op := range f.SkippedErasures() {
			// One that was quarantined then too left no mark, and the same may have been logged again.
			if index < before.Size && before.Ledger.Find(index) == nil {
				fallen[*op] = true
			}
		}
		for _, m := range before.Erasures {
			if !fallen[entry.Erase{Holder: m.Holder, Index: m.Index, Document: m.Hash}] {
				marks = append(marks, m)
			}
		}
	}
	return marks
}

// passedOnAndGivenUp returns the documents whose erasure the trustees passed on, and whose erasure's entry the record gives up.
func (s erasureSearch) passedOnAndGivenUp(ctx context.Context) map[document.Key]bool {
	ctx, cancel := context.WithTimeout(ctx, s.patience)
	defer cancel()
	closed := &s.chain.Epoch(s.record.Epoch - 1).Config
	enough := max(2, closed.Mirrors.Quorum)
	keys, shown := map[document.Key]bool{}, map[trust.Hash]int{}
	var mu sync.Mutex
	take := func(statement *trust.Erasures) {
		mu.Lock()
		defer mu.Unlock()
		// The keys of retired trustees may be loose. An honest mirror took their statement while they were in office.
		digest := statement.Digest()
		if shown[digest]++; statement.Epoch >= s.record.Epoch || closed.Approved(statement) != nil && shown[digest] < enough {
			return
		}
		for _, e := range statement.List {
			if s.givesUp(e.By) {
				keys[document.Key{Index: e.Index, Hash: e.Document}] = true
			}
		}
	}
	var asking sync.WaitGroup
	for _, url := range s.mirrors {
		asking.Go(func() {
			if err := mirror.EachStatement(ctx, url, s.chain, take); err != nil {
				s.log.Printf("WARNING: %s did not show which erasures the trustees had passed on, and some may have been given up: %v", url, err)
			}
		})
	}
	asking.Wait()
	return keys
}

// writeOrder leaves out what one bundle has no room for. The next run drafts that, once these are saved.
func (d *documentsLeft) writeOrder(lost lostErasures) error {
	var order client.Bundle
	for _, k := range lost.keys() {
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
	return &Unfinished{fmt.Sprintf("epoch %d is open and replicas can start, but its log lacks the erasures of %d documents, which were given up. "+
		"Replicas may serve those until they are erased again. "+
		"Have the trustees sign %s with `cadastre change sign --trust %s`, submit it with `cadastre change submit`, and run the same command again. "+
		"A holder that refuses orders must erase its own. "+
		"If a stolen key made those erasures, and the documents are to stay, rename that file to %s, and run the same command again",
		d.opened.record.Epoch, len(left), order, trustFile, declinedFile)}
}
