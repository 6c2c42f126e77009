package explain

import (
	"cmp"
	"context"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
)

// The findings list what fell. What stands is read from the log and the state.

// describeStanding fills in the story of an entry that the findings do not list.
func (c Case) describeStanding(ctx context.Context, dir string, sources []string, story *Story) error {
	log, err := c.OpenLog(ctx, dir, sources)
	if err != nil {
		return err
	}
	found, err := c.ChangesAt(ctx, log, []uint64{story.Index})
	change := found[story.Index]
	if err != nil || change == nil {
		return err
	}
	s, err := c.Outline(dir)
	if err != nil {
		return err
	}
	story.Stands = new(findings.Describe(change.Index, change.Change, change.Signers))
	story.Stands.Says, story.Roles = c.act(s, change.Index, change.Change).Says, map[sig.PublicKey]string{}
	for _, key := range change.Signers {
		story.Roles[key] = c.roleIn(s, key)
	}
	return nil
}

func (p Printer) standing(s *Story) {
	p.printf("Entry %d is witnessed, and nothing in it was skipped.\n", s.Index)
	if s.Unread != "" {
		p.printf("What it says could not be read: %s\n", s.Unread)
		return
	}
	if s.Stands == nil {
		p.printf("It is no change, but a seal, or part of an import or of an epoch's record.\n")
		return
	}
	p.printf("Change %s STANDS: %s\n", s.Stands.ID, s.Stands.Says)
	if when := During(p.When(s.Stands)); when != "" {
		p.printf("Logged %s.\n", when)
	}
	for _, key := range s.Stands.Signers {
		p.printf("Signed by %s (%s)\n", key, s.Roles[key])
	}
	p.nextKey(s.Stands)
}

// An Estate is what a holder has in the legitimate state. Both lists have the newest first.
type Estate struct {
	Numbers  Amount    `json:"-"`
	Holdings []Holding `json:"holdings"`
	Contacts []Contact `json:"contacts"`
}

// A Holding is numbers, and the entry that gave them to their holder.
type Holding struct {
	Range number.Range `json:"range"`
	Index uint64       `json:"index"`
}

// A Contact is a key, and the entry that added or last changed it.
type Contact struct {
	Key   sig.PublicKey `json:"key"`
	Roles entry.Roles   `json:"roles"`
	Range number.Range  `json:"range,omitzero"`
	Index uint64        `json:"index"`
}

// estateOf leaves out the keys that the ruling calls stolen. The state is from before the record that removes them.
func (c Case) estateOf(s *state.State, id entry.HolderID) *Estate {
	e := &Estate{Holdings: []Holding{}, Contacts: []Contact{}}
	for r := range s.EachHeld(id) {
		e.Numbers = append(e.Numbers, r)
		for h := range s.EachHolding(r) {
			e.Holdings = append(e.Holdings, Holding{h.Range, h.Since.Index})
		}
	}
	for key, contact := range s.Contacts(id) {
		if !slices.ContainsFunc(c.Ruling.Stolen, func(t rules.Theft) bool { return t.Key == key }) {
			e.Contacts = append(e.Contacts, Contact{key, contact.Roles, contact.Range, contact.Last.Index})
		}
	}
	slices.SortStableFunc(e.Holdings, func(a, b Holding) int { return cmp.Compare(b.Index, a.Index) })
	slices.SortStableFunc(e.Contacts, func(a, b Contact) int { return cmp.Compare(b.Index, a.Index) })
	return e
}

func (p Printer) estate(a *Account) {
	e := a.Stands
	if e == nil {
		return
	}
	p.printf("What STANDS, the newest first: %s in %s, and %s.\n",
		cmp.Or(e.Numbers.String(), "no numbers"), Plural(len(e.Holdings), "holding"), Plural(len(e.Contacts), "contact"))
	First(p.W, "  ", e.Holdings, p.Most/2, func(h Holding) { p.printf("  entry %d gave it %s\n", h.Index, h.Range) })
	First(p.W, "  ", e.Contacts, p.Most/2, func(c Contact) {
		p.printf("  entry %d added or last changed %s (%s)\n", c.Index, ShortKey(c.Key), c.Roles.Within(c.Range))
	})
}
