package ruling

import (
	"fmt"
	"slices"
	"time"

	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/rules"
)

// Drafts are compared with one another, and with earlier recoveries' rulings, by what they say of changes.

// An item is one such decision, in words, and the list of a ruling's file that has it.
type item struct{ list, says string }

func (d *Draft) items() (all []item) {
	add := func(list, format string, args ...any) { all = append(all, item{list, fmt.Sprintf(format, args...)}) }
	for _, theft := range d.Stolen {
		add("stolen", "the theft of %s", theft.Key)
		if theft.From != nil {
			add("stolen", "its start at entry %d for %.8s", *theft.From, theft.Key.String())
		} else {
			add("stolen", "its start at %s for %.8s", theft.Since.UTC().Format(time.RFC3339), theft.Key.String())
		}
		for _, index := range theft.Except {
			add("stolen", "the exception of entry %d for %.8s", index, theft.Key.String())
		}
	}
	for _, void := range d.Void {
		add("void", "the void of entry %d", *void.Index)
	}
	for _, index := range d.Keep {
		add("keep", "the keeping of entry %d", index)
	}
	if s := d.VoidIrregular; s != nil {
		add("void_irregular", "the void of the irregular changes from entry %d up to %d", s.First, s.End)
		for _, index := range s.Except {
			add("void_irregular", "the exception of entry %d from that stretch", index)
		}
	}
	return all
}

// Lacks returns, in words, each decision of another draft that this one does not have.
func (d *Draft) Lacks(other Draft) (lacking []string) {
	own := setOf(d.items())
	for _, it := range other.items() {
		if !own[it] {
			lacking = append(lacking, it.says)
		}
	}
	return lacking
}

// MayBeEditOf reports whether the draft keeps some decision of an older one, or has others in each of its lists, apart from
// those that it reverses by name. Otherwise it was more likely written over the older one, in answer to some other question.
func (d *Draft) MayBeEditOf(old Draft) bool {
	decisions := d.Decisions()
	old.Void = slices.DeleteFunc(slices.Clone(old.Void), func(void DraftVoid) bool { return decisions[*void.Index] == findings.Keep })
	old.Keep = slices.DeleteFunc(slices.Clone(old.Keep), func(index uint64) bool { return decisions[index] == findings.Void })
	own, older := d.items(), old.items()
	lists, kept := map[string]bool{}, setOf(own)
	for _, it := range own {
		lists[it.list] = true
	}
	return slices.ContainsFunc(older, func(it item) bool { return kept[it] }) ||
		!slices.ContainsFunc(older, func(it item) bool { return !lists[it.list] })
}

// MarkPostponed marks each theft that an older version of the draft has marked, or began earlier. Where only
// one of the two gives a time, it cannot tell, and marks the theft: a dispute then asks before it moves the start.
func (d *Draft) MarkPostponed(old Draft) {
	d.Stolen = slices.Clone(d.Stolen) // the caller's copy stays as its file has it
	for i := range d.Stolen {
		switch theft, was := &d.Stolen[i], old.TheftOf(d.Stolen[i].Key); {
		case was == nil || theft.Postponed:
		case was.From != nil && theft.From != nil:
			theft.Postponed = was.Postponed || *was.From < *theft.From
		case was.Since != nil && theft.Since != nil:
			theft.Postponed = was.Postponed || was.Since.Before(*theft.Since)
		default:
			theft.Postponed = true
		}
	}
}

// Beyond returns the draft without the thefts and voids that it repeats from the rulings of some epochs. A theft that
// is dated by a time counts as repeated if they have its key, since that time may by now give an earlier entry.
func (d Draft) Beyond(epochs []rules.Epoch) Draft {
	for _, e := range epochs {
		certified := DraftOf(e.Ruling)
		d.Stolen = slices.DeleteFunc(slices.Clone(d.Stolen), func(theft DraftTheft) bool {
			old := certified.TheftOf(theft.Key)
			return old != nil && (theft.From == nil || *theft.From == *old.From)
		})
		voided := certified.voided()
		d.Void = slices.DeleteFunc(slices.Clone(d.Void), func(void DraftVoid) bool { return voided[*void.Index] })
		if s, old := d.VoidIrregular, certified.VoidIrregular; s != nil && old != nil && s.First == old.First && s.End == old.End && slices.Equal(s.Except, old.Except) {
			d.VoidIrregular = nil
		}
	}
	return d
}

// CheckIsNew refuses the draft of an earlier recovery. What it repeats would have every trustee replay the log from there, and
// would cost the registry each base since. Its other decisions, such as "irregular", were not made for this incident.
func (d *Draft) CheckIsNew(epochs []rules.Epoch) error {
	repeated := new(d.Beyond(epochs)).Lacks(*d)
	if len(repeated) == 0 {
		return nil
	}
	return fmt.Errorf(`the ruling repeats %s, which an earlier recovery certified, and which stays in force. If the file is left from that incident, `+
		`move it away and start a new one. Otherwise take out what it repeats; to date a certified theft back, give an earlier "from"`, repeated[0])
}
