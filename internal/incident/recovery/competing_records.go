package recovery

import (
	"context"
	"fmt"
	"slices"

	"meridian.example/cadastre/certificate"
	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/settle"
	"meridian.example/cadastre/internal/node/cosigners"
	"meridian.example/cadastre/trust"
)

// Two records for the fenced epoch may have heads on different branches. The opening of the one that
// is left may have saved the end of its head, and with liars among the witnesses no answers need
// settle that. So the trustees give that head up in public, and only then do its cosigners follow.

// checkRivalHeads notes the heads that the record must give up for that reason. It puts a
// refusal in the findings unless the head is a cut.
func (r *recovery) checkRivalHeads(ctx context.Context, result *examined) {
	f, fenced := result.Findings, r.Chain.Current()
	if fenced.Number == 1 || f.Refusal != nil {
		return
	}
	heads, silent := cosigners.RivalHeads(ctx, r.Client, r.Chain, result.answers, result.IsCut)
	// Cosigners do not leave a longer head, ruling or not.
	result.rivalHeads = slices.DeleteFunc(heads, func(head checkpoint.Tree) bool {
		return head.Size > fenced.Record.Head.Size || result.Head.Tree.Contains(head.Size, head.Root)
	})
	next, _ := r.chosenKeys(fenced.Record)
	switch {
	case len(result.rivalHeads) > 0 && !result.IsCut:
		f.Refusal = result.RefuseUncut(findings.RivalOpening,
			fmt.Sprintf("some cosigners took another record for epoch %d, whose head %s is on another branch, and its opening may have saved the end of that head",
				fenced.Number, settle.CutName(result.rivalHeads[0])),
			"Members must send again any change that only that branch has.")
	case !hasQuorumWithout(fenced.Config.Witnesses, silent):
		f.Refusal = &findings.Refusal{
			Cause:  findings.NoQuorum,
			Reason: fmt.Sprintf("too many that answered the fence have cosigned nothing in epoch %d, and do not say now which record they took for it", fenced.Number),
			WayOn:  "Bring those witnesses online, and run again.",
		}
	// Silent mirrors may be all that took the other record, and the opening needs them.
	case !hasServed(fenced.Record, result) && !hasQuorumWithout(next.Mirrors, silent):
		f.Refusal = &findings.Refusal{
			Cause:  findings.NoQuorum,
			Reason: fmt.Sprintf("epoch %d may never have opened, and too many mirrors do not say which record they took for it", fenced.Number),
			WayOn:  "Bring those mirrors online, at the addresses that the trust file gives, or replace them with --roster, and run again.",
		}
	}
}

// hasServed reports whether the epoch that a record began got past its opening.
func hasServed(record *trust.Record, result *examined) bool {
	opening := record.Head.Size + uint64(len(certificate.Entries(record)))
	return result.Head.Saved >= opening || result.Tree().Size > opening
}

func hasQuorumWithout(group trust.Group, silent []trust.Cosigner) bool {
	heard := 0
	for _, c := range group.Members {
		if !slices.ContainsFunc(silent, func(s trust.Cosigner) bool { return s.Key == c.Key }) {
			heard++
		}
	}
	return heard >= group.Quorum
}

// passOverRival puts own, which may be nil, at the end of Chain, if the record there is a rival
// that cannot open. One cosigner or source is enough for a run to learn of such a record.
func (r *recovery) passOverRival(ctx context.Context, own *trust.Record) {
	rival := r.Chain.Current()
	if own == nil || rival.Number != own.Epoch || rival.Number <= r.trusted || rival.Digest == own.Digest() {
		return
	}
	chain, err := r.Chain.UpTo(own.Epoch - 1).Extend(own)
	if err != nil {
		return // The trustees have not approved it, so no witness holds it.
	}
	if held := cosigners.HeldInstead(ctx, r.Client, chain, rival); held != nil {
		r.Log.Printf("another record was signed for epoch %d, but a quorum of witnesses holds this one", own.Epoch)
		r.Chain = held
	}
}
