package rehearsal

import (
	"context"
	"fmt"
	"math/bits"
	"path/filepath"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/internal/drill/machine"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/verdict"
)

// expect notes a difference from what was planted, unless ok.
func (r *run) expect(ok bool, format string, args ...any) {
	if !ok {
		r.wrong = append(r.wrong, fmt.Sprintf(format, args...))
	}
}

// check compares all that the first recovery reported, signed and now serves
// with what was planted.
func (r *run) check(ctx context.Context, a *attempt) error {
	if err := r.checkAndStopReplicas(ctx); err != nil {
		return err
	}
	return r.checkFindings(ctx, a)
}

func (r *run) checkAndStopReplicas(ctx context.Context) error {
	if err := r.checkServed(ctx, r.expected.Holdings); err != nil {
		return err
	}
	for _, n := range r.cluster.Replicas {
		if peak := machine.PeakSoFar(n.PID); peak > 0 {
			r.Log.Printf("%s peaked at %d MiB", n.Name, peak>>20)
		}
	}
	return r.stopReplicas()
}

// checkFindings is the part of check that needs `cadastre recover` to have ended, and no replica.
func (r *run) checkFindings(ctx context.Context, a *attempt) error {
	e := r.expected
	f, err := findings.Read(a.dir)
	if err != nil {
		return err
	}
	r.result.Quarantined, r.result.Unwitnessed = len(f.Quarantine)+f.Unlisted, len(f.Unwitnessed)
	r.expect(f.Head == e.Head, "the head has %d entries and root %s, but should have %d and %s", f.Head.Size, f.Head.Root, e.Head.Size, e.Head.Root)
	r.expect(a.audited == 0 || f.Resumed == a.audited, "the recovery went on from entry %d, and the audit had reached %d", f.Resumed, a.audited)
	r.checkSources(f, a.kept)
	r.checkDocuments(f)
	if err := r.readTruth(); err != nil {
		return err
	}
	r.checkOutcome(a, f, e.Verdicts)
	return r.checkCertificate(ctx, a)
}

// readTruth sets r.truth to the generated state, unless it is set.
func (r *run) readTruth() error {
	if r.truth != nil {
		return nil
	}
	truth, err := r.Dir.TrueState()
	if err == nil {
		r.truth = truth.Begin()
	}
	return err
}

// checkOutcome compares a recovery's verdicts with those planted, and its state
// with r.truth, in which it opens the new epoch.
func (r *run) checkOutcome(a *attempt, f *findings.Findings, planted verdict.List) {
	r.wrong = append(r.wrong, history.CompareVerdicts(planted, f.Verdicts())...)
	record, probe := r.client.Chain().Current().Record, r.expected.Probe
	rules.OpenEpoch(r.truth, record.Effect())
	root := entry.Hash(r.truth.Root())
	r.expect(record.QuarantineRoot == planted.Root(), "record %d has another quarantine root than that of the planted verdicts", record.Epoch)
	r.expect(record.StateRoot == root, "record %d has another state than the true one", record.Epoch)
	r.expect(a.lookup.Head.StateRoot == root, "the first lookup of epoch %d came from another state than the true one", record.Epoch)
	r.expect(a.lookup.Holder != nil && a.lookup.Holder.ID == probe.Holder, "the first lookup does not show the victim at %s", probe.Stolen)
}

func (r *run) checkSources(f *findings.Findings, kept map[uint64]bool) {
	intact := true
	for _, planted := range r.expected.Sources {
		i := slices.IndexFunc(f.Sources, func(s findings.Source) bool {
			return s.Name == r.location(planted.Name) || filepath.Base(s.Name) == planted.Name
		})
		r.expect(i >= 0, "source %s is not in the findings", planted.Name)
		intact = intact && !planted.Damaged
		if i < 0 || planted.Damaged {
			continue
		}
		found := f.Sources[i]
		r.checkDamage(planted, found, kept)
		r.expect(found.Exact && found.Agreed == planted.Agreed,
			"%s agrees for exactly %d entries, but was found to for %d (exact: %t)", planted.Name, planted.Agreed, found.Agreed, found.Exact)
		// One search among the witnesses' checkpoints, and one down the tree.
		limit := 4 * bits.Len64(r.expected.Head.Size)
		r.expect(found.Probes <= limit, "bisecting %s took %d probes, and more than %d is not logarithmic", planted.Name, found.Probes, limit)
		r.result.MostProbes = max(r.result.MostProbes, found.Probes)
	}
	var reported []entry.ID
	for _, c := range f.Unwitnessed {
		reported = append(reported, c.ID)
	}
	// Damage can turn an entry into a change that nobody made.
	r.wrong = append(r.wrong, history.CompareUnwitnessed(r.expected.Unwitnessed, reported, intact)...)
}

// checkDamage checks that altered entries were noticed. A recovery need not read a source
// that it has no use for, nor a chunk that its directory had kept, and workers share their reads among
// the sources. The findings must then say that the source was not read to the end.
func (r *run) checkDamage(planted history.Source, found findings.Source, kept map[uint64]bool) {
	mayBeUnread := found.Used < r.expected.Head.Size/2 || r.Workers > 0 || slices.Contains(r.RecoverFlags, "--worker")
	unread := map[uint64]bool{}
	for _, index := range planted.Altered {
		noticed := slices.ContainsFunc(found.Damaged, func(s stitch.Span) bool { return s.First <= index && index < s.End })
		if !noticed && (mayBeUnread || kept[index/segment.ChunkSize]) {
			r.expect(found.Unchecked, "entry %d is altered in %s, which is reported as read and whole", index, planted.Name)
			unread[index/segment.ChunkSize] = true
			continue
		}
		r.expect(noticed, "entry %d is altered in %s, and no damage was reported there", index, planted.Name)
	}
	r.expect(found.Used+uint64(len(unread))*segment.ChunkSize <= r.expected.Head.Size,
		"%s gave %d entries, so one of its %d chunks with unreported damage was read", planted.Name, found.Used, len(unread))
}

func (r *run) checkDocuments(f *findings.Findings) {
	r.expect(len(f.Documents.Missing) == 0, "%d documents were reported missing, and none is", len(f.Documents.Missing))
	for _, index := range r.expected.Altered {
		restored := slices.ContainsFunc(f.Documents.Restored, func(d findings.Document) bool { return d.Index == index })
		r.expect(restored, "the altered evidence of entry %d was not restored", index)
	}
}

// checkServed looks up every disputed block.
func (r *run) checkServed(ctx context.Context, holdings []history.Holding) error {
	queries := make([]state.Query, len(holdings))
	for i, h := range holdings {
		queries[i] = state.Query{Kind: state.QueryNumbers, Range: h.Range}
	}
	answers, err := r.client.LookupMany(ctx, queries)
	if err != nil {
		return fmt.Errorf("looking up the disputed blocks: %w", err)
	}
	for i, h := range holdings {
		holder := answers[i].Holder
		r.expect(holder != nil && holder.ID == h.Holder, "a verified lookup of %s does not show its rightful holder, %s", h.Range, h.Handle)
	}
	return nil
}

// checkCertificate checks the certificate offline.
func (r *run) checkCertificate(ctx context.Context, a *attempt) error {
	_, err := r.cadastre(ctx, "verify", "--trust", r.Dir.Trust(), filepath.Join(a.dir, "certificate"))
	r.expect(err == nil, "the certificate is not accepted: %v", err)
	return ctx.Err()
}

// auditWithoutRuling checks that what stolen keys signed stands until the
// trustees rule, and is listed for their review.
func (r *run) auditWithoutRuling(ctx context.Context, sources []string) error {
	draft := attempt{dir: r.scratch("unruled"), trust: r.cluster.Trust, sources: sources}
	if _, err := r.cadastre(ctx, "audit", draft.auditFlags()...); err != nil {
		return err
	}
	f, err := findings.Read(draft.dir)
	if err != nil {
		return err
	}
	for _, line := range history.CompareVerdicts(r.expected.Unruled(), f.Verdicts()) {
		r.wrong = append(r.wrong, "before the ruling, "+line)
	}
	for _, index := range r.expected.Review {
		listed := slices.ContainsFunc(f.Review, func(c findings.Change) bool { return c.Index == index })
		r.expect(listed, "entry %d stands on a stolen registrar key, and is not listed for review", index)
	}
	return nil
}
