package recovery

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/incident/audit"
	"meridian.example/cadastre/internal/incident/delivery"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/report"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// No verdict and no state depends on a document, and every node checks one against its
// hash before it serves it. So writes resume first, and the documents come last.

// documentsOwed is an empty file that is there from before the seed is written until
// the report on documents is final, and the restored ones are in the seed.
const documentsOwed = "documents.pending"

const (
	// maxSeedDocuments bounds the bytes of restored documents in a seed. Replicas
	// fetch any others from the copies, as they do all that were never in doubt.
	maxSeedDocuments = 256 << 20
	// maxUnsavedEntries is many times the rounds that an honest leader can have open.
	maxUnsavedEntries = 1 << 20
	// Before the seed is announced, it gets those that come within both of these.
	seedDocumentBytes = 4 << 20
	seedDocumentTime  = 50 * time.Millisecond
	// If more than seedDocumentCount are restored it gets none. Most would have to follow anyway,
	// and each pack costs the seed and every replica some flushes.
	seedDocumentCount = 1000
	// documentsGrace is what a run gives the documents if it must stop with writes stopped.
	documentsGrace = 2 * time.Second
)

// documentsLeft is the part of the Finish step that checks the documents, and hands on those that the new nodes lack.
type documentsLeft struct {
	options *Options
	dir     directory
	log     *progress.Log
	view    *view
	sender  *delivery.Sender
	outcome *Outcome
	opened  *opened
	nodes   *newNodes

	// lost are not to be restored.
	lost lostErasures
}

// examined is this run's audit, or nil.
func (d *documentsLeft) examined() *audit.Result {
	if d.opened.examined == nil {
		return nil
	}
	return d.opened.examined.audit
}

// finish makes the report of a complete recovery final.
func (d *documentsLeft) finish(ctx context.Context) error {
	if !d.dir.has(documentsOwed) {
		return nil
	}
	d.outcome.Earlier = false
	if d.examined() == nil {
		if err := d.dir.past().takeBackFindings(d.opened.certificate); err != nil {
			return err
		}
	}
	f, err := d.findingsToFinish()
	if err != nil {
		return err
	}
	if d.examined() != nil {
		d.outcome.Findings = f
	}
	d.opened.awaitReport()
	result, err := d.seekDocuments(ctx, f)
	if err != nil {
		return err
	}
	if err := report.WriteRecovered(string(d.dir), f, d.opened.verified); err != nil {
		d.log.Printf("WARNING: the report is still that from before the recovery finished: %v", err)
	}
	restored := result.Documents.FetchRestored(ctx, f, maxSeedDocuments, false)
	if err := errors.Join(ctx.Err(), d.addRestored(ctx, result, d.lost.without(restored))); err != nil {
		return err
	}
	if err := d.dir.past().keepFinalFindings(d.opened.certificate); err != nil {
		return err
	}
	if err := d.deliverLate(ctx); err != nil {
		return err
	}
	unerased := d.awaitErasures(ctx, result)
	if unerased != nil && (f.DocumentsUnread == 0 || !errors.As(unerased, new(*Unfinished))) {
		return unerased
	}
	if f.DocumentsUnread > 0 {
		return errors.Join(unerased, &Unfinished{fmt.Sprintf("epoch %d is open and replicas can start from %s, but %d documents are in no source that could be read, so keep every old disk. The findings say which sources failed. "+
			"Run the same command again once those answer, with a --document-key that they accept, or with a directory that has the documents as a --source. Name a mirror that is gone for good with --skip-mirror. To do without them, delete %s",
			d.opened.record.Epoch, d.dir.path(workdir.SeedDir), f.DocumentsUnread, d.dir.path(documentsOwed))})
	}
	d.log.Printf("the report on documents is final: %d restored, %d missing", f.DocumentsRestored, f.DocumentsMissing)
	return durable.Remove(d.dir.path(documentsOwed))
}

// seekDocuments gives the seed each document that is out of the new nodes' reach, and saves what is known of all.
func (d *documentsLeft) seekDocuments(ctx context.Context, f *findings.Findings) (*audit.Result, error) {
	in, err := d.nodes.readDocumentReach()
	if err != nil {
		return nil, err
	}
	result, err := d.documentsToFinish(ctx, f, in)
	if err != nil {
		return nil, err
	}
	sought, err := d.seekIn(ctx, result, in)
	// The seed proves the head by its hashes alone, so a slow source may have been passed over that alone has the entries.
	if _, missing := errors.AsType[*provenlog.MissingEntry](err); missing {
		d.log.Printf("waiting longer for the sources, since those that answered lack some entries")
		if result, err = d.reopenPatiently(ctx, result, nil); err != nil {
			return nil, err
		}
		sought, err = d.seekIn(ctx, result, in)
	}
	return sought, result.Documents.MissingOrUnread(err)
}

// reopenPatiently opens a result's sources again, and some more.
func (d *documentsLeft) reopenPatiently(ctx context.Context, result *audit.Result, more []string) (*audit.Result, error) {
	sources := d.documentSources()
	sources.Locations, sources.Patient = append(sources.Locations, more...), true
	return audit.ReopenDocuments(ctx, d.nodes.chain(), result.Findings, sources, result)
}

// seekIn is seekDocuments, beginning with the sources that a result has open.
func (d *documentsLeft) seekIn(ctx context.Context, result *audit.Result, in reach) (_ *audit.Result, err error) {
	f := result.Findings
	d.lost, err = d.findLostErasures(ctx, result)
	// Earlier runs left the documents of a declined order out of the seed.
	if err != nil || !f.DocumentsPending && f.DocumentsUnread == 0 && !d.dir.has(declinedFile) {
		return result, err
	}
	d.log.Printf("checking the remaining documents")
	if result.Documents.IsHeavy() {
		d.nodes.letStart(ctx)
	}
	if err := d.checkDocuments(ctx, result, in); err != nil {
		return nil, err
	}
	// The audit read only the mirrors that had answered it.
	isUnasked := func(url string) bool { return !slices.Contains(result.Documents.Sources(), url) }
	mirrors := d.nodes.allMirrors()
	if f.DocumentsUnread+f.DocumentsMissing > 0 {
		mirrors = append(mirrors, d.nodes.earlierMirrors(ctx)...)
	}
	if f.DocumentsUnread > 0 || f.DocumentsMissing > 0 && slices.ContainsFunc(mirrors, isUnasked) {
		d.log.Printf("looking again for %d documents that could not be read", f.DocumentsUnread+f.DocumentsMissing)
		if result, err = d.reopenPatiently(ctx, result, mirrors); err != nil {
			return nil, err
		}
		if err := d.checkDocuments(ctx, result, in); err != nil {
			return nil, err
		}
	}
	return result, f.Write(string(d.dir))
}

// checkDocuments is one pass over a result's sources. Handing on comes first, since old replicas are about to be shut down.
func (d *documentsLeft) checkDocuments(ctx context.Context, result *audit.Result, in reach) error {
	f := result.Findings
	left, err := d.handOnDocuments(ctx, result, in)
	if err != nil {
		return err
	}
	if err := result.FinishDocuments(ctx); err != nil {
		return err
	}
	result.ExcuseLaterErasures(ctx, d.nodes.chain())
	// A source may have shown the check a document that it had just failed to give the seed.
	f.DocumentsUnread = max(f.DocumentsUnread, left-f.DocumentsMissing-len(f.Documents.ErasedLater))
	return ctx.Err()
}

func (d *documentsLeft) hadMirrors() bool {
	return d.opened.verified.Chain.Epoch(d.opened.record.Epoch-1).Config.Mirrors.Quorum > 0
}

// documentsToFinish returns this run's audit, if the new nodes can read all that it has. Otherwise it opens the sources again, with the seed.
func (d *documentsLeft) documentsToFinish(ctx context.Context, f *findings.Findings, in reach) (*audit.Result, error) {
	chain, err := d.view.chain.Extend(d.opened.record)
	if err != nil {
		return nil, err
	}
	sources := d.documentSources()
	if d.examined() != nil && sources.Key == d.view.sources.Key && !slices.ContainsFunc(d.examined().Documents.Sources(), in.lacks) {
		return d.examined(), nil
	}
	return audit.ReopenDocuments(ctx, chain, f, sources, d.examined())
}

// documentSources returns the sources as they can be read once the new epoch is open.
func (d *documentsLeft) documentSources() provenlog.Sources {
	sources := d.view.sources
	// Mirrors now serve the new epoch's keys, and no longer those that it dropped, such as the old operators'.
	// Old replicas refuse the new log key until they hear of it, and with no mirrors only they have the documents. Only a node knows which it takes.
	sources.SpareKey = d.options.LogKey
	if sources.Key == nil || d.hadMirrors() && !readsDocuments(d.opened.record, sources.Key.Public()) {
		sources.Key, sources.SpareKey = d.options.LogKey, sources.Key
	}
	sources.Locations = append(slices.Clip(sources.Locations), d.dir.path(workdir.SeedDir))
	sources.OwnCopy = d.dir.path(workdir.CopyDir)
	return sources
}

func (d *documentsLeft) findingsToFinish() (*findings.Findings, error) {
	if d.examined() != nil {
		return d.examined().Findings, nil
	}
	f, err := findings.Read(string(d.dir))
	if err != nil {
		return nil, fmt.Errorf("%w\nTo do without this recovery's report on documents, delete %s", err, d.dir.path(documentsOwed))
	}
	return f, nil
}

func readsDocuments(record *trust.Record, key sig.PublicKey) bool {
	isTrustee := slices.ContainsFunc(record.Config.Trustees, func(t trust.Trustee) bool { return t.Key == key })
	return isTrustee || key == record.Config.LogKey || slices.Contains(record.Operators, key)
}
