package findings

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"meridian.example/cadastre/internal/incident/dating"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/trust"
)

// Describe says in a line how far the source can be believed.
func (s Source) Describe() string {
	var text string
	switch {
	case s.Error != "":
		return fmt.Sprintf("%s: unusable: %s", s.Name, s.Error)
	case s.Agreed == s.Size && s.Unchecked:
		text = fmt.Sprintf("its stored hashes match to its end, at %d entries; not all entries were read, as --scan would", s.Size)
	case s.Agreed == s.Size:
		text = fmt.Sprintf("its history is true to its end, at %d entries", s.Size)
	case s.Foreign:
		text = fmt.Sprintf("it is a copy of another registry, with %d entries: check which disk or URL this is", s.Size)
	case s.Rewritten && !s.Exact:
		text = fmt.Sprintf("DEPARTS at or after entry %d of its %d, where damage hides the very entry", s.Agreed, s.Size)
	case s.Rewritten:
		text = fmt.Sprintf("DEPARTS at entry %d of its %d", s.Agreed, s.Size)
	case s.Exact:
		text = fmt.Sprintf("true to the head, then %d later entries", s.Size-s.Agreed)
	default:
		text = fmt.Sprintf("true for its first %d entries; the other %d are unproven", s.Agreed, s.Size-s.Agreed)
	}
	if when := describePeriod(s.When); when != "" && s.Rewritten {
		text += ", logged " + when
	}
	text += fmt.Sprintf(" (%d probes)", s.Probes)
	if s.Unchecked && s.Agreed < s.Size {
		text += "; going by its stored hashes, since only --scan reads every entry"
	}
	if s.Unread != "" {
		text += "; UNREAD in part: " + s.Unread
	}
	if len(s.Damaged) > 0 {
		text += fmt.Sprintf("; damaged in %d places", len(s.Damaged))
	}
	if s.BadDocuments > 0 {
		text += fmt.Sprintf("; %d documents lost or altered", s.BadDocuments)
	}
	return s.Name + ": " + text
}

func describePeriod(p dating.Period) string {
	var parts []string
	if !p.After.IsZero() {
		parts = append(parts, "after "+p.After.Format(time.RFC3339))
	}
	if !p.Before.IsZero() {
		parts = append(parts, "by "+p.Before.Format(time.RFC3339))
	}
	return strings.Join(parts, " and ")
}

// Describe says in a line what the entry is and why it was skipped.
func (c *Change) Describe() string {
	says := c.Says
	if says == "" {
		says = "not a change"
	}
	if c.Class == 0 {
		return fmt.Sprintf("entry %d: %s", c.Index, says)
	}
	if c.Forged != rules.None {
		return fmt.Sprintf("entry %d, %s, and a proven forgery: %s: %s", c.Index, c.Class, says, c.Forged.Meaning())
	}
	return fmt.Sprintf("entry %d, %s: %s: %s", c.Index, c.Class, says, c.Fault.Meaning())
}

var bases = map[Basis]string{
	Fenced:     "by the witnesses' answers to the fence",
	Ruled:      "by the trustees' cut, which gives up other branches",
	Live:       "by the witnesses' word just now",
	Checkpoint: "the most that the sources prove; the witnesses did not settle it",
}

// WriteText writes the findings for a person, briefly.
func (f *Findings) WriteText(w io.Writer) {
	fmt.Fprintf(w, "Head:        %d entries, root %s (%s)\n", f.Head.Size, f.Head.Root, bases[f.Basis])
	fmt.Fprintf(w, "Witnesses:   %d within the head, quorum %d; %d other checkpoints reported; %d cosigners silent\n",
		len(f.Witnesses.Within), f.Witnesses.Quorum, len(f.Witnesses.Outside), len(f.Witnesses.Silent))
	if f.AtRisk != nil {
		fmt.Fprintf(w, "CUT:         %s\n", DescribeRisk(*f.AtRisk))
	}
	if f.Unproven > 0 {
		fmt.Fprintf(w, "Tail:        the last %d entries are kept, but UNPROVEN: so few witnesses report them that all of those may be lying\n", f.Unproven)
	} else if f.InDoubt > 0 {
		fmt.Fprintf(w, "Tail:        the last %d entries are kept, since they may have been saved, but no quorum of witnesses is shown to have cosigned them\n", f.InDoubt)
	} else if f.Saved < f.Head.Size {
		fmt.Fprintf(w, "Tail:        the last %d entries are witnessed and kept, but no source shows that they were saved\n", f.Head.Size-f.Saved)
	}
	for _, s := range f.Sources {
		fmt.Fprintf(w, "Source       %s\n", s.Describe())
	}
	if f.Base != nil {
		fmt.Fprintf(w, "Base:        %s\n", f.DescribeBase())
	}
	if !f.ResumedRead.IsZero() && f.Base == nil {
		fmt.Fprintf(w, "Prepared:    the first %d entries were read from the sources from %s on, and not again; --scan reads them again\n", f.Resumed, f.ResumedRead.Format(time.RFC3339))
	}
	if f.Trial {
		fmt.Fprintln(w, "Trial:       the ruling has changed, so older entries and documents are taken as last audited; the same audit again checks them")
	}
	for _, s := range f.Missing {
		fmt.Fprintf(w, "MISSING:     %s\n", s)
	}
	for _, d := range f.Dates {
		fmt.Fprintf(w, "Ruling:      %s since %s is from entry %d", d.Key, d.Since.Format(time.RFC3339), d.From)
		if d.Until > d.From {
			fmt.Fprintf(w, " (entries %d to %d may be older than that time)", d.From, d.Until-1)
		}
		fmt.Fprintln(w)
	}
	f.writeRecoveries(w)
	if f.Replayed {
		f.writeVerdicts(w)
	}
}

// writeRecoveries keeps an outsider from taking an old incident's verdicts for news.
func (f *Findings) writeRecoveries(w io.Writer) {
	chain := f.Chain()
	if chain == nil {
		return
	}
	for _, r := range chain.UpTo(f.Audited).Records(1) {
		if r.Kind != trust.Recovery {
			continue
		}
		fmt.Fprintf(w, "Recovered:   after %d entries, opening epoch %d, for the reason %.200q; its ruling names %d stolen keys and voids %d changes\n",
			r.Head.Size, r.Epoch, r.Fence.Reason, len(r.Ruling.Stolen), len(r.Ruling.Void))
		fmt.Fprintf(w, "             what it set aside is counted below; for its proof, run cadastre certificate get --epoch %d\n", r.Epoch)
	}
}

func (f *Findings) writeVerdicts(w io.Writer) {
	fmt.Fprintf(w, "Replayed:    %d changes; %d quarantined", f.Changes, f.Quarantined)
	for _, class := range slices.Sorted(maps.Keys(f.Classes)) {
		fmt.Fprintf(w, "; %d %s", f.Classes[class], class)
	}
	fmt.Fprintln(w)
	fmt.Fprintf(w, "Quarantine:  root %s\n", f.QuarantineRoot)
	if f.Unlisted > 0 {
		fmt.Fprintf(w, "Flood:       only %d verdicts, some of every kind, are listed and counted below; cadastre explain knows the other %d too\n",
			len(f.Quarantine), f.Unlisted)
	}
	if f.WrongSeal {
		fmt.Fprintln(w, "State:       the replicas have sealed a state that is NOT the legitimate one")
	}
	if f.Unsealed {
		fmt.Fprintf(w, "UNSEALED:    %s\n", unsealedReason(f.Head.Size))
	}
	f.writeSeals(w)
	for _, theft := range f.Ruling.Stolen {
		signed := 0
		for _, c := range f.Quarantine {
			if slices.Contains(c.Signers, theft.Key) {
				signed++
			}
		}
		fmt.Fprintf(w, "Ruling:      %s, stolen from entry %d, signed %d of those\n", theft.Key, theft.From, signed)
	}
	f.Bases.write(w)
	f.writeStolen(w)
	f.WriteIrregular(w)
	const shown = 5
	roots, dependents := f.RootCauses()
	for _, c := range roots[:min(len(roots), shown)] {
		fmt.Fprintf(w, "Root cause:  %s (%d dependents)\n", c.Describe(), dependents[c.Index])
	}
	if len(roots) > shown {
		fmt.Fprintf(w, "             and %d more\n", len(roots)-shown)
	}
	f.writeRouting(w)
	f.WriteCustody(w)
	fmt.Fprintf(w, "Documents:   %d checked, %d restored, %d missing, %d erased\n",
		f.Documents.Checked, f.DocumentsRestored, f.DocumentsMissing, len(f.Documents.Erased))
	if n := len(f.Documents.ErasedLater); n > 0 {
		fmt.Fprintf(w, "             %d more were erased after the head\n", n)
	}
	if f.DocumentsPending {
		fmt.Fprintln(w, "             not final: the rest are checked once writes have resumed")
	}
	if f.DocumentsUnread > 0 {
		fmt.Fprintf(w, "             %d not readable, which may well be there\n", f.DocumentsUnread)
	}
	for _, name := range slices.Sorted(maps.Keys(f.Documents.Unread)) {
		fmt.Fprintf(w, "             those of %s could not be read (a URL needs a --document-key that its node accepts): %s\n",
			name, f.Documents.Unread[name])
	}
	if f.OutdatedRules != "" {
		fmt.Fprintf(w, "Rules:       %s\n", f.OutdatedRules)
	}
	fmt.Fprintf(w, "To review:   %d changes stand on the registrar's word\n", f.OnRegistrarsWord())
	f.writeLackingKeys(w)
	if f.UnlistedReview > 0 {
		fmt.Fprintf(w, "             the findings leave out %d of them; the file %s has them all\n", f.UnlistedReview, workdir.ReviewFile)
	}
}

// FirstFew lists the first few of many things.
func FirstFew(all []string) string {
	const shown = 8
	if len(all) <= shown {
		return strings.Join(all, ", ")
	}
	return fmt.Sprintf("%s and %d more", strings.Join(all[:shown], ", "), len(all)-shown)
}

// FirstFewSpans is FirstFew for spans.
func FirstFewSpans(spans []stitch.Span) string {
	var all []string
	for _, s := range spans {
		all = append(all, s.String())
	}
	return FirstFew(all)
}

// DescribeRisk says what a cut may lose.
func DescribeRisk(risk stitch.Span) string {
	if risk.Len() == 0 {
		return fmt.Sprintf("whatever lies outside it is given up, though the witnesses' answers show nothing saved from entry %d on", risk.First)
	}
	return fmt.Sprintf("%s may have been saved, and may be lost", risk)
}

// DescribeBase says on whose word the entries before the Base were taken, and what that leaves out. There must be one.
func (s *Summary) DescribeBase() string {
	return fmt.Sprintf("The state and the verdicts of the first %d entries are taken on the word of %s, who vouched for them in epoch %d. "+
		"Not examined before entry %[1]d: signatures, seals, dates, lapsed transfers, changes that swell answers, and which of the registrar's actions to review. "+
		"`cadastre trustee check --from-start` takes nothing on others' word.", s.Base.Size, strings.Join(s.Base.Signers, ", "), s.Base.Epoch)
}
