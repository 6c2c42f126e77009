package disputes

import (
	"fmt"
	"io"
	"slices"

	"meridian.example/cadastre/internal/incident/explain"
	"meridian.example/cadastre/rules"
)

// Sentence counts the statements by outcome.
func (all Statements) Sentence() string {
	return fmt.Sprintf("Disputes: %d taken, %d held back and %d refused.", len(all.With(Taken)), len(all.With(Held)), len(all.With(Refused)))
}

// WriteText prints up to most statements of each outcome, or all for 0. Those that need a person come first.
func (all Statements) WriteText(w io.Writer, most int) {
	taken := all.With(Taken)
	plain := func(st *Statement) bool { return len(st.Cautions) == 0 }
	for _, group := range []struct {
		heading string
		list    Statements
	}{
		{"HELD BACK. Ask the holder by another way, and give a true file with --accept", all.With(Held)},
		{"REFUSED", all.With(Refused)},
		{"Taken, WITH CAUTION", slices.DeleteFunc(slices.Clone(taken), plain)},
		{"Taken", slices.DeleteFunc(taken, func(st *Statement) bool { return !plain(st) })},
	} {
		if len(group.list) > 0 {
			fmt.Fprintf(w, "\n%s (%d):\n", group.heading, len(group.list))
			explain.First(w, "  ", group.list, most, func(st *Statement) { st.writeText(w, most) })
		}
	}
}

func (st *Statement) writeText(w io.Writer, most int) {
	const indent = "      "
	line := func(text string) { fmt.Fprintln(w, indent+text) }
	if st.Outcome == Refused {
		fmt.Fprintf(w, "  %q: %s\n", st.File, st.Reasons[0])
		return
	}
	fmt.Fprintf(w, "  %s, in %q%s\n", st.Name, st.File, st.entriesInWords())
	explain.First(w, indent, st.Ruling.Stolen, most, func(t rules.Theft) {
		line(fmt.Sprintf("%s is stolen from entry %d, with %s", explain.ShortKey(t.Key), t.From, explain.Plural(len(t.Except), "exception")))
	})
	explain.First(w, indent, st.Signers, most, func(s Signer) { line(s.String()) })
	explain.First(w, indent, st.remarks(), most, func(text string) { line("! " + text) })
	if st.Note != "" {
		line(fmt.Sprintf("it writes: %q", st.Note))
	}
}

// remarks returns the reasons and cautions. Those that nearly every file gets come last, since a list may be shortened.
func (st *Statement) remarks() []string {
	var faults, routine []string
	for _, text := range slices.Concat(st.Reasons, st.Cautions) {
		if isFault(text) {
			faults = append(faults, text)
		} else {
			routine = append(routine, text)
		}
	}
	return append(faults, routine...)
}

func (st *Statement) entriesInWords() (words string) {
	var disowned []uint64
	for _, e := range st.dispute.NotMine {
		disowned = append(disowned, e.Index)
	}
	if len(disowned) > 0 {
		words += ", disowns " + explain.Entries(disowned)
	}
	if len(st.Confirmed) > 0 {
		words += ", confirms " + explain.Entries(st.Confirmed)
	}
	return words
}

func (s Signer) String() string {
	how := "a contact since at least"
	if s.Ordered {
		how = "which the trustees gave it at"
	} else if s.Removed {
		how = "now removed, and a contact from"
	}
	text := fmt.Sprintf("signed by %s (%s), %s entry %d", explain.ShortKey(s.Key), s.Roles.Within(s.Range), how, s.Since)
	if when := explain.During(s.When); when != "" {
		text += ", logged " + when
	}
	return text
}
