package archive

import (
	"context"
	"errors"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/archive/document"
	"meridian.example/cadastre/internal/archive/segment"
)

// TakeAbsent takes the absent segments that directories on this machine have.
func (a *Archive) TakeAbsent(ctx context.Context) error {
	for _, n := range slices.Backward(a.Log.Absent()) {
		if _, err := a.Log.Take(n); err != nil || ctx.Err() != nil {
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
			before := len(needed)
			needed = document.Needed(needed, first+uint64(i), e)
			if len(needed) > before && a.opts.Erased != nil {
				erased = append(erased, slices.DeleteFunc(a.opts.Erased(first+uint64(i), e), a.Documents.Erased)...)
			}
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
