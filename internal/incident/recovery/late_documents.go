package recovery

import (
	"context"
	"fmt"

	"meridian.example/cadastre/internal/archive"
	"meridian.example/cadastre/internal/archive/document"
	"meridian.example/cadastre/internal/durable"
	"meridian.example/cadastre/internal/incident/workdir"
)

// A later run may find documents in a source that the seed does not list. A replica
// whose seed was delivered can read neither that source nor this directory's seed.

// documentsUnsent is an empty file that is there from before such documents go into the seed until a replica has them.
const documentsUnsent = "documents.unsent"

// addLate adds documents to the finished seed.
func (r *recovery) addLate(docs []document.Document) error {
	if len(docs) > 0 && r.examined == nil {
		if err := r.dir.write(documentsUnsent, nil); err != nil {
			return err
		}
	}
	return r.dir.addToSeed(docs)
}

func (r *recovery) deliverLate(ctx context.Context) error {
	if !r.dir.has(documentsUnsent) {
		return nil
	}
	seed := r.dir.path(workdir.SeedDir)
	if err := r.seed.sender.SendDocuments(ctx, seed, r.Record.Head.Size); err != nil {
		return &Unfinished{fmt.Sprintf("epoch %d is open, but no replica took the documents that were added to the seed: %v. Run the same command again once they serve. Or copy %s into one replica's --seed, and delete %s",
			r.Record.Epoch, err, archive.DocumentDir(seed), r.dir.path(documentsUnsent))}
	}
	return durable.Remove(r.dir.path(documentsUnsent))
}
