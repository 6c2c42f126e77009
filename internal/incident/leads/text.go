package leads

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"meridian.example/cadastre/internal/incident/explain"
)

// Sentences sums the leads up.
func (l *Leads) Sentences() (sentences []string) {
	suspects := 0
	for _, h := range l.Holders {
		if h.Link.IsSuspect() {
			suspects++
		}
	}
	switch {
	case l.Open > 0:
		sentences = append(sentences, fmt.Sprintf("STILL STANDING: %s of %s to %s, which no seller has confirmed.",
			explain.Plural(l.Open, "transfer"), l.Standing, explain.Plural(suspects, "suspect")))
	case suspects > 0:
		sentences = append(sentences, "No unconfirmed transfer to a suspect stands.")
	default:
		sentences = append(sentences, "Nothing points at a holder that gained.")
	}
	if others := len(l.Holders) - suspects; others > 0 {
		sentences = append(sentences, fmt.Sprintf("Weaker leads go to %s.", explain.Plural(others, "other holder")))
	}
	if len(l.Keys)+len(l.Ask) > 0 {
		sentences = append(sentences, fmt.Sprintf("In question: %s, and %s to ask. These are leads, and no verdicts.",
			explain.Plural(len(l.Keys), "key"), explain.Plural(len(l.Ask), "holder")))
	}
	if l.StoppedAt > 0 {
		sentences = append(sentences, fmt.Sprintf("INCOMPLETE: there are too many transfers to follow past entry %d. Go on with `cadastre explain leads: --from %[1]d`.", l.StoppedAt))
	}
	if l.Unlisted > 0 {
		sentences = append(sentences, fmt.Sprintf("INCOMPLETE: a flood has kept %s off the list, and out of this search. Run the audit again with this release.",
			explain.Plural(l.Unlisted, "irregular change")))
	}
	return sentences
}

// WriteSummary prints the Sentences.
func (l *Leads) WriteSummary(w io.Writer) { fmt.Fprintln(w, strings.Join(l.Sentences(), "\n")) }

// WriteLists prints up to most items of each list, or all for 0.
func (l *Leads) WriteLists(w io.Writer, most int) {
	section(w, "Holders, the strongest lead first", l.Holders, most, func(h *Holder) { h.writeText(w, most) })
	section(w, "Keys that are not ruled stolen", l.Keys, most, func(k *Key) { k.writeText(w) })
	section(w, "Whom to ask", l.Ask, most, func(q *Question) {
		if q.OnlyHeld {
			fmt.Fprintf(w, "  %s: whether %q is its own, and true\n", q.label(), q.Held[0].File)
		} else {
			fmt.Fprintf(w, "  %s: %s, by %s\n", q.label(), explain.Entries(q.Entries), explain.ShortKeys(q.Keys))
		}
	})
}

func section[T any](w io.Writer, heading string, items []T, most int, show func(T)) {
	if len(items) > 0 {
		fmt.Fprintf(w, "\n%s (%s):\n", heading, explain.Commas(len(items)))
		explain.First(w, "  ", items, most, show)
	}
}

func (h *Holder) writeText(w io.Writer, most int) {
	fmt.Fprintf(w, "  %s %s.\n", h.Name, h.Link.Meaning())
	open := h.Unconfirmed()
	if confirmed := len(h.Gains) - len(open); confirmed > 0 {
		fmt.Fprintf(w, "      Confirmed by the seller: %s.\n", explain.Plural(confirmed, "transfer"))
	}
	if len(open) == 0 {
		return
	}
	holds := "has passed all of it on"
	if len(h.Standing) > 0 {
		holds = "still holds " + h.Standing.String()
	}
	fmt.Fprintf(w, "      Standing and unconfirmed: %s. It %s.\n", explain.Plural(len(open), "transfer"), holds)
	if most == 0 || h.Link.IsSuspect() {
		explain.First(w, "      ", open, (most+1)/2, func(g *Gain) {
			fmt.Fprintf(w, "      entry %d: %s from %s, by %s\n", g.Index, g.Range, g.Seller, explain.ShortKeys(g.Keys))
		})
	}
}

func (k *Key) writeText(w io.Writer) {
	var signed, ops []string
	if k.Forgeries > 0 {
		signed = append(signed, explain.Plural(k.Forgeries, "proven forgery"))
	}
	if k.Voided > 0 {
		signed = append(signed, explain.Plural(k.Voided, "voided change"))
	}
	if k.Gains > 0 {
		signed = append(signed, explain.Plural(k.Gains, "standing transfer")+" to a suspect")
	}
	fmt.Fprintf(w, "  %s, %s, signed %s.\n", explain.ShortKey(k.Key), k.Role, strings.Join(signed, " and "))
	for _, op := range slices.Sorted(maps.Keys(k.Ops)) {
		ops = append(ops, explain.Commas(k.Ops[op])+" "+op)
	}
	if k.Stand > 0 {
		fmt.Fprintf(w, "      Standing from entry %d on: %s.", k.From, strings.Join(ops, ", "))
		if len(k.Added) > 0 {
			fmt.Fprintf(w, " It ADDED A CONTACT at %s.", explain.Entries(k.Added))
		}
		fmt.Fprintln(w)
	}
}

func (q *Question) label() string {
	label := q.Name
	if q.Suspect {
		label += " (itself a SUSPECT)"
	}
	if q.ByCustodian {
		label += " (it cannot dispute what the CUSTODIAN signed, so have the registry's staff check that with the old database)"
	}
	return label
}

// Questions gives each holder to ask one line, which begins with its identity and leaves nothing out.
func (l *Leads) Questions() (text []byte) {
	for _, q := range l.Ask {
		text = fmt.Appendf(text, "%s %s: watch from %d; entries %s; keys %s", q.Holder, q.label(), min(l.From, q.Entries[0]),
			strings.Trim(fmt.Sprint(q.Entries), "[]"), strings.Trim(fmt.Sprint(q.Keys), "[]"))
		for _, held := range q.Held {
			verb := "confirm"
			if held.Faulted {
				verb = "DOUBT"
			}
			text = fmt.Appendf(text, "; %s %q (%s)", verb, held.File, strings.Join(held.Remarks, " | "))
		}
		text = append(text, '\n')
	}
	return text
}
