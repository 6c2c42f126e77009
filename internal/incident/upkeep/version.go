package upkeep

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"meridian.example/cadastre/internal/incident/baselist"
	"meridian.example/cadastre/internal/incident/publishing"
	"meridian.example/cadastre/internal/node/cosigners"
	"meridian.example/cadastre/trust"
)

// loadPlan takes up what earlier runs have settled about the record's bases and version.
func (j *Job) loadPlan() (err error) {
	j.bases, err = baselist.Open(j.Dir, j.DropBases)
	j.bases.NewestRecord = j.bases.NewestRecord || j.NewestRecord
	return err
}

// planRecord settles, while writes go on, which bases the record carries on and of which version it is.
// reached has the addresses at which the cosigners answer.
func (j *Job) planRecord(ctx context.Context, reached *trust.Chain, next *trust.Config, roll *cosigners.Roll) error {
	j.bases.Gather(ctx, publishing.Mirrors{Chain: reached}, j.Log)
	if err := j.bases.CheckDrop(j.Chain); err != nil {
		return fmt.Errorf("nothing was fenced, since %w", err)
	}
	now := j.Chain.Current().Record
	version := max(now.Version(), 2)
	if j.bases.WantsChangeover(j.Chain) {
		version = 3
	}
	if version == now.Version() && len(now.Config.Changes(next)) == 0 && !j.bases.DropsAny(j.Chain) {
		return errors.New("nothing would change, so nothing was done")
	}
	err := j.checkVersionIsKnown(ctx, version, roll)
	if err != nil && version == 3 && !j.bases.NewestRecord {
		return fmt.Errorf("%w. Or give --drop-base all: the record then stays of version 2, and the trustees' next sitting must read the whole log", err)
	}
	j.bases.NoteReaders(next, err == nil && version == 3)
	return err
}

// checkVersionIsKnown refuses to move the registry on to a later version of the record while nodes
// are not known to read it, since those would stop.
func (j *Job) checkVersionIsKnown(ctx context.Context, version int, roll *cosigners.Roll) error {
	if j.Chain.Current().Record.Version() >= version {
		return nil
	}
	lines := trust.LinesV2
	if version == 3 {
		lines = trust.LinesV3
	}
	needs := fmt.Sprintf("nothing was fenced, since the next record is of version %d", version)
	if err := j.Replica.AllKnowLines(ctx, lines); err != nil {
		return fmt.Errorf("%s, which needs every replica upgraded and running: %w", needs, err)
	}
	if behind := roll.NotConfirming(lines, cosigners.RollPatience); behind != nil {
		return fmt.Errorf("%s, and these are silent or not upgraded: %.400s. Start or upgrade them, or leave them out with --roster", needs, strings.Join(behind, ", "))
	}
	baselist.WarnOfChangeover(j.Log, j.Chain, version)
	return nil
}
