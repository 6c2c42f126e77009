package explain

import (
	"cmp"
	"fmt"
	"io"
	"iter"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/dating"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/verdict"
)

// Printer writes answers for a person. A list longer than Most, unless that is
// 0, is shown without its middle.
type Printer struct {
	Case
	W    io.Writer
	Most int
	// Rest says where to find what is left out.
	Rest string
	// Command, if set, is the command line that a question follows. Answers then suggest the next one.
	Command string
}

// Next suggests a question.
func (p Printer) Next(purpose, question string) {
	if p.Command != "" {
		p.printf("%s:\n  %s %s\n", purpose, p.Command, question)
	}
}

func (p Printer) nextKey(c *findings.Change) {
	p.Next("For what else its first key signed", fmt.Sprintf("%s --from %d", KeyPrefix+c.Signers[0].String(), c.Index))
}

func (p Printer) printf(format string, args ...any) { fmt.Fprintf(p.W, format, args...) }

func (p Printer) change(c *findings.Change) {
	class := "applied"
	if c.Class != 0 && find(p.Revived, c.Index) != c {
		class = c.Class.String()
	}
	p.printf("  entry %d, %s: %s\n      %s\n", c.Index, class, p.Says(c), p.Why(c))
}

func list[T any](p Printer, items []T, show func(T)) {
	listFrom(p, len(items), func(place int) iter.Seq[T] { return slices.Values(items[place:]) }, show)
}

// listFrom is list for count items, which from yields from any place on.
func listFrom[T any](p Printer, count int, from func(place int) iter.Seq[T], show func(T)) {
	rest := 0
	if p.Most > 0 && count > p.Most {
		half, shown := p.Most/2, 0
		for item := range from(0) {
			if shown == half {
				break
			}
			show(item)
			shown++
		}
		p.printf("  ... %d more; %s\n", count-2*half, cmp.Or(p.Rest, "--all shows them"))
		rest = count - half
	}
	for item := range from(rest) {
		show(item)
	}
}

func (p Printer) more(cut bool) {
	if cut {
		p.printf("There are more, too many to list. Ask about any entry by its index.\n")
	}
}

const howToVoid = "To undo it, and all that relied on it, add {\"index\": %d} to \"void\" in a recovery's ruling, or ask about that index with --rule void.\n"

// Story prints the answer about a change.
func (p Printer) Story(s *Story) {
	if s.Lost {
		p.printf("Entry %d is witnessed, but it is in no source, so it is not applied and nothing is known of it.\n", s.Index)
		return
	}
	if s.Change == nil {
		p.standing(s)
		return
	}
	p.printf("Change %s\n", s.Change.ID)
	p.change(s.Change)
	if when := During(p.When(s.Change)); when != "" && s.Change.Class != verdict.Unwitnessed {
		p.printf("Logged %s.\n", when)
	}
	if (s.Change.Class == 0 || find(p.Revived, s.Index) == s.Change) && p.questioned(s.Index) != nil {
		p.printf(howToVoid, s.Index)
	} else if s.Change.Class == 0 {
		p.printf("It rests on the registrar's word. If that key was stolen, a ruling can void it.\n")
	}
	if len(s.Path) > 0 {
		p.printf("It leads back through:\n")
		list(p, s.Path, p.change)
		p.more(s.More)
		p.printf("Root cause: %s.\n", Entries(s.Causes))
	}
	if s.Change.Class != verdict.Dependent {
		for _, key := range s.Change.Signers {
			p.printf("Signed by %s (%s)\n", key, p.Role(key))
		}
	}
	if s.Dependents > 0 {
		p.printf("%d later change(s) relied on it.\n", s.Dependents)
	}
	if len(s.Change.Signers) > 0 && s.Change.Class != verdict.Dependent && s.Change.Class != verdict.Unwitnessed {
		p.nextKey(s.Change)
	} else if len(s.Causes) > 0 {
		p.Next("For the root cause", fmt.Sprint(s.Causes[0]))
	}
}

// Account prints the answer about a holder.
func (p Printer) Account(a *Account) {
	p.printf("Holder %s (%s): %d change(s) did not stand.\n", p.Name(a.Holder), a.Holder, len(a.Undone))
	if !a.Exists {
		p.printf("It does not exist in the legitimate registry, and would have to enrol again.\n")
	}
	p.estate(a)
	groups := map[string][]*findings.Change{}
	for _, u := range a.Undone {
		groups[u.heading()] = append(groups[u.heading()], u.Change)
	}
	groups[headingStanding] = a.LeftStanding
	for _, heading := range []string{headingSignAgain, headingNeedsTitle, headingRelied, headingForged, headingStanding} {
		if changes := groups[heading]; len(changes) > 0 {
			p.printf("%s (%d):\n", heading, len(changes))
			list(p, changes, p.change)
		}
	}
	p.more(a.More)
	if a.Exists && a.Holder != entry.Pool {
		p.Next("For the transfers to it that stand, and the keys that signed them", "leads: --holder "+a.Holder.String())
	}
}

// The groups of a holder's changes.
const (
	headingSignAgain  = "Valid if signed again, in this order; the registrar must judge a transfer afresh"
	headingNeedsTitle = "Properly signed, but they need numbers or a record that the signer does not have"
	headingRelied     = "They relied on a change that fell, which signing again does not bring back"
	headingForged     = "Forged, voided or repeated"
	headingStanding   = "STANDING, although a key ruled stolen approved them; --rule void undoes one"
)

func (u Undone) heading() string {
	switch {
	case u.Remedy == SignAgain:
		return headingSignAgain
	case u.Remedy == NeedsTitle || u.Doubt != nil:
		return headingNeedsTitle
	case u.Class == verdict.Dependent:
		return headingRelied
	}
	return headingForged
}

// Brief prints changes, each on one line.
func (p Printer) Brief(changes []*findings.Change) {
	list(p, changes, func(c *findings.Change) { p.printf("  entry %d: %s\n", c.Index, p.Says(c)) })
}

func (p Printer) party(party Party) string {
	if party.Handle != "" && party.Holder != entry.Pool {
		return strconv.Quote(party.Handle)
	}
	return p.Name(party.Holder)
}

// Title prints the answer about a resource.
func (p Printer) Title(t *Title) {
	p.printf("Chain of title of %s:\n", t.Range)
	listFrom(p, t.Chain.Len(), t.Chain.From, func(link Link) {
		p.printf("  entry %d: %s %s", link.Index, link.Op, link.To.Range)
		if link.From != nil {
			p.printf(" from %s", p.party(*link.From))
		}
		p.printf(" to %s\n", p.party(link.To))
		if link.Verdict != nil {
			p.printf("      %s: %s\n", link.Verdict.Class, p.Why(link.Verdict))
		}
		if link.Questioned != nil {
			p.printf("      TO REVIEW: %s\n", p.Why(link.Questioned))
		}
	})
	if len(t.Holders) == 0 {
		p.printf("Nobody holds it.\n")
	} else {
		p.holders(t)
	}
	if len(t.Undone) > 0 {
		p.printf("Other changes there that did not stand (%d):\n", len(t.Undone))
		list(p, t.Undone, p.change)
	}
	p.more(t.More)
	for last := range t.Chain.From(max(0, t.Chain.Len()-1)) {
		p.Next("For who signed the last step", fmt.Sprint(last.Index))
	}
}

// holders calls a title legitimate only if no step of it is in question.
func (p Printer) holders(t *Title) {
	first := t.Chain.questioned
	if first == nil {
		p.printf("Legitimately held:\n")
	} else {
		p.printf("Held, but by way of entry %d, which is in question:\n", first.Index)
	}
	list(p, t.Holders, func(h Party) { p.printf("  %s by %s\n", h.Range, p.party(h)) })
	if first != nil {
		p.printf(howToVoid, first.Index)
	}
}

// Answer prints whatever an answer holds.
func (p Printer) Answer(a *Answer) {
	if len(a.Readings) > 0 {
		fmt.Fprintf(p.W, "That name can mean %d things:\n  %s\n\n", len(a.Readings), strings.Join(a.Readings, "\n  "))
	}
	list(p, a.Changes, p.Story)
	p.more(a.More)
	list(p, a.Holders, p.Account)
	if a.Title != nil {
		p.Title(a.Title)
	}
}

// During puts a period in words, or is "" if nothing is known of it.
func During(p dating.Period) string {
	after, before := p.After.UTC().Format(time.DateTime), p.Before.UTC().Format(time.DateTime)
	switch {
	case p.After.IsZero() && p.Before.IsZero():
		return ""
	case after == before:
		return "at " + after + " UTC"
	case p.After.IsZero():
		return "by " + before + " UTC"
	case p.Before.IsZero():
		return "after " + after + " UTC"
	case after[:len(time.DateOnly)] == before[:len(time.DateOnly)]:
		before = before[len(time.DateOnly)+1:]
	}
	return "between " + after + " and " + before + " UTC"
}

// Act prints one change of a key, on one line.
func (p Printer) Act(a *Act) {
	standing := "stands"
	if a.Partly {
		standing = "partly " + a.Class.String()
	} else if a.Class != 0 {
		standing = a.Class.String()
	}
	p.printf("entry %d, %s, %s: %s\n", a.Index, cmp.Or(During(a.When), "undated"), standing, a.Says)
}

// Acts prints the sum of a key's changes.
func (p Printer) Acts(a *Acts) {
	p.printf("Selected: %s signed by %s (%s). Standing in full: %s.\n", Plural(a.Count, "change"), a.Key, a.Role, Commas(a.Stand))
	for _, op := range slices.Sorted(maps.Keys(a.Ops)) {
		p.printf("  %11s  %s\n", Commas(a.Ops[op]), op)
	}
	if a.FalselyNamed > 0 {
		p.printf("%s more bear its name, with a signature that is not its own.\n", Commas(a.FalselyNamed))
	}
	if a.Unread {
		p.printf("Some entries are in no source, and nobody can tell who signed those.\n")
	}
}

// NamedKeys prints the keys that a question can name.
func (p Printer) NamedKeys(keys []*NamedKey) {
	list(p, keys, func(k *NamedKey) {
		p.printf("%s%s  %s", KeyPrefix, k.Key, k.Role)
		if k.Stolen {
			p.printf(", ruled stolen")
		}
		if k.First != nil {
			p.printf("; signed %s, the first at entry %d %s", Plural(k.Causes, "root cause"), k.First.Index, During(p.When(k.First)))
		}
		if k.InDoubt > 0 {
			p.printf("; signed %s that may have rested on a false seal or a lost entry, which is no sign of theft", Plural(k.InDoubt, "change"))
		}
		p.printf("\n")
	})
	p.Next("A stolen key that signed only valid changes is not among these. To look for such keys", "leads:")
}

// First shows up to most items of a ranked list, or all for 0, and says how many are left out.
func First[T any](w io.Writer, indent string, items []T, most int, show func(T)) {
	for i, item := range items {
		if i == most && most > 0 {
			fmt.Fprintf(w, "%s... %s more; --all shows them\n", indent, Commas(len(items)-i))
			return
		}
		show(item)
	}
}
