package audit

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/audit/head"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/trust"
)

// Cause is why a recovery cannot go on.
type Cause string

// The causes.
const (
	NoQuorum       Cause = "no-quorum"
	EpochOpen      Cause = "epoch-open"
	MissingEntries Cause = "missing-entries"
	Undecided      Cause = "undecided-copies"
	Scattered      Cause = "scattered-witnesses"
	TooManyLiars   Cause = "conflicting-histories"
	RivalOpening   Cause = "rival-opening"
)

// A Refusal says why the evidence supports no recovery, and what would.
type Refusal struct {
	Cause  Cause  `json:"cause"`
	Reason string `json:"reason"`
	WayOn  string `json:"way_on"`
	// GiveUp is what a ruling would have to name.
	GiveUp *GiveUp `json:"give_up,omitempty"`
	// Choices are all the heads that a ruling may keep, if something is in doubt.
	// The first is GiveUp's. There is no GiveUp if the first may lose what was saved, and another would not.
	Choices []Choice `json:"choices,omitempty"`
	// Conflict is the evidence against the witnesses that signed two histories.
	Conflict *head.Conflict `json:"conflict,omitempty"`

	// verdictsUnread says that a source which failed this time may have the verdicts that are missing.
	verdictsUnread bool
}

// A Choice is a head, and what a ruling names in order to keep it.
type Choice struct {
	Head checkpoint.Tree `json:"head"`
	// Doubt is nil for the head that a quorum of witnesses vouches for.
	Doubt  *head.Doubt `json:"doubt,omitempty"`
	GiveUp GiveUp      `json:"give_up"`
}

func (r *Refusal) Error() string { return fmt.Sprintf("refused: %s. %s", r.Reason, r.WayOn) }

// ExitCode tells a refusal from a failure.
func (*Refusal) ExitCode() int { return 2 }

const (
	findCopies  = "Look for more copies (mirrors, the replicas' disks, backups, members' receipts) and run again with --source or --receipt. "
	fewerCopies = "The true entries may well be in these sources, so give nothing up yet. Run again with one copy that the intruder never reached, " +
		"or with --receipt for entries there, or without the sources that are most damaged (--skip-mirror leaves a mirror out). "
	orRule = `As a last resort, the trustees may give them up: put the "give_up" object from ` + FindingsFile + ` in their ruling, and run again with --ruling.`
)

// onOtherRecord quotes the first cosigner that refused because it holds another record, or returns "".
func onOtherRecord(heard Heard) string {
	for _, name := range slices.Sorted(maps.Keys(heard.Silent)) {
		// The error has come over the network, as text.
		if why := heard.Silent[name].Error(); strings.Contains(why, trust.ErrOtherRecord.Error()) {
			return fmt.Sprintf("%s: %.400q", name, why)
		}
	}
	return ""
}

// refuse explains an error of head.Find.
func (a *Auditor) refuse(err error, s *Standing) *Refusal {
	r := &Refusal{Reason: err.Error()}
	if few, ok := errors.AsType[*head.TooFew](err); ok {
		r.Cause = NoQuorum
		r.WayOn = fmt.Sprintf("Bring %d more online and run again; answers to a fence are kept, so they need not all be up at once. No ruling replaces a quorum.", few.Need-few.Have)
		if few.Have == 0 {
			r.WayOn = "The findings say why each was silent; check the network and the trust file. " + r.WayOn
		}
		if why := onOtherRecord(s.heard); why != "" {
			r.WayOn = fmt.Sprintf("Cosigners that are online refuse, since they took another record for this epoch (%s). See docs/recovery.md on two records. If others are only down: %s", why, r.WayOn)
		}
	}
	if conflict, ok := errors.AsType[*head.Conflict](err); ok {
		r.Cause, r.Conflict = TooManyLiars, conflict
		r.WayOn = "That is more liars than the trust file tolerates, so neither history can be proven the true one, and no ruling can choose. " +
			"The findings hold both signed checkpoints as evidence against those witnesses. The members must agree on a history and found the registry anew from it."
	}
	if stuck, ok := errors.AsType[*head.Stuck](err); ok {
		a.explainStuck(r, stuck, s)
		a.excuseMirrors(s)
		a.noteCutShort(s)
		withholdGiveUp(r, s.Copies)
	}
	return r
}

// excuseMirrors stops a mirror from holding up a ruling by serving nonsense. One that
// answered with no log counts as read, if other sources prove all that it claims.
func (a *Auditor) excuseMirrors(s *Standing) {
	for _, m := range a.Chain.Current().Config.Mirrors.Members {
		last, answered := s.heard.Last[m.Name]
		if answered && slices.Contains(s.Copies.NoLog, m.URL) && s.Copies.Pool.Prove(last.Size, last.Root, stitch.Exhaustive) != nil {
			s.Copies.Unopened = slices.DeleteFunc(s.Copies.Unopened, func(u provenlog.Failure) bool {
				return u.Name == m.Name+" at "+m.URL
			})
		}
	}
}

// noteCutShort counts a mirror as unread if it answered with more than it is known to serve, and no source has that.
func (a *Auditor) noteCutShort(s *Standing) {
	for _, m := range a.Chain.Current().Config.Mirrors.Members {
		last := s.heard.Last[m.Name]
		isCutShort := func(src *provenlog.Source) bool {
			return src.Name() == m.URL && src.MayBeLonger() && src.Size() < last.Size
		}
		if slices.ContainsFunc(s.Copies.Opened, isCutShort) && s.Copies.Pool.Prove(last.Size, last.Root, stitch.Exhaustive) == nil {
			reason := fmt.Sprintf("it answered with %d entries, and does not serve /log/extent", last.Size)
			s.Copies.Unopened = append(s.Copies.Unopened, provenlog.Failure{Name: m.Name + " at " + m.URL, Reason: reason})
		}
	}
}

func (a *Auditor) explainStuck(r *Refusal, stuck *head.Stuck, s *Standing) {
	r.Cause, r.WayOn = Scattered, findCopies+s.adviceOnReplicas()
	epoch := a.Chain.Current()
	wanted := stuck.Missing
	if len(stuck.Options) == 0 {
		wanted = &epoch.Record.Head
	}
	if wanted != nil {
		r.Cause = MissingEntries
		if crowded, undecided := s.Copies.Pool.Undecided(wanted.Root); undecided {
			r.Cause, r.WayOn = Undecided, fewerCopies
			r.Reason = fmt.Sprintf("the history of %d entries that was witnessed could not be pieced together: %s", wanted.Size, tooMany(crowded))
		}
	}
	if len(stuck.Options) == 0 {
		if epoch.Record.Kind == trust.Upkeep {
			r.WayOn += "The upkeep's directory may have its last entries, and so may a directory beside the ledger of each trustee who signed it. "
		}
		r.WayOn += "No ruling helps without those hashes."
		return
	}
	given := a.Draft.GiveUp
	choices := choicesOf(stuck, s.atRisk, given.InDoubt)
	var branches []string
	for _, b := range stuck.Branches {
		branches = append(branches, describeBranch(b))
	}
	r.Reason += fmt.Sprintf("; a ruling would keep %d entries, and give up: %s", stuck.Options[0].Tree.Size(), firstFew(branches))
	if n := len(stuck.Turncoats); n > 0 {
		r.Reason += fmt.Sprintf("; %d witnesses (the trust file tolerates %d) cosigned one branch and answered with another: %s",
			n, epoch.Config.Witnesses.Liars(), firstFew(stuck.Turncoats))
	}
	if r.Cause == Scattered && !slices.ContainsFunc(stuck.Branches, func(b head.Branch) bool { return !b.Held }) {
		r.WayOn = "The sources hold every branch, so more copies will not help. "
	}
	var silent []string
	for _, w := range epoch.Config.Witnesses.Members {
		if _, answered := s.heard.Last[w.Name]; !answered {
			silent = append(silent, w.Name)
		}
	}
	if r.Cause == Scattered && stuck.Most < stuck.Quorum && stuck.Most+len(silent) >= stuck.Quorum {
		r.WayOn = fmt.Sprintf("Bring online the witnesses that did not answer, who may settle it: %s. ", firstFew(silent)) + r.WayOn
	}
	if lost := s.atRisk.lostBy(stuck.Options[0].Tree, given.InDoubt, given.Branches); len(lost) > 0 {
		r.WayOn += fmt.Sprintf(`No ruling is offered, since that one would give up %s. As a last resort, the trustees put the "give_up" of one of the "choices" `+
			`from %s in their ruling, and run again with --ruling.`, describeAtRisk(lost), FindingsFile)
	} else {
		r.GiveUp = &choices[0].GiveUp
		r.WayOn += orRule
	}
	switch {
	case given.KeepAtLeast > choices[0].Head.Size:
		r.WayOn += fmt.Sprintf(" The ruling that was given keeps at least %d entries: bring back the witnesses and sources that it was drafted with.", given.KeepAtLeast)
	case len(given.Branches) > 0:
		r.WayOn += " The ruling that was given does not name enough of them, names the history that would be kept, or was drafted for another."
	}
	if len(choices) > 1 || choices[0].Doubt != nil || r.GiveUp == nil {
		r.Choices = choices
		r.WayOn += describeChoices(choices)
	}
	if longer := s.atRisk.longer; longer != nil {
		r.WayOn += fmt.Sprintf(" The history of %d entries has a hole, in which a copy of %d entries ends. To keep it loses that hole, and to keep the shorter copy loses all that follows.",
			longer.Tree.Size(), slices.Max(s.atRisk.shorter))
	}
}

// choicesOf carries on the losses that a ruling has agreed to already, since the options rest on them.
func choicesOf(stuck *head.Stuck, risk atRisk, agreed []uint64) []Choice {
	var choices []Choice
	for _, o := range stuck.Options {
		inDoubt := slices.Concat(agreed, risk.lostBy(o.Tree, agreed, nil))
		giveUp := GiveUp{Branches: o.GiveUp, KeepAtLeast: o.Tree.Size(), InDoubt: inDoubt}
		if o.Doubt != nil {
			giveUp.KeepRoot = o.Tree.Root()
		}
		choices = append(choices, Choice{treeOfOption(o), o.Doubt, giveUp})
	}
	if o := risk.longer; o != nil { // the next run says what else it takes
		choices = append(choices, Choice{treeOfOption(o), o.Doubt, GiveUp{InDoubt: slices.Concat(agreed, risk.shorter)}})
	}
	return choices
}

func describeChoices(choices []Choice) string {
	var all []string
	for _, c := range choices {
		support := "a quorum vouches for it"
		if c.Doubt != nil {
			support = fmt.Sprintf("in doubt, with %d witnesses and %d mirrors for it", c.Doubt.Witnesses, c.Doubt.Mirrors)
		}
		all = append(all, fmt.Sprintf("%d entries with root %s (%s)", c.Head.Size, c.Head.Root, support))
	}
	return fmt.Sprintf(` Some entries may or may not have been saved, which a member's --receipt can settle. Otherwise the trustees choose: `+
		`"choices" has a "give_up" for each of these heads, and the first is the one above: %s.`, firstFew(all))
}

func describeBranch(b head.Branch) string {
	facts := fmt.Sprintf("%d answers", len(b.ReportedBy))
	if b.Cosigned {
		facts += ", cosigned by a quorum"
	}
	if b.Held {
		facts += ", in the sources"
	}
	return fmt.Sprintf("size %d with root %s (%s)", b.Size, b.Root, facts)
}

func tooMany(crowded ...stitch.Span) string {
	return fmt.Sprintf("the sources differ at so many of %s that not every mixture of them could be tried", firstFewSpans(crowded))
}

// refuseHoles explains holes in a head that is otherwise proven.
func (a *Auditor) refuseHoles(r *Result) *Refusal {
	missing := r.Findings.Missing
	refusal := &Refusal{
		Cause: MissingEntries, Reason: "these were witnessed, but are in no source: " + firstFewSpans(missing),
		WayOn: findCopies + r.adviceOnReplicas() + orRule, GiveUp: new(a.Draft.GiveUp),
	}
	refusal.GiveUp.Entries = missing
	var crowded []stitch.Span
	for _, h := range r.Holes {
		if s, undecided := r.Copies.Pool.Undecided(h.Hash); undecided {
			crowded = append(crowded, s)
		}
	}
	if len(crowded) > 0 {
		refusal.Cause, refusal.WayOn = Undecided, fewerCopies+orRule
		refusal.Reason = fmt.Sprintf("these were witnessed, but could not be pieced together: %s; %s",
			firstFewSpans(missing), tooMany(stitch.Join(crowded)...))
	}
	if len(a.Draft.GiveUp.Entries) > 0 {
		refusal.WayOn += " The ruling that was given does not name them all."
	}
	if hidden := r.hiddenUnderRecord(a.Chain, missing); len(hidden) > 0 {
		refusal.GiveUp = nil
		refusal.WayOn = fmt.Sprintf(`Give nothing up yet: the sources hold a history of %d entries that may have been saved, and lack the hashes that join it to the latest record. `+
			`For those, %s. Only if all are gone, the trustees may put "missing" from %s in their ruling, as the "entries" of "give_up", and in their checks %s.`,
			slices.Max(hidden), findUnopenedHead, FindingsFile, howToAgree(hidden))
	}
	return refusal
}

func firstFewSpans(spans []stitch.Span) string {
	var all []string
	for _, s := range spans {
		all = append(all, s.String())
	}
	return firstFew(all)
}

// firstFew lists the first few of many things.
func firstFew(all []string) string {
	const shown = 8
	if len(all) <= shown {
		return strings.Join(all, ", ")
	}
	return fmt.Sprintf("%s and %d more", strings.Join(all[:shown], ", "), len(all)-shown)
}
