package documents

import (
	"context"
	"errors"
	"slices"

	"meridian.example/cadastre/internal/archive/document"
	"meridian.example/cadastre/internal/archive/segment"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/provenlog"
)

// handOnBatch is about how many bytes of documents wait in memory.
const handOnBatch = 16 << 20

// A Handover says which documents the nodes of a new epoch could not fetch for themselves.
type Handover struct {
	// Reachable reports whether they can read a directory.
	Reachable func(dir string) bool
	// FromNodes is set if no node will serve them any.
	FromNodes bool
	// Put stores documents where they can.
	Put func([]document.Document) error
}

// HandOn stores the documents of the findings' head that are not erased, and are in no reachable directory, as far as
// the other sources give them. Finish reports the rest.
func (d *Check) HandOn(ctx context.Context, f *findings.Findings, log *provenlog.Log, h Handover) error {
	erased := map[document.Key]bool{}
	for _, doc := range f.Documents.Erased {
		erased[doc.Key()] = true
	}
	for _, span := range segmentsOf(f.Head.Size) {
		keys, err := d.keysOf(ctx, log, span)
		if err != nil {
			return err
		}
		keys = slices.DeleteFunc(slices.Clone(keys), func(k document.Key) bool { return erased[k] })
		if err := errors.Join(d.handOn(ctx, span.First/segment.Size, keys, h), ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}

func (d *Check) handOn(ctx context.Context, n uint64, keys []document.Key, h Handover) (err error) {
	reachable := func(source int) bool { return h.Reachable(d.names[source]) }
	found := make([]bool, len(keys))
	d.search.InDirectories(ctx, n, keys, found, reachable)
	var lacking []document.Key
	for i, k := range keys {
		if !found[i] {
			lacking = append(lacking, k)
		}
	}
	var batch []document.Document
	size := 0
	flush := func() {
		if err == nil {
			err = h.Put(batch)
		}
		batch, size = nil, 0
	}
	d.search.Fetch(ctx, lacking, reachable, h.FromNodes, func(k document.Key, data []byte) {
		batch = append(batch, document.Document{Key: k, Data: slices.Clone(data)})
		if size += document.FrameHead + len(data); size > handOnBatch {
			flush()
		}
	})
	flush()
	return err
}
