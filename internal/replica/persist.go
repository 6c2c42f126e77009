package replica

import (
	"context"
	"time"

	"meridian.example/cadastre/internal/sleep"
)

// keepPersisting follows each publication with a write to the archive. Rounds
// need not wait for it: Raft's log has them on a majority of disks, and keeps
// them until the archive does (see machine.Snapshot).
func (r *Replica) keepPersisting(ctx context.Context) {
	for {
		next := r.published.Load().next
		if err := r.persist(r.line.Load().base()); err != nil {
			r.log.Warn("cannot store the checkpoint", "cause", err)
			sleep.For(ctx, time.Second)
		}
		select {
		case <-next:
			next.pass()
		case <-ctx.Done():
			return
		}
	}
}

// persist makes the archive durable up to p.
func (r *Replica) persist(p *point) error {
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
