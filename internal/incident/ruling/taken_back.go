package ruling

import (
	"fmt"
	"slices"

	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
)

// TakenBack is all that people have taken back by name. Each retraction says what no ruling may do any more, so it
// holds against a file or a dispute that does the same under another name. See journal/rulings-as-decided.md.
type TakenBack []Retraction

// A Retraction is of one decision. Just one of Theft, Stretch, Void, Keep, Except and Starts is set.
type Retraction struct {
	Item
	// Theft may begin no earlier than Start, or not at all if that is nil.
	Theft *DraftTheft `json:"theft,omitempty"`
	Start *DraftTheft `json:"start,omitempty"`
	// Stretch may be voided only within Left.
	Stretch *rules.Stretch `json:"stretch,omitempty"`
	Left    *rules.Stretch `json:"left,omitempty"`

	// Void may not be voided by name. It may still fall with a theft, which is a decision of its own.
	Void *uint64 `json:"void,omitempty"`
	// Beside names the item with the Starts of the thefts that stayed when Void went, which retracts nothing itself.
	// They tell a void that gave way to a theft from one that went to spare its entry.
	Beside string        `json:"beside,omitempty"`
	Starts []rules.Theft `json:"starts,omitempty"`

	Keep *uint64 `json:"keep,omitempty"`
	// Except is from the theft of Key.
	Except *uint64       `json:"except,omitempty"`
	Key    sig.PublicKey `json:"key,omitzero"`
}

// AsDecision is the retraction as an item that can be taken back in its turn.
func (r Retraction) AsDecision() Item { return Item{"no-" + r.Name, "the taking back of " + r.Says} }

func (r Retraction) barsStart(theft *DraftTheft) bool {
	if r.Theft == nil || theft == nil || r.Theft.Key != theft.Key {
		return false
	}
	return r.Start == nil || theft.mayBeginBefore(r.Start)
}

// ReversedBy returns the retractions that a draft goes against.
func (all TakenBack) ReversedBy(d *Draft) (reversed TakenBack) {
	voided, kept := d.voided(), setOf(d.Keep)
	for _, r := range all {
		var is bool
		switch s := d.VoidIrregular; {
		case r.Theft != nil:
			is = slices.ContainsFunc(d.Stolen, func(theft DraftTheft) bool { return r.barsStart(&theft) })
		case r.Stretch != nil && s != nil:
			first, end := max(s.First, r.Stretch.First), min(s.End, r.Stretch.End)
			is = first < end && (r.Left == nil || first < r.Left.First || end > r.Left.End)
		case r.Void != nil:
			is = voided[*r.Void]
		case r.Keep != nil:
			is = kept[*r.Keep]
		case r.Except != nil:
			is = slices.ContainsFunc(d.Stolen, func(theft DraftTheft) bool {
				return theft.Key == r.Key && (slices.Contains(theft.Except, *r.Except) || slices.Contains(theft.Genuine, *r.Except))
			})
		}
		if is {
			reversed = append(reversed, r)
		}
	}
	return reversed
}

// BarsTheft reports whether a dispute may not have a key stolen from an entry on.
func (all TakenBack) BarsTheft(key sig.PublicKey, from uint64) bool {
	return slices.ContainsFunc(all, func(r Retraction) bool { return r.barsStart(&DraftTheft{Key: key, From: &from}) })
}

// BarsVoid reports whether a dispute may not void an entry by name.
func (all TakenBack) BarsVoid(index uint64) bool {
	return slices.ContainsFunc(all, func(r Retraction) bool { return r.Void != nil && *r.Void == index })
}

// Spared reports whether the void of an entry was taken back, and may have left it standing.
// It did not, if the ruling then had the thefts of all these keys, with which the entry falls.
func (all TakenBack) Spared(index uint64, keys []sig.PublicKey) bool {
	i := slices.IndexFunc(all, func(r Retraction) bool { return r.Void != nil && *r.Void == index })
	if i < 0 {
		return false
	}
	beside := slices.IndexFunc(all, func(r Retraction) bool { return r.Name == all[i].Beside })
	return beside < 0 || len(keys) == 0 || slices.ContainsFunc(keys, func(key sig.PublicKey) bool {
		return !slices.ContainsFunc(all[beside].Starts, func(t rules.Theft) bool {
			return t.Key == key && t.From <= index && !slices.Contains(t.Except, index)
		})
	})
}

// BarsException reports whether a dispute may not spare an entry.
func (all TakenBack) BarsException(index uint64) bool {
	return slices.ContainsFunc(all, func(r Retraction) bool { return r.Except != nil && *r.Except == index })
}

// With adds that a person has replaced old by d, and has named all that this loses.
func (all TakenBack) With(old, d Draft) TakenBack {
	var added TakenBack
	for _, was := range old.Stolen {
		theft := d.earliestTheftOf(was.Key)
		if theft == nil || theft.postpones(&was) {
			added = append(added, Retraction{Item: was.item(), Theft: was.start(), Start: theft.start()})
		}
		if theft != nil {
			for _, index := range theft.takenOf(slices.Concat(was.Genuine, was.Except)) {
				added = append(added, Retraction{Item: was.exceptionItem(index), Except: &index, Key: was.Key})
			}
		}
	}
	for _, void := range old.Void {
		added = append(added, Retraction{Item: void.item(), Void: void.Index})
	}
	for _, index := range old.Keep {
		added = append(added, Retraction{Item: keepItem(index), Keep: &index})
	}
	if was, s := old.VoidIrregular, d.VoidIrregular; was != nil && (s == nil || s.First > was.First || s.End < was.End) {
		added = append(added, Retraction{Item: stretchItem(was), Stretch: was, Left: s})
	}
	added = added.without(added.ReversedBy(&d)).beside(d)
	return slices.Concat(all.without(added), added)
}

// beside has each retracted void name the thefts of d, which stayed.
func (all TakenBack) beside(d Draft) TakenBack {
	stayed := Retraction{Item: Item{Name: fmt.Sprintf("beside:%.16s", (&Draft{Stolen: d.Stolen}).Digest())}}
	for _, theft := range d.Stolen {
		if theft.From != nil {
			stayed.Starts = append(stayed.Starts, rules.Theft{Key: theft.Key, From: *theft.From, Except: theft.Except})
		}
	}
	isVoid := func(r Retraction) bool { return r.Void != nil }
	if len(stayed.Starts) == 0 || !slices.ContainsFunc(all, isVoid) {
		return all
	}
	for i, r := range all {
		if isVoid(r) {
			all[i].Beside = stayed.Name
		}
	}
	return append(all, stayed)
}

// LettingGo adds the changes that old's thefts name, and that d has let go with no decision in their place. Otherwise a
// dispute could void them by name once the start has passed them. One that d still has as disowned is undecided, and
// d fits no log if that one would stand. An exception that goes while its theft takes the entry is With's.
func (all TakenBack) LettingGo(old, d Draft) TakenBack {
	var added TakenBack
	for _, was := range old.Stolen {
		spared, named := slices.Concat(was.Genuine, was.Except), []uint64(nil)
		if theft := d.earliestTheftOf(was.Key); theft != nil {
			spared, named = without(spared, setOf(theft.takenOf(spared))), slices.Concat(theft.Disowned, theft.Except, theft.Genuine)
		}
		for _, index := range without(slices.Concat(was.Disowned, spared), setOf(named)) {
			added = append(added, Retraction{Item: DraftVoid{Index: &index}.item(), Void: &index})
		}
	}
	added = added.without(added.ReversedBy(&d))
	return slices.Concat(all.without(added), added)
}

// LettingGoByStarts is LettingGo for only the thefts that d has kept, with a later start.
func (all TakenBack) LettingGoByStarts(old, d Draft) TakenBack {
	old.Stolen = slices.DeleteFunc(slices.Clone(old.Stolen), func(was DraftTheft) bool {
		theft := d.earliestTheftOf(was.Key)
		return theft == nil || !theft.postpones(&was)
	})
	return all.LettingGo(old, d)
}

func (all TakenBack) without(some TakenBack) TakenBack {
	isDropped := map[string]bool{}
	for _, r := range some {
		isDropped[r.Name] = true
	}
	return slices.DeleteFunc(slices.Clone(all), func(r Retraction) bool { return isDropped[r.Name] })
}

// Lifting gives up some retractions that d reverses. A start that people have ever postponed stays
// theirs to move, so a theft is then barred before d's start, unless it comes back whole.
func (all TakenBack) Lifting(lifted TakenBack, d Draft) TakenBack {
	all = all.without(lifted)
	for _, r := range lifted {
		if r.Theft == nil {
			continue
		}
		if theft := d.earliestTheftOf(r.Theft.Key); r.Start != nil || r.Theft.mayBeginBefore(theft) {
			r.Start = theft.start()
			all = append(all, r)
		}
	}
	return all
}

// MarkPostponed marks each theft of d whose start people have chosen.
func (all TakenBack) MarkPostponed(d *Draft) {
	d.Stolen = slices.Clone(d.Stolen) // the caller's copy stays as its file has it
	for _, r := range all {
		if r.Start == nil {
			continue
		}
		if theft := d.earliestTheftOf(r.Start.Key); theft != nil && !r.barsStart(theft) {
			theft.Postponed = true
		}
	}
}

// postpones goes by the mark where it cannot compare, since a dispute too may put an entry in the place of a time.
func (t *DraftTheft) postpones(was *DraftTheft) bool {
	order, isKnown := t.compareStart(was)
	return order > 0 || !isKnown && t.Postponed
}

// start returns only the key and the start of a theft, which may be nil.
func (t *DraftTheft) start() *DraftTheft {
	if t == nil {
		return nil
	}
	return &DraftTheft{Key: t.Key, From: t.From, Since: t.Since}
}
