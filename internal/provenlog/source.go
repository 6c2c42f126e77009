package provenlog

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"meridian.example/cadastre/internal/archive"
	"meridian.example/cadastre/internal/archive/logstore"
	"meridian.example/cadastre/internal/archive/segment"
	"meridian.example/cadastre/internal/archive/tiles"
	"meridian.example/cadastre/internal/merkle"
	"meridian.example/cadastre/internal/provenlog/stitch"
)

const (
	// stallTime is how long a node gets for one hasty read.
	stallTime = 10 * time.Second
	// hastyBytes is about twice the largest chunk of an import, and ten of changes.
	hastyBytes = 128 << 20
)

// A Source presents an archive to package stitch, as a stitch.Hasty.
type Source struct {
	*archive.Copy
	sourceView
	ctx context.Context // a stitch.Source's methods take none
	// Remote is set for a node.
	Remote bool
	// stalled is set once a node has hung, and slow once it has overrun a hasty
	// read, so that each costs one timeout and not many.
	stalled, slow, cut atomic.Bool
	reads              reads
}

// A sourceView reads a source's log, with or without haste.
type sourceView struct {
	of     *Source
	hasty  bool
	chunks func() []merkle.Hash
}

// NewSource returns a source that works until ctx ends.
func NewSource(ctx context.Context, c *archive.Copy) *Source {
	s := &Source{Copy: c, ctx: ctx, Remote: archive.IsURL(c.Name)}
	s.sourceView = s.view(true)
	s.reads.note(request{what: "tail"}, c.UnreadTail)
	return s
}

func (s *Source) view(hasty bool) sourceView {
	v := sourceView{of: s, hasty: hasty}
	v.chunks = sync.OnceValue(func() (hashes []merkle.Hash) {
		v.read(request{"chunk hashes", stitch.Span{End: v.Size()}}, func(log logstore.Source) (err error) {
			hashes, err = log.Hashes(segment.ChunkLevel, 0, int(log.Size()/segment.ChunkSize))
			return err
		})
		return hashes
	})
	return v
}

// Name is the directory or URL.
func (s *Source) Name() string { return s.Copy.Name }

// GaveUp implements stitch.Hasty.
func (s *Source) GaveUp() bool { return s.cut.Load() }

// Patient implements stitch.Hasty.
func (s *Source) Patient() stitch.Source { return s.view(false) }

// Unread returns the entries whose hashes or bytes did not come, and a reason.
func (s *Source) Unread() ([]stitch.Span, string) { return s.reads.unread() }

// try runs a read that has no limit but each request's own.
func (s *Source) try(read func() error) error {
	if s.stalled.Load() {
		return errors.New("it stopped answering")
	}
	start := time.Now()
	err := read()
	if err != nil && s.Remote && time.Since(start) > stallTime {
		s.stalled.Store(true)
	}
	return err
}

// read leaves nil whatever does not come, for the hashes to judge the rest. It notes
// a failure, so that nobody takes what was not read for what is not there.
func (v sourceView) read(req request, read func(logstore.Source) error) {
	s := v.of
	err := v.attempt(read)
	if LeavesUnread(s.Name(), err) {
		s.cut.Store(true)
	} else {
		err = nil
	}
	s.reads.note(req, err)
}

func (v sourceView) attempt(read func(logstore.Source) error) error {
	s := v.of
	node, remote := s.Log.(*tiles.Client)
	if !v.hasty || !remote {
		return s.try(func() error { return read(s.Log) })
	}
	if s.slow.Load() {
		return errors.New("it was too slow")
	}
	ctx, cancel := context.WithTimeout(s.ctx, stallTime)
	defer cancel()
	err := read(node.Until(ctx))
	if ctx.Err() != nil {
		s.slow.Store(true)
	}
	return err
}

func (v sourceView) Name() string { return v.of.Name() }
func (v sourceView) Size() uint64 { return v.of.Log.Size() }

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
	if v.hasty {
		buf.Limit = hastyBytes
	}
	return func(first uint64, n int) (entries [][]byte) {
		req := request{"entries", stitch.Span{First: first, End: first + uint64(n)}}
		v.read(req, func(log logstore.Source) (err error) {
			entries, err = log.Read(first, n, buf)
			return err
		})
		if buf.Full() {
			v.of.cut.Store(true)
			buf = &segment.Buffer{Limit: buf.Limit} // or every worker would keep one this large
		}
		return entries
	}
}
