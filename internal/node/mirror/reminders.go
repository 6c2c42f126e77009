package mirror

import (
	"cmp"
	"context"
	"strings"
	"sync"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/trust"
)

// A node learns records from the cosigners that it knows of, and those may all have been replaced. So the mirrors tell it.

const remindReplicasEvery = 5 * time.Second

// opened returns the records up to the epoch of the newest fully cosigned checkpoint here.
func (m *Mirror) opened() *trust.Chain {
	chain := m.store.Chain()
	if note, err := checkpoint.Parse(m.archive.Checkpoint()); err == nil {
		if e, err := chain.EpochOf(note.Origin); err == nil {
			return chain.UpTo(e.Number)
		}
	}
	return chain.UpTo(1)
}

// remindReplicas gives the records to any replica that lacks them, as one does that was restored from an old backup.
func (m *Mirror) remindReplicas(ctx context.Context) {
	for sleep.For(ctx, remindReplicasEvery) {
		chain := m.opened()
		if chain.Current().Number == 1 {
			continue
		}
		var calls sync.WaitGroup
		for _, url := range chain.Current().Config.Replicas {
			calls.Go(func() { offerRecords(ctx, archive.NewRemote(cmp.Or(m.config.Dial[url], url), nil, nil), chain) })
		}
		calls.Wait()
	}
}

// offerRecords sends one record at a time, for as long as the replica takes them.
func offerRecords(ctx context.Context, replica *archive.Remote, chain *trust.Chain) {
	var next []byte
	for had := uint64(0); ; {
		reply, err := replica.Post(ctx, api.PathNextEpoch, next)
		if err != nil { // it is down, or of an earlier release
			return
		}
		has, err := checkpoint.ParseSize(strings.TrimSpace(string(reply)))
		if err != nil || has <= had || has >= chain.Current().Number {
			return
		}
		had, next = has, chain.Epoch(has+1).Record.Marshal()
	}
}
