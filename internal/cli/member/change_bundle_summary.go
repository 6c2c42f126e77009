package member

import (
	"fmt"
	"io"
	"strings"
	"time"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/explain"
)

// shownInSummary is how many ranges of like transfers, and how many warnings, a summary prints.
const shownInSummary = 20

// A tally counts equal lines, and keeps the order in which they first came.
type tally struct {
	lines  []string
	counts map[string]int
}

func (t *tally) add(line string) {
	if t.counts == nil {
		t.counts = map[string]int{}
	}
	if t.counts[line]++; t.counts[line] == 1 {
		t.lines = append(t.lines, line)
	}
}

// print says what a draft does. In a bundle, only transfers on equal terms are summed up.
// Every other change is shown whole, and last, so that none hides among them.
func (d draftFile) print(w io.Writer, reviews []*client.Review) {
	if !d.isBundle {
		fmt.Fprint(w, reviews[0])
		return
	}
	var terms, signers, warnings tally
	var others []*client.Review
	amounts, assignments := map[string]explain.Amount{}, map[string]*client.Assignments{}
	for i, r := range reviews {
		op, isTransfer := d.Bundle[i].Op.(*entry.Transfer)
		if !isTransfer {
			others = append(others, r)
			continue
		}
		line := termsOf(op, r)
		terms.add(line)
		amounts[line] = append(amounts[line], op.Range)
		assignments[line] = addAssignments(assignments[line], r.Assignments)
		for _, s := range r.Signers {
			if s.Good {
				signers.add(strings.TrimSpace(fmt.Sprintf("%s  %s", s.Key, strings.Join(s.Is, "; "))))
			}
		}
		for _, warning := range r.Warnings {
			warnings.add(warning)
		}
	}
	for _, line := range terms.lines {
		ranges := amounts[line]
		fmt.Fprintf(w, "%s of %s\n%s  records   %s\n  ranges   ", explain.Plural(len(ranges), "transfer"), ranges, line, assignments[line])
		for _, r := range ranges[:min(len(ranges), shownInSummary)] {
			fmt.Fprint(w, " ", r)
		}
		fmt.Fprintln(w, andMore(len(ranges)))
	}
	for _, line := range signers.lines {
		fmt.Fprintf(w, "%s signed by %s\n", explain.Plural(signers.counts[line], "transfer"), line)
	}
	for _, line := range warnings.lines[:min(len(warnings.lines), shownInSummary)] {
		fmt.Fprintf(w, "warning on %s: %s\n", explain.Plural(warnings.counts[line], "transfer"), line)
	}
	fmt.Fprintln(w, andMore(len(warnings.lines)))
	for _, r := range others {
		fmt.Fprintln(w, r)
	}
	fmt.Fprintf(w, "The bundle has %s, on %s, and %s. It is stamped after at most %d entries of the log.\n", explain.Plural(len(reviews)-len(others), "transfer"),
		explain.Plural(len(terms.lines), "set")+" of terms", explain.Plural(len(others), "other change"), d.Newest().Stamp.Seen)
}

func andMore(all int) string {
	if all <= shownInSummary {
		return ""
	}
	return fmt.Sprintf(" and %s more, which `change show --json` lists", explain.Commas(all-shownInSummary))
}

// termsOf is all that a transfer says, but for its numbers.
func termsOf(op *entry.Transfer, r *client.Review) string {
	terms := fmt.Sprintf("  from      %s\n  to        %s\n  dated     %s, keeping assignments: %t\n", r.Parties[0], r.Parties[len(r.Parties)-1], r.Dated, op.KeepAssignments)
	if r.Country != "" {
		terms += fmt.Sprintf("  country   %.40q, the receiver's, which becomes that of these numbers\n", r.Country)
	}
	if op.Expires == 0 {
		terms += "  lapses    never\n"
	} else {
		terms += fmt.Sprintf("  lapses    %s\n", time.Unix(int64(min(op.Expires, 1<<40)), 0).UTC().Format(time.DateOnly))
	}
	for _, hash := range r.Documents {
		terms += fmt.Sprintf("  document  %s\n", hash)
	}
	return terms
}

// addAssignments adds up counts. Sum may be nil. A count that is not known makes the sum unknown.
func addAssignments(sum, more *client.Assignments) *client.Assignments {
	if sum == nil {
		return more
	}
	total := &client.Assignments{Kept: sum.Kept, Proven: sum.Proven && more.Proven}
	if sum.Count != nil && more.Count != nil {
		total.Count = new(max(*sum.Count, 0) + max(*more.Count, 0))
	}
	return total
}
