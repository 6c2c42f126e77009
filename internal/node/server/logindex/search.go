package logindex

import (
	"errors"
	"io"
	"os"
	"slices"
	"sync"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/trust"
	"meridian.example/cadastre/verdict"
)

// A search ends its page once it passes any of these. The time is well within
// what a client waits for one replica.
const (
	maxRead   = 32 * segment.ChunkSize
	maxBytes  = 1 << 20
	maxPeriod = 300 * time.Millisecond
)

// A Request asks for the newest Limit entries about Subject below index Before.
type Request struct {
	Subject history.Subject
	Before  uint64
	Limit   int
}

// scratch is what a search reads into.
type scratch struct {
	buf     segment.Buffer
	filter  [2 * segment.ChunkSize]byte
	fine    [2 * segment.ChunkSize]byte
	scanner history.Scanner
	hasTurn bool // at large blocks
}

var scratches = sync.Pool{New: func() any { return new(scratch) }}

// A block can take 128 MiB, and anyone can ask for a search. So only
// largeAtOnce searches at a time may read blocks of over largeBlock bytes.
const largeBlock, largeAtOnce = 8 << 20, 2

// readBlock returns the entries [first, end) of one block. For a large one s waits for a turn, which it keeps until its release.
func (x *Index) readBlock(s *scratch, first, end uint64) ([][]byte, error) {
	s.buf.Limit, s.buf.Strict = largeBlock, true
	entries, err := x.log.Read(first, int(end-first), &s.buf)
	if !errors.Is(err, segment.ErrLimit) {
		return entries, err
	}
	if !s.hasTurn {
		x.large <- struct{}{}
		s.hasTurn = true
	}
	return x.log.Read(first, int(end-first), new(segment.Buffer)) // which the pool must not keep
}

func (x *Index) release(s *scratch) {
	if s.hasTurn {
		<-x.large
		s.hasTurn = false
	}
	scratches.Put(s)
}

// Search returns a page of history at a checkpoint, and how many entries it read.
func (x *Index) Search(chain *trust.Chain, at checkpoint.Number, q Request) (page *history.Page, read int, err error) {
	if page, read, err = x.find(chain, at, q); err != nil {
		return nil, read, err
	}
	return page, read, x.prove(history.LatestRecovery(chain, at.Epoch), page)
}

// find is Search without the proofs.
func (x *Index) find(chain *trust.Chain, at checkpoint.Number, q Request) (page *history.Page, read int, err error) {
	s := scratches.Get().(*scratch)
	defer x.release(s)
	page = &history.Page{Checkpoint: at, Entries: []history.Logged{}, Next: min(q.Before, at.Size)}
	if q.Subject.Handle != "" {
		return x.searchSetAside(chain, page, q, s)
	}
	began := time.Now()
	size := 0
	passed := ^uint64(0)
	wanted := spanOf(q.Subject)
	var mayName, blockMayName func(span) bool
	full := func() bool { return len(page.Entries) == q.Limit || size > maxBytes }
	for started := false; page.Next > 0 && !full() && (!started || read < maxRead && time.Since(began) < maxPeriod); started = true {
		if chunk := (page.Next - 1) / segment.ChunkSize; chunk != passed {
			if started && x.PrefersMirrors(page.Next, at.Size) {
				break
			}
			mayName = x.filter(x.path(chunk), chunk, at.Size, s.filter[:])
			if !mayName(wanted) {
				page.Next = chunk * segment.ChunkSize
				continue
			}
			passed, blockMayName = chunk, x.filter(x.finePath(chunk), chunk, at.Size, s.fine[:])
		}
		first := (page.Next - 1) / segment.BlockSize * segment.BlockSize
		if there := wanted.inBlock(first); !blockMayName(there) || !mayName(there) {
			page.Next = first
			continue
		}
		entries, err := x.readBlock(s, first, page.Next)
		read += len(entries)
		if err != nil {
			return nil, read, err // never skipped in silence
		}
		for ; page.Next > first && !full(); page.Next-- {
			if e := entries[page.Next-1-first]; s.scanner.Concerns(e, q.Subject) {
				page.Entries = append(page.Entries, history.Logged{Index: page.Next - 1, Entry: slices.Clone(e)})
				size += len(e)
			}
		}
	}
	return page, read, nil
}

// prove adds the proofs that a page lacks, and the verdicts of recovery, which may be nil.
// It leaves the rest to the next page if proofs take long, as on a cold disk, or
// take much room: each entry carries its neighbouring verdicts, with all their ranges.
func (x *Index) prove(recovery *trust.Record, page *history.Page) (err error) {
	began := time.Now()
	verdictBytes := 0
	for i := range page.Entries {
		l := &page.Entries[i]
		if i > 0 && time.Since(began) > maxPeriod {
			page.Entries, page.Next = page.Entries[:i], l.Index+1
			break
		}
		if l.Proof == nil {
			if l.Proof, err = merkle.ProveInclusion(x.log, l.Index, page.Checkpoint.Size); err != nil {
				return err
			}
		}
		if recovery == nil || l.Index >= recovery.Head.Size {
			continue
		}
		if i > 0 && sameNeighbours(page.Entries[i-1], l.Index) {
			l.Quarantine = page.Entries[i-1].Quarantine
		} else if q := x.Verdicts(recovery); q != nil {
			l.Quarantine = q.Around(l.Index)
		}
		verdictBytes += l.Quarantine.ListBytes()
		if l.Quarantine.ListBytes() > history.MaxListBytes {
			l.Quarantine = nil // its standing is unknown, but the history goes on
		}
		if i > 0 && verdictBytes > maxBytes {
			page.Entries, page.Next = page.Entries[:i], l.Index+1
			break
		}
	}
	return nil
}

// sameNeighbours reports whether an earlier entry lies between the same two
// verdicts as later, which is so for nearly all of a long history.
func sameNeighbours(later history.Logged, index uint64) bool {
	return later.Quarantine != nil && !slices.ContainsFunc(later.Quarantine.Verdicts, func(v verdict.Verdict) bool {
		return index <= v.Index && v.Index <= later.Index
	})
}

// filter returns a test that fails only if a chunk surely names nothing in a span.
func (x *Index) filter(path string, chunk, size uint64, room []byte) func(span) bool {
	unfiltered := func(span) bool { return !x.lost(chunk) }
	if chunk >= size/segment.ChunkSize {
		return unfiltered
	}
	f, _, err := segment.OpenRegular(path)
	if err != nil {
		return unfiltered
	}
	defer f.Close()
	hash, err := x.log.Hash(segment.ChunkLevel, chunk)
	if err != nil {
		return unfiltered
	}
	hash = owner(path, hash)
	n, _ := io.ReadFull(f, room) // what is cut short fails its checksum
	return func(wanted span) bool {
		may, sound := probe(room[:n], hash, wanted)
		if !sound {
			_ = os.Remove(path) // Maintain builds it again
		}
		return may
	}
}
