package trustee

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/audit"
	"meridian.example/cadastre/internal/incident/board"
	"meridian.example/cadastre/internal/incident/ceremony"
	"meridian.example/cadastre/internal/incident/explain"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/recheck"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/trust"
)

// mostShown bounds each list that a trustee is shown.
const mostShown = 5

// impactOf is what a record undoes. Its own audit does not miss the entries that it gives up.
func impactOf(d *recheck.Decision, record *trust.Record) *explain.Impact {
	impact := explain.NewCase(d.Audit.Findings).Impact()
	impact.GivesUp = impact.GivesUp || record.GivesUp()
	bindings := ceremony.Bindings(ceremony.Enclosed(record)...)
	impact.Rekey(func(t *explain.Touched) bool {
		return slices.ContainsFunc(bindings, func(b entry.Binding) bool { return b.Holder == t.ID && !b.Replaces() })
	})
	return impact
}

// impactBefore is what a recovery would undo, before there is a record. The proposal may be nil.
func impactBefore(f *findings.Findings, p *board.Proposal) *explain.Impact {
	impact := explain.NewCase(f).Impact()
	if p != nil {
		impact.GivesUp = impact.GivesUp || p.CutAt != nil
		impact.Rekey(func(t *explain.Touched) bool {
			return slices.ContainsFunc(p.Members, func(m ceremony.MemberKey) bool { return m.IsFor(t.ID, t.Handle) })
		})
	}
	return impact
}

// writeAccount tells a trustee what a record does, and whether it is right.
func writeAccount(w io.Writer, d *recheck.Decision, record *trust.Record, effect *explain.Impact) {
	f := d.Audit.Findings
	writeRecomputed(w, d)
	writeEffect(w, f, record.Ruling, effect)
	writeCaveats(w, d, record)
}

func writeRecomputed(w io.Writer, d *recheck.Decision) {
	f := d.Audit.Findings
	switch {
	case len(d.FalseRoots) == 0 && f.Base != nil:
		fmt.Fprintf(w, "RECOMPUTED on this machine from entry %d on: with the base there, the log's %s give the record's state root and quarantine root.\n",
			f.Base.Size, explain.Plural(int(f.Changes), "change"))
	case len(d.FalseRoots) == 0:
		fmt.Fprintf(w, "RECOMPUTED on this machine: the log's %s give the record's state root and quarantine root.\n",
			explain.Plural(int(f.Changes), "change"))
	default:
		fmt.Fprintln(w, "WRONG: the record's roots do not follow from the log. A true record with its ruling would do this:")
	}
}

// writeCaveats is what only the record can show.
func writeCaveats(w io.Writer, d *recheck.Decision, record *trust.Record) {
	f := d.Audit.Findings
	writeUnruled(w, f, record)
	writeFaults(w, d.Audit, record, d.Faults)
	if f.Resumed > f.BaseSize() {
		which := fmt.Sprintf("first %d entries", f.Resumed)
		if f.Base != nil {
			which = fmt.Sprintf("entries from %d up to %d", f.Base.Size, f.Resumed)
		}
		fmt.Fprintf(w, "The %s were read from %s on, and not again. They are taken from --dir, which must be your own.\n",
			which, f.ResumedRead.Format(time.RFC3339))
	}
}

// describeEffect says what a recovery would do, before there is a record. The findings must have their account.
func describeEffect(f *findings.Findings) string { return describeImpact(f, impactBefore(f, nil)) }

func describeImpact(f *findings.Findings, impact *explain.Impact) string {
	var text strings.Builder
	writeEffect(&text, f, f.Ruling, impact)
	// A record would settle these. Until then they may make it another than the one that is described.
	f.WriteIrregular(&text)
	if f.Refusal.IsOfRuling() {
		fmt.Fprintf(&text, "WARNING: `cadastre recover` would refuse this draft as it is: %s. Have that settled before you sign the fence.\n", f.Refusal.Reason)
	}
	return strings.TrimSuffix(text.String(), "\n")
}

// writeEffect is what a trustee reads both before the fence and with the record.
func writeEffect(w io.Writer, f *findings.Findings, ruling rules.Ruling, effect *explain.Impact) {
	if f.Base != nil {
		fmt.Fprintln(w, f.DescribeBase())
	}
	effect.WriteText(w, mostShown)
	writeRuling(w, f, ruling)
	writeLeftStanding(w, f, ruling)
}

// writeRuling names every stolen key, and the index of every voided change.
func writeRuling(w io.Writer, f *findings.Findings, ruling rules.Ruling) {
	c := explain.NewCase(f)
	if len(ruling.Stolen) > 0 {
		fmt.Fprintf(w, "It rules %s stolen:\n", explain.Plural(len(ruling.Stolen), "key"))
	}
	for _, theft := range ruling.Stolen {
		when := cmp.Or(explain.During(f.Calendar.When(theft.From)), "at no known time")
		fmt.Fprintf(w, "  %.16s, %s, from entry %d, logged %s", theft.Key.String(), c.Role(theft.Key), theft.From, when)
		if len(theft.Except) > 0 {
			fmt.Fprintf(w, "; it still counts in entries %v", theft.Except)
		}
		fmt.Fprintln(w)
	}
	var described []*findings.Change
	var others []uint64
	for _, void := range ruling.Void {
		if change := f.Skipped(void.Index); change != nil && len(described) < mostShown {
			described = append(described, change)
		} else {
			others = append(others, void.Index)
		}
	}
	if len(ruling.Void) > 0 {
		fmt.Fprintf(w, "It voids %s by name:\n", explain.Plural(len(ruling.Void), "change"))
		briefPrinter(w, f).Brief(described)
	}
	if len(others) > 0 {
		fmt.Fprintf(w, "  and entries %v\n", others)
	}
}

func briefPrinter(w io.Writer, f *findings.Findings) explain.Printer {
	return explain.Printer{Case: explain.NewCase(f), W: w, Most: mostShown, Rest: "the report that --dir gives has more"}
}

// writeLeftStanding warns of what a right record may still leave to a thief.
func writeLeftStanding(w io.Writer, f *findings.Findings, ruling rules.Ruling) {
	f.WriteRevived(w)
	f.WriteCustody(w)
	if f.StolenApprovals > 0 {
		fmt.Fprintf(w, "It lets %s stand that a stolen key approved:\n", explain.Plural(f.StolenApprovals, "change"))
		briefPrinter(w, f).Brief(explain.NewCase(f).LeftStanding())
	}
	named := slices.Clone(ruling.Stolen)
	for c := range f.Every(func(c *findings.Change) bool { return !f.Told(c) && c.IsForgery() }) {
		for _, key := range c.Signers {
			owner, known := f.Owners[key]
			if known && owner == entry.Pool && !slices.ContainsFunc(named, func(t rules.Theft) bool { return t.Key == key }) {
				named = append(named, rules.Theft{Key: key})
				fmt.Fprintf(w, "WARNING: the registrar's key %.16s signed the forgery at entry %d, and this recovery does not rule it stolen. "+
					"The key is replaced, but all that it signed validly stands. If the registrar's staff have reviewed that and own it all, no ruling is needed: ask them.\n", key.String(), c.Index)
			}
		}
	}
}

// writeUnruled warns of what a record keeps with no word of the trustees.
func writeUnruled(w io.Writer, f *findings.Findings, record *trust.Record) {
	if uint64(f.Irregulars.Kept) > record.KeptIrregular {
		fmt.Fprintf(w, "WARNING: it lets %s stand, and admits to %d.\n", explain.Plural(f.Irregulars.Kept, "irregular change"), record.KeptIrregular)
	}
	if unseen := record.KeptIrregular - min(record.KeptIrregular, uint64(f.Irregulars.Kept)); unseen > 0 && f.Base != nil {
		fmt.Fprintf(w, "It admits to keeping %s that this check did not find. Lapsed sales and changes that swell answers are not looked for before entry %d, unless you give --from-start.\n",
			explain.Plural(int(unseen), "irregular change"), f.Base.Size)
	}
	if len(record.Ruling.Stolen)+len(record.Ruling.Void) == 0 && f.OnRegistrarsWord() > 0 {
		where := "the report lists them for review"
		if f.ReviewableBeforeBase > 0 {
			where = fmt.Sprintf("%d lie before the base, so only the operator's report lists those, or a check with --from-start", f.ReviewableBeforeBase)
		}
		fmt.Fprintf(w, "WARNING: the record has no ruling on any key or change. It keeps %s on the registrar's word alone: %s.\n",
			explain.Plural(int(f.OnRegistrarsWord()), "action"), where)
	}
}

func writeFaults(w io.Writer, result *audit.Result, record *trust.Record, faults recheck.Faults) {
	for _, warning := range faults.Warnings {
		fmt.Fprintf(w, "WARNING: %s.\n", warning)
	}
	for _, reason := range faults.Wrong {
		fmt.Fprintf(w, "WRONG: %s.\n", reason)
	}
	if len(faults.Wrong) > 0 {
		return
	}
	fmt.Fprint(w, ceremony.DescribeDoubts(faults.Weight, record.Head))
	const mostInDoubt = 30
	reader, end := result.Head.Tree.NewReader(), min(record.Head.Size, faults.Weight.Witnessed+mostInDoubt)
	for index := faults.Weight.Witnessed; index < end; index++ {
		if change, err := entry.ParseChange(reader.Entry(index)); err == nil {
			fmt.Fprintf(w, "  entry %d: change %s\n", index, change.ID())
		}
	}
	if end < record.Head.Size {
		fmt.Fprintf(w, "  and %d more entries: `cadastre explain INDEX` describes each\n", record.Head.Size-end)
	}
}
