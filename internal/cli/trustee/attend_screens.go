package trustee

import (
	"cmp"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"time"

	"meridian.example/cadastre/internal/cli/output"
	"meridian.example/cadastre/internal/incident/attendance"
	"meridian.example/cadastre/internal/incident/board"
	"meridian.example/cadastre/internal/incident/ceremony"
	"meridian.example/cadastre/internal/incident/explain"
	"meridian.example/cadastre/internal/incident/recheck"
	"meridian.example/cadastre/internal/incident/report"
	"meridian.example/cadastre/internal/incident/settle"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/trust"
)

// Nobody compares a key's 64 digits: the words cover them. Its start lets a person find their own.
var longHex = regexp.MustCompile(`\b([0-9a-f]{12})[0-9a-f]{52}\b`)

func shortenHex(text string) string { return longHex.ReplaceAllString(text, "$1...") }

func writeWords(w io.Writer, o *attendance.Offer) {
	if o.Proposal == nil { // Its commander may have a release that prints no words.
		fmt.Fprintf(w, "\nDigest: %s", o.ID)
	}
	fmt.Fprintf(w, "\nWords:  %s\nSay yes only if the commander and the other trustees have the same words. Compare them by voice.\n", o.Words())
}

func (s *session) fenceScreen(o *attendance.Offer) (string, *attendance.Shown) {
	var w strings.Builder
	shown := &attendance.Shown{Fence: o.Fence.Digest(), Proposal: o.Proposal, Ruling: s.rulingOf(o), Version: s.chain.Current().Record.Version()}
	if earlier := s.notes.Shown; earlier != nil && earlier.Agreed && earlier.Fence != shown.Fence {
		fmt.Fprintln(&w, "This is a NEW DRAFT. You have said yes to an earlier one.")
	}
	switch rulingFile := s.desk.Path(attendance.RulingFile); {
	case o.Proposal != nil:
		fmt.Fprint(&w, shortenHex(o.Proposal.Describe(s.chain)))
	case s.papers.Ruling != nil:
		fmt.Fprintf(&w, "%sNOT YET KNOWN: the new keys, since this fence has no proposal. The ruling below is that in %s.\n", o.Fence.Describe(), rulingFile)
		for _, line := range board.DescribeLosses(shown.Ruling) {
			fmt.Fprintln(&w, line)
		}
	default:
		fmt.Fprintf(&w, "%sNOT YET KNOWN: the new keys and the RULING, since this fence has no proposal and there is no %s. A ruling would undo more than is shown below.\n", o.Fence.Describe(), rulingFile)
	}
	switch {
	case o.Kind() == trust.Upkeep:
		fmt.Fprintln(&w, "\nIt undoes nothing, and says nothing about who holds what.")
	case s.isReady(o):
		f := s.readiness.Findings
		impact := impactBefore(f, o.Proposal)
		shown.Effect = attendance.EffectOf(f, impact, mostShown)
		fmt.Fprintf(&w, "\nBy this machine's own replay of %s entries, to which later ones can add:\n%s\n", explain.Commas(int(f.Head.Size)), describeImpact(f, impact))
		if spans := s.readiness.Readable; spans != nil {
			fmt.Fprintf(&w, "WARNING: %s.\n", recheck.WarnOfReadable(spans, s.desk.Path()))
		}
	default:
		fmt.Fprintf(&w, "\nNOT YET KNOWN: who loses and gains, since this machine has not finished its replay. You will see that before you sign the record.\n%s", describeDraft(shown.Ruling))
	}
	writes := cmp.Or(board.OfEarlierFence(s.writes), "The fence stops all writes until the record is signed, and cannot be lifted.")
	fmt.Fprintf(&w, "\n%s%s\n", s.colleagues(s.offers.Status(o, time.Now())), writes)
	writeWords(&w, o)
	return w.String(), shown
}

// colleagues says who else is ready, or has signed.
func (s *session) colleagues(status *board.Status) string {
	var others []string
	for _, t := range status.Trustees {
		switch {
		case t.Name == s.me.Name:
		case t.Signed:
			others = append(others, t.Name+" (signed)")
		case t.Ready:
			others = append(others, t.Name)
		}
	}
	if len(others) == 0 {
		return fmt.Sprintf("No other trustee is known to be ready, and it needs %d.\n", status.Quorum)
	}
	return fmt.Sprintf("Also ready: %s. It needs %d.\n", strings.Join(others, ", "), status.Quorum)
}

func (s *session) recordScreen(o *attendance.Offer, review *ceremony.Review, status *board.Status) string {
	var w strings.Builder
	record := o.Record
	var recomputed *attendance.Recomputed
	if record.Kind == trust.Recovery {
		recomputed = new(s.right.recomputed)
		recomputed.SameRuling = recomputed.SameRuling && s.right.shown == s.notes.Shown
	}
	changes := attendance.Changes{OfKeys: true, OfRuling: true}
	if s.notes.Shown == nil {
		fmt.Fprintln(&w, "You were not asked about the fence, so all of this is new to you.")
	} else if changes = s.notes.Shown.Changes(record, recomputed); len(changes.Lines) > 0 {
		fmt.Fprintf(&w, "CHANGED since you were asked about the fence (- was, + is now):\n  %s\n", shortenHex(strings.Join(changes.Lines, "\n  ")))
	} else {
		fmt.Fprintln(&w, "Nothing has changed since you signed the fence.")
	}
	fmt.Fprintf(&w, "\n%s", describeTerms(record))
	if changes.OfKeys {
		s.writeNewKeys(&w, review, recomputed)
	} else if len(review.DroppedBases) > 0 { // They depend on the head, so no proposal has them all.
		fmt.Fprintf(&w, "It leaves out these, which only makes later checks longer:\n%s\n", shortenHex(strings.Join(review.DroppedBases, "\n")))
	}
	if recomputed != nil {
		account := s.right.briefAccount
		if changes.OfRuling {
			account = s.right.account
		}
		fmt.Fprintf(&w, "\n%sYour own report is %s\n", account, s.desk.Path(report.File))
	} else if review.Weight != nil {
		fmt.Fprint(&w, ceremony.DescribeDoubts(*review.Weight, record.Head))
	}
	if signed := status.Signed(); len(signed) > 0 {
		fmt.Fprintf(&w, "Signed so far by %s. It needs %d.\n", strings.Join(signed, ", "), status.Quorum)
	}
	writeWords(&w, o)
	return w.String()
}

// describe puts a right record's check into words, before its findings go to be written.
func (v *verdict) describe() {
	d, record := v.decision, v.offer.Record
	impact := impactOf(d, record)
	var whole, brief strings.Builder
	writeAccount(&whole, d, record, impact)
	writeRecomputed(&brief, d)
	writeLeftStanding(&brief, d.Audit.Findings, record.Ruling)
	writeCaveats(&brief, d, record)
	v.account, v.briefAccount = whole.String(), brief.String()
	v.recomputed.Effect, v.recomputed.State = attendance.EffectOf(d.Audit.Findings, impact, mostShown), d.Audit.Replay.State
}

// describeTerms is a record's own description, without the roots, keys and ruling, which the rest of the screen has in plainer words.
func describeTerms(record *trust.Record) string {
	terms := trust.Record{
		V2: record.V2, Registry: record.Registry, Epoch: record.Epoch, Kind: record.Kind, Head: record.Head, Edge: record.Edge,
		Ruling: rules.Ruling{VoidIrregular: record.Ruling.VoidIrregular}, KeptIrregular: record.KeptIrregular,
		Adopted: record.Adopted, Lost: record.Lost, Abandoned: record.Abandoned, Unsaved: record.Unsaved,
	}
	return shortenHex(strings.TrimSpace(strings.TrimSuffix(terms.Describe(), terms.Config.Describe()))) + "\n"
}

func (s *session) writeNewKeys(w io.Writer, review *ceremony.Review, recomputed *attendance.Recomputed) {
	record, lines := review.Statement.(*trust.Record), slices.Clone(review.Changes)
	for _, key := range record.Operators {
		lines = append(lines, fmt.Sprintf("+ Operator's key:  %s", key))
	}
	for _, b := range ceremony.Bindings(ceremony.Enclosed(record)...) {
		holder, _ := recomputed.State.Holder(b.Holder) // The order has proven that it exists.
		if b.Replaces() {
			lines = append(lines, fmt.Sprintf("- Member's keys:   all that %q has", holder.Handle()))
		} else {
			lines = append(lines, fmt.Sprintf("+ Member's key:    %s  for %q", b.Key, holder.Handle()))
		}
	}
	fmt.Fprintf(w, "Reason given: %.1000q\n", ceremony.ReasonOf(record.Fence))
	if len(lines) > 0 {
		fmt.Fprintf(w, "\nIt changes:\n%s\n", shortenHex(strings.Join(lines, "\n")))
	}
}

func wrongScreen(v *verdict) string {
	var w strings.Builder
	fmt.Fprintf(&w, "The record with the words %q is WRONG, and nothing was signed:\n", v.offer.Words())
	for _, reason := range v.wrong {
		fmt.Fprintf(&w, "  %s.\n", reason)
	}
	return w.String() + "Waiting for another draft. If a flag is named above and the trustees agree to it, run this again with that flag."
}

// whichScreen leaves out the drafts' words, so that the person has to hear them.
func (s *session) whichScreen(all []*attendance.Offer) string {
	var lines []string
	for _, o := range all {
		if s.choice.Refused[o.ID] || o.Fault != nil {
			continue
		}
		from := "a file in " + s.desk.Path()
		if len(o.From) > 0 {
			from = shortenHex("the key " + o.From[0].String())
		}
		lines = append(lines, fmt.Sprintf("  a %s from %s, with the reason %.200q", attendance.NameOf(o.Statement()), from, ceremony.ReasonOf(o.Fence)))
	}
	lead := "MORE THAN ONE draft is open"
	if len(lines) == 1 {
		lead = "ANOTHER DRAFT has taken the place of the last"
	}
	return fmt.Sprintf("%s:\n%s\nAn operator's key may be stolen. Ask the commander, by voice, which draft is theirs.\n", lead, strings.Join(lines, "\n"))
}

// A script's lines are meant for the questions, so only a person can type words unasked.
const (
	passedOver           = "Another draft is passed over: if the commander turns to that, restart this command."
	passedOverAtTerminal = "Another draft is passed over: if the commander turns to that, type its words."
)

// sayWaiting says what the session waits for, if that is news.
func (s *session) sayWaiting(action attendance.Action, o *attendance.Offer, hasOther bool) {
	var line string
	switch action {
	case attendance.AwaitProposal:
		if line = "Nothing is proposed yet. Meanwhile this fetches the log." + s.lastIncident(); s.refusal.State != "" {
			return
		}
	case attendance.GetReady:
		line = fmt.Sprintf("Working out what this would do: %.200q.", ceremony.ReasonOf(o.Fence))
	case attendance.AwaitQuorum:
		line = "Ready. Waiting for a quorum to be ready too. " + strings.TrimSpace(s.colleagues(s.offers.Status(o, time.Now())))
	case attendance.AwaitRecord:
		line = "Waiting for the record. A signed fence stops nothing until the commander's command sends it: `cadastre incident status` shows whether it has."
	case attendance.CheckRecord:
		line = "The record has come. Recomputing it."
	default:
		return
	}
	if s.listener != nil {
		line += " " + passedOverAtTerminal
	} else if hasOther {
		line += " " + passedOver
	}
	if line != s.waiting {
		s.waiting = line
		s.say("%s", line)
	}
}

// lastIncident is for a trustee who has come too late. No program can tell that from one who is early for the next.
func (s *session) lastIncident() string {
	e := s.chain.Current()
	if e.Number == 1 || s.beganFenced {
		return ""
	}
	if s.isUnopened.Load() {
		return fmt.Sprintf("\nThe last %s has its record, but no quorum of witnesses shows that epoch %d has opened, so writes may be stopped.", e.Record.Kind, e.Number)
	}
	return fmt.Sprintf("\nThe last %s is OVER: %s signed its record, with the reason %.200q. If you were called for that one, stop this with Ctrl-C.",
		e.Record.Kind, strings.Join(signersOf(s.chain, e.Record), ", "), ceremony.ReasonOf(e.Record.Fence))
}

func (s *session) byHand() string {
	return fmt.Sprintf("To go on by hand, put the commander's files at %s and then %s, and send back what appears in %s.",
		s.desk.Path(attendance.FenceFile), s.desk.Path(attendance.RecordFile), s.desk.Path(attendance.Signed))
}

// carry says how an offline key signs one of the desk's files.
func (s *session) carry(name string, flags ...string) string {
	command := output.CommandLine(slices.Concat([]string{"trustee", "sign", name, "--trust", "FILE", "--key", "FILE"}, flags)...)
	return fmt.Sprintf("Carry %s and your trust file to your key, and run there:\n  %s\nThen put the signed copy in %s, and leave this running.",
		s.desk.Path(attendance.ToSign, name), command, s.desk.Path(attendance.Signed))
}

// offlineFlagsFor are those with which `trustee sign` signs all of a statement that a check here has found right.
func offlineFlagsFor(statement trust.Statement) (flags []string) {
	if ceremony.Enclosed(statement) != nil {
		flags = append(flags, "--member-keys")
	}
	if record, ok := statement.(*trust.Record); ok && len(record.Abandoned) > 0 {
		flags = append(flags, "--cut-at", settle.CutName(record.Head))
	}
	return flags
}
