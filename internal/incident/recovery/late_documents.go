package recovery

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"meridian.example/cadastre/internal/archive"
	"meridian.example/cadastre/internal/archive/document"
	"meridian.example/cadastre/internal/durable"
	"meridian.example/cadastre/internal/incident/audit"
	"meridian.example/cadastre/internal/incident/documents"
	"meridian.example/cadastre/internal/incident/workdir"
)

// Once the seed is written, documents may turn up in a source that is out of the new nodes' reach. A replica
// whose seed was delivered can read neither that source nor this directory's seed.

// documentsUnsent is an empty file that is there from before such documents go into the seed until a replica has them.
const documentsUnsent = "documents.unsent"

// handOnDocuments adds such documents to the seed. If any source is out of reach, it counts those that no source gave.
func (r *recovery) handOnDocuments(ctx context.Context, result *audit.Result, in reach) (left int, err error) {
	if !slices.ContainsFunc(result.Documents.Sources(), in.lacks) {
		return 0, nil
	}
	// The seed is opened and summed once, since either reads all that it holds.
	var store *document.Store
	added := 0
	left, err = result.Documents.HandOn(ctx, result.Findings, result.Log.Again(), documents.Handover{Reachable: in.has, Put: func(docs []document.Document) (err error) {
		if store == nil {
			if store, err = r.dir.openForLate(); err != nil {
				return err
			}
		}
		added += len(docs)
		return store.Put(docs...)
	}})
	if added == 0 {
		return left, err
	}
	if len(r.Deliver) == 0 {
		r.Log.Printf("WARNING: no mirror gave %d documents, so they are added to %s. If the seed was copied already, copy those into one replica's --seed",
			added, archive.DocumentDir(r.dir.path(workdir.SeedDir)))
	}
	return left, errors.Join(err, r.dir.amendSeed(archive.DocumentDir(""), func() error { return nil }))
}

// openForLate opens the finished seed's documents. Its packs then have no sums until amendSeed.
func (d directory) openForLate() (*document.Store, error) {
	_, err := d.unlist(archive.DocumentDir(""))
	if err := errors.Join(err, d.write(documentsUnsent, nil)); err != nil {
		return nil, err
	}
	return document.Open(archive.DocumentDir(d.path(workdir.SeedDir)))
}

// addLate adds documents to the finished seed.
func (r *recovery) addLate(docs []document.Document) error {
	if len(docs) > 0 {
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
