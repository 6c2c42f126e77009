package recovery

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"meridian.example/cadastre/internal/durable"
	"meridian.example/cadastre/internal/incident/audit"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/workdir"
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
	result, err := r.documentsToFinish(ctx)
	if err != nil {
		return err
	}
	f := result.Findings
	if r.examined != nil {
		r.Findings = f
	}
	// Operations wait for these words, whether or not any document is left.
	r.Log.Printf("replicas can start from %s now", r.dir.path(workdir.SeedDir))
	r.awaitReport()
	if r.examined == nil && !f.DocumentsPending { // the run that opened the epoch may have ended before its report
		r.writeReport(f)
	}
	if f.DocumentsPending {
		r.Log.Printf("checking the remaining documents")
		if result.Documents.IsHeavy() {
			yieldToReplicas(ctx, r.Record.Config.Replicas)
		}
		if err := result.FinishDocuments(ctx); err != nil {
			return err
		}
		result.ExcuseLaterErasures(ctx, r.atNewAddresses(r.Verified.Chain))
		if err := ctx.Err(); err != nil {
			return err
		}
		if err := r.publish(f); err != nil {
			return err
		}
	}
	restored := result.Documents.FetchRestored(ctx, result.Findings, maxSeedDocuments, false)
	if err := errors.Join(ctx.Err(), r.dir.addToSeed(restored)); err != nil {
		return err
	}
	if err := r.past.keepFinalFindings(r.certificate); err != nil {
		return err
	}
	r.Log.Printf("the report on documents is final: %d restored, %d missing", f.DocumentsRestored, f.DocumentsMissing)
	return durable.Remove(r.dir.path(documentsOwed))
}

// documentsToFinish returns this run's audit or an earlier one's.
func (r *recovery) documentsToFinish(ctx context.Context) (*audit.Result, error) {
	chain, err := r.Chain.Extend(r.Record)
	if err != nil {
		return nil, err
	}
	sources := r.Sources
	// Mirrors now serve the new epoch's keys, and no longer those that it dropped, such as the old operators'.
	dropped := sources.Key != nil && !readsDocuments(r.Record, sources.Key.Public())
	if dropped {
		sources.Key = r.LogKey
	}
	if r.examined != nil && !dropped {
		return r.examined, nil
	}
	f, err := findings.Read(r.Dir)
	if err != nil {
		return nil, fmt.Errorf("%w\nTo do without this recovery's report on documents, delete %s", err, r.dir.path(documentsOwed))
	}
	sources.Locations = append(slices.Clip(sources.Locations), r.dir.path(workdir.SeedDir))
	sources.OwnCopy = r.dir.path(workdir.CopyDir)
	return audit.ReopenDocuments(ctx, r.Dir, chain, f, sources, r.examined)
}

func readsDocuments(record *trust.Record, key sig.PublicKey) bool {
	isTrustee := slices.ContainsFunc(record.Config.Trustees, func(t trust.Trustee) bool { return t.Key == key })
	return isTrustee || key == record.Config.LogKey || slices.Contains(record.Operators, key)
}
