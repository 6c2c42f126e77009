package reconcile

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/spans"
	"meridian.example/cadastre/internal/registry/fields"
	"meridian.example/cadastre/internal/registry/importer"
	"meridian.example/cadastre/internal/registry/rpsl"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
)

// Whoever claims a holder gets its numbers and can read its documents, so a dump's holder must never be taken for
// the wrong one of the registry's. A holder is its organisation's key, or else its id. The delegated format promises
// an id only within one file, so where a dump also allows another reading, the operator is asked which is true.

// A party is a holder as a dump has it.
type party struct {
	identity entry.HolderID
	id, key  string
	fields   map[string]string
	rows     []holding
	// names counts the registry's holders that have its id or its key.
	names       int
	hasKnownKey bool
}

// A pair is a holder of the dump and one of the registry that may be the same.
type pair struct {
	party  *party
	holder entry.HolderID
}

// A link is the evidence that a pair is one holder.
type link struct {
	pair
	byKey, byID bool
	// kept are the party's rows that the holder has with the same date.
	kept []number.Range
}

// A census finds the registry's holders by their names, which are folded.
type census struct {
	*state.State
	rows []importer.StoredRow
	// byRowID has the ids in an export. byOldID has the others under which a holder was enrolled, or goes.
	byRowID        map[string]entry.HolderID
	byOldID, byKey map[string][]entry.HolderID
	isMember       map[entry.HolderID]bool
}

func newCensus(s *state.State, rows []importer.StoredRow) *census {
	c := &census{s, rows, map[string]entry.HolderID{}, map[string][]entry.HolderID{}, map[string][]entry.HolderID{}, map[entry.HolderID]bool{}}
	for _, row := range rows {
		c.byRowID[rules.FoldHandle(row.ID)] = row.Holder
	}
	custodians := rules.Custodians(s)
	for id, holder := range s.Holders() {
		if id == entry.Pool {
			continue
		}
		index := func(by map[string][]entry.HolderID, name string) {
			if name != "" {
				by[rules.FoldHandle(name)] = append(by[rules.FoldHandle(name)], id)
			}
		}
		c.isMember[id] = !rules.InCustody(s, id, holder, custodians)
		index(c.byOldID, holder.Fields.Get(fields.CustodyID))
		if c.isMember[id] || holder.OtherRegistry() != fields.UnknownRegistry {
			index(c.byOldID, holder.Handle())
		}
		index(c.byKey, c.keyOf(id))
	}
	return c
}

// keyOf returns the key of a custodial holder's organisation. A member may write any key there, so it has none.
func (c *census) keyOf(id entry.HolderID) string {
	if c.isMember[id] {
		return ""
	}
	holder, _ := c.Holder(id)
	return holder.Fields.Get(rpsl.FieldOrganisation)
}

// withID returns the holder whose rows have an id, or else those that once had it.
func (c *census) withID(id string) []entry.HolderID {
	if holder, ok := c.byRowID[rules.FoldHandle(id)]; ok {
		return []entry.HolderID{holder}
	}
	return c.formerlyWithID(id)
}

func (c *census) formerlyWithID(id string) []entry.HolderID {
	holders := slices.Clip(c.byOldID[rules.FoldHandle(id)])
	if _, ok := c.Holder(entry.ImportedHolder(id)); ok {
		holders = append(holders, entry.ImportedHolder(id))
	}
	return holders
}

func (c *census) numbersOf(id entry.HolderID) []number.Range { return slices.Collect(c.EachHeld(id)) }

// withKey returns the custodial holders that have a key, or else the holder that was imported with it and has no other.
func (c *census) withKey(key string) []entry.HolderID {
	holders, imported := c.byKey[rules.FoldHandle(key)], entry.ImportedOrganisation(key)
	if _, ok := c.Holder(imported); ok && len(holders) == 0 && c.keyOf(imported) == "" {
		return []entry.HolderID{imported}
	}
	return holders
}

// linksOf returns a link to each holder that has the party's key, its id, or one of its rows with that row's date.
func (c *census) linksOf(p *party) (links []*link) {
	byHolder := map[entry.HolderID]*link{}
	to := func(holder entry.HolderID) *link {
		if byHolder[holder] == nil {
			byHolder[holder] = &link{pair: pair{p, holder}}
			links = append(links, byHolder[holder])
		}
		return byHolder[holder]
	}
	for _, holder := range c.withKey(p.key) {
		to(holder).byKey, p.hasKnownKey = true, true
	}
	for _, holder := range c.withID(p.id) {
		to(holder).byID = true
	}
	if p.key != "" && !p.hasKnownKey { // an organisation that has no rows, or no object, has its key as its id
		for _, holder := range c.withID(p.key) {
			if c.keyOf(holder) == "" {
				to(holder).byID = true
			}
		}
	}
	p.names = len(links)
	for _, row := range p.rows {
		for _, stored := range spans.Overlapping(c.rows, row.Range) {
			if sameDate(stored.Date, row.date) {
				l := to(stored.Holder)
				l.kept = append(l.kept, row.Range)
			}
		}
	}
	if !slices.ContainsFunc(links, c.agrees) { // it may have come back for an id that another has had meanwhile
		for _, holder := range c.formerlyWithID(p.id) {
			if len(c.numbersOf(holder)) == 0 && byHolder[holder] == nil {
				to(holder).byID = true
				p.names++
			}
		}
	}
	return links
}

func sameDate(a, b string) bool { return cmp.Or(a, rpsl.NoDate) == cmp.Or(b, rpsl.NoDate) }

// keepsNumbers reports whether the holder has some of the party's numbers, and nothing shows that it got them on another day.
func (c *census) keepsNumbers(l *link) bool {
	return len(l.kept) > 0 || slices.ContainsFunc(l.party.rows, func(row holding) bool {
		for held := range c.EachHolding(row.Range) {
			both, _ := held.Range.Intersect(row.Range)
			if held.Holder == l.holder && !slices.ContainsFunc(spans.Overlapping(c.rows, both), func(r importer.StoredRow) bool { return r.HasRecord }) {
				return true
			}
		}
		return false
	})
}

// agrees reports whether a link by itself says that its pair is one holder. An id does only while its holder keeps
// some numbers, since a producer may give it out again. For a member it always does: no dump changes one, so at worst an alarm is raised.
func (c *census) agrees(l *link) bool {
	switch key := c.keyOf(l.holder); {
	case l.byKey:
		return true
	case !l.byID || key != "" && l.party.key != "":
		return false
	}
	return c.isMember[l.holder] || c.keepsNumbers(l)
}

// A pairing says who is who, one to one.
type pairing struct {
	holderOf map[*party]entry.HolderID
	partyOf  map[entry.HolderID]*party
}

func newPairing() pairing { return pairing{map[*party]entry.HolderID{}, map[entry.HolderID]*party{}} }

func (g pairing) add(p pair) { g.holderOf[p.party], g.partyOf[p.holder] = p.holder, p.party }

// touches reports whether either of a pair is paired already.
func (g pairing) touches(p pair) bool {
	_, isPaired := g.holderOf[p.party]
	return isPaired || g.partyOf[p.holder] != nil
}

// identify returns the registry's holder for each of the dump's that is not new. The error is Questions if the operator has yet to answer some.
func identify(s *state.State, rows []importer.StoredRow, d *dump, answers *Answers) (map[entry.HolderID]entry.HolderID, error) {
	c := newCensus(s, rows)
	var links []*link
	for _, p := range d.parties() {
		links = append(links, c.linksOf(p)...)
	}
	paired := newPairing()
	open, err := c.applyAnswers(links, answers, paired)
	if err != nil {
		return nil, err
	}
	claims := map[entry.HolderID]int{}
	for _, l := range open {
		if c.agrees(l) {
			claims[l.holder]++
		}
	}
	open = slices.DeleteFunc(open, func(l *link) bool {
		isPlain := c.agrees(l) && l.party.names == 1 && claims[l.holder] == 1 && !paired.touches(l.pair)
		if isPlain {
			paired.add(l.pair)
		}
		return isPlain
	})
	// A row that passes to or from a member stays where it is and raises an alarm, whatever the answer would be.
	open = slices.DeleteFunc(open, func(l *link) bool {
		return !l.byKey && !l.byID && paired.touches(l.pair) && (c.isMember[l.holder] || c.isMember[paired.holderOf[l.party]])
	})
	if len(open) > 0 {
		return nil, c.ask(open, links, paired)
	}
	matched := map[entry.HolderID]entry.HolderID{entry.Pool: entry.Pool}
	for p, holder := range paired.holderOf {
		matched[p.identity] = holder
	}
	return matched, nil
}

// applyAnswers pairs those that the operator calls the same, and returns the links that have no answer.
func (c *census) applyAnswers(links []*link, answers *Answers, paired pairing) (open []*link, _ error) {
	for _, l := range links {
		switch given := answers.to(l.code); {
		case given.word == unanswered:
			open = append(open, l)
		case given.word != same:
		case paired.touches(l.pair):
			other := pair{l.party, paired.holderOf[l.party]}
			if p := paired.partyOf[l.holder]; p != nil {
				other = pair{p, l.holder}
			}
			return nil, fmt.Errorf("nothing was sent, since lines %d and %d of the answers make two holders the same as one; if they have merged, answer %q to one: %s; %s",
				answers.to(other.code).line, given.line, sold, c.describe(other), c.describe(l.pair))
		default:
			paired.add(l.pair)
		}
	}
	return open, nil
}

// code names the question about a pair. It covers all of the party's rows, so that an answer does not
// serve a later holder of the id. Of the registry it has only the holder, so that it outlasts a run that was cut short.
func (p pair) code() string {
	text := fmt.Appendf(nil, "%s %q %q", p.holder, p.party.id, p.party.key)
	for _, row := range p.party.rows {
		text = fmt.Appendf(text, " %s %s,", row.Range, row.date)
	}
	return codePrefix + entry.Sum("cadastre question\n", text).String()[:codeDigits]
}

// ask sorts the open links into kinds, each of which usually has one answer.
func (c *census) ask(open, all []*link, paired pairing) (questions Questions) {
	ofParty, ofHolder := map[*party]int{}, map[entry.HolderID]int{}
	for _, l := range all {
		if len(l.kept) > 0 || l.byKey {
			ofParty[l.party]++
			ofHolder[l.holder]++
		}
	}
	for _, l := range open {
		q := Question{Kind: keptDate, Code: l.code(), About: c.describe(l.pair)}
		switch {
		case l.byKey:
			q.Kind = movedKey
		case l.byID && c.keepsNumbers(l):
			q.Kind = newKey
		case l.byID:
			q.Kind = reusedID
		case ofParty[l.party] == 1 && ofHolder[l.holder] == 1 && !paired.touches(l.pair):
			q.Kind = newID
		}
		if len(l.kept) > 0 {
			q.About += fmt.Sprintf(" Both have %d row(s) with the same date, from %s.", len(l.kept), l.kept[0])
		}
		questions = append(questions, q)
	}
	return questions
}

func (c *census) describe(p pair) string {
	holder, _ := c.Holder(p.holder)
	return fmt.Sprintf("Is the dump's %s the registry's %s?",
		summarize(p.party.id, p.party.fields, rangesOf(p.party.rows)), summarize(holder.Handle(), holder.Fields.Map(), c.numbersOf(p.holder)))
}

// summarize quotes every name, so that none can add a line to the file of answers.
func summarize(name string, described map[string]string, numbers []number.Range) string {
	var facts []string
	for _, field := range []string{rpsl.FieldOrganisation, "org-name"} {
		if described[field] != "" {
			facts = append(facts, fmt.Sprintf("%.80q", described[field]))
		}
	}
	switch len(numbers) {
	case 0:
		facts = append(facts, "no numbers")
	case 1:
		facts = append(facts, numbers[0].String())
	default:
		facts = append(facts, fmt.Sprintf("%s and %d more", numbers[0], len(numbers)-1))
	}
	return fmt.Sprintf("%q (%s)", name, strings.Join(facts, ", "))
}
