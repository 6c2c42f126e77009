package documents

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/internal/store/archive/erasure"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/verdict"
)

// Progress returns what to save, so that the next run does what this one has not.
func (d *Check) Progress() (findings.Documents, Tally) {
	docs, tally := d.found, d.tally
	// Without a key every document at a node is unread, and the list of named ones has those already.
	const mostUnread = 1000
	if len(docs.Missing) > mostUnread && !slices.ContainsFunc(docs.Missing, func(doc findings.Document) bool { return !doc.Unread }) {
		return findings.Documents{}, Tally{Directories: tally.Directories, Again: segmentsOf(d.fresh.End)}
	}
	// In order, the same results are saved alike, and so need not be saved again.
	docs.Missing, docs.Restored = slices.SortedFunc(slices.Values(docs.Missing), byKey), slices.SortedFunc(slices.Values(docs.Restored), byKey)
	tally.Again = slices.Clip(tally.Again)
	for _, w := range d.putOff {
		if w.span.Len() > 0 {
			tally.Again = append(tally.Again, w.span)
			continue
		}
		docs.Checked += uint64(len(w.keys))
		for _, k := range w.keys {
			docs.Missing = append(docs.Missing, findings.Document{Index: k.Index, Hash: k.Hash})
		}
	}
	return docs, tally
}

// settle returns the results less what was validly erased, which nobody should
// hold. The check's own lists keep those, since a later ruling may void an erasure.
func (d *Check) settle(erased []findings.Document) (findings.Documents, Tally) {
	docs, tally := d.found, d.tally
	tally.Bad = maps.Clone(tally.Bad)
	for _, o := range d.overflows {
		docs.Checked += o.checked
		tally.Restored += o.Restored
		tally.MoreMissing += o.MoreMissing
		tally.MoreUnread += o.MoreUnread
		for name, count := range o.Bad {
			tally.Bad[name] += count
		}
	}
	gone := map[document.Key]bool{}
	for _, doc := range slices.Concat(erased, d.erasedLater) {
		gone[doc.Key()] = true
	}
	without := func(list []findings.Document) []findings.Document {
		list = slices.DeleteFunc(slices.Clone(list), func(doc findings.Document) bool {
			if gone[doc.Key()] {
				for _, name := range doc.BadIn {
					tally.Bad[name]--
				}
			}
			return gone[doc.Key()]
		})
		slices.SortFunc(list, byKey)
		return list
	}
	docs.Erased, docs.ErasedLater = erased, d.erasedLater
	docs.Missing = without(docs.Missing)
	docs.Restored = without(docs.Restored)
	tally.Restored -= uint64(len(d.found.Restored) - len(docs.Restored))
	return docs, tally
}

// shorten leaves only the documents to list as missing, and counts the rest. What an unread source may hold is not called missing.
func shorten(docs *findings.Documents, tally *Tally) {
	absent := len(docs.Missing)
	docs.Missing = slices.DeleteFunc(docs.Missing, func(doc findings.Document) bool { return doc.Unread })
	tally.unread = absent - len(docs.Missing)
	listed := min(len(docs.Missing), maxDocuments)
	tally.MoreMissing += len(docs.Missing) - listed
	docs.Missing = docs.Missing[:listed]
}

// Report puts the results so far in the findings.
func (d *Check) Report(f *findings.Findings, erased []findings.Document) {
	var tally Tally
	f.Documents, tally = d.settle(erased)
	clearOfQuarantined(f, tally)
	shorten(&f.Documents, &tally)
	clearOfFallenErasures(f, tally) // only of those listed, which raise their own alarm
	f.DocumentsRestored = tally.Restored
	f.DocumentsMissing = len(f.Documents.Missing) + tally.MoreMissing - tally.MoreUnread
	f.DocumentsUnread = tally.unread + tally.MoreUnread
	f.DocumentsPending = len(d.putOff) > 0
	for i := range f.Sources {
		if src := &f.Sources[i]; src.Error == "" {
			src.BadDocuments = tally.Bad[src.Name]
		}
	}
}

// clearOfQuarantined blames no source for a quarantined entry's document that none has. A node is
// whole without it: it may never have existed, or have been erased on the trustees' word.
func clearOfQuarantined(f *findings.Findings, tally Tally) {
	for i, doc := range f.Documents.Missing {
		if len(doc.BadIn) == 0 {
			continue
		}
		if c := f.Skipped(doc.Index); c != nil && len(c.Skipped) == 0 {
			for _, name := range doc.BadIn {
				tally.Bad[name]--
			}
			f.Documents.Missing[i].BadIn = nil
		}
	}
}

// clearOfFallenErasures puts the loss of a document that no source has down to its quarantined erasure, if there
// is one. Replicas obey an erasure at once, and mirrors once the trustees pass it on, before any ruling.
func clearOfFallenErasures(f *findings.Findings, tally Tally) {
	missing := f.Documents.Missing
	if !slices.ContainsFunc(missing, func(doc findings.Document) bool { return len(doc.BadIn) > 0 }) {
		return
	}
	for index, op := range f.SkippedErasures() {
		i, named := slices.BinarySearchFunc(missing, findings.Document{Index: op.Index, Hash: op.Document}, byKey)
		if named && len(missing[i].BadIn) > 0 {
			for _, name := range missing[i].BadIn {
				tally.Bad[name]--
			}
			missing[i].BadIn, missing[i].FallenErasure = nil, index
		}
	}
}

func byKey(a, b findings.Document) int { return document.Compare(a.Key(), b.Key()) }

// ErasedBy returns the documents that valid erasures remove. Whether one may
// depends on the change that brought the document, so that is read again.
func ErasedBy(tree *stitch.Tree, marks []rules.Mark, verdicts *verdict.Store) []findings.Document {
	marks = slices.SortedFunc(slices.Values(marks), func(a, b rules.Mark) int { return cmp.Compare(a.Index, b.Index) })
	var mu sync.Mutex
	var erased []findings.Document
	var wg sync.WaitGroup
	const workers = 16
	for part := range slices.Chunk(marks, len(marks)/workers+1) {
		wg.Go(func() {
			reader := tree.NewReader()
			for _, m := range part {
				if erasure.Erases(m, document.ParseUnlessRecord(reader.Entry(m.Index)), verdicts) {
					mu.Lock()
					erased = append(erased, findings.Document{Index: m.Index, Hash: m.Hash})
					mu.Unlock()
				}
			}
		})
	}
	wg.Wait()
	slices.SortFunc(erased, byKey)
	return slices.CompactFunc(erased, func(a, b findings.Document) bool { return byKey(a, b) == 0 })
}
