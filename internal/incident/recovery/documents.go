package recovery

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/incident/audit"
	"meridian.example/cadastre/internal/incident/findings"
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

// leaveDocuments checks what it quickly can, for a run that cannot go on.
func (r *recovery) leaveDocuments(ctx context.Context, result *audit.Result) error {
	if !result.Findings.DocumentsPending {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, documentsGrace)
	defer cancel()
	if err := result.FinishDocuments(ctx); err != nil {
		r.Log.Printf("some documents are left to check once writes have resumed")
	}
	return r.publish(result.Findings)
}

// finishDocuments makes the report of a complete recovery final.
func (r *recovery) finishDocuments(ctx context.Context) error {
	if !r.dir.has(documentsOwed) {
		return nil
	}
	r.Earlier = false
	if r.examined == nil {
		if err := r.past.takeBackFindings(r.certificate); err != nil {
			return err
		}
	}
	f, err := r.findingsToFinish()
	if err != nil {
		return err
	}
	if r.examined != nil {
		r.Findings = f
	}
	// Operations wait for these words, whether or not any document is left.
	r.Log.Printf("replicas can start from %s now", r.dir.path(workdir.SeedDir))
	r.awaitReport()
	result, err := r.seekDocuments(ctx, f)
	if err != nil {
		return err
	}
	restored := result.Documents.FetchRestored(ctx, f, maxSeedDocuments, false)
	if err := errors.Join(ctx.Err(), r.addRestored(ctx, result, restored)); err != nil {
		return err
	}
	if err := r.past.keepFinalFindings(r.certificate); err != nil {
		return err
	}
	if err := r.deliverLate(ctx); err != nil {
		return err
	}
	if f.DocumentsUnread > 0 {
		return &Unfinished{fmt.Sprintf("epoch %d is open and replicas can start from %s, but %d documents are in no source that could be read, so keep every old disk. The findings say which sources failed. "+
			"Run the same command again once those answer, or with a directory that has the documents as a --source. Name a mirror that is gone for good with --skip-mirror. To do without them, delete %s",
			r.Record.Epoch, r.dir.path(workdir.SeedDir), f.DocumentsUnread, r.dir.path(documentsOwed))}
	}
	r.Log.Printf("the report on documents is final: %d restored, %d missing", f.DocumentsRestored, f.DocumentsMissing)
	return durable.Remove(r.dir.path(documentsOwed))
}

// seekDocuments gives the seed each document that is out of the new nodes' reach, and publishes what is known of all.
func (r *recovery) seekDocuments(ctx context.Context, f *findings.Findings) (*audit.Result, error) {
	in, err := r.readDocumentReach()
	if err != nil {
		return nil, err
	}
	result, err := r.documentsToFinish(ctx, f, in)
	if err != nil || !f.DocumentsPending && f.DocumentsUnread == 0 {
		return result, err
	}
	r.Log.Printf("checking the remaining documents")
	if result.Documents.IsHeavy() {
		yieldToReplicas(ctx, r.Record.Config.Replicas)
	}
	if err := r.checkDocuments(ctx, result, in); err != nil {
		return nil, err
	}
	// The audit read only the mirrors that had answered it.
	isUnasked := func(url string) bool { return !slices.Contains(result.Documents.Sources(), url) }
	mirrors := r.allMirrors()
	if f.DocumentsUnread+f.DocumentsMissing > 0 {
		mirrors = append(mirrors, r.earlierMirrors(ctx)...)
	}
	if f.DocumentsUnread > 0 || f.DocumentsMissing > 0 && slices.ContainsFunc(mirrors, isUnasked) {
		r.Log.Printf("looking again for %d documents that could not be read", f.DocumentsUnread+f.DocumentsMissing)
		sources := r.documentSources()
		sources.Locations = append(sources.Locations, mirrors...)
		if result, err = audit.ReopenDocuments(ctx, r.atNewAddresses(r.Verified.Chain), f, sources, result); err != nil {
			return nil, err
		}
		if err := r.checkDocuments(ctx, result, in); err != nil {
			return nil, err
		}
	}
	return result, r.publish(f)
}

// checkDocuments is one pass over a result's sources. Handing on comes first, since old replicas are about to be shut down.
func (r *recovery) checkDocuments(ctx context.Context, result *audit.Result, in reach) error {
	f := result.Findings
	left, err := r.handOnDocuments(ctx, result, in)
	if err != nil {
		return err
	}
	if err := result.FinishDocuments(ctx); err != nil {
		return err
	}
	result.ExcuseLaterErasures(ctx, r.atNewAddresses(r.Verified.Chain))
	// A source may have shown the check a document that it had just failed to give the seed.
	f.DocumentsUnread = max(f.DocumentsUnread, left-f.DocumentsMissing-len(f.Documents.ErasedLater))
	return ctx.Err()
}

func (r *recovery) hadMirrors() bool {
	return r.Verified.Chain.Epoch(r.Record.Epoch-1).Config.Mirrors.Quorum > 0
}

// documentsToFinish returns this run's audit, if the new nodes can read all that it has. Otherwise it opens the sources again, with the seed.
func (r *recovery) documentsToFinish(ctx context.Context, f *findings.Findings, in reach) (*audit.Result, error) {
	chain, err := r.Chain.Extend(r.Record)
	if err != nil {
		return nil, err
	}
	sources := r.documentSources()
	if r.examined != nil && sources.Key == r.Sources.Key && !slices.ContainsFunc(r.examined.Documents.Sources(), in.lacks) {
		return r.examined, nil
	}
	return audit.ReopenDocuments(ctx, chain, f, sources, r.examined)
}

// documentSources returns the sources as they can be read once the new epoch is open.
func (r *recovery) documentSources() provenlog.Sources {
	sources := r.Sources
	// Mirrors now serve the new epoch's keys, and no longer those that it dropped, such as the old operators'.
	// Old replicas refuse the new log key, and with no mirrors only they have the documents.
	if sources.Key == nil || r.hadMirrors() && !readsDocuments(r.Record, sources.Key.Public()) {
		sources.Key = r.LogKey
	}
	sources.Locations = append(slices.Clip(sources.Locations), r.dir.path(workdir.SeedDir))
	sources.OwnCopy = r.dir.path(workdir.CopyDir)
	return sources
}

func (r *recovery) findingsToFinish() (*findings.Findings, error) {
	if r.examined != nil {
		return r.examined.Findings, nil
	}
	f, err := findings.Read(r.Dir)
	if err != nil {
		return nil, fmt.Errorf("%w\nTo do without this recovery's report on documents, delete %s", err, r.dir.path(documentsOwed))
	}
	return f, nil
}

func readsDocuments(record *trust.Record, key sig.PublicKey) bool {
	isTrustee := slices.ContainsFunc(record.Config.Trustees, func(t trust.Trustee) bool { return t.Key == key })
	return isTrustee || key == record.Config.LogKey || slices.Contains(record.Operators, key)
}
