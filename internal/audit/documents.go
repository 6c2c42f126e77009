package audit

import (
	"bytes"
	"cmp"
	"maps"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/archive/document"
	"meridian.example/cadastre/internal/archive/segment"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/rules"
)

// maxDocuments bounds the lists of restored and of missing documents. A copy may
// have none at all, and a flood of forgeries may name any number.
const maxDocuments = 100_000

// maxMissing is how many missing documents a check remembers. It is more than are
// listed, since they may prove to be erased, or turn up in a later run.
const maxMissing = 1 << 20

// A documentCheck looks for each document that the log names, a pack at a time,
// as replay's workers come upon them. It keeps only the exceptions.
type documentCheck struct {
	copies *Copies
	agreed []uint64
	// checks run beside the replay, which would otherwise wait for the chunk that starts one.
	checks errgroup.Group

	mu      sync.Mutex
	pending map[uint64]*wanted // by segment
	found   Documents
	tally   documentTally
}

type wanted struct {
	chunks int
	keys   []document.Key
}

// A documentTally goes on counting after the lists are full.
type documentTally struct {
	Restored uint64            `json:"restored"`
	Bad      map[string]uint64 `json:"bad"` // by source
	// MoreMissing counts those that the list had no room for.
	MoreMissing int `json:"more_missing,omitempty"`
	// MoreUnread counts those of them that an unread source may hold.
	MoreUnread int `json:"more_unread,omitempty"`

	// unread counts those that settle took out of the list for that reason.
	unread int
}

func newDocumentCheck(c *Copies, agreed []uint64) *documentCheck {
	d := &documentCheck{
		copies: c, agreed: agreed, pending: map[uint64]*wanted{},
		found: Documents{Unread: map[string]string{}}, tally: documentTally{Bad: map[string]uint64{}},
	}
	d.checks.SetLimit(runtime.GOMAXPROCS(0)/4 + 1)
	return d
}

// resume takes over an earlier run's results, and looks again for what it missed.
func (d *documentCheck) resume(earlier Documents, tally documentTally) {
	d.found.Checked, d.found.Restored = earlier.Checked-uint64(len(earlier.Missing)), earlier.Restored
	d.tally.Restored = tally.Restored
	maps.Copy(d.tally.Bad, tally.Bad)
	for _, doc := range earlier.Missing {
		d.want(doc.Index).add(doc.Key())
		for _, name := range doc.BadIn {
			d.tally.Bad[name]--
		}
	}
}

// Key names the document to a store.
func (doc Document) Key() document.Key { return document.Key{Index: doc.Index, Hash: doc.Hash} }

func (w *wanted) add(k document.Key) { w.keys = append(w.keys, k) }

func (d *documentCheck) want(index uint64) *wanted {
	n := index / segment.Size
	if d.pending[n] == nil {
		d.pending[n] = new(wanted)
	}
	return d.pending[n]
}

// chunk is replay.Job.Documents.
func (d *documentCheck) chunk(first uint64, needed []replay.Document) {
	d.mu.Lock()
	w := d.want(first)
	for _, doc := range needed {
		w.add(document.Key{Index: doc.Index, Hash: doc.Hash})
	}
	w.chunks++
	whole := w.chunks == segment.Chunks
	if whole {
		delete(d.pending, first/segment.Size)
	}
	d.mu.Unlock()
	if whole {
		d.start(first/segment.Size, w.keys)
	}
}

func (d *documentCheck) start(n uint64, keys []document.Key) {
	d.checks.Go(func() error {
		d.check(n, keys)
		return nil
	})
}

func (d *documentCheck) wait() { _ = d.checks.Wait() } // no check fails

// flush checks the segments that replay did not read from end to end, and waits for all.
func (d *documentCheck) flush() {
	for n, w := range d.pending {
		d.start(n, w.keys)
	}
	clear(d.pending)
	d.wait()
}

// check scans every directory, to say which copies were tampered with, and asks
// a URL only for what no directory holds.
func (d *documentCheck) check(n uint64, keys []document.Key) {
	at := make(map[document.Key]int, len(keys))
	keys = slices.DeleteFunc(keys, func(k document.Key) bool {
		_, again := at[k]
		if !again {
			at[k] = len(at)
		}
		return again
	})
	if len(keys) == 0 {
		return
	}
	optional := func(source int) bool {
		src := d.copies.Opened[source]
		return src.Remote || src.IsSeed() || d.agreed[source] <= n*segment.Size
	}
	scans := make([]func() ([]bool, error), len(d.copies.Opened))
	for source, src := range d.copies.Opened {
		scans[source] = sync.OnceValues(func() ([]bool, error) { return src.Holds(n, at) })
		if !optional(source) {
			go scans[source]() //nolint:errcheck // the loop below gets the error
		}
	}
	found, badIn := make([]bool, len(keys)), map[int][]string{}
	// A source that did not open may hold any of them.
	unread := slices.Repeat([]bool{len(d.copies.Unopened) > 0}, len(keys))
	for source, src := range d.copies.Opened {
		if optional(source) && !slices.Contains(found, false) {
			continue
		}
		here, err := scans[source]()
		if err != nil {
			d.mu.Lock()
			d.found.Unread[src.Name()] = err.Error()
			d.mu.Unlock()
		}
		failed := provenlog.LeavesUnread(src.Name(), err)
		for i, k := range keys {
			switch {
			case here[i]:
				found[i] = true
			case failed:
				unread[i] = true
			case k.Index < d.agreed[source] && !src.IsSeed(): // a seed leaves them to the copies
				badIn[i] = append(badIn[i], src.Name())
			}
		}
	}
	d.note(keys, found, unread, badIn)
}

func (d *documentCheck) note(keys []document.Key, found, unread []bool, badIn map[int][]string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.found.Checked += uint64(len(keys))
	for i, k := range keys {
		doc := Document{Index: k.Index, Hash: k.Hash, BadIn: badIn[i], Unread: unread[i] && !found[i]}
		for _, name := range doc.BadIn {
			d.tally.Bad[name]++
		}
		if !found[i] && len(d.found.Missing) >= maxMissing {
			d.tally.MoreMissing++
			if doc.Unread {
				d.tally.MoreUnread++
			}
		} else if !found[i] {
			d.found.Missing = append(d.found.Missing, doc)
		} else if len(doc.BadIn) > 0 {
			if d.tally.Restored++; len(d.found.Restored) < maxDocuments {
				d.found.Restored = append(d.found.Restored, doc)
			}
		}
	}
}

// settle returns the results less what was validly erased, which nobody should
// hold. The check's own lists keep those, since a later ruling may void an erasure.
func (d *documentCheck) settle(erased []Document) (Documents, documentTally) {
	docs, tally := d.found, d.tally
	tally.Bad = maps.Clone(tally.Bad)
	gone := map[document.Key]bool{}
	for _, doc := range erased {
		gone[doc.Key()] = true
	}
	without := func(list []Document) []Document {
		list = slices.DeleteFunc(slices.Clone(list), func(doc Document) bool {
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
	docs.Erased, docs.Missing, docs.Restored = erased, without(docs.Missing), without(docs.Restored)
	tally.Restored -= uint64(len(d.found.Restored) - len(docs.Restored))
	absent := len(docs.Missing)
	docs.Missing = slices.DeleteFunc(docs.Missing, func(doc Document) bool { return doc.Unread })
	tally.unread = absent - len(docs.Missing)
	listed := min(len(docs.Missing), maxDocuments)
	docs.Missing, tally.MoreMissing = docs.Missing[:listed], tally.MoreMissing+len(docs.Missing)-listed
	return docs, tally
}

func byKey(a, b Document) int {
	return cmp.Or(cmp.Compare(a.Index, b.Index), bytes.Compare(a.Hash[:], b.Hash[:]))
}

// erasedBy returns the documents that valid erasures remove. Whether one may
// depends on the change that brought the document, so that is read again.
func erasedBy(tree *stitch.Tree, marks []rules.Mark) []Document {
	marks = slices.SortedFunc(slices.Values(marks), func(a, b rules.Mark) int { return cmp.Compare(a.Index, b.Index) })
	var mu sync.Mutex
	var erased []Document
	var wg sync.WaitGroup
	const workers = 16
	for part := range slices.Chunk(marks, len(marks)/workers+1) {
		wg.Go(func() {
			reader := tree.NewReader()
			for _, m := range part {
				change := document.ParseUnlessRecord(reader.Entry(m.Index))
				if change != nil && slices.ContainsFunc(change.Documents(), func(a entry.Attachment) bool { return m.Erases(m.Index, change, a) }) {
					mu.Lock()
					erased = append(erased, Document{Index: m.Index, Hash: m.Hash})
					mu.Unlock()
				}
			}
		})
	}
	wg.Wait()
	slices.SortFunc(erased, byKey)
	return slices.CompactFunc(erased, func(a, b Document) bool { return byKey(a, b) == 0 })
}
