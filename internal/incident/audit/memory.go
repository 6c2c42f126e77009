package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"meridian.example/cadastre/internal/base/memory"
	"meridian.example/cadastre/internal/replay"
)

// ErrMemory says that an audit does not fit in the memory that it may use.
var ErrMemory = errors.New("too little memory")

const moreMemory = "raise GOMEMLIMIT or the limit of the unit or container, or use a larger machine"

// withinMemory does work on a log of so many entries, unless that is known not to fit, and stops it if it outgrows a
// limit. Only the replay finds out how many holders and holdings there are, and those cannot go to disk.
func (a *Auditor) withinMemory(ctx context.Context, entries uint64, work func(context.Context) error) error {
	memory.FitCores()
	if a.Purpose.isMonitors() { // nobody may be there to start it again, and it would raise no alarm
		return work(ctx)
	}
	if allowed, least := cmp.Or(a.Memory, memory.Allowed()), replay.LeastMemory(entries); allowed < least {
		return fmt.Errorf("%w: a log of %d entries needs at least %d MiB, and this process may use %d: %s", ErrMemory, entries, least>>20, allowed>>20, moreMemory)
	}
	if a.Purpose == ForRecovery { // writes are stopped, and would stay so for a whole second replay
		return work(ctx)
	}
	limit := cmp.Or(a.Memory, memory.Limit())
	outgrown := fmt.Errorf("%w: this log needs more than the %d MiB that this process may use, so try %d: %s", ErrMemory, limit>>20, 2*limit>>20, moreMemory)
	ctx, done := memory.Within(ctx, limit, outgrown)
	defer done()
	err := work(ctx)
	if err != nil && errors.Is(context.Cause(ctx), ErrMemory) {
		return outgrown
	}
	return err
}
