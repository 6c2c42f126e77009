package upkeep

import (
	"context"
	"os"
	"slices"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/provenlog/tail"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/trust"
)

// The record makes the head's last entries stand, though only the replicas may have their
// documents. So the job keeps those until the mirrors have them, and no longer: they are
// personal data, and no erasure reaches its directory.

// keepDocuments fetches the documents of the kept tail that the directory still lacks.
func (j *Job) keepDocuments(ctx context.Context, next *trust.Config) error {
	last, err := tail.Read(j.Dir)
	if err != nil || last == nil || len(provenlog.UnkeptTailDocuments(last, j.Dir)) == 0 {
		return err
	}
	sources := provenlog.Sources{Locations: slices.Concat(j.Sources, archive.Nodes(j.Chain), next.Replicas), Key: j.Replica.OperatorKey}
	lacking, err := sources.Open(ctx, j.Chain).KeepTailDocuments(ctx, last, j.Dir)
	if err != nil {
		return err
	}
	// They may have been erased, or be lost already. Stopping would bring none back.
	if lacking > 0 {
		j.Log.Printf("WARNING: no source gave %d documents of the last entries: keep the replicas' disks until the new epoch is open", lacking)
	}
	return ctx.Err()
}

// dropDocuments removes the kept documents if a checkpoint was saved in an epoch, or since. A quorum of
// mirrors then has them, since those demand all that an upkeep's head names. A replica's word will not do.
func (j *Job) dropDocuments(ctx context.Context, epoch uint64) error {
	dir := provenlog.TailDocumentsDir(j.Dir)
	if !archive.Exists(dir) {
		return nil
	}
	copies := provenlog.Sources{Locations: archive.Nodes(j.Chain)}.Open(ctx, j.Chain)
	for _, e := range j.Chain.Epochs()[epoch-1:] {
		saved := func(note *checkpoint.Signed) bool {
			tally, err := e.Tally(note)
			return err == nil && tally.Full
		}
		if slices.ContainsFunc(copies.Notes, saved) {
			return os.RemoveAll(dir)
		}
	}
	j.Log.Printf("no node shows a saved checkpoint of epoch %d yet, so %s stays: run this again to remove it", epoch, dir)
	return nil
}
