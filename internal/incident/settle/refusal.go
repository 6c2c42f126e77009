package settle

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/head"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/node/cosigners"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/trust"
)

const (
	findCopies  = "Look for more copies (mirrors, the replicas' disks, backups, members' receipts) and run again with --source or --receipt. "
	fewerCopies = "The true entries may well be in these sources, so give nothing up yet. Run again with one copy that the intruder never reached, " +
		"or with --receipt for entries there, or without the sources that are most damaged (--skip-mirror leaves a mirror out). "
	orRule = `As a last resort, the trustees may give them up: put the "give_up" object from ` + workdir.FindingsFile + ` in their ruling, and run again with --ruling.`
)

// onOtherRecord quotes the first cosigner that refused because it holds another record, or returns "".
func onOtherRecord(heard cosigners.Heard) string {
	for _, name := range slices.Sorted(maps.Keys(heard.Silent)) {
		// The error has come over the network, as text.
		if why := heard.Silent[name].Error(); strings.Contains(why, trust.ErrOtherRecord.Error()) {
			return fmt.Sprintf("%s: %.400q", name, why)
		}
	}
	return ""
}

// refuse gives s the refusal for an error of package head. An audit can
// still say what is in the part that the sources prove, so that becomes the head.
func (q *Search) refuse(s *Standing, err error) {
	r := &findings.Refusal{Reason: err.Error()}
	if few, ok := errors.AsType[*head.TooFew](err); ok {
		r.Cause = findings.NoQuorum
		r.WayOn = fmt.Sprintf("Bring %d more online and run again; answers to a fence are kept, so they need not all be up at once. No ruling replaces a quorum.", few.Need-few.Have)
		if few.Have == 0 {
			r.WayOn = "The findings say why each was silent; check the network and the trust file. " + r.WayOn
		}
		if why := onOtherRecord(s.Heard); why != "" {
			r.WayOn = fmt.Sprintf("Cosigners that are online refuse, since they took another record for this epoch (%s). See docs/refusals.md on two records. If others are only down: %s", why, r.WayOn)
		}
	} else if conflict, ok := errors.AsType[*head.Conflict](err); ok {
		r.Cause, r.Conflict = findings.TooManyLiars, conflict
		r.WayOn = "That is more liars than the trust file tolerates, so neither history can be proven the true one, and no ruling can choose. " +
			"The findings hold both signed checkpoints as evidence against those witnesses. The members must agree on a history and found the registry anew from it."
	} else if stuck, ok := errors.AsType[*head.Stuck](err); ok {
		q.explainStuck(r, stuck, s)
	} else {
		r.Cause, r.WayOn = findings.BadCut, "Give the sources with which the cut was listed, or run again without --cut-at to see what the evidence allows now."
	}
	s.Refusal, s.Basis, s.Head = r, findings.Checkpoint, head.Fallback(q.evidence(s), s.Copies.Pool)
}

// excuseMirrors stops a mirror from holding up a ruling by serving nonsense. One that
// answered with no log counts as read, if other sources prove all that it claims.
func (q *Search) excuseMirrors(s *Standing) {
	for _, m := range q.Chain.Current().Config.Mirrors.Members {
		last, answered := s.Heard.Last[m.Name]
		if answered && slices.Contains(s.Copies.NoLog, m.URL) && s.Copies.Pool.Prove(last.Size, last.Root, stitch.Exhaustive) != nil {
			s.Copies.Unopened = slices.DeleteFunc(s.Copies.Unopened, func(u provenlog.Failure) bool {
				return u.Name == m.Name+" at "+m.URL
			})
		}
	}
}

// noteCutShort counts a mirror as unread if it answered with more than it is known to serve, and no source has that.
func (q *Search) noteCutShort(s *Standing) {
	for _, m := range q.Chain.Current().Config.Mirrors.Members {
		last := s.Heard.Last[m.Name]
		isCutShort := func(src *provenlog.Source) bool {
			return src.Name() == m.URL && src.MayBeLonger() && src.Size() < last.Size
		}
		if slices.ContainsFunc(s.Copies.Opened, isCutShort) && s.Copies.Pool.Prove(last.Size, last.Root, stitch.Exhaustive) == nil {
			reason := fmt.Sprintf("it answered with %d entries, and does not serve /log/extent", last.Size)
			s.Copies.Unopened = append(s.Copies.Unopened, provenlog.Failure{Name: m.Name + " at " + m.URL, Reason: reason})
		}
	}
}

// explainStuck asks first for what could settle the head with no loss. It lists
// the cuts last, and only once every source has been read.
func (q *Search) explainStuck(r *findings.Refusal, stuck *head.Stuck, s *Standing) {
	e := q.Chain.Current()
	r.Cause, r.Mirrors = findings.Scattered, stuck.Mirrors
	if len(stuck.Mirrors) > 0 {
		r.WayOn = fmt.Sprintf("The mirrors %s signed that they hold it, so wait for them: bring them online, or give their disks as --source, and run again. ", strings.Join(stuck.Mirrors, " and "))
	}
	var silent []string
	for _, c := range e.Config.Cosigners() {
		if _, answered := s.Heard.Last[c.Name]; !answered && !c.Stock {
			silent = append(silent, c.Name)
		}
	}
	if len(silent) > 0 {
		r.WayOn += fmt.Sprintf("Bring online those that did not answer, who may settle it: %s. ", findings.FirstFew(silent))
		if e.Escrows() { // Honest answers lie on one chain, so too few of them have come.
			r.Cause = findings.NoQuorum
		}
	}
	copies := findCopies + q.adviceOnReplicas()
	if stuck.Missing != nil {
		r.Cause = findings.MissingEntries
		if crowded, undecided := s.Copies.Pool.Undecided(stuck.Missing.Root); undecided {
			r.Cause, copies = findings.Undecided, fewerCopies
			r.Reason = fmt.Sprintf("the history of %d entries that was witnessed could not be pieced together: %s", stuck.Missing.Size, tooMany(crowded))
		}
	} else if !stuck.LacksEntries {
		copies = "The sources hold every branch, so more copies will not help, though a member's --receipt may. "
	}
	r.WayOn += copies
	if stuck.Missing != nil && *stuck.Missing == e.Record.Head {
		r.WayOn += "No cut helps without those hashes. A receipt from after the latest record has them, and so has its --certificate if it is a recovery's. Also, " + findUnopenedHead + "."
		return
	}
	q.excuseMirrors(s)
	q.noteCutShort(s)
	if unread := s.Copies.Unread(); len(unread) > 0 {
		r.WayOn += ReadFirst(unread)
		return
	}
	q.offerCuts(r, s)
}

// findUnopenedHead says where the last entries are of a record whose epoch never opened.
const findUnopenedHead = "if the latest record's epoch never opened, give as a --source the directory of its upkeep or recovery, or the one that an upkeep left beside a trustee's ledger"

// adviceOnReplicas names the replicas. In an epoch of the old kind, only they may hold a round that the fence cut short.
func (q *Search) adviceOnReplicas() string {
	if unasked := q.unaskedReplicas(); len(unasked) > 0 {
		return fmt.Sprintf("The replicas may hold what is missing, so give their disks or URLs as --source: %s. ", findings.FirstFew(unasked))
	}
	return ""
}

func tooMany(crowded ...stitch.Span) string {
	return fmt.Sprintf("the sources differ at so many of %s that not every mixture of them could be tried", findings.FirstFewSpans(crowded))
}

// CheckHoles refuses a head with holes, unless the trustees have given them all up and every source was read. drafted may be nil.
func (q *Search) CheckHoles(s *Standing, holes merkle.Holes, givenUp findings.GiveUp, drafted *trust.Record) *findings.Refusal {
	missing := provenlog.SpansOf(holes)
	needsCut := drafted == nil && !s.IsCut && len(s.EndsInHoles(q.Chain, missing)) > 0
	if needsCut || !givenUp.Covers(missing) {
		refusal := q.refuseHoles(s, holes, givenUp)
		q.withholdGiveUp(refusal, s.Copies)
		return refusal
	}
	// A ruling is no reason to give up what a source failed to send this time.
	if unread := s.Copies.UnreadIn(missing); len(unread) > 0 {
		refusal := q.refuseHoles(s, holes, givenUp)
		refusal.GiveUp, refusal.Cuts, refusal.WayOn = nil, nil, ReadFirst(unread)
		return refusal
	}
	return nil
}

// refuseHoles explains holes in a head that is otherwise proven.
func (q *Search) refuseHoles(s *Standing, holes merkle.Holes, givenUp findings.GiveUp) *findings.Refusal {
	missing := provenlog.SpansOf(holes)
	refusal := &findings.Refusal{
		Cause: findings.MissingEntries, Reason: "these were witnessed, but are in no source: " + findings.FirstFewSpans(missing),
		WayOn: findCopies + q.adviceOnReplicas() + orRule, GiveUp: &findings.GiveUp{Entries: missing},
	}
	var crowded []stitch.Span
	for _, h := range holes {
		if span, undecided := s.Copies.Pool.Undecided(h.Hash); undecided {
			crowded = append(crowded, span)
		}
	}
	if len(crowded) > 0 {
		refusal.Cause, refusal.WayOn = findings.Undecided, fewerCopies+orRule
		refusal.Reason = fmt.Sprintf("these were witnessed, but could not be pieced together: %s; %s",
			findings.FirstFewSpans(missing), tooMany(stitch.Join(crowded)...))
	}
	for _, src := range s.Copies.Opened {
		if slices.ContainsFunc(missing, func(m stitch.Span) bool { return m.First < src.Size() && src.Size() < m.End }) {
			refusal.Reason += fmt.Sprintf("; but %s ends among them, and may hold some that cannot be proven under this head", src.Name())
			if cuts := endingInHoles(q.cuts(s), s.Head.Tree, s.Copies.Pool); len(cuts) > 0 {
				refusal.Reason += fmt.Sprintf("; --cut-at %s keeps those, and loses all that follows them", CutName(cuts[len(cuts)-1].Tree))
				refusal.Cuts, refusal.WayOn = cuts, "Giving these entries up loses that copy's too, so have the trustees weigh that against the cut. "+refusal.WayOn
			}
			break
		}
	}
	if hole, isImport := q.holeInImport(s.Head.Tree, missing); isImport {
		refusal.GiveUp = nil
		refusal.WayOn = fmt.Sprintf("Give nothing up: %s are part of the import, and without them the rest of the import is quarantined too, with every change that needs it. "+
			"Give the seed that `cadastre init` wrote as a --source. If it is gone, the release that founded the registry writes it again in a new --dir, "+
			"from the same roster and --import, with the founding file as --signed. Only if those are lost too, name the missing entries under \"give_up\" in the ruling.", hole)
	}
	if len(givenUp.Entries) > 0 {
		refusal.WayOn += " The ruling that was given does not name them all."
	}
	if ends := s.EndsInHoles(q.Chain, missing); len(ends) > 0 && !s.IsCut {
		refusal.GiveUp = nil
		refusal.WayOn = fmt.Sprintf("Give nothing up yet: these end among the missing entries, and may hold saved ones that cannot be proven under this head: %s. %s%sAlso, %s. ",
			findings.FirstFew(ends), findCopies, q.adviceOnReplicas(), findUnopenedHead)
		q.offerCuts(refusal, s)
		refusal.WayOn += fmt.Sprintf(" To keep this head and give up its missing entries, cut at %s.", CutName(s.Tree()))
	}
	return refusal
}

// holeInImport returns a missing span that is next to a chunk of the import. Each chunk is valid only after the one before.
func (q *Search) holeInImport(tree *stitch.Tree, missing []stitch.Span) (_ stitch.Span, found bool) {
	reader := tree.NewReader()
	isImport := func(index uint64) bool {
		return index < tree.Size() && entry.TypeOf(reader.Entry(index)) == entry.TypeImport
	}
	// The import comes first in the log. If it has a hole, that is the first one.
	if len(missing) == 0 || q.Chain.Epoch(1).Record.Import.IsZero() {
		return stitch.Span{}, false
	}
	hole := missing[0]
	return hole, hole.First == 0 || isImport(hole.First-1) || isImport(hole.End)
}

// withholdGiveUp takes the offer of a ruling or a cut out of a refusal while a source is unread.
func (q *Search) withholdGiveUp(r *findings.Refusal, c *provenlog.Copies) {
	if unread := c.Unread(); len(unread) > 0 && (r.GiveUp != nil || r.Cuts != nil || r.Cause == findings.MissingEntries) {
		r.GiveUp, r.Cuts, r.WayOn = nil, nil, q.adviceOnReplicas()+ReadFirst(unread)
	}
}

// ReadFirst is the way on from a refusal while some sources are unread.
func ReadFirst(unread []provenlog.Failure) string {
	var all []string
	for _, u := range unread {
		all = append(all, fmt.Sprintf("%s (%s)", u.Name, u.Reason))
	}
	return fmt.Sprintf("Give nothing up yet, since these sources were not read and may hold it: %s. "+
		"Run again once they can be read. If one is gone for good, leave out its --source, or name the mirror with --skip-mirror.", findings.FirstFew(all))
}
