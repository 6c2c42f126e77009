package documents

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/internal/store/archive/segment"
)

// packsAtOnce keeps a disk or a distant link busy. Each is read from all directories at once.
const packsAtOnce = 16

// Finish checks the documents that were put off, and adds them to the
// findings. If it fails, or ctx ends, those keep DocumentsPending, and Progress has the rest.
func (d *Check) Finish(ctx context.Context, f *findings.Findings, log *provenlog.Log) error {
	d.erased = map[document.Key]bool{}
	for _, doc := range f.Documents.Erased {
		d.erased[doc.Key()] = true
	}
	err := d.finish(ctx, log)
	d.Report(f, f.Documents.Erased)
	return err
}

// IsHeavy reports whether Finish will keep this machine's disks busy.
func (d *Check) IsHeavy() bool {
	return slices.ContainsFunc(d.putOff, func(w *wanted) bool {
		return w.span.Len() > 0 && d.search.Heavy(w.span.First/segment.Size)
	})
}

// finish checks what was put off, and leaves there whatever it could not.
func (d *Check) finish(ctx context.Context, log *provenlog.Log) error {
	work := d.putOff
	var group errgroup.Group
	group.SetLimit(packsAtOnce)
	for i, w := range work {
		group.Go(func() (err error) {
			if w.keys == nil {
				w.keys, err = d.keysOf(ctx, log, w.span)
			}
			if err == nil && ctx.Err() == nil && d.check(ctx, w, false) {
				work[i] = nil
			}
			return err
		})
	}
	err := group.Wait()
	d.putOff = slices.DeleteFunc(work, func(w *wanted) bool { return w == nil })
	if len(d.putOff) == 0 {
		return nil
	}
	return fmt.Errorf("checking the documents: %w", errors.Join(err, ctx.Err()))
}

// namedIn reads from the log which documents some entries name.
func namedIn(ctx context.Context, log *provenlog.Log, span stitch.Span) (keys []document.Key, err error) {
	read := log.NewWholeReader()
	for first := span.First - span.First%stitch.ChunkSize; first < span.End; first += stitch.ChunkSize {
		err := read.Each(ctx, first, min(stitch.ChunkSize, span.End-first), func(first uint64, entries [][]byte) error {
			for index := max(first, span.First); index < first+uint64(len(entries)); index++ {
				keys = document.Needed(keys, index, entries[index-first])
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return keys, nil
}

// FetchRestored returns the documents that the findings list as restored, up to about
// limit bytes. With lightOnly it reads only small packs, in directories.
func (d *Check) FetchRestored(ctx context.Context, f *findings.Findings, limit int, lightOnly bool) (docs []document.Document) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	packs := map[uint64][]findings.Document{}
	for _, doc := range f.Documents.Restored {
		packs[doc.Index/segment.Size] = append(packs[doc.Index/segment.Size], doc)
	}
	var mu sync.Mutex
	keep := func(k document.Key, data []byte) {
		mu.Lock()
		defer mu.Unlock()
		if limit <= 0 {
			stop()
			return
		}
		docs = append(docs, document.Document{Key: k, Data: slices.Clone(data)})
		limit -= len(data)
	}
	var group errgroup.Group
	group.SetLimit(packsAtOnce)
	for n, restored := range packs {
		group.Go(func() error {
			if ctx.Err() == nil && (!lightOnly || d.search.Light(n)) {
				d.fetch(ctx, restored, !lightOnly, keep)
			}
			return nil
		})
	}
	_ = group.Wait() // replicas fetch from the copies whatever is not here
	slices.SortFunc(docs, func(a, b document.Document) int { return document.Compare(a.Key, b.Key) })
	return docs
}

func (d *Check) fetch(ctx context.Context, restored []findings.Document, askNodes bool, visit func(document.Key, []byte)) {
	var keys []document.Key
	bad := map[string]int{}
	for _, doc := range restored {
		keys = append(keys, doc.Key())
		for _, name := range doc.BadIn {
			bad[name]++
		}
	}
	hasNone := func(source int) bool { return bad[d.names[source]] == len(restored) }
	d.search.Fetch(ctx, document.Sorted(keys), hasNone, askNodes, visit)
}
