package server

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/server/logindex"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/logstore"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trust"
)

// This file has what replicas and followers share, since both serve from an archive.

// NewView returns the view at a fully cosigned checkpoint that seals s. The chain ends with its epoch, and fence may be nil.
func NewView(log *logstore.Log, chain *trust.Chain, note *checkpoint.Signed, s *state.State, fence *trust.Fence) (*View, error) {
	proof, err := log.ProveInclusion(note.Size-1, note.Size)
	if err != nil {
		return nil, err
	}
	return &View{
		Epoch: chain.Current().Number, Tree: tlog.Tree{N: int64(note.Size), Hash: note.Root}, Checkpoint: note.Bytes(),
		Seal: entry.Seal(s.Root()), SealProof: proof, State: s, Chain: chain, Fence: fence,
	}, nil
}

// A LogReader implements the part of a Reader that reads the log.
type LogReader struct{ Log *logstore.Log }

// ReadHashes implements Reader.
func (r LogReader) ReadHashes(indexes []int64) ([]tlog.Hash, error) {
	hashes, err := r.Log.ReadHashes(indexes)
	return hashes, NotHeld(err)
}

// Entries implements Reader.
func (r LogReader) Entries(first int64, n int) ([][]byte, error) {
	entries, err := r.Log.Read(uint64(first), n, new(segment.Buffer))
	if err == nil && slices.ContainsFunc(entries, func(b []byte) bool { return b == nil }) {
		err = errors.New("a recovery gave up these entries")
	}
	return entries, NotHeld(err)
}

// NotHeld marks an error, which may be nil, as an ErrNotHeld.
func NotHeld(err error) error {
	if err != nil {
		return fmt.Errorf("%w: %w", ErrNotHeld, err)
	}
	return nil
}

// HandleArchive serves the log and the records of the archive in dir, whose own handler is files.
func (s *Server) HandleArchive(dir string, files http.Handler) {
	s.HandleDisk("/log/", files)
	s.HandleStored(archive.LogDir(dir))
	s.HandleDisk("/archive/", files)
}

// indexPeriod is the pause before each look for chunks that history has not indexed.
const indexPeriod = 15 * time.Second

// KeepIndex builds the index for history until ctx ends. complete reports whether the archive is.
func (s *Server) KeepIndex(ctx context.Context, complete func() bool) {
	saved := func() uint64 {
		if v := s.backend.View(); v != nil {
			return uint64(v.Tree.N)
		}
		return 0
	}
	s.index.Maintain(ctx, logindex.Eager, indexPeriod, saved, func(err error) {
		// Until then entries are still arriving, and the archive reports any that never do.
		if complete() {
			s.log.Warn("history will be slow for now", "cause", err)
		}
	})
}
