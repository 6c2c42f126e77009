package provenlog

import (
	"context"
	"fmt"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/trust"
)

// Replay returns the legitimate state after the first size entries of log, in the last epoch of chain. It makes no
// remarks on expiries. Whether the log seals that state is for the caller to check.
func (c *Copies) Replay(ctx context.Context, log *Log, size uint64, chain *trust.Chain, on replay.Machine, options replay.Options) (*replay.Result, error) {
	input := replay.Log{Size: size, Epochs: chain.Effects(), Stored: log.Stored(), NewReader: log.NewWholeReader, Machine: on}
	certified, err := c.Quarantine(ctx, chain.Records(0), entry.Hash{}, input)
	if err != nil {
		return nil, c.OrUnread(fmt.Errorf("%w; add a source that has those verdicts: a mirror, a replica or a backup", err))
	}
	input.Certified, options.IgnoreExpiries = certified, true
	result, err := replay.Replay(ctx, input, options)
	if err != nil {
		return nil, c.OrUnread(err)
	}
	return result, nil
}
