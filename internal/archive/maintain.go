package archive

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/archive/document"
	"meridian.example/cadastre/internal/archive/segment"
)

const (
	checkEvery = 24 * time.Hour
	firstRetry = 2 * time.Second
	lastRetry  = time.Hour
	// restFactor keeps checking to a quarter of one core, so that it does not slow serving.
	restFactor = 3
)

// Recheck makes Maintain check everything again.
func (a *Archive) Recheck() {
	select {
	case a.wake <- struct{}{}:
	default:
	}
}

// Incomplete returns how many segments Maintain has found lacking, and could not repair.
func (a *Archive) Incomplete() uint64 { return a.incomplete.Load() }

// Complete reports whether Maintain has checked every segment since the start,
// and found or fetched all their entries and documents.
func (a *Archive) Complete() bool { return a.complete.Load() }

// Maintain fetches what the archive lacks, checks all of it at the start and
// daily, and repairs it from other copies. It returns when ctx ends.
func (a *Archive) Maintain(ctx context.Context) {
	due := map[uint64]bool{}    // segments to check
	failed := map[uint64]bool{} // segments that their last check left incomplete
	daily := time.NewTicker(checkEvery)
	defer daily.Stop()
	var rest, retry <-chan time.Time
	pause := firstRetry
	a.Recheck()
	for {
		if rest == nil && len(due) > 0 {
			rest = time.After(0)
		}
		select {
		case <-ctx.Done():
			return
		case <-daily.C:
			a.Recheck()
		case <-a.wake:
			if err := a.LinkAbsent(ctx); err != nil && ctx.Err() == nil {
				a.opts.Logger.Warn("taking segments from other directories failed", "error", err)
			}
			for n := uint64(0); n*segment.Size < a.Log.Size(); n++ {
				due[n] = true
			}
		case n := <-a.Log.Damaged():
			if !failed[n] {
				due[n] = true
			}
		case <-retry:
			maps.Copy(due, failed)
			retry, pause = nil, min(2*pause, lastRetry)
		case <-rest:
			if rest = nil; len(due) == 0 {
				continue
			}
			// The newest go first: erasures come after the documents that they name.
			n, start := slices.Max(slices.Collect(maps.Keys(due))), time.Now()
			delete(due, n)
			delete(failed, n)
			if missing, err := a.Check(ctx, n); (err != nil || len(missing) > 0) && ctx.Err() == nil {
				a.opts.Logger.Warn("the archive is incomplete; fetching will be retried",
					"dir", a.Dir, "segment", n, "missing_documents", len(missing), "error", err)
				if failed[n] = true; retry == nil {
					retry = time.After(pause)
				}
			}
			if ctx.Err() != nil {
				return // the check was cut short, and proves nothing
			}
			if a.incomplete.Store(uint64(len(failed))); len(failed) > 0 {
				a.complete.Store(false)
			} else if pause = firstRetry; len(due) == 0 && !a.complete.Swap(true) {
				a.opts.Logger.Info("the archive is complete", "dir", a.Dir)
			}
			rest = time.After(min(restFactor*time.Since(start), 5*time.Second))
		}
	}
}

// LinkAbsent takes the absent segments that directories on this machine have.
func (a *Archive) LinkAbsent(ctx context.Context) error {
	for _, n := range slices.Backward(a.Log.Absent()) {
		if _, err := a.Log.Link(n); err != nil || ctx.Err() != nil {
			return errors.Join(err, ctx.Err())
		}
	}
	return nil
}

// Check checks the entries and documents in the range of segment n, and
// fetches those that are absent or damaged. It returns the documents that no
// copy has, and an error if that is so of any entry.
func (a *Archive) Check(ctx context.Context, n uint64) (missing []document.Key, err error) {
	var needed, erased []document.Key
	logErr := a.Log.Check(ctx, n, func(first uint64, entries [][]byte) {
		for i, e := range entries {
			needed = document.Needed(needed, first+uint64(i), e)
			if k, c := Erasure(e); c != nil && a.opts.Erases != nil && !a.Documents.Erased(k) && a.opts.Erases(first+uint64(i), c) {
				erased = append(erased, k)
			}
		}
	})
	if err := errors.Join(ctx.Err(), a.Documents.Erase(erased...), a.Documents.Tidy(n)); err != nil {
		return nil, err
	}
	missing, err = a.fetchDocuments(ctx, n, needed)
	return missing, errors.Join(logErr, err)
}

// Erasure returns the change in e, and the document that it names, if it is an erasure.
func Erasure(e []byte) (document.Key, *entry.Change) {
	if entry.CodeOf(e) == entry.CodeErase {
		if c := document.ParseUnlessRecord(e); c != nil {
			op := c.Op.(*entry.Erase)
			return document.Key{Index: op.Index, Hash: op.Document}, c
		}
	}
	return document.Key{}, nil
}

func (a *Archive) fetchDocuments(ctx context.Context, n uint64, needed []document.Key) ([]document.Key, error) {
	missing := map[document.Key]bool{}
	for _, k := range needed {
		if !a.Documents.Erased(k) {
			missing[k] = true
		}
	}
	first, end := n*segment.Size, (n+1)*segment.Size
	if err := a.Documents.Scan(first, end, func(k document.Key, _ []byte) { delete(missing, k) }); err != nil {
		return nil, err
	}
	batch := a.Documents.NewBatch()
	for _, src := range a.documentSources(ctx) {
		if len(missing) == 0 {
			break
		}
		if err := src.Scan(first, end, func(k document.Key, data []byte) {
			if missing[k] {
				delete(missing, k)
				batch.Add(k, data)
			}
		}); err != nil && ctx.Err() == nil {
			a.opts.Logger.Warn("a copy did not give its documents", "segment", n, "error", err)
		}
	}
	return slices.DeleteFunc(needed, func(k document.Key) bool { return !missing[k] }), batch.Flush()
}
