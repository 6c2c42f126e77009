// Package documents looks in the copies for each document that the log names, and reports
// which are missing, which some copy has lost or altered, and which were validly erased.
package documents

import (
	"context"
	"maps"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/internal/store/archive/segment"
)

// maxDocuments bounds the lists of restored and of missing documents. A copy may
// have none at all, and a flood of forgeries may name any number.
const maxDocuments = 100_000

// maxMissing is how many missing documents a check remembers. It is more than are
// listed, since they may prove to be erased, or turn up in a later run. Past it, the
// next run checks whole segments again.
const maxMissing = 1 << 20

// maxPutOff is how many keys wait in memory. Any more are read from the log again.
const maxPutOff = 1 << 23

// A Check looks for each document that the log names, a pack at a time. It
// keeps only the exceptions. Beside the replay it reads only small packs in directories.
// The rest is put off, so that a recovery can let writes resume first (finish.go).
type Check struct {
	copies *provenlog.Copies
	search *provenlog.Documents
	// names and agreed are as in the findings on each source. The latter waits for the bisection.
	names  []string
	agreed func() []uint64
	// fresh is the entries whose documents the replay will name.
	fresh stitch.Span
	// checks run beside the replay, which would otherwise wait for the chunk that starts one.
	checks errgroup.Group

	mu      sync.Mutex
	pending map[uint64]*wanted // by segment
	putOff  []*wanted
	held    int // the keys in putOff
	// named is the keys of the spans so far, and namedKeys counts them.
	named     Named
	namedKeys int
	found     findings.Documents
	tally     Tally
	// overflows has the spans of tally.Again, and is never saved.
	overflows map[stitch.Span]*overflow
	// erased is filled once the replay has ended, since only another check corrects an overflow.
	erased map[document.Key]bool
	// erasedLater is what ExcuseLaterErasures found. It is never saved.
	erasedLater []findings.Document
}

// An overflow counts what was found in a span whose missing documents there was no room to remember.
type overflow struct {
	Tally
	checked uint64
}

// wanted is the documents of some entries of one segment. It has the span, its keys or
// both. Only the documents that an earlier run missed have no span.
type wanted struct {
	span   stitch.Span
	keys   []document.Key
	chunks int
}

// A Tally goes on counting after the lists are full.
type Tally struct {
	Restored uint64            `json:"restored"`
	Bad      map[string]uint64 `json:"bad"` // by source
	// Directories are the sources whose every document was checked.
	Directories []string `json:"directories,omitempty"`
	// MoreMissing counts those that the list had no room for. Only releases up to 0.3.0 saved any.
	MoreMissing int `json:"more_missing,omitempty"`
	// MoreUnread counts those of them that an unread source may hold.
	MoreUnread int `json:"more_unread,omitempty"`
	// Again is the entries whose documents are not counted here, and are for the next run to check.
	Again []stitch.Span `json:"again,omitempty"`

	// unread counts those that settle took out of the list for that reason.
	unread int
}

// NewCheck is for the first size entries. agreed gives, by source, how many of those it shares with the head.
func NewCheck(c *provenlog.Copies, agreed func() []uint64, size uint64) *Check {
	d := &Check{
		copies: c, agreed: agreed, search: c.Documents(), fresh: stitch.Span{End: size}, pending: map[uint64]*wanted{},
		found: findings.Documents{Unread: map[string]string{}},
		tally: Tally{Bad: map[string]uint64{}}, overflows: map[stitch.Span]*overflow{}, erased: map[document.Key]bool{},
	}
	for _, src := range c.Opened {
		d.names = append(d.names, src.Name())
		if !archive.IsURL(src.Name()) {
			d.tally.Directories = append(d.tally.Directories, src.Name())
		}
	}
	d.checks.SetLimit(runtime.GOMAXPROCS(0)/4 + 1)
	return d
}

// CanResume reports whether an earlier run checked each of the directories that this one has.
func (d *Check) CanResume(earlier Tally) bool {
	return !slices.ContainsFunc(d.tally.Directories, func(name string) bool { return !slices.Contains(earlier.Directories, name) })
}

// CheckAgain puts off the documents of the first size entries, which the replay will not name.
func (d *Check) CheckAgain(size uint64) {
	d.fresh.First = size
	for _, span := range segmentsOf(size) {
		d.putOff = append(d.putOff, &wanted{span: span})
	}
}

func segmentsOf(size uint64) (spans []stitch.Span) {
	for first := uint64(0); first < size; first += segment.Size {
		spans = append(spans, stitch.Span{First: first, End: min(first+segment.Size, size)})
	}
	return spans
}

// Resume takes over an earlier run's results for the first size entries, and looks
// again for what it missed.
func (d *Check) Resume(earlier findings.Documents, tally Tally, size uint64) {
	d.fresh.First = size
	d.found.Checked = earlier.Checked - uint64(len(earlier.Missing))
	d.found.Restored = earlier.Restored
	d.tally.Restored = tally.Restored
	maps.Copy(d.tally.Bad, tally.Bad)
	missed := map[uint64][]document.Key{}
	for _, doc := range earlier.Missing {
		n := doc.Index / segment.Size
		missed[n] = append(missed[n], doc.Key())
		for _, name := range doc.BadIn {
			d.tally.Bad[name]--
		}
	}
	for _, keys := range missed {
		d.putOff = append(d.putOff, &wanted{keys: document.Sorted(keys)})
	}
	for _, span := range tally.Again {
		d.putOff = append(d.putOff, &wanted{span: span})
	}
}

// Chunk is replay.Observers.Documents.
func (d *Check) Chunk(first uint64, needed []replay.Document) {
	n := first / segment.Size
	d.mu.Lock()
	w := d.pending[n]
	if w == nil {
		w = &wanted{span: stitch.Span{First: max(d.fresh.First, n*segment.Size), End: min(d.fresh.End, (n+1)*segment.Size)}}
		// The other chunks have about as many, and growing by appends would touch five times the memory.
		w.keys = make([]document.Key, 0, min(len(needed)*(segment.Chunks+1), segment.ChunkSize))
		d.pending[n] = w
	}
	for _, doc := range needed {
		w.keys = append(w.keys, document.Key{Index: doc.Index, Hash: doc.Hash})
	}
	w.chunks++
	whole := w.chunks == segment.Chunks
	if whole {
		delete(d.pending, n)
	}
	d.mu.Unlock()
	if whole {
		d.start(w)
	}
}

func (d *Check) start(w *wanted) {
	d.checks.Go(func() error {
		w.keys = document.Sorted(w.keys)
		d.remember(w)
		if d.check(context.Background(), w, true) {
			return nil
		}
		d.mu.Lock()
		defer d.mu.Unlock()
		d.held += len(w.keys)
		if d.held > maxPutOff {
			w.keys = nil // finish reads them from the log again
		}
		d.putOff = append(d.putOff, w)
		return nil
	})
}

// Wait waits for the checks that run beside the replay.
func (d *Check) Wait() { _ = d.checks.Wait() } // no check fails

// Flush starts on the segments that replay did not read from end to end, and waits for all.
func (d *Check) Flush() {
	for _, w := range d.pending {
		d.start(w)
	}
	clear(d.pending)
	d.Wait()
}

// check scans every directory, to say which copies were tampered with, and asks a URL
// only for what no directory holds. It notes nothing, and reports false, if ctx ends,
// or if lightOnly is set and it would have to read much, to ask a URL or to know the erasures.
func (d *Check) check(ctx context.Context, w *wanted, lightOnly bool) bool {
	if len(w.keys) == 0 {
		return true
	}
	n := w.keys[0].Index / segment.Size
	if lightOnly && !d.search.Light(n) {
		return false
	}
	found := make([]bool, len(w.keys))
	// A seed, a follower, or a copy that parted before this segment, is not expected to hold its
	// documents. It is searched only for those that no other directory has.
	optional := func(source int) bool {
		return d.copies.Opened[source].OmitsDocuments() || d.agreed()[source] <= n*segment.Size
	}
	answers := d.search.InDirectories(ctx, n, w.keys, found, func(source int) bool { return !optional(source) })
	if slices.Contains(found, false) {
		for source, answer := range d.search.InDirectories(ctx, n, w.keys, found, optional) {
			if optional(source) {
				answers[source] = answer
			}
		}
	}
	if slices.Contains(found, false) && len(answers) < len(d.copies.Opened) {
		if lightOnly {
			return false
		}
		answers = append(answers, d.atNodes(ctx, w, found)...)
	}
	if ctx.Err() != nil {
		return false
	}
	return d.note(w, found, answers, lightOnly)
}

// atNodes downloads the wanted documents that are not yet found, and returns an answer for each node.
func (d *Check) atNodes(ctx context.Context, w *wanted, found []bool) []document.Answer {
	// One request for the whole pack is quickest, unless that is large.
	find := d.search.Nodes.Find
	if !d.search.Light(w.keys[0].Index / segment.Size) {
		find = d.search.Nodes.FindScattered
	}
	if w.span.Len() > 0 {
		ctx = document.WithList(ctx, w.keys)
	}
	return find(ctx, w.keys, found, func(document.Key, []byte) {})
}

// exceptions returns the documents that some source lacks, or that none has, by position.
func (d *Check) exceptions(keys []document.Key, found []bool, answers []document.Answer) map[int]*findings.Document {
	docs := map[int]*findings.Document{}
	at := func(i int) *findings.Document {
		if docs[i] == nil {
			docs[i] = &findings.Document{Index: keys[i].Index, Hash: keys[i].Hash}
		}
		return docs[i]
	}
	for i := range keys {
		if !found[i] {
			at(i).Unread = len(d.copies.Unopened) > 0 // a source that did not open may hold any
		}
	}
	for source, answer := range answers {
		src := d.copies.Opened[source]
		failed, omits := provenlog.LeavesUnread(src.Name(), answer.Err), src.OmitsDocuments()
		for _, i := range answer.Lacks {
			switch {
			case failed && !found[i]:
				at(i).Unread = true
			case !failed && keys[i].Index < d.agreed()[source] && !omits:
				at(i).BadIn = append(at(i).BadIn, d.names[source])
			}
		}
	}
	return docs
}

// note adds the outcome of a check, and reports whether it could.
func (d *Check) note(w *wanted, found []bool, answers []document.Answer, lightOnly bool) bool {
	docs := d.exceptions(w.keys, found, answers)
	missing := 0
	for i := range docs {
		if !found[i] {
			missing++
		}
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	for source, answer := range answers {
		if answer.Err != nil {
			d.found.Unread[d.names[source]] = answer.Err.Error()
		}
	}
	tally, checked := &d.tally, &d.found.Checked
	// With no room to remember each missing document, the whole span is left to the next run.
	overflows := missing > 0 && w.span.Len() > 0 && len(d.found.Missing)+missing > maxMissing
	if overflows && lightOnly {
		return false
	}
	if overflows {
		maps.DeleteFunc(docs, func(i int, _ *findings.Document) bool { return d.erased[w.keys[i]] })
		d.tally.Again = append(d.tally.Again, w.span)
		o := &overflow{Tally: Tally{Bad: map[string]uint64{}}}
		d.overflows[w.span], tally, checked = o, &o.Tally, &o.checked
	}
	*checked += uint64(len(w.keys))
	for _, i := range slices.Sorted(maps.Keys(docs)) {
		doc := *docs[i]
		for _, name := range doc.BadIn {
			tally.Bad[name]++
		}
		switch {
		case found[i]:
			tally.Restored++
			if !overflows && len(d.found.Restored) < maxDocuments {
				d.found.Restored = append(d.found.Restored, doc)
			}
		case !overflows:
			d.found.Missing = append(d.found.Missing, doc)
		case doc.Unread:
			tally.MoreMissing++
			tally.MoreUnread++
		default:
			tally.MoreMissing++
		}
	}
	return true
}
