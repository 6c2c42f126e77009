package audit

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"meridian.example/cadastre/internal/archive"
	"meridian.example/cadastre/internal/archive/document"
	"meridian.example/cadastre/internal/archive/segment"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/trust"
)

// packsAtOnce keeps a disk or a distant link busy. Each is read from all directories at once.
const packsAtOnce = 16

// FinishDocuments checks the documents that Examine put off, and adds them to the
// findings. If it fails, or ctx ends, those keep DocumentsPending, and Save remembers the rest.
func (r *Result) FinishDocuments(ctx context.Context) error {
	if !r.Findings.DocumentsPending {
		return nil
	}
	r.documents.erased = map[document.Key]bool{}
	for _, doc := range r.Findings.Documents.Erased {
		r.documents.erased[doc.Key()] = true
	}
	err := r.documents.finish(ctx, r.Log.Again())
	r.documents.report(r.Findings, r.Findings.Documents.Erased)
	r.saved.Documents, r.saved.Tally = r.documents.progress()
	return err
}

// DocumentsAreHeavy reports whether FinishDocuments will keep this machine's disks busy.
func (r *Result) DocumentsAreHeavy() bool {
	return slices.ContainsFunc(r.documents.putOff, func(w *wanted) bool {
		return w.span.Len() > 0 && r.documents.search.Heavy(w.span.First/segment.Size)
	})
}

// finish checks what was put off, and leaves there whatever it could not.
func (d *documentCheck) finish(ctx context.Context, log *provenlog.Log) error {
	work := d.putOff
	var group errgroup.Group
	group.SetLimit(packsAtOnce)
	for i, w := range work {
		group.Go(func() (err error) {
			if w.keys == nil {
				w.keys, err = namedIn(ctx, log, w.span)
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

// ReopenDocuments takes up the documents of findings that another run wrote. It opens
// their sources and any more. If they are pending, FinishDocuments then checks them all.
// The result is good for nothing else, and must not be saved.
func ReopenDocuments(ctx context.Context, chain *trust.Chain, f *findings.Findings, more provenlog.Sources) (*Result, error) {
	skipped := skippedURLs(chain, more.SkipMirrors)
	more.Locations = slices.Concat(locationsBut(f, skipped), more.Locations)
	more.Patient = true
	copies := more.Open(ctx, chain)
	sources := findingsOn(f, copies)
	var agreed []uint64
	for _, src := range sources {
		agreed = append(agreed, src.Agreed)
	}
	r := &Result{Findings: f, documents: newDocumentCheck(copies, func() []uint64 { return agreed }, f.Head.Size), saved: new(saved)}
	if !f.DocumentsPending {
		return r, nil
	}
	r.Log = copies.Prove(f.Head, provenlog.Lost(chain.Records(0)...))
	if r.Log == nil {
		return nil, errors.Join(ctx.Err(), fmt.Errorf("the sources no longer hold the %d entries whose documents are to be checked: name a copy with --source", f.Head.Size))
	}
	r.documents.checkAgain(f.Head.Size)
	return r, nil
}

// findingsOn returns what the findings say of each of the copies, which are opened anew.
// Their sources that are not among those are noted as unopened, since they may hold anything.
func findingsOn(f *findings.Findings, copies *provenlog.Copies) []findings.Source {
	sources := make([]findings.Source, len(copies.Opened))
	for i, src := range copies.Opened {
		sources[i].Name = src.Name()
	}
	for i, found := range f.Sources {
		name := found.Name
		if i < len(f.Locations) && !archive.IsURL(f.Locations[i]) { // directories come first in both
			name = f.Locations[i]
		}
		at := slices.IndexFunc(copies.Opened, func(src *provenlog.Source) bool { return src.Name() == name })
		if at >= 0 {
			sources[at] = found
		} else if found.Error == "" {
			copies.Unopened = append(copies.Unopened, provenlog.Failure{Name: name, Reason: "it could not be opened again"})
		}
	}
	return sources
}

// FetchRestored returns the documents that the findings list as restored, up to about
// limit bytes. A hasty fetch reads only small packs, in directories.
func (r *Result) FetchRestored(ctx context.Context, limit int, hasty bool) (docs []document.Document) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	packs := map[uint64][]findings.Document{}
	for _, doc := range r.Findings.Documents.Restored {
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
			if ctx.Err() == nil && (!hasty || r.documents.search.Light(n)) {
				r.documents.fetch(ctx, restored, !hasty, keep)
			}
			return nil
		})
	}
	_ = group.Wait() // replicas fetch from the copies whatever is not here
	slices.SortFunc(docs, func(a, b document.Document) int { return document.Compare(a.Key, b.Key) })
	return docs
}

func (d *documentCheck) fetch(ctx context.Context, restored []findings.Document, askNodes bool, visit func(document.Key, []byte)) {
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
