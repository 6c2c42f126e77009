package replica

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/store/archive"
)

// A write that takes over slowPersist is followed by a pause, of at most longestPersistPause.
const slowPersist, longestPersistPause = 200 * time.Millisecond, 10 * time.Second

// A persister keeps the archive's durable checkpoint up with the saved one.
type persister struct {
	*progress
	archive *archive.Archive
	log     *slog.Logger
	stored  chan struct{} // wakes run for an open round

	// tree is that of the archive's checkpoint, or nil, for those who cannot wait for mu.
	tree atomic.Pointer[checkpoint.Tree]

	mu        sync.Mutex
	persisted checkpoint.Number // of the archive's checkpoint, once this process has written it
}

// run follows each publication with a write to the archive. Rounds
// need not wait for it: Raft's log has them on a majority of disks, and keeps
// them until the archive does (see machine.Snapshot). It syncs an open round too, which
// witnesses may sign: a recovery looks for that in the archive, and reads no Raft log.
func (s *persister) run(ctx context.Context) {
	for {
		next := s.published.Load().next
		began := time.Now()
		if err := s.persist(s.line.Load().base()); err != nil {
			s.log.Warn("cannot store the checkpoint", "cause", err)
			sleep.For(ctx, time.Second)
		}
		s.archive.Log.Sync()
		// A round cannot be appended during a sync. On a slow disk, syncs without a break would leave the replica ever further behind.
		if took := time.Since(began); took > slowPersist {
			sleep.For(ctx, min(4*took, longestPersistPause))
		}
		select {
		case <-next:
			next.pass()
		case <-s.stored:
		case <-ctx.Done():
			return
		}
	}
}

// persist makes the archive durable up to p.
func (s *persister) persist(p *sealedState) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if p.note == nil || p.number().Less(s.persisted) {
		return nil
	}
	if p.number() == s.persisted {
		s.archive.Freshen(p.note.Bytes())
		return nil
	}
	if p.epoch().Number != s.persisted.Epoch {
		if err := s.archive.PutRecords(p.chain.Files()); err != nil {
			return err
		}
	}
	if err := s.archive.PutCheckpoint(p.note.Bytes()); err != nil {
		return err
	}
	s.persisted = p.number()
	s.tree.Store(new(p.tree))
	return nil
}

func (s *persister) storedTree() (tree checkpoint.Tree) {
	if stored := s.tree.Load(); stored != nil {
		return *stored
	}
	return tree
}
