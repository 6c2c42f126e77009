package explain

import (
	"fmt"
	"io"
	"slices"
	"strconv"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/audit"
	"meridian.example/cadastre/verdict"
)

// Printer writes answers for a person. A list longer than Most, unless that is
// 0, is shown without its middle.
type Printer struct {
	Case
	W    io.Writer
	Most int
}

func (p Printer) printf(format string, args ...any) { fmt.Fprintf(p.W, format, args...) }

func (p Printer) change(c *audit.Change) {
	class := "applied"
	if c.Class != 0 {
		class = c.Class.String()
	}
	p.printf("  entry %d, %s: %s\n      %s\n", c.Index, class, p.Says(c), Why(c))
}

func list[T any](p Printer, items []T, show func(T)) {
	for i, item := range items {
		switch half := p.Most / 2; {
		case p.Most == 0 || len(items) <= p.Most || i < half || i >= len(items)-half:
			show(item)
		case i == half:
			p.printf("  ... %d more; --all shows them\n", len(items)-2*half)
		}
	}
}

func (p Printer) more(cut bool) {
	if cut {
		p.printf("There are more, too many to list. Ask about any entry by its index.\n")
	}
}

const howToVoid = "To undo it, and all that relied on it, add {\"index\": %d} to \"void\" in a recovery's ruling.\n"

// Story prints the answer about a change.
func (p Printer) Story(s *Story) {
	if s.Change == nil {
		p.printf("Entry %d is witnessed, and nothing in it was skipped.\n", s.Index)
		return
	}
	p.printf("Change %s\n", s.Change.ID)
	p.change(s.Change)
	if s.Change.Class == 0 && p.questioned(s.Index) != nil {
		p.printf(howToVoid, s.Index)
	} else if s.Change.Class == 0 {
		p.printf("It rests on the registrar's word. If that key was stolen, a ruling can void it.\n")
	}
	if len(s.Path) > 0 {
		p.printf("It leads back through:\n")
		list(p, s.Path, p.change)
		p.more(s.More)
		p.printf("Root cause: %s.\n", entries(s.Causes))
	}
	if s.Change.Class != verdict.Dependent {
		for _, key := range s.Change.Signers {
			p.printf("Signed by %s\n", key)
		}
	}
	if s.Dependents > 0 {
		p.printf("%d later change(s) relied on it.\n", s.Dependents)
	}
}

// Account prints the answer about a holder.
func (p Printer) Account(a *Account) {
	p.printf("Holder %s (%s): %d change(s) did not stand.\n", p.Name(a.Holder), a.Holder, len(a.Undone))
	if !a.Exists {
		p.printf("It does not exist in the legitimate registry, and would have to enrol again.\n")
	}
	for _, group := range []struct {
		remedy  Remedy
		heading string
	}{
		{SignAgain, "Valid if their signers sign them again"},
		{NeedsTitle, "Properly signed, but they need numbers or a record that the signer does not have"},
		{NoRemedy, "Forged, voided or repeated"},
	} {
		var changes []*audit.Change
		for _, u := range a.Undone {
			if u.Remedy == group.remedy {
				changes = append(changes, u.Change)
			}
		}
		if len(changes) > 0 {
			p.printf("%s (%d):\n", group.heading, len(changes))
			list(p, changes, p.change)
		}
	}
	p.more(a.More)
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
	list(p, t.Chain, func(link Link) {
		p.printf("  entry %d: %s %s", link.Index, link.Op, link.To.Range)
		if link.From != nil {
			p.printf(" from %s", p.party(*link.From))
		}
		if p.printf(" to %s\n", p.party(link.To)); link.Verdict != nil {
			p.printf("      %s: %s\n", link.Verdict.Class, Why(link.Verdict))
		}
		if link.Questioned != nil {
			p.printf("      TO REVIEW: %s\n", Why(link.Questioned))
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
}

// holders calls a title legitimate only if no step of it is in question.
func (p Printer) holders(t *Title) {
	first := slices.IndexFunc(t.Chain, func(link Link) bool { return link.Questioned != nil })
	if first < 0 {
		p.printf("Legitimately held:\n")
	} else {
		p.printf("Held, but by way of entry %d, which is in question:\n", t.Chain[first].Index)
	}
	list(p, t.Holders, func(h Party) { p.printf("  %s by %s\n", h.Range, p.party(h)) })
	if first >= 0 {
		p.printf(howToVoid, t.Chain[first].Index)
	}
}

// Answer prints whatever an answer holds.
func (p Printer) Answer(a *Answer) {
	list(p, a.Changes, p.Story)
	p.more(a.More)
	list(p, a.Holders, p.Account)
	if a.Title != nil {
		p.Title(a.Title)
	}
}
