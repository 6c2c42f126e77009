// Package recheck answers whether a recovery's record, or its certificate, follows from the log.
// A trustee asks before signing (decide.go), and anybody can afterwards (certificate.go).
package recheck

import (
	"context"
	"fmt"
	"path/filepath"

	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/incident/audit"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/internal/incident/settle"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trust"
)

const giveSources = "give each --source and --receipt that recover was given, or as a --source the `copy` in its directory"

// Recovered returns the state that a recovery's record opens its epoch with, given
// the legitimate state at its head.
func Recovered(atHead *state.State, record *trust.Record) *state.State {
	return atHead.OpenEpoch(record.Effect())
}

// ExamineRecord audits the head of a recovery's record under that record's ruling.
// It fences nobody and saves no result. a's Chain must end with the epoch that the record closes.
// Of the Draft only Revive and ReviveUntried are kept, since a record does not say what its trustees agreed to.
func ExamineRecord(ctx context.Context, a *audit.Auditor, record *trust.Record) (*audit.Result, error) {
	a.Purpose = audit.ForTrustee
	a.Prepare()
	agreed := a.Draft
	a.Draft = ruling.DraftOf(record.Ruling)
	a.Draft.Revive, a.Draft.ReviveUntried = agreed.Revive, agreed.ReviveUntried
	a.Draft.GiveUp = findings.GiveUp{Entries: provenlog.SpansOf(provenlog.Lost(record))}
	// A head in doubt is worth waiting for every cosigner that could exclude it.
	weight, _ := a.Chain.Current().WeighHead(record, record.Proofs) // without its proofs, any head is in doubt
	s, err := a.Search().Repin(ctx, record, weight.Standing != trust.Vouched)
	if err != nil {
		return nil, fmt.Errorf("no copy that could be read holds the record's %d entries, so %s: %w", record.Head.Size, giveSources, err)
	}
	r, err := a.Examine(ctx, s, record)
	if err != nil {
		return nil, err
	}
	if refusal := r.Findings.Refusal; refusal != nil {
		return nil, fmt.Errorf("the record cannot be recomputed from these copies, so %s: %s", giveSources, refusal.Reason)
	}
	r.Findings.NoteUntold(a.Chain, record)
	r.AddAccount(ctx) // and no list of routes, since writes wait for this check
	return r, nil
}

// A Faults is what an audit finds wrong with a record, apart from its roots.
type Faults struct {
	// Wrong are reasons not to sign it, and Warnings what a trustee should know besides.
	Wrong, Warnings []string
	// Weight is what the record's answers prove about its head, with this audit's proofs.
	Weight trust.Weight
}

// FaultsOf checks a record's head, and all that it gives up, against the result of ExamineRecord.
func FaultsOf(a *audit.Auditor, r *audit.Result, record *trust.Record) (faults Faults) {
	wrong := func(format string, args ...any) { faults.Wrong = append(faults.Wrong, fmt.Sprintf(format, args...)) }
	fenced, proven := a.Chain.Current(), *record
	r.Prove(fenced, &proven)
	var err error
	if faults.Weight, err = fenced.CheckDraft(&proven); err != nil {
		wrong("%v", err)
	}
	if revived := r.Findings.UndecidedRevivals(); revived != "" {
		agree := "to each with --revive INDEX"
		if r.Findings.RevivedUntried {
			agree += ", or to all with --revive-untried"
		}
		if r.Findings.RevivedUntried && len(record.Lost) > 0 {
			agree += ". First try a --dir in which you audited before the entries were lost: it tells which changes those kept out"
		}
		wrong("%s. Have it drafted again with those voided, or agree %s", revived, agree)
	}
	if err == nil {
		faults.Wrong = append(faults.Wrong, a.Search().FaultsOfHead(r.Standing, record)...)
	}
	ends := r.EndsInHoles(a.Chain, provenlog.SpansOf(provenlog.Lost(record)))
	if len(ends) > 0 {
		faults.Warnings = append(faults.Warnings, "these end among the entries that it gives up, and may hold saved ones: "+findings.FirstFew(ends))
	}
	if len(record.Abandoned) > 0 {
		faults.Warnings = append(faults.Warnings, a.Search().CutWarnings(r.Standing)...)
	}
	switch {
	case a.CutAt != nil && *a.CutAt != record.Head:
		wrong("its head is not at the cut that you typed, %s", settle.CutName(*a.CutAt))
	case a.CutAt == nil && len(record.Abandoned)+len(ends) > 0:
		wrong("it may lose saved updates. If the trustees have agreed on that, give --cut-at SIZE:ROOT, with the cut that they chose")
	}
	for _, hole := range record.Lost {
		span := stitch.Span{First: hole.First, End: hole.End}
		_, isSubtree := merkle.SubtreeOf(hole.First, hole.End, hole.Hash)
		if hash, known := r.Head.Tree.Node(span); !isSubtree || !known || hash != hole.Hash {
			wrong("the hash that it gives for %s is not the head's", span)
			continue
		}
		held, wholeTile := settle.CountHeld(r.Head.Tree, span)
		text := fmt.Sprintf("it gives up %s as lost, and this machine could read some of them (%d)", span, held)
		if wholeTile {
			wrong("%s: %s", text, giveCopy(a.Dir))
		} else if held > 0 {
			faults.Warnings = append(faults.Warnings, text)
		}
	}
	return faults
}

func giveCopy(dir string) string {
	return fmt.Sprintf("give the commander %s, and any --source of yours, to name as a --source", filepath.Join(dir, workdir.CopyDir))
}

// WarnOfReadable says before the fence what FaultsOf would say of the record, when writes are stopped. dir is the trustee's.
func WarnOfReadable(spans []stitch.Span, dir string) string {
	return fmt.Sprintf("this machine could read %s, which the ruling would give up if the commander cannot. Your check may then refuse the record, with writes stopped. "+
		"BEFORE you sign the fence, ask whether the commander lacks any of those, and if so %s", findings.FirstFewSpans(spans), giveCopy(dir))
}

// readAmong returns the parts of some spans that a replay of size entries did not go without.
func readAmong(spans []stitch.Span, size uint64, gaps replay.Gaps) (read []stitch.Span) {
	for _, span := range stitch.Join(spans) {
		first, end := span.First, min(span.End, size)
		for _, gap := range append(gaps.Within(first, end), replay.Gap{First: end, End: end}) {
			if first < gap.First {
				read = append(read, stitch.Span{First: first, End: gap.First})
			}
			first = gap.End
		}
	}
	return read
}
