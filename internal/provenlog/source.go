package provenlog

import (
	"context"
	"errors"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"meridian.example/cadastre/internal/base/fetch"
	"meridian.example/cadastre/internal/base/memory"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/logstore"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/store/archive/stored"
	"meridian.example/cadastre/internal/store/archive/tiles"
)

const (
	// stallTime is how long a node gets for one capped read.
	stallTime = 10 * time.Second
	// narrowFactor times as long is allowed while the read fills the link. That lets an ordinary chunk
	// cross 3 Mbit/s. It is small, since a liar that is asked alone can pass for such a link.
	narrowFactor = 3
	// longestTile is the last of the doubling limits on one patient request.
	longestTile = 16 * tiles.RequestTimeout
	// cappedBytes is how much of a chunk a capped read takes.
	cappedBytes = segment.MaxHeld
)

// mostBytesWithin is cappedBytes for a process that is allowed so much memory. Several sources
// are read at once, so with little of it a read takes no more than an import's chunk needs.
func mostBytesWithin(allowed uint64) int {
	return int(min(max(allowed/16, cappedBytes/2), cappedBytes))
}

// A Source presents an archive to package stitch, as a stitch.Capped.
type Source struct {
	*archive.Copy
	sourceView
	ctx context.Context // a stitch.Source's methods take none
	// Remote is set for a node.
	Remote bool
	// mostBytes is about how much of a chunk one read may hold.
	mostBytes int
	// stalled is set once a node has hung, and slow once it has overrun a capped
	// read, so that each costs one timeout and not many.
	stalled, slow, cut atomic.Bool
	reads              reads
	readTime           atomic.Pointer[readTime]
	tailDamage         func() []logstore.Range
	// lied is set once it has sent a false chunk to any reader, and may be shared through Sources.Liars.
	lied *atomic.Bool
	// ownHashes, unless nil, is the Hash of the reader's own copy.
	ownHashes func(level int, n uint64) (merkle.Hash, bool)
}

// A sourceView reads a source's log, with or without caps on time and memory.
type sourceView struct {
	of     *Source
	capped bool
	// tileTime is the limit on one request, and unfinished is set once a reply has overrun it, with trickled if that was at no fair rate.
	tileTime             time.Duration
	unfinished, trickled *atomic.Bool
	chunks               func() []merkle.Hash
}

// NewSource returns a source that works until ctx ends.
func NewSource(ctx context.Context, c *archive.Copy) *Source {
	s := &Source{Copy: c, ctx: ctx, Remote: archive.IsURL(c.Name), mostBytes: mostBytesWithin(memory.Allowed()), tailDamage: sync.OnceValue(c.TailDamage), lied: new(atomic.Bool)}
	s.sourceView = s.view(true, tiles.RequestTimeout)
	s.reads.note(request{what: "tail"}, false, c.UnreadTail)
	return s
}

func (s *Source) view(capped bool, tileTime time.Duration) sourceView {
	v := sourceView{of: s, capped: capped, tileTime: tileTime, unfinished: new(atomic.Bool), trickled: new(atomic.Bool)}
	v.chunks = sync.OnceValue(func() (hashes []merkle.Hash) {
		v.read(request{"chunk hashes", stitch.Span{End: v.Size()}}, func(log logstore.Source) (err error) {
			hashes, err = chunkHashes(log, s.ownHashes)
			return err
		})
		return hashes
	})
	return v
}

// MayBeLonger reports whether a node gave only its checkpoint's size.
func (s *Source) MayBeLonger() bool {
	node, isNode := s.Log.(*tiles.Client)
	return isNode && node.MayBeLonger()
}

// Name is the directory or URL.
func (s *Source) Name() string { return s.Copy.Name }

// Stored returns its chunks as they are stored.
func (s *Source) Stored() *stored.Source { return s.Copy.Stored().Remembering(s.lied) }

// GaveUp implements stitch.Capped.
func (s *Source) GaveUp() bool { return s.cut.Load() }

// Patient implements stitch.Capped.
func (s *Source) Patient() stitch.Source { return patientView{s.view(false, tiles.RequestTimeout)} }

// KnowsDamaged reports whether the copy's own checksums show an entry to be damaged or lost.
func (s *Source) KnowsDamaged(index uint64) bool {
	damage := s.tailDamage()
	i := sort.Search(len(damage), func(i int) bool { return damage[i].End > index })
	return i < len(damage) && damage[i].First <= index
}

// Unread returns the entries whose hashes or bytes did not come, and a reason.
func (s *Source) Unread() ([]stitch.Span, string) { return s.reads.unread() }

// EverUnread is Unread with the reads that succeeded at a later try. Whoever has
// not made that try must not take those entries for different.
func (s *Source) EverUnread() ([]stitch.Span, string) {
	return s.reads.list(func(failure) bool { return true })
}

// read leaves nil whatever does not come, for the hashes to judge the rest. It notes and
// reports a failure, so that nobody takes what was not read for what is not there.
func (v sourceView) read(req request, read func(logstore.Source) error) (unread bool) {
	s := v.of
	err := v.attempt(s.ctx, req, read)
	if LeavesUnread(s.Name(), err) {
		s.cut.Store(true)
	} else {
		err = nil
	}
	s.reads.note(req, v.capped, err)
	return err != nil
}

func (v sourceView) attempt(ctx context.Context, req request, read func(logstore.Source) error) error {
	s := v.of
	node, remote := s.Log.(*tiles.Client)
	if !remote {
		return read(s.Log)
	}
	overran, why := &s.stalled, "it stopped answering"
	if v.capped {
		overran, why = &s.slow, "it was too slow"
	}
	if overran.Load() {
		return errors.New(why)
	}
	if v.unfinished.Load() {
		return tiles.ErrUnfinished
	}
	limit, allowed := stallTime, s.readTime.Load()
	if allowed != nil && req.span.End <= allowed.from {
		allowed = nil
	}
	if allowed != nil {
		limit = time.Duration(allowed.left.Load())
	}
	if v.capped {
		limit = min(limit, stallTime)
	}
	var took time.Duration
	err := unlessFrozen(func() error {
		start, ctx := time.Now(), ctx
		defer func() { took = time.Since(start) }()
		if v.capped || allowed != nil {
			var cancel context.CancelFunc
			ctx, cancel = node.Route().Within(ctx, fetch.Limit{Usual: limit, Alone: narrowFactor * limit})
			defer cancel()
		}
		return read(node.Until(ctx).Within(v.tileTime))
	})
	if allowed != nil && allowed.left.Add(-int64(took)) <= 0 && err != nil {
		return &overReadTime{s.Name(), allowed.from} // It may still be read below that.
	}
	if errors.Is(err, tiles.ErrUnfinished) {
		v.trickled.Store(errors.Is(err, tiles.ErrTrickled))
		v.unfinished.Store(true)
	} else if err != nil && took >= stallTime {
		overran.Store(true)
	}
	return err
}

func (v sourceView) Name() string { return v.of.Name() }
func (v sourceView) Size() uint64 { return v.of.Log.Size() }

// Place implements stitch.Placed.
func (v sourceView) Place() stitch.Place {
	if v.of.Remote {
		return stitch.Distant
	}
	return stitch.Near
}

func (v sourceView) Hash(level int, n uint64) (h stitch.Hash, ok bool) {
	switch {
	case level == segment.ChunkLevel:
		if chunks := v.chunks(); n < uint64(len(chunks)) {
			h = chunks[n]
		}
	case level >= segment.TileLevel && level < segment.ChunkLevel && n < v.Size()>>level:
		req := request{"hash", stitch.Span{First: n << level, End: (n + 1) << level}}
		v.read(req, func(log logstore.Source) (err error) {
			h, err = log.Hash(level, n)
			return err
		})
	}
	return h, h != stitch.Hash{}
}

func (v sourceView) NewReader() stitch.ReadFunc {
	buf := new(segment.Buffer)
	if v.capped {
		buf.Limit = v.of.mostBytes
	}
	return func(first uint64, n int) (entries [][]byte, unread bool) {
		req := request{"entries", stitch.Span{First: first, End: first + uint64(n)}}
		unread = v.read(req, func(log logstore.Source) (err error) {
			entries, err = log.Read(first, n, buf)
			return err
		})
		if buf.Full() {
			v.of.cut.Store(true)
			unread = true
			buf = &segment.Buffer{Limit: buf.Limit} // or every worker would keep one this large
		}
		return entries, unread
	}
}

// A patientView reads a source patiently. It is a stitch.Capped in its turn, so every source is asked
// within one limit before any gets twice as long. A liar that trickles then costs a few times what
// the quickest true copy needs, and no more.
type patientView struct{ sourceView }

// GaveUp implements stitch.Capped.
func (v patientView) GaveUp() bool { return v.unfinished.Load() && v.tileTime < longestTile }

// Patient implements stitch.Capped.
func (v patientView) Patient() stitch.Source { return patientView{v.of.view(false, 2*v.tileTime)} }

// Trickles reports whether it gave up on a node that was below a fair rate.
func (v patientView) Trickles() bool { return v.trickled.Load() }

// KnowsDamaged is as for the source itself.
func (v patientView) KnowsDamaged(index uint64) bool { return v.of.KnowsDamaged(index) }

// ReadOrHash returns some entries of one chunk or, if they are huge, only their leaf hashes.
func (v patientView) ReadOrHash(first uint64, n int) (entries [][]byte, leaves []stitch.Hash, unread bool) {
	req := request{"entries", stitch.Span{First: first, End: first + uint64(n)}}
	unread = v.read(req, func(log logstore.Source) (err error) {
		buf := &segment.Buffer{Limit: v.of.mostBytes}
		entries, err = log.Read(first, n, buf)
		leaves = nil
		if buf.Full() || errors.Is(err, segment.ErrLimit) {
			entries, buf.Limit = nil, 0
			leaves, err = v.hashLeaves(log, req.span, buf)
		}
		return err
	})
	return entries, leaves, unread
}

// hashLeaves returns the last error that leaves something unread. The hashes show any damage.
func (v patientView) hashLeaves(log logstore.Source, s stitch.Span, buf *segment.Buffer) (leaves []stitch.Hash, unread error) {
	leaves = make([]stitch.Hash, s.Len())
	for at := s.First; at < s.End; at += stitch.RunSize {
		entries, err := log.Read(at, int(min(stitch.RunSize, s.End-at)), buf)
		for i, e := range entries {
			if e != nil {
				leaves[at-s.First+uint64(i)] = merkle.Leaf(e)
			}
		}
		if LeavesUnread(v.Name(), err) {
			unread = err
		}
		if unread != nil && v.of.Remote { // or each run would wait for it again
			break
		}
	}
	return leaves, unread
}
