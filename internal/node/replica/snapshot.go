package replica

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/logstore"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/store/statefile"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trust"
)

const (
	// snapshotEvery is how many entries a restart may have to replay.
	snapshotEvery = 200_000
	// maxSnapshotAge is how far back the state file's seal is looked for.
	maxSnapshotAge = 16 * snapshotEvery
)

// ReadState returns the state at the seal that ends the first size entries of
// a replica's archive.
func ReadState(a *archive.Archive, chain *trust.Chain, size uint64) (*state.State, error) {
	path := archive.StatePath(a.Dir)
	_, s, err := statefile.Open(path)
	if err == nil {
		s, _, err = placeState(s, path, a.Log, chain, size)
	}
	return s, err
}

// placeState replays the log up to size on the state from a file. The file does not say where
// it belongs: the log's newest seal of its root does, and that size is returned too.
func placeState(s *state.State, path string, log *logstore.Log, chain *trust.Chain, size uint64) (*state.State, uint64, error) {
	floor := size - min(size, maxSnapshotAge)
	for _, e := range chain.Epochs() {
		if e.Record.Kind != trust.Upkeep { // a replay cannot cross a recovery
			floor = max(floor, e.Record.Head.Size)
		}
	}
	seal := entry.Seal(s.Root())
	var buf segment.Buffer
	for end, count := size, uint64(1); end > floor; count = min(16*count, segment.BlockSize) {
		first := end - min(count, end-floor)
		entries, err := log.Read(first, int(end-first), &buf)
		if err != nil {
			return nil, 0, err
		}
		for i, b := range slices.Backward(entries) {
			if from := first + uint64(i) + 1; bytes.Equal(b, seal) {
				s, err = replay(log, chain, s, from, size)
				return s, from, err
			}
		}
		end = first
	}
	return nil, 0, fmt.Errorf("%s is not the state at any recent seal", path)
}

// A snapshotter keeps the state file close behind the saved state. Without it, a restart is only slower.
type snapshotter struct {
	file *statefile.File
	// at is the log size of the file's state, or 0.
	at uint64
	// shift has the replicas take turns, so that most disks stay free for Raft.
	shift   uint64
	saved   func() *sealedState
	persist func(*sealedState) error
	metrics *meters
	log     *slog.Logger
}

// run saves the state every snapshotEvery entries.
func (s *snapshotter) run(ctx context.Context) {
	for sleep.For(ctx, time.Second) {
		p := s.saved()
		s.file.Note(p.state)
		if due := s.at == 0 || (p.size()+s.shift)/snapshotEvery != (s.at+s.shift)/snapshotEvery; due && !s.save(p) {
			sleep.For(ctx, 10*time.Second)
		}
	}
}

// save reports whether the file now holds p's state.
func (s *snapshotter) save(p *sealedState) bool {
	if p.size() == s.at {
		return true
	}
	defer s.metrics.time("snapshot")()
	// A state that is newer than the archive's checkpoint would be of no use at a restart.
	err := s.persist(p)
	if err == nil {
		err = s.file.Save(p.state)
	}
	if err != nil {
		s.log.Warn("cannot write the state file", "cause", err)
		return false
	}
	s.at = p.size()
	return true
}
