package provenlog

import (
	"context"
	"fmt"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/trust"
)

// Replay returns the legitimate state after the first job.Size entries of log, in the last
// epoch of chain. The job's readers, epochs and verdicts are set here. Whether the
// log seals that state is for the caller to check.
func (c *Copies) Replay(ctx context.Context, log *Log, chain *trust.Chain, job replay.Job) (*replay.Result, error) {
	reading := replay.Job{IgnoreExpiries: true, Scratch: job.Scratch, Stored: log.Stored(), NewReader: log.NewWholeReader}
	certified, err := c.Quarantine(ctx, chain.Records(0), entry.Hash{}, reading)
	if err != nil {
		return nil, c.OrUnread(fmt.Errorf("%w; add a source that has those verdicts: a mirror, a replica or a backup", err))
	}
	job.IgnoreExpiries, job.Stored, job.NewReader = true, log.Stored(), log.NewWholeReader
	job.Epochs, job.Certified = chain.Effects(), certified
	result, err := replay.Run(ctx, job)
	if err != nil {
		return nil, c.OrUnread(err)
	}
	return result, nil
}
