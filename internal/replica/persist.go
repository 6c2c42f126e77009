package replica

import (
	"context"
	"time"

	"meridian.example/cadastre/internal/archive"
	"meridian.example/cadastre/internal/sleep"
)

// A write that takes over slowPersist is followed by a pause, of at most longestPersistPause.
const slowPersist, longestPersistPause = 200 * time.Millisecond, 10 * time.Second

// keepPersisting follows each publication with a write to the archive. Rounds
// need not wait for it: Raft's log has them on a majority of disks, and keeps
// them until the archive does (see machine.Snapshot). It syncs an open round too, which
// witnesses may sign: a recovery looks for that in the archive, and reads no Raft log.
func (r *Replica) keepPersisting(ctx context.Context) {
	for {
		next := r.published.Load().next
		began := time.Now()
		if err := r.persist(r.line.Load().base()); err != nil {
			r.log.Warn("cannot store the checkpoint", "cause", err)
			sleep.For(ctx, time.Second)
		}
		r.archive.Log.Sync()
		// A round cannot be appended during a sync. On a slow disk, syncs without a break would leave the replica ever further behind.
		if took := time.Since(began); took > slowPersist {
			sleep.For(ctx, min(4*took, longestPersistPause))
		}
		select {
		case <-next:
			next.pass()
		case <-r.stored:
		case <-ctx.Done():
			return
		}
	}
}

// persist makes the archive durable up to p.
func (r *Replica) persist(p *sealedState) error {
	r.persisting.Lock()
	defer r.persisting.Unlock()
	if p.note == nil || p.number().Less(r.persisted) {
		return nil
	}
	if p.number() == r.persisted {
		r.archive.Freshen(p.note.Bytes())
		return nil
	}
	if p.epoch().Number != r.persisted.Epoch {
		// A replica that caught up has not applied the epoch's round.
		if err := archive.MarkRules(r.cfg.Dir, p.epoch().Config.Rules); err != nil {
			return err
		}
		if err := r.archive.PutRecords(p.chain.Files()); err != nil {
			return err
		}
	}
	if err := r.archive.PutCheckpoint(p.note.Bytes()); err != nil {
		return err
	}
	r.persisted = p.number()
	return nil
}
