package documents

import (
	"context"
	"errors"
	"slices"

	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/internal/store/archive/segment"
)

// handOnBatch is about how many bytes of documents wait in memory.
const handOnBatch = 16 << 20

// A Handover says which documents the nodes of a new epoch could not fetch for themselves.
type Handover struct {
	// Reachable reports whether they can read a source.
	Reachable func(location string) bool
	// Put stores documents where they can.
	Put func([]document.Document) error
}

// Sources returns the locations that the check reads.
func (d *Check) Sources() (locations []string) {
	for _, src := range d.copies.Opened {
		locations = append(locations, src.Name())
	}
	return locations
}

// finders returns one for the nodes that are reachable, and one for all sources that are not.
func (d *Check) finders(isReachable func(location string) bool) (nodes, rest *document.Finder) {
	var reachable, others []document.Source
	for _, src := range d.copies.Opened {
		if !isReachable(src.Name()) {
			others = append(others, src.DocumentSource())
		} else if src.Remote {
			reachable = append(reachable, src.DocumentSource())
		}
	}
	return document.NewFinder(reachable), document.NewFinder(others)
}

// NodesGive reports whether each of some sorted documents can be fetched from a reachable node.
func (d *Check) NodesGive(ctx context.Context, docs []document.Document, isReachable func(location string) bool) bool {
	keys, found := make([]document.Key, len(docs)), make([]bool, len(docs))
	for i, doc := range docs {
		keys[i] = doc.Key
	}
	nodes, _ := d.finders(isReachable)
	nodes.FindScattered(ctx, keys, found, func(document.Key, []byte) {})
	return !slices.Contains(found, false)
}

// HandOn stores the documents of the findings' head that are not erased, and are in no reachable source, as far as
// the other sources give them. It counts the rest.
func (d *Check) HandOn(ctx context.Context, f *findings.Findings, log *provenlog.Log, h Handover) (left int, _ error) {
	nodes, rest := d.finders(h.Reachable)
	erased := map[document.Key]bool{}
	for _, doc := range f.Documents.Erased {
		erased[doc.Key()] = true
	}
	for _, span := range segmentsOf(f.Head.Size) {
		keys, err := d.keysOf(ctx, log, span)
		if err != nil {
			return 0, err
		}
		keys = slices.DeleteFunc(slices.Clone(keys), func(k document.Key) bool { return erased[k] })
		found := make([]bool, len(keys))
		d.search.InDirectories(ctx, span.First/segment.Size, keys, found, func(source int) bool { return h.Reachable(d.copies.Opened[source].Name()) })
		nodes.FindScattered(ctx, keys, found, func(document.Key, []byte) {})
		if err := errors.Join(h.store(ctx, rest, keys, found), ctx.Err()); err != nil {
			return 0, err
		}
		left += len(slices.DeleteFunc(found, func(isFound bool) bool { return isFound }))
	}
	return left, nil
}

// store puts the documents that are not yet found, and marks them.
func (h Handover) store(ctx context.Context, from *document.Finder, keys []document.Key, found []bool) (err error) {
	var batch []document.Document
	size := 0
	flush := func() {
		if err == nil && len(batch) > 0 {
			err = h.Put(batch)
		}
		batch, size = nil, 0
	}
	from.FindScattered(ctx, keys, found, func(k document.Key, data []byte) {
		batch = append(batch, document.Document{Key: k, Data: slices.Clone(data)})
		if size += document.FrameHead + len(data); size > handOnBatch {
			flush()
		}
	})
	flush()
	return err
}
