package ruling

import (
	"slices"

	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
)

// A draft is amended in steps, and has one decision for each entry that it names: Keep or Void. The trustees' methods
// (SetStolen, Except, AddVoids) replace a decision or refuse. The disputes' methods (DateBack, Disown, Confirm) never
// reverse one. So a step that is repeated changes nothing, and no step undoes what the trustees decided in an earlier one.

// Decisions returns the decision on each entry that the draft names. A file that was edited may name an entry
// twice. A void then outweighs an exception, as it does in the replay, and an exception outweighs a note.
func (d *Draft) Decisions() map[uint64]findings.Decision {
	decisions := map[uint64]findings.Decision{}
	decide := func(decision findings.Decision, lists ...[]uint64) {
		for _, index := range slices.Concat(lists...) {
			decisions[index] = decision
		}
	}
	for _, theft := range d.Stolen {
		decide(findings.Void, theft.Disowned)
	}
	for _, theft := range d.Stolen {
		decide(findings.Keep, theft.Except, theft.Genuine)
	}
	decide(findings.Keep, d.Keep, d.Revive)
	for _, void := range d.Void {
		decisions[*void.Index] = findings.Void
	}
	return decisions
}

// TheftOf returns the draft's item on a key, or nil. It lasts until the draft is amended.
func (d *Draft) TheftOf(key sig.PublicKey) *DraftTheft {
	if i := slices.IndexFunc(d.Stolen, func(t DraftTheft) bool { return t.Key == key }); i >= 0 {
		return &d.Stolen[i]
	}
	return nil
}

// SetStolen has a key stolen from an entry on, whatever start the draft gave it. Every decision on an entry stays.
// dates are those of an audit. A start that they do not date may be an earlier one, so the new one counts as postponed.
func (d *Draft) SetStolen(key sig.PublicKey, from uint64, dates ...findings.Date) {
	if theft := d.TheftOf(key); theft != nil && theft.From != nil {
		theft.Postponed = theft.Postponed || *theft.From < from
	} else if theft != nil {
		isNoEarlier := func(date findings.Date) bool { return date.Since.Equal(*theft.Since) && date.From >= from }
		theft.Postponed = theft.Postponed || !slices.ContainsFunc(dates, isNoEarlier)
	}
	d.setStart(key, from)
}

func (d *Draft) setStart(key sig.PublicKey, from uint64) {
	if d.TheftOf(key) == nil {
		d.Stolen = append(d.Stolen, DraftTheft{Key: key})
	}
	theft := d.TheftOf(key)
	theft.From, theft.Since = &from, nil
	theft.addGenuine()
	for _, index := range d.disownedAndLeft(theft, from) {
		d.Void = append(d.Void, DraftVoid{Index: &index})
	}
	theft.Disowned = slices.DeleteFunc(theft.Disowned, func(index uint64) bool { return index < from })
}

// Except lets a stolen key's signature count at some entries, even if its holder disowned them. It leaves out, and returns,
// those that are to fall for another reason: that this signature is genuine does not make a coerced sale good.
// The draft must have the key as stolen.
func (d *Draft) Except(key sig.PublicKey, indexes ...uint64) (leftOut []uint64) {
	theft := d.TheftOf(key)
	decisions, voided, disowned := d.Decisions(), d.voided(), setOf(theft.Disowned)
	var excepted []uint64
	for _, index := range indexes {
		if voided[index] || decisions[index] == findings.Void && !disowned[index] {
			leftOut = append(leftOut, index)
		} else {
			excepted = append(excepted, index)
		}
	}
	for i := range d.Stolen {
		d.Stolen[i].Disowned = without(d.Stolen[i].Disowned, setOf(excepted))
	}
	theft.AddExceptions(excepted...)
	return leftOut
}

// AddVoids names some changes as voided, in place of any decision to keep them.
func (d *Draft) AddVoids(voids ...rules.Void) {
	named, added := d.voided(), map[uint64]bool{}
	for _, void := range voids {
		if !named[void.Index] {
			d.Void = append(d.Void, DraftVoid{&void.Index, void.ID})
		}
		named[void.Index], added[void.Index] = true, true
	}
	d.Keep, d.Revive = without(d.Keep, added), without(d.Revive, added)
	for i := range d.Stolen {
		theft := &d.Stolen[i]
		theft.Except, theft.Genuine = without(theft.Except, added), without(theft.Genuine, added)
	}
}

// DateBack has a key stolen from an entry on, unless the draft has an earlier start, or a later one by the trustees' choice.
// resolved is what an audit made of the draft, which has an index for each theft that the draft dates by a time.
func (d *Draft) DateBack(key sig.PublicKey, from uint64, resolved rules.Ruling) {
	switch old := d.TheftOf(key); {
	case old != nil && old.Postponed:
		return
	case old != nil && old.From != nil:
		from = min(from, *old.From)
	default:
		if i := slices.IndexFunc(resolved.Stolen, func(t rules.Theft) bool { return t.Key == key }); i >= 0 {
			from = min(from, resolved.Stolen[i].From)
		}
	}
	d.setStart(key, from)
}

// A Disowned is a change that a holder did not make.
type Disowned struct {
	rules.Void
	// Keys, if any, are those with whose thefts it should fall.
	Keys []sig.PublicKey
}

// Disown decides against those of some changes that the draft does not keep, and returns the voids that this takes. Every client
// fetches a ruling, so a change that falls with its keys' thefts gets no void, but a note in case a start moves past it.
// It adds no void that was taken back, and no note that would bring back the void of a spared change.
func (d *Draft) Disown(changes []Disowned, takenBack TakenBack) (voids []rules.Void) {
	decisions := d.Decisions()
	for _, change := range changes {
		stillCounts := func(key sig.PublicKey) bool {
			theft := d.TheftOf(key)
			return theft == nil || theft.From == nil || *theft.From > change.Index
		}
		switch {
		case decisions[change.Index] == findings.Keep:
		case len(change.Keys) == 0 || slices.ContainsFunc(change.Keys, stillCounts):
			if !takenBack.BarsVoid(change.Index) {
				voids = append(voids, change.Void)
			}
		case !takenBack.Spared(change.Index, change.Keys):
			for _, key := range change.Keys {
				if theft := d.TheftOf(key); !slices.Contains(theft.Disowned, change.Index) {
					theft.Disowned = append(theft.Disowned, change.Index)
				}
			}
		}
	}
	d.AddVoids(voids...)
	return voids
}

// DisownedWith returns the keys whose thefts note an entry as disowned.
func (d *Draft) DisownedWith(index uint64) (keys []sig.PublicKey) {
	for _, theft := range d.Stolen {
		if slices.Contains(theft.Disowned, index) {
			keys = append(keys, theft.Key)
		}
	}
	return keys
}

// Confirm excepts from a key's theft, wherever that begins, those of some changes that the draft has not decided against.
func (d *Draft) Confirm(key sig.PublicKey, indexes []uint64) {
	if theft := d.TheftOf(key); theft != nil && theft.From != nil {
		decisions := d.Decisions()
		theft.addGenuine(slices.DeleteFunc(slices.Clone(indexes), func(index uint64) bool { return decisions[index] == findings.Void })...)
	}
}

// addGenuine notes that some changes are to stand, wherever the theft begins. It sorts
// all such changes into Genuine and Except by the start, which must be an entry.
func (t *DraftTheft) addGenuine(indexes ...uint64) {
	t.AddExceptions(slices.Concat(t.Genuine, indexes)...)
	first, _ := slices.BinarySearch(t.Except, *t.From)
	t.Genuine, t.Except = slices.Clone(t.Except[:first]), t.Except[first:]
}

// disownedAndLeft returns the disowned changes that lie before a theft's start at entry from, and on which the draft says nothing else.
func (d *Draft) disownedAndLeft(theft *DraftTheft, from uint64) []uint64 {
	if len(theft.Disowned) == 0 {
		return nil
	}
	named := d.voided()
	return slices.DeleteFunc(slices.Clone(theft.Disowned), func(index uint64) bool {
		return index >= from || named[index] || slices.Contains(theft.Genuine, index)
	})
}

// AddExceptions lets the key's signature count at some more entries, whatever else the draft says of them.
func (t *DraftTheft) AddExceptions(indexes ...uint64) {
	t.Except = slices.Concat(t.Except, indexes)
	slices.Sort(t.Except)
	t.Except = slices.Compact(t.Except)
}

func (d *Draft) voided() map[uint64]bool {
	named := map[uint64]bool{}
	for _, void := range d.Void {
		named[*void.Index] = true
	}
	return named
}

func setOf[T comparable](list []T) map[T]bool {
	set := map[T]bool{}
	for _, member := range list {
		set[member] = true
	}
	return set
}

// without does not write to indexes, which a draft may share with the ruling that it was made of.
func without(indexes []uint64, dropped map[uint64]bool) []uint64 {
	return slices.DeleteFunc(slices.Clone(indexes), func(index uint64) bool { return dropped[index] })
}

// NamesTheSame reports whether the draft has exactly the thefts and voids of r, and dates none by a time.
func (d *Draft) NamesTheSame(r rules.Ruling) bool {
	differs := func(theft rules.Theft) bool {
		own := d.TheftOf(theft.Key)
		return *own.From != theft.From || len(own.Except) != len(theft.Except)
	}
	return len(d.Stolen) == len(r.Stolen) && len(d.Void) == len(r.Void) && d.Covers(r) && !slices.ContainsFunc(r.Stolen, differs)
}

// Covers reports whether the draft has every theft, exception and void of r.
func (d *Draft) Covers(r rules.Ruling) bool {
	named := d.voided()
	addsTheft := func(theft rules.Theft) bool {
		old := d.TheftOf(theft.Key)
		return old == nil || old.From == nil || theft.From < *old.From ||
			slices.ContainsFunc(theft.Except, func(index uint64) bool { return !slices.Contains(old.Except, index) })
	}
	return !slices.ContainsFunc(r.Stolen, addsTheft) && !slices.ContainsFunc(r.Void, func(v rules.Void) bool { return !named[v.Index] })
}

// KeepCertified gives each theft the exceptions that earlier recoveries certified for its key, among the entries that
// the ruling before did not have stolen and this one does not void.
// Each ruling's theft counts by itself, so one with an earlier date would otherwise undo them.
func (d *Draft) KeepCertified(epochs []rules.Epoch, before rules.Ruling) {
	voided := d.voided()
	for i := range d.Stolen {
		if theft := &d.Stolen[i]; theft.From != nil {
			theft.AddExceptions(slices.DeleteFunc(certifiedExceptions(epochs, theft.Key), func(index uint64) bool {
				return index < *theft.From || voided[index] || slices.ContainsFunc(before.Stolen, func(t rules.Theft) bool { return t.Key == theft.Key && t.From <= index })
			})...)
		}
	}
}

// certifiedExceptions returns, in order, the entries that any epoch's ruling excepts from a key's theft.
func certifiedExceptions(epochs []rules.Epoch, key sig.PublicKey) (indexes []uint64) {
	for _, epoch := range epochs {
		for _, theft := range epoch.Ruling.Stolen {
			if theft.Key == key {
				indexes = append(indexes, theft.Except...)
			}
		}
	}
	slices.Sort(indexes)
	return slices.Compact(indexes)
}
