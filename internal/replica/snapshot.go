package replica

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"slices"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/archive"
	"meridian.example/cadastre/internal/archive/logstore"
	"meridian.example/cadastre/internal/archive/segment"
	"meridian.example/cadastre/internal/durable"
	"meridian.example/cadastre/internal/memory"
	"meridian.example/cadastre/internal/sleep"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trust"
)

const (
	// snapshotEvery is how many entries a restart may have to replay. A replica
	// that is further behind than this fetches a peer's state.
	snapshotEvery = 200_000
	// maxSnapshotAge is how far back the state file's seal is looked for.
	maxSnapshotAge = 16 * snapshotEvery
)

// ReadState returns the state at the seal that ends the first size entries of
// a replica's archive.
func ReadState(a *archive.Archive, chain *trust.Chain, size uint64) (*state.State, error) {
	s, _, err := readState(archive.StatePath(a.Dir), a.Log, chain, size)
	return s, err
}

// readState loads a state file and replays the log on it up to size. The file
// does not say where it belongs: the log's newest seal of its root does, and
// that size is returned too.
func readState(path string, log *logstore.Log, chain *trust.Chain, size uint64) (*state.State, uint64, error) {
	f, _, err := durable.OpenRegular(path)
	if err != nil {
		return nil, 0, err
	}
	defer f.Close()
	loaded := memory.Growing()
	s, err := state.ReadSnapshot(f)
	loaded()
	if err != nil {
		return nil, 0, fmt.Errorf("%s: %w", path, err)
	}
	return placeState(s, path, log, chain, size)
}

// placeState is readState for the file's state, once it is loaded.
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

// keepSnapshots rewrites the state file every snapshotEvery entries. The
// replicas take turns, so that most disks stay free for Raft.
func (r *Replica) keepSnapshots(ctx context.Context) {
	shift := r.group.Self() * snapshotEvery / uint64(r.group.Size())
	for sleep.For(ctx, time.Second) {
		if p, at := r.line.Load().base(), r.snapshotAt.Load(); at == 0 || (p.size()+shift)/snapshotEvery != (at+shift)/snapshotEvery {
			if !r.writeSnapshot(p) {
				sleep.For(ctx, 10*time.Second)
			}
		}
	}
}

// writeSnapshot reports whether it worked. Without one, a restart is only slower.
func (r *Replica) writeSnapshot(p *sealedState) bool {
	defer r.metrics.time("snapshot")()
	// A state that is newer than the archive's checkpoint would be of no use at a restart.
	err := r.persist(p)
	if err == nil {
		err = writeState(archive.StatePath(r.cfg.Dir), p.state)
	}
	if err != nil {
		r.log.Warn("cannot write the state file", "cause", err)
		return false
	}
	r.snapshotAt.Store(p.size())
	return true
}

func writeState(path string, s *state.State) error {
	f, err := durable.Create(path, 0o644)
	if err != nil {
		return err
	}
	defer f.Abort()
	if err := s.WriteSnapshot(&pacedFile{file: f.File}); err != nil {
		return err
	}
	return f.Commit()
}

// A pacedFile syncs as it goes. One fsync of the whole state would hold up Raft's behind it.
type pacedFile struct {
	file  *os.File
	dirty int
}

func (p *pacedFile) Write(b []byte) (int, error) {
	p.dirty += len(b)
	if p.dirty > 8<<20 {
		durable.Sync(p.file)
		p.dirty = len(b)
	}
	return p.file.Write(b)
}
