package recovery

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/base/retry"
	"meridian.example/cadastre/internal/incident/audit"
	"meridian.example/cadastre/internal/incident/documents"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/document"
)

// Once the seed is written, documents may turn up in a source that is out of the new nodes' reach. A replica
// whose seed was delivered can read neither that source nor this directory's seed.

// documentsUnsent is an empty file that is there from before such documents go into the seed until a replica has them.
const documentsUnsent = "documents.unsent"

// handOnDocuments adds such documents to the seed. If any source is out of reach, it counts those that no source gave.
func (d *documentsLeft) handOnDocuments(ctx context.Context, result *audit.Result, in reach) (left int, err error) {
	if !slices.ContainsFunc(result.Documents.Sources(), in.lacks) {
		return 0, nil
	}
	late, erasures := &lateDocuments{dir: d.dir}, result.LaterErasures(ctx, d.nodes.chain())
	left, err = result.Documents.HandOn(ctx, result.Findings, result.Log.Again(), documents.Handover{Reachable: in.has, Put: func(docs []document.Document) error {
		return late.put(d.lost.without(erasures.Without(docs))) // An old replica or a dropped mirror has not heard of those.
	}})
	if late.added > 0 && !d.nodes.wasDelivered() {
		d.log.Printf("WARNING: no mirror gave %d documents, so they are added to %s. If the seed was copied already, copy those into one replica's --seed",
			late.added, archive.DocumentDir(d.dir.path(workdir.SeedDir)))
	}
	return left, errors.Join(err, late.close())
}

// lateDocuments adds to the finished seed. That is opened and summed once, since either reads all that it holds.
type lateDocuments struct {
	dir   directory
	store *document.Store
	added int
}

// put leaves the seed's packs with no sums until close.
func (l *lateDocuments) put(docs []document.Document) error {
	if len(docs) == 0 {
		return nil
	}
	if l.store == nil {
		_, err := l.dir.unlist(archive.DocumentDir(""))
		if err := errors.Join(err, l.dir.write(documentsUnsent, nil)); err != nil {
			return err
		}
		if l.store, err = document.Open(archive.DocumentDir(l.dir.path(workdir.SeedDir))); err != nil {
			return err
		}
	}
	l.added += len(docs)
	return l.store.Put(docs...)
}

func (l *lateDocuments) close() error {
	if l.added == 0 {
		return nil
	}
	return l.dir.amendSeed(archive.DocumentDir(""), func() error { return nil })
}

// addRestored adds to the finished seed the documents that some source has lost. A replica
// whose seed was delivered fetches for itself only those that a node in its reach gives.
func (d *documentsLeft) addRestored(ctx context.Context, result *audit.Result, docs []document.Document) error {
	if docs = d.dir.notInSeed(docs); len(docs) == 0 {
		return nil
	}
	if d.nodes.wasDelivered() {
		in, err := d.nodes.readDocumentReach()
		if err == nil && !result.Documents.NodesGive(ctx, docs, in.has) {
			err = d.dir.write(documentsUnsent, nil)
		}
		if err != nil {
			return err
		}
	}
	return d.dir.addToSeed(docs)
}

func (d *documentsLeft) deliverLate(ctx context.Context) error {
	if !d.dir.has(documentsUnsent) {
		return nil
	}
	if d.nodes.wasDelivered() {
		if err := d.sendDocuments(ctx); err != nil {
			return &Unfinished{fmt.Sprintf("epoch %d is open, but no replica took the documents that were added to the seed: %v. Run this again with --deliver once they serve. Or copy %s into one replica's --seed, and delete %s",
				d.opened.record.Epoch, err, archive.DocumentDir(d.dir.path(workdir.SeedDir)), d.dir.path(documentsUnsent))}
		}
		d.log.Printf("a replica has taken the documents that were added to the seed")
	}
	return durable.Remove(d.dir.path(documentsUnsent))
}

// sendDocuments gives a replica that has just taken its seed the time to start.
func (d *documentsLeft) sendDocuments(ctx context.Context) error {
	if len(d.options.Deliver) == 0 {
		return errors.New("this run names none")
	}
	for pauses, end := retry.Doubling(100*time.Millisecond, 2*time.Second), time.Now().Add(d.options.patience()); ; {
		err := d.sender.SendDocuments(ctx, d.dir.path(workdir.SeedDir), d.opened.record.Head.Size)
		if err == nil || len(d.outcome.Undelivered) == len(d.options.Deliver) || time.Now().After(end) || !pauses.Wait(ctx) {
			return err
		}
	}
}
