package recovery

import (
	"context"
	"io"
	"os"

	"meridian.example/cadastre/internal/durable"
	"meridian.example/cadastre/internal/incident/delivery"
	"meridian.example/cadastre/state"
)

// earlyFile has the seed's state before there is a seed. Its name has the next run remove it after a crash.
const earlyFile = ".tmp-state"

// An earlyState is written, and sent to the replicas, while its trie is built and the record is signed.
type earlyState struct {
	*state.Preview
	written func() error
}

func (r *recovery) startEarly(ctx context.Context, p *state.Preview) {
	r.dropEarly()
	r.sender.StartPreview(ctx, p)
	r.early = &earlyState{p, start(func() error { return r.streamState(r.path(earlyFile), p.WriteSnapshot) })}
}

// dropEarly returns once nothing is left here of an early state that did not become the seed's.
func (r *recovery) dropEarly() {
	if r.early == nil {
		return
	}
	r.early.Abandon()
	if r.early.written() == nil {
		_ = os.Remove(r.path(earlyFile)) // usually it is in the seed by now
	}
	r.early = nil
}

// writeState completes the early state, if that fits, or else writes all of it.
func (r *recovery) writeState(path string, recovered *state.State) error {
	if r.early == nil || !r.early.Settle(recovered) || r.early.written() != nil {
		return r.streamState(path, recovered.WriteSnapshot)
	}
	if err := delivery.SetRoot(r.path(earlyFile), recovered.Root()); err != nil {
		return err
	}
	return durable.Rename(r.path(earlyFile), path)
}

func (r *recovery) streamState(path string, write func(io.Writer) error) error {
	// Replicas that get no delivery may well start from this very file.
	if len(r.Deliver) == 0 {
		return durable.Stream(path, 0o644, write)
	}
	return durable.StreamUncached(path, 0o644, write)
}
