package documents

import (
	"context"
	"slices"
	"sync"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/internal/store/archive/erasure"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/trust"
)

// Documents are checked after the head is settled, and a registry that takes writes goes on erasing
// meanwhile. Only the saved log can excuse an absent document: a node's own word would hide any loss.

// LaterErasures finds the valid erasures that were saved after the findings' head. It reads and replays only once it must.
type LaterErasures struct {
	// asked has the documents that any later entry, valid or not, asks to erase. Past maxMissing, which takes a flood, any may be.
	asked func() map[document.Key]bool
	// valid returns those that the valid ones erase, and the log in which it found them.
	valid func() ([]findings.Document, *provenlog.Log)
}

// LaterErasures needs a chain that ends with the epoch that now takes writes.
// from, which may be nil, is a result that a replay of the later entries may go on from.
func (d *Check) LaterErasures(ctx context.Context, chain *trust.Chain, f *findings.Findings, on replay.Machine, from *replay.Result) LaterErasures {
	// The copies are opened anew, since each shows the checkpoint that it had when it was opened.
	open := sync.OnceValues(func() (*provenlog.Copies, *stitch.Tree) {
		skipped := d.copies.Given.SkipMirrors
		locations := slices.Concat(locationsBut(f, skippedURLs(chain, skipped)), mirrorURLs(chain, skipped))
		copies := provenlog.Sources{Locations: locations}.Open(ctx, chain)
		return copies, savedPast(copies, chain, f)
	})
	asked := sync.OnceValue(func() map[document.Key]bool {
		_, tree := open()
		return askedToErase(ctx, tree, f.Head.Size)
	})
	// The log key can have any entry saved, so only a replay tells which erasures are valid.
	valid := sync.OnceValues(func() ([]findings.Document, *provenlog.Log) {
		copies, tree := open()
		options := replay.Options{Prior: replay.Prior{From: from}}
		if chain.Current().Number == f.Audited { // otherwise the ruling is in the chain
			options.Pending = f.Ruling
		}
		log := provenlog.NewLog(tree, provenlog.Lost(chain.Records(0)...))
		later, err := copies.Replay(ctx, log, tree.Size(), chain, on, options)
		if err != nil {
			return nil, nil // nothing is shown to be erased
		}
		marks := slices.DeleteFunc(slices.Clone(later.Erasures), func(m rules.Mark) bool {
			return len(asked()) <= maxMissing && !asked()[document.Key{Index: m.Index, Hash: m.Hash}]
		})
		return ErasedBy(tree, marks, later.Ledger.Store), log
	})
	return LaterErasures{asked, valid}
}

// among returns the wanted documents that are erased, and if there are any, the log.
func (e LaterErasures) among(wanted func(document.Key) bool) ([]findings.Document, *provenlog.Log) {
	for k := range e.asked() {
		if wanted(k) || len(e.asked()) > maxMissing {
			erased, log := e.valid()
			return slices.DeleteFunc(slices.Clone(erased), func(doc findings.Document) bool { return !wanted(doc.Key()) }), log
		}
	}
	return nil, nil
}

// Without takes the erased ones out of docs.
func (e LaterErasures) Without(docs []document.Document) []document.Document {
	stays := map[document.Key]bool{}
	for _, doc := range docs {
		stays[doc.Key] = true
	}
	erased, _ := e.among(func(k document.Key) bool { return stays[k] })
	for _, doc := range erased {
		delete(stays, doc.Key())
	}
	return slices.DeleteFunc(docs, func(doc document.Document) bool { return !stays[doc.Key] })
}

// ExcuseLaterErasures takes out of the findings the absent documents that a valid change,
// saved after the head, has erased. Call it after Finish.
func (d *Check) ExcuseLaterErasures(ctx context.Context, f *findings.Findings, later LaterErasures) {
	if absent := d.mayBeAbsent(f); absent != nil {
		if erased, log := later.among(absent); log != nil {
			d.excuse(ctx, f, log.Again(), erased)
		}
	}
}

// mayBeAbsent returns a test for the documents that some source may lack with no excuse, or nil if there are none.
func (d *Check) mayBeAbsent(f *findings.Findings) func(document.Key) bool {
	absent := map[document.Key]bool{}
	for _, doc := range slices.Concat(d.found.Missing, d.found.Restored) {
		absent[doc.Key()] = true
	}
	for _, doc := range f.Documents.Erased {
		delete(absent, doc.Key())
	}
	onlyCounted := map[uint64]bool{} // by segment
	for span := range d.overflows {
		onlyCounted[span.First/segment.Size] = true
	}
	if len(absent)+len(onlyCounted) == 0 {
		return nil
	}
	return func(k document.Key) bool {
		return absent[k] || k.Index < d.fresh.End && onlyCounted[k.Index/segment.Size]
	}
}

// excuse takes documents that were erased after the head out of the findings. It checks again any overflow that has one.
func (d *Check) excuse(ctx context.Context, f *findings.Findings, log *provenlog.Log, erased []findings.Document) {
	d.erasedLater = erased
	for _, doc := range erased {
		d.erased[doc.Key()] = true
	}
	d.tally.Again = slices.DeleteFunc(slices.Clone(d.tally.Again), func(span stitch.Span) bool {
		hasOne := slices.ContainsFunc(erased, func(doc findings.Document) bool { return span.First <= doc.Index && doc.Index < span.End })
		if hasOne {
			delete(d.overflows, span)
			d.putOff = append(d.putOff, &wanted{span: span})
		}
		return hasOne
	})
	if len(d.putOff) > 0 {
		_ = d.finish(ctx, log) // What it leaves is reported as pending.
	}
	d.Report(f, f.Documents.Erased)
}

// askedToErase returns the documents before index first that any entry from there on asks to erase. tree may be nil.
func askedToErase(ctx context.Context, tree *stitch.Tree, first uint64) map[document.Key]bool {
	if tree == nil {
		return nil
	}
	asked, reader := map[document.Key]bool{}, tree.NewReader()
	for index := first; index < tree.Size() && len(asked) <= maxMissing && ctx.Err() == nil; index++ {
		if change := document.ParseUnlessRecord(reader.Entry(index)); change != nil {
			if op, ok := change.Op.(*entry.Erase); ok && op.Index < first {
				asked[erasure.Named(op)] = true
			}
		}
	}
	return asked
}

func mirrorURLs(chain *trust.Chain, skipped []string) (urls []string) {
	for _, m := range chain.Current().Config.Mirrors.Members {
		if archive.IsURL(m.URL) && !slices.Contains(skipped, m.Name) {
			urls = append(urls, m.URL)
		}
	}
	return urls
}

// savedPast returns the longest fully cosigned history of the chain's newest epoch that
// the copies prove to continue the head, or nil.
func savedPast(copies *provenlog.Copies, chain *trust.Chain, f *findings.Findings) (longest *stitch.Tree) {
	size := f.Head.Size
	for _, note := range copies.Notes {
		if note.Size <= size {
			continue
		}
		if _, err := chain.Current().Verify(note); err != nil {
			continue
		}
		if tree := copies.Pool.Prove(note.Size, note.Root, stitch.Quick); tree != nil && tree.Contains(f.Head.Size, f.Head.Root) {
			longest, size = tree, note.Size
		}
	}
	return longest
}
