package certificate

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/trust"
)

func (v *Verified) fenced() *trust.Epoch { return v.Chain.Epoch(v.Record.Epoch - 1) }

// HeadHoldsEverySavedUpdate reports whether no update saved in the fenced epoch
// can lie outside the head.
func (v *Verified) HeadHoldsEverySavedUpdate() bool {
	// The answers speak only of what extends the fenced record's head. A branch that is no longer
	// may be the head of another record for that epoch, whose opening they say nothing about.
	unweighed := func(branch checkpoint.Tree) bool { return branch.Size <= v.fenced().Record.Head.Size }
	return v.Weight.Complete && !slices.ContainsFunc(v.Record.Abandoned, unweighed)
}

// Proven says in plain words what the certificate proves.
func (v *Verified) Proven() []string {
	r, old := v.Record, v.fenced().Config
	var trustees []string
	for _, t := range v.Trustees {
		trustees = append(trustees, t.Name)
	}
	witnessed := fmt.Sprintf("Witnessed: epoch %d was fenced, and the head (%d entries, root %s) contains the last checkpoints of %d of its %d witnesses and %d of its %d mirrors.",
		r.Epoch-1, r.Head.Size, r.Head.Root, len(v.Witnesses), len(old.Witnesses.Members), len(v.Mirrors), len(old.Mirrors.Members))
	if v.HeadHoldsEverySavedUpdate() {
		if len(r.Unsaved) > 0 {
			witnessed += fmt.Sprintf(" The answers prove that nothing was saved on the %d branches that it leaves out.", len(r.Unsaved))
		}
		witnessed += " So every update saved in that epoch is in the head."
	}
	quarantine := fmt.Sprintf("Quarantine: the %d verdicts listed are exactly those that the trustees signed.", v.Quarantined)
	if !v.Listed {
		quarantine = fmt.Sprintf("Quarantine: the trustees signed verdicts with root %s.", r.QuarantineRoot)
	}
	irregular := ""
	if s := r.Ruling.VoidIrregular; s != nil {
		irregular = fmt.Sprintf(" It also voids irregular changes in entries %d to %d.", s.First, s.End-1)
	}
	if r.KeptIrregular > 0 {
		irregular += fmt.Sprintf(" They kept %d irregular changes.", r.KeptIrregular)
	}
	return []string{
		witnessed,
		fmt.Sprintf("Approved: %d trustees (%s) signed this head, state root %s, and a ruling that names %d stolen keys and voids %d changes.%s",
			len(trustees), strings.Join(trustees, ", "), r.StateRoot, len(r.Ruling.Stolen), len(r.Ruling.Void), irregular),
		quarantine,
		fmt.Sprintf("The only successor: %d witnesses and %d mirrors cosigned checkpoint %s, which appends that record to the head, by %s. No other record can open epoch %d with these witnesses.",
			len(v.Opening.Witnesses), len(v.Opening.Mirrors), v.Opening.Number, v.Opening.Time.UTC().Format(time.RFC3339), r.Epoch),
	}
}

// NotProven says in plain words what neither the certificate nor the log can prove.
func (v *Verified) NotProven() []string {
	var lines []string
	if !v.Listed {
		lines = append(lines, fmt.Sprintf("What the verdicts are, or that there are %d. They are in a file of their own: put it beside the certificate, under the same name with %q added.",
			v.Quarantined, VerdictsSuffix))
	}
	for _, e := range v.Chain.Epochs() {
		for _, h := range e.Record.Lost {
			lines = append(lines, fmt.Sprintf("What entries %d to %d held. They were witnessed, no copy had them, and epoch %d GAVE THEM UP.",
				h.First, h.End-1, e.Number))
		}
		if !e.Record.Adopted.IsZero() {
			lines = append(lines, fmt.Sprintf("That all that was quarantined before epoch %d still is. That list was lost, and the trustees ADOPTED the one with root %s.",
				e.Number, e.Record.Adopted))
		}
		for _, b := range e.Record.Abandoned {
			lines = append(lines, fmt.Sprintf("What the branch of %d entries with root %s held. Epoch %d GAVE IT UP.", b.Size, b.Root, e.Number))
		}
	}
	if !v.HeadHoldsEverySavedUpdate() {
		lines = append(lines, "That no saved update was on a branch that was given up: a quorum of witnesses, or every mirror, must exclude each.")
	}
	if !v.Vouched {
		lines = append(lines, "That the head's last entries were witnessed. "+strings.Join(v.Weight.Doubts(v.Record.Head), " "))
	}
	return append(lines,
		fmt.Sprintf("That no more than %d witnesses lied. All of the above rests on it.", v.fenced().Config.Witnesses.Liars()),
		"That the trustees signed no second record for this epoch that names other witnesses. Their ledgers refuse to.",
		"That the ruling is just, or that it names every stolen key. That is the trustees' judgment.",
		fmt.Sprintf("That epoch %d is still the current one.", v.Record.Epoch))
}
