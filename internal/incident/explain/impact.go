package explain

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/verdict"
)

// Impact is what the findings come to, in holders and numbers. It leaves out what
// was set aside by earlier recoveries that took effect.
type Impact struct {
	// Proven counts the forgeries that the log itself proves, and Judged the changes that
	// fall only by the ruling. Dependent ones relied on either.
	Proven    int `json:"proven"`
	Judged    int `json:"judged"`
	Dependent int `json:"dependent"`
	// InDoubt counts the unauthorized changes that are not among Proven, since they may have rested on a false seal.
	InDoubt int `json:"in_doubt,omitempty"`
	// Unproven counts those that are not among Proven since a lost entry may have given their keys authority.
	Unproven int `json:"unproven,omitempty"`
	// Partial is set after a flood, when the amounts are of only some of the verdicts. The counts and the holders that exist are of all.
	Partial bool `json:"partial,omitempty"`
	// GivesUp says that entries or branches are gone too. No count and no group of holders covers those.
	GivesUp bool `json:"gives_up,omitempty"`
	// First and Last are root causes, and LastUndone is any change that falls.
	First      *findings.Change `json:"-"`
	Last       *findings.Change `json:"-"`
	LastUndone *findings.Change `json:"-"`

	// Returned is what undone transfers took from its rightful holders. Resold is the
	// part that was passed on, and Edited is where records or evidence fall.
	Returned Amount `json:"returned"`
	Resold   Amount `json:"resold"`
	Edited   Amount `json:"edited"`

	// Each holder is in one of these. Victims lost numbers or had changes made in their name.
	// Gainers got numbers straight from a victim, or were enrolled by a root cause. Caught
	// are the rest, who only dealt in what was taken.
	Victims []*Touched `json:"victims"`
	Gainers []*Touched `json:"gainers"`
	Caught  []*Touched `json:"caught"`
	// Keyless are the holders, touched or not, that the ruling leaves with too few keys.
	Keyless []*Touched `json:"keyless"`

	// ranges counts those that transfers have been cut into.
	ranges int
}

// maxRanges bounds the work on transfers, since n wide ones over n scattered ones are
// cut into n × n ranges, and a recovery waits for its report. It allows four for each listed verdict.
const maxRanges = 1 << 20

// Touched is what the findings mean for one holder.
type Touched struct {
	ID entry.HolderID `json:"holder"`
	findings.Holder
	// Regains is what was taken from it, and Loses what it received by transfers that fall.
	Regains Amount `json:"regains"`
	Loses   Amount `json:"loses"`
	Undone  int    `json:"undone"`
	// Partial says that Regains and Loses leave out some of the Undone changes.
	Partial bool `json:"partial,omitempty"`

	// taken and received are what the transfers that fall would have moved, whoever holds it in the end.
	taken, received RangeSet
	// held is from the findings' Held, and nil if they have none.
	held                   *RangeSet
	forged, gained, robbed bool
	// mayLose says that it received a transfer that falls, which Loses may leave out.
	mayLose bool
	// rekeyed says that an order which travels with the record gives it a key.
	rekeyed bool
}

// Rekey takes out of Keyless those who are to get a new key with the record.
func (im *Impact) Rekey(getsKey func(*Touched) bool) {
	im.Keyless = slices.DeleteFunc(im.Keyless, func(t *Touched) bool {
		t.rekeyed = getsKey(t)
		return t.rekeyed
	})
}

func isRootCause(c *findings.Change) bool {
	return c.Class.IsRootCause()
}

// Impact works it out.
func (c Case) Impact() *Impact {
	im := &Impact{Partial: c.Unlisted > 0, GivesUp: len(c.Missing) > 0 || c.Basis == findings.Ruled}
	touched := map[entry.HolderID]*Touched{}
	party := func(id entry.HolderID) *Touched {
		if touched[id] == nil {
			touched[id] = &Touched{ID: id, Holder: c.Holders[id]}
			if c.Held != nil {
				touched[id].held = &RangeSet{sorted: c.Held[id]}
			}
		}
		return touched[id]
	}
	for i := range c.Quarantine {
		if change := &c.Quarantine[i]; !c.Told(change) && change.Class != verdict.Superseded {
			if im.ranges < maxRanges {
				im.add(change, party)
			} else {
				im.Partial = true
			}
		}
	}
	im.count(c)
	if im.Partial {
		c.addHarms(party)
	}
	for id, h := range c.Holders {
		if h.LostKeys > 0 {
			party(id).forged = true
		}
	}
	for _, t := range touched {
		switch {
		case t.robbed || t.forged && t.Exists && !t.gained:
			im.Victims = append(im.Victims, t)
		case t.gained:
			im.Gainers = append(im.Gainers, t)
		default:
			im.Caught = append(im.Caught, t)
		}
		if t.Keyless && t.LostKeys > 0 {
			im.Keyless = append(im.Keyless, t)
		}
	}
	for _, list := range [][]*Touched{im.Victims, im.Gainers, im.Caught, im.Keyless} {
		slices.SortFunc(list, func(a, b *Touched) int {
			return cmp.Or(b.Undone-a.Undone, cmp.Compare(a.Handle, b.Handle), slices.Compare(a.ID[:], b.ID[:]))
		})
	}
	return im
}

// addHarms adds the holders whose changes are not listed, or came after maxRanges.
func (c Case) addHarms(party func(entry.HolderID) *Touched) {
	for _, harm := range c.Harms {
		if c.Told(&findings.Change{Index: harm.Last, Earlier: harm.Earlier}) {
			continue
		}
		t := party(harm.Holder)
		t.Partial = t.Partial || harm.Undone > t.Undone
		t.Undone = max(t.Undone, harm.Undone)
		t.robbed = t.robbed || harm.Robbed
		t.forged = t.forged || harm.Forged
		t.gained = t.gained || harm.Gained
		t.mayLose = t.mayLose || harm.Received
	}
}

// count goes through all the verdicts that no earlier recovery gave.
func (im *Impact) count(c Case) {
	const none = math.MaxUint64
	var first, last, lastUndone uint64 = none, none, none
	for change := range c.Judged() {
		switch {
		case c.Told(change) || change.Class == verdict.Superseded:
			continue
		case c.Doubt(change) != nil:
			im.InDoubt++
			continue
		case c.lacksLostAuthority(change):
			im.Unproven++
		case change.Class == verdict.Dependent:
			im.Dependent++
		case change.Class == verdict.Voided && change.Forged == rules.None:
			im.Judged++
		default:
			im.Proven++
		}
		if isRootCause(change) {
			first, last = min(first, change.Index), change.Index
		}
		lastUndone = change.Index
	}
	im.First, im.Last, im.LastUndone = c.Skipped(first), c.Skipped(last), c.Skipped(lastUndone)
}

func (im *Impact) add(change *findings.Change, party func(entry.HolderID) *Touched) {
	for _, id := range change.Parties {
		party(id).Undone++
	}
	numbers := change.Skipped
	if len(numbers) == 0 && change.Range != nil {
		numbers = []number.Range{*change.Range}
	}
	if change.Op == entry.CodeTransfer.String() && len(change.Parties) == 2 {
		im.addTransfer(change, numbers, party(change.Parties[0]), party(change.Parties[1]))
		return
	}
	im.Edited = append(im.Edited, numbers...)
	for _, id := range change.Parties {
		switch {
		case !isRootCause(change):
		case change.Op == entry.CodeEnrol.String():
			party(id).gained = true
		default:
			party(id).forged = true
		}
	}
}

func (im *Impact) addTransfer(change *findings.Change, numbers Amount, from, to *Touched) {
	// A seller is robbed only of numbers that are its own, and not of those that it had
	// from another transfer that falls. Once a thief's key is ruled stolen, the fault alone does not tell.
	var own Amount
	if change.Fault != rules.NotHeld && from.Exists {
		own = from.received.without(numbers)
	}
	owned := RangeSet{sorted: number.Union(own...)}
	passedOn := owned.without(numbers)
	im.Resold = append(im.Resold, passedOn...)
	// Numbers that come back to where they were taken from are still that holder's own.
	received := to.taken.without(numbers)
	regained, lost := own, received
	if from.held != nil {
		gone := RangeSet{sorted: number.Union(from.held.without(own)...)}
		regained, lost = gone.without(own), to.held.without(received)
	}
	im.ranges += max(len(own), len(regained)) + len(passedOn) + max(len(received), len(lost))
	im.Returned = append(im.Returned, regained...)
	from.Regains = append(from.Regains, regained...)
	to.Loses = append(to.Loses, lost...)
	for _, r := range received {
		to.received.Add(r)
	}
	for _, r := range own {
		from.robbed = true
		from.taken.Add(r)
		to.gained = to.gained || to.ID != entry.Pool
	}
}

// Gained reports whether it got numbers straight from a victim, or was enrolled by a root cause. A victim may have too.
func (t *Touched) Gained() bool { return t.gained }

// Dealt reports whether it gives up numbers, or after a flood may do so.
func (t *Touched) Dealt() bool { return len(t.Loses) > 0 || t.mayLose }

// Label is how the holder is shown.
func (t *Touched) Label() string {
	if t.ID == entry.Pool {
		return "the registry's pool"
	}
	return nameOf(t.ID, t.Handle)
}

// IsEmpty reports whether nothing new falls and nobody loses a key.
func (im *Impact) IsEmpty() bool {
	return im.Proven+im.Judged+im.Dependent+im.InDoubt+im.Unproven+len(im.Victims) == 0
}

// Sentences says what a recovery undoes.
func (im *Impact) Sentences() []string {
	const givenUp = "Also undone is whatever was in the entries that are given up. Those name no holder here: after the recovery, `cadastre notices` tells every holder, and lists those whose numbers it finds moved."
	if im.IsEmpty() && im.GivesUp {
		return []string{"No new verdict is given.", givenUp}
	}
	if im.IsEmpty() {
		return []string{"Nothing is undone, beyond what earlier recoveries did."}
	}
	sentences := []string{fmt.Sprintf("Undone: %s, %s by the trustees' ruling alone, and %s that relied on those.",
		Plural(im.Proven, "proven forgery"), Plural(im.Judged, "change"), Plural(im.Dependent, "later change"))}
	if im.Unproven > 0 {
		sentences = append(sentences, fmt.Sprintf("Also undone: %s by keys with no authority in what is left of the log. A lost entry may have added them, so ask the holders.", Plural(im.Unproven, "change")))
	}
	if im.InDoubt > 0 {
		sentences = append(sentences, fmt.Sprintf("Also undone: %s that may have rested on a false seal or a lost entry, and whose signers may be honest.", Plural(im.InDoubt, "properly signed change")))
	}
	for _, part := range []struct {
		words   string
		numbers Amount
	}{{"Back with their rightful holders", im.Returned}, {"Passed on meanwhile, so that later buyers lose them", im.Resold}, {"Numbers at which records, evidence or additions to the pool are undone", im.Edited}} {
		if len(part.numbers) > 0 {
			sentences = append(sentences, fmt.Sprintf("%s: %s.", part.words, part.numbers))
		}
	}
	if im.GivesUp {
		sentences = append(sentences, givenUp)
	}
	if im.Partial {
		sentences = append(sentences, "The log was flooded, so there may be more numbers, and holders that were never enrolled, than are counted here.")
	}
	return sentences
}

// WriteText says what is undone and for whom, naming up to most holders of each group, or all for 0.
func (im *Impact) WriteText(w io.Writer, most int) {
	fmt.Fprintln(w, strings.Join(im.Sentences(), "\n"))
	for _, group := range []struct {
		heading string
		holders []*Touched
	}{
		{"Victims", im.Victims}, {"Gained by a forged or voided change", im.Gainers},
		{"Only dealt in what was taken", im.Caught}, {"LEFT WITHOUT A KEY by the ruling", im.Keyless},
	} {
		if len(group.holders) > 0 {
			fmt.Fprintf(w, "%s (%s):\n", group.heading, Commas(len(group.holders)))
			list(Printer{W: w, Most: most, Rest: "`cadastre explain --dir DIR holder: --all` lists them"}, group.holders, func(t *Touched) { fmt.Fprintf(w, "  %s: %s\n", t.Label(), t.Outcome()) })
		}
	}
}

// Outcome says in words what becomes of the holder.
func (t *Touched) Outcome() string {
	parts := []string{Plural(t.Undone, "change") + " undone"}
	if len(t.Regains) > 0 {
		parts = append(parts, "gets back "+t.Regains.String())
	}
	if len(t.Loses) > 0 {
		parts = append(parts, "gives up "+t.Loses.String())
	}
	if t.Partial {
		parts = append(parts, "`cadastre explain holder:"+t.ID.Short()+"` shows changes whose numbers are not counted here")
	}
	if t.LostKeys > 0 {
		parts = append(parts, "loses "+Plural(t.LostKeys, "key"))
	}
	switch {
	case !t.Exists:
		parts = append(parts, "is not enrolled")
	case t.rekeyed:
		parts = append(parts, "gets a new key")
	case t.Keyless && t.LostKeys > 0 && t.Custodial:
		parts = append(parts, "is custodial, so `cadastre custodian bind` gives it the new custodian")
	case t.Keyless && t.LostKeys > 0:
		parts = append(parts, "needs a new key")
	case t.Keyless: // as are all imported holders, until the trustees bind one
		parts = append(parts, "had no key to begin with")
	}
	return strings.Join(parts, "; ")
}

func nameOf(id entry.HolderID, handle string) string {
	if handle != "" && id != entry.Pool {
		return strconv.Quote(handle)
	}
	return id.Short()
}
