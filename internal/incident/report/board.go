package report

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/dating"
	"meridian.example/cadastre/internal/incident/explain"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// The first page is short enough to read out. The tables after it hold the rest.
const (
	holdersOnFirstPage = 8
	keysOnFirstPage    = 6
)

// longDigits is a key or a hash, of which the first page shows only the start.
var longDigits = regexp.MustCompile(`\b([0-9a-f]{16})[0-9a-f]{48}\b`)

// A board is the report's first page, for those who will read no other.
type board struct {
	*explain.Impact
	Headline string
	// Began is when the intrusion's first change was logged, in words. Strays counts the root causes before it.
	Began    string
	Strays   int
	first    *findings.Change
	Flow     *flow
	Timeline []event
	Groups   []group
	// Keys are those that signed root causes or are ruled stolen.
	Keys capped[*explain.NamedKey]
	// Recoveries are the earlier ones.
	Recoveries []*trust.Record
}

type event struct {
	index      uint64
	When, What string
}

// A group is holders who are to be told the same.
type group struct {
	Heading, Advice string
	// First are on the first page, and Rest are folded away.
	First, Rest capped[*explain.Touched]
	Total       int
}

func newBoard(c explain.Case) *board {
	b := &board{Impact: c.Impact()}
	if chain := c.Chain(); chain != nil {
		b.Recoveries = slices.DeleteFunc(slices.Clone(chain.Records(0)), func(r *trust.Record) bool { return r.Kind != trust.Recovery })
	}
	if b.First != nil {
		b.first, b.Strays = firstOfIntrusion(c, b.First)
		b.Began = explain.During(c.When(b.first))
	}
	b.Flow = newFlow(c)
	for _, k := range c.Keys() {
		if k.Causes > 0 || k.Stolen {
			b.Keys.add(keysOnFirstPage, func() *explain.NamedKey { return k })
		}
	}
	b.Headline = headline(c, b.Impact)
	b.addTimeline(c)
	b.addGroup("Left without a key", "The ruling removes keys that they need. Each must send a new one, for the trustees to order, unless it is custodial.", b.Keyless)
	b.addGroup("Victims", "Numbers were taken from them, or changes were made in their name. Tell them what a recovery puts back.", b.Victims)
	b.addGroup("Later buyers and others caught up", "They dealt in what had been taken, and may well be innocent. Tell them what they lose.", b.Caught)
	b.addGroup("Gained by a forged or voided change", "The intruder's own accounts are likely to be among these. The log proves the gain, and not who was behind it. Take advice before writing.", b.Gainers)
	return b
}

// firstOfIntrusion returns the first new root cause that is no stray, or else earliest, and the number of strays before it.
// A stray is a record change with no good signature, on which nothing relied. One can be months older than a theft, and a ruling
// that went by its date would void honest work.
func firstOfIntrusion(c explain.Case, earliest *findings.Change) (_ *findings.Change, strays int) {
	causes, dependents := c.RootCauses()
	slices.SortFunc(causes, func(a, b *findings.Change) int { return cmp.Compare(a.Index, b.Index) })
	for _, cause := range slices.DeleteFunc(causes, c.Told) {
		if len(cause.Signers) > 0 || dependents[cause.Index] > 0 || !isRecordChange(cause) {
			return cause, strays
		}
		strays++
	}
	return earliest, 0
}

func isRecordChange(c *findings.Change) bool {
	change, err := entry.ParseChange(c.Unsigned)
	if err != nil {
		return false
	}
	_, is := change.Op.(*entry.RecordOp)
	return is
}

func headline(c explain.Case, im *explain.Impact) string {
	sourceAltered := slices.ContainsFunc(c.Sources, func(s findings.Source) bool { return s.Rewritten || len(s.Damaged) > 0 })
	switch {
	// Until the trustees give those entries up, they may turn up, and change every later verdict.
	case len(c.Missing) > 0 && c.Refusal != nil && (im.First == nil || im.First.Index > c.FirstMissing()):
		return "Part of the log could be read from no copy. Changes after it may fail for that reason alone."
	case im.Proven > 0:
		return "The registry's log holds forged changes."
	case im.Unproven > 0:
		return "The registry's log holds changes that are forged, unless entries that are lost gave their keys authority."
	case im.InDoubt > 0:
		return "No forgery is proven, but the registry has served a false state, and changes that may have rested on it fall."
	case !im.IsEmpty():
		return "No forgery is proven, but the trustees' ruling undoes changes or removes keys."
	case slices.ContainsFunc(c.Irregular, func(change findings.Change) bool { return !change.NoAlarm }):
		return "No forgery is proven, but the log holds changes that the registry should have refused."
	case c.WrongSeal:
		return "No forgery is in the log, but the registry has served answers that do not follow from it."
	case c.Unsealed:
		return "No forgery is in the log, but somebody other than the registry's replicas has signed its end."
	case len(c.Missing) > 0:
		return "No forgery was found, but part of the log is in no copy, and could not be checked."
	case sourceAltered || len(c.Unwitnessed) > 0:
		return "No new forgery is in the witnessed log, but some copies of it differ."
	}
	return "No new forgery is in the log."
}

func (b *board) addGroup(heading, advice string, holders []*explain.Touched) {
	g := group{Heading: heading, Advice: advice, Total: len(holders)}
	for i, t := range holders {
		if i < holdersOnFirstPage {
			g.First.add(holdersOnFirstPage, func() *explain.Touched { return t })
		} else {
			g.Rest.add(maxRows, func() *explain.Touched { return t })
		}
	}
	if g.Total > 0 {
		b.Groups = append(b.Groups, g)
	}
}

// addTimeline goes by the order of the log, which is exact where the witnesses' times are not.
func (b *board) addTimeline(c explain.Case) {
	add := func(index uint64, when dating.Period, format string, args ...any) {
		b.Timeline = append(b.Timeline, event{index, cmp.Or(explain.During(when), "undated"), longDigits.ReplaceAllString(fmt.Sprintf(format, args...), "$1…")})
	}
	if c.Base != nil {
		add(c.Base.Size, c.Calendar.When(c.Base.Size), "This check begins. %s", c.DescribeBase())
	}
	thefts := slices.Clone(c.Ruling.Stolen)
	slices.SortStableFunc(thefts, func(x, y rules.Theft) int { return cmp.Compare(x.From, y.From) })
	for i, theft := range thefts {
		if i == keysOnFirstPage {
			add(theft.From, c.Calendar.When(theft.From), "From here or later, the ruling takes %s to be stolen. The details list them.", explain.Plural(len(thefts)-i, "more key"))
			break
		}
		add(theft.From, c.Calendar.When(theft.From), "From here on, the ruling takes %s to be stolen.", keyName(c, theft.Key))
	}
	if b.First != nil {
		add(b.first.Index, c.When(b.first), "The first forged or voided change: %s.", c.Says(b.first))
	}
	if b.Strays > 0 {
		add(b.First.Index, c.When(b.First), "A stray edit with no good signature, which may have nothing to do with the rest: %s.", c.Says(b.First))
	}
	if i := slices.IndexFunc(c.Quarantine, func(change findings.Change) bool { return isFallenTransfer(c, &change) }); i >= 0 && &c.Quarantine[i] != b.first {
		taken := &c.Quarantine[i]
		add(taken.Index, c.When(taken), "The first numbers are taken: %s.", c.Says(taken))
	}
	if b.Last != b.first {
		add(b.Last.Index, c.When(b.Last), "The last forged or voided change: %s.", c.Says(b.Last))
	}
	if b.LastUndone != b.Last {
		add(b.LastUndone.Index, c.When(b.LastUndone), "The last change that relied on one: %s.", c.Says(b.LastUndone))
	}
	if len(c.Irregular) > 0 {
		first := &c.Irregular[0]
		add(first.Index, c.When(first), "The first change that the registry should have refused: %s.", c.Says(first))
	}
	slices.SortStableFunc(b.Timeline, func(x, y event) int { return cmp.Compare(x.index, y.index) })
	for _, alarm := range c.Alarms {
		if b.First != nil && alarm.Kind != findings.AlarmFalseBase && alarm.Index >= b.First.Index && !alarm.Time.IsZero() {
			add(0, dating.Period{After: alarm.Time, Before: alarm.Time}, "The monitor raised its alarm.")
			break
		}
	}
	if len(b.Timeline) > 0 {
		what := "This audit. Writes were not stopped for it."
		if c.Basis == findings.Fenced || c.Basis == findings.Ruled {
			what = "This audit, with writes stopped by the trustees."
		}
		add(0, dating.Period{After: c.Time, Before: c.Time}, "%s", what)
	}
}

// keyName is a key's role, and enough digits for explain.
func keyName(c explain.Case, key sig.PublicKey) string {
	return fmt.Sprintf("%s (%s)", c.Role(key), entry.Hash(key).Short())
}
