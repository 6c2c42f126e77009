package ruling

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
)

// Drafts are compared with one another, and with earlier recoveries' rulings, by what they say of changes.

// An Item is one such decision. Its name is the same in every file and run, so that a person can take it back by that.
type Item struct {
	Name string `json:"name"`
	Says string `json:"says"`
}

// Subject is the same for a decision, its taking back, and any decision that no file can have beside it.
func (it Item) Subject() string {
	name := strings.TrimPrefix(it.Name, "no-")
	switch kind, rest, _ := strings.Cut(name, ":"); kind {
	case "undone", "except":
		return rest
	case "stolen":
		key, _, _ := strings.Cut(rest, "@")
		return key
	}
	return name
}

func entryItem(name, says string, index uint64) Item {
	return Item{fmt.Sprint(name, index), fmt.Sprintf(says, index)}
}

func (v DraftVoid) item() Item { return entryItem("void:", "the void of entry %d", *v.Index) }

func keepItem(index uint64) Item { return entryItem("keep:", "the keeping of entry %d", index) }

func stretchItem(s *rules.Stretch) Item {
	return Item{fmt.Sprintf("stretch:%d-%d", s.First, s.End), fmt.Sprintf("the void of the irregular changes from entry %d up to %d", s.First, s.End)}
}

// nameOf begins the name of a decision on the theft. It has the whole key, since a mistyped one may differ in any digit.
func (t *DraftTheft) nameOf(kind string) string { return fmt.Sprintf("%s:%s@", kind, t.Key) }

func (t *DraftTheft) item() Item {
	if t.From != nil {
		return entryItem(t.nameOf("stolen"), "the theft of "+t.Key.String()+" from entry %d", *t.From)
	}
	since := t.Since.UTC().Format(time.RFC3339)
	return Item{t.nameOf("stolen") + since, fmt.Sprintf("the theft of %s since %s", t.Key, since)}
}

func (t *DraftTheft) exceptionItem(index uint64) Item {
	return entryItem(t.nameOf("except"), fmt.Sprintf("the exception of entry %%d for %.8s", t.Key.String()), index)
}

// Has reports whether the draft makes the decision of some name, as Loses gives it.
func (d *Draft) Has(name string) bool {
	var index uint64 // of an entry that the name may say is undone
	_, _ = fmt.Sscan(name[strings.LastIndex(name, "@")+1:], &index)
	all := d.Items()
	for _, theft := range d.Stolen {
		for _, excepted := range slices.Concat(theft.Genuine, theft.Except) {
			all = append(all, theft.exceptionItem(excepted))
		}
		if theft.From != nil && len(theft.takenOf([]uint64{index})) > 0 {
			all = append(all, theft.undoneItem(index))
		}
	}
	if s := d.VoidIrregular; s.Contains(index) {
		all = append(all, undoneByStretchItem(index))
	} else if s != nil && slices.Contains(s.Except, index) {
		all = append(all, exceptionFromStretchItem(index))
	}
	return slices.ContainsFunc(all, func(it Item) bool { return it.Name == name })
}

func (t *DraftTheft) undoneItem(index uint64) Item {
	return entryItem(t.nameOf("undone"), fmt.Sprintf("the undoing of entry %%d by the theft of %.8s", t.Key.String()), index)
}

func undoneByStretchItem(index uint64) Item {
	return entryItem("undone:stretch@", "the undoing of entry %d by the stretch", index)
}

func exceptionFromStretchItem(index uint64) Item {
	return entryItem("except:stretch@", "the exception of entry %d from the stretch", index)
}

// Items returns the draft's decisions, without its exceptions.
func (d *Draft) Items() (all []Item) {
	for _, theft := range d.Stolen {
		all = append(all, theft.item())
	}
	for _, void := range d.Void {
		all = append(all, void.item())
	}
	for _, index := range d.Keep {
		all = append(all, keepItem(index))
	}
	if d.VoidIrregular != nil {
		all = append(all, stretchItem(d.VoidIrregular))
	}
	return all
}

// Loses returns each decision of an older draft that is gone from this one, or is weaker in it.
func (d *Draft) Loses(old Draft) (lost []Item) {
	for _, was := range old.Stolen {
		lost = append(lost, d.losesOfTheft(was)...)
	}
	voided, kept := d.voided(), setOf(d.Keep)
	for _, void := range old.Void {
		if !voided[*void.Index] {
			lost = append(lost, void.item())
		}
	}
	for _, index := range old.Keep {
		if !kept[index] {
			lost = append(lost, keepItem(index))
		}
	}
	return append(lost, d.losesOfStretch(old.VoidIrregular)...)
}

// losesOfTheft goes by the item that loses least, since a file may name a key twice.
func (d *Draft) losesOfTheft(was DraftTheft) []Item {
	var each [][]Item
	for _, theft := range d.Stolen {
		if theft.Key == was.Key {
			each = append(each, theft.loses(was))
		}
	}
	if len(each) == 0 {
		return []Item{was.item()}
	}
	return slices.MinFunc(each, func(a, b []Item) int { return len(a) - len(b) })
}

func (t *DraftTheft) loses(was DraftTheft) (lost []Item) {
	// An earlier start is no weaker, unless the trustees chose the later one.
	if order, isKnown := t.compareStart(&was); !isKnown || order > 0 || order < 0 && was.Postponed {
		lost = append(lost, was.item())
	}
	for _, index := range was.takenOf(t.Except) {
		lost = append(lost, was.undoneItem(index))
	}
	for _, index := range t.takenOf(slices.Concat(was.Genuine, was.Except)) {
		lost = append(lost, was.exceptionItem(index))
	}
	return lost
}

// takenOf returns those of some entries at which the key's signature may not count.
func (t *DraftTheft) takenOf(indexes []uint64) []uint64 {
	return slices.DeleteFunc(without(indexes, setOf(t.Except)), func(index uint64) bool { return t.From != nil && index < *t.From })
}

// compareStart cannot tell where only one of the two thefts is dated by a time.
func (t *DraftTheft) compareStart(other *DraftTheft) (order int, isKnown bool) {
	switch {
	case t.From != nil && other.From != nil:
		return cmp.Compare(*t.From, *other.From), true
	case t.Since != nil && other.Since != nil:
		return t.Since.Compare(*other.Since), true
	}
	return 0, false
}

func (t *DraftTheft) mayBeginBefore(other *DraftTheft) bool {
	order, isKnown := t.compareStart(other)
	return !isKnown || order < 0
}

// earliestTheftOf is TheftOf for a file that may name a key twice.
func (d *Draft) earliestTheftOf(key sig.PublicKey) (earliest *DraftTheft) {
	for i := range d.Stolen {
		if theft := &d.Stolen[i]; theft.Key == key && (earliest == nil || theft.mayBeginBefore(earliest)) {
			earliest = theft
		}
	}
	return earliest
}

// Spares returns each entry that the draft keeps, and that some stretches have undone.
func (d *Draft) Spares(undone []rules.Stretch) []uint64 {
	kept := slices.Clone(d.Keep)
	if d.VoidIrregular != nil {
		kept = append(kept, d.VoidIrregular.Except...)
	}
	return slices.DeleteFunc(kept, func(index uint64) bool {
		return !slices.ContainsFunc(undone, func(s rules.Stretch) bool { return s.Contains(index) })
	})
}

func (d *Draft) losesOfStretch(was *rules.Stretch) (lost []Item) {
	s := d.VoidIrregular
	switch {
	case was == nil:
		return nil
	case s == nil:
		return []Item{stretchItem(was)}
	case s.First > was.First || s.End < was.End:
		lost = append(lost, stretchItem(was))
	}
	for _, index := range s.Except {
		if was.Contains(index) {
			lost = append(lost, undoneByStretchItem(index))
		}
	}
	for _, index := range was.Except {
		if s.Contains(index) {
			lost = append(lost, exceptionFromStretchItem(index))
		}
	}
	return lost
}

// MarkPostponed marks each theft that some tried drafts began earlier, unless own, the draft's last version, has the same start.
// Where only one of two gives a time, it cannot tell, and marks the theft: a dispute then asks before it moves the start.
func (d *Draft) MarkPostponed(own Draft, tried []Draft) {
	d.Stolen = slices.Clone(d.Stolen) // the caller's copy stays as its file has it
	for _, item := range d.Stolen {
		theft := d.earliestTheftOf(item.Key)
		if was := own.earliestTheftOf(item.Key); was != nil && !was.mayBeginBefore(theft) && !theft.mayBeginBefore(was) {
			theft.Postponed = theft.Postponed || was.Postponed
			continue
		}
		for _, old := range tried {
			if was := old.earliestTheftOf(item.Key); was != nil {
				theft.Postponed = theft.Postponed || was.mayBeginBefore(theft) || was.Postponed && !theft.mayBeginBefore(was)
			}
		}
	}
}

// Beyond returns the draft without the thefts and voids that the rulings of some epochs are sure to have in full.
func (d Draft) Beyond(epochs []rules.Epoch) Draft {
	return d.beyond(epochs, func(certified *Draft, theft DraftTheft) bool { return len(certified.losesOfTheft(theft)) == 0 })
}

func (d Draft) beyond(epochs []rules.Epoch, has func(certified *Draft, theft DraftTheft) bool) Draft {
	for _, e := range epochs {
		certified := DraftOf(e.Ruling)
		d.Stolen = slices.DeleteFunc(slices.Clone(d.Stolen), func(theft DraftTheft) bool { return has(&certified, theft) })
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
	// A theft that is dated by a time may be repeated if they have its key, since that time may by now give an earlier entry.
	fresh := d.beyond(epochs, func(certified *Draft, theft DraftTheft) bool {
		old := certified.TheftOf(theft.Key)
		return old != nil && (theft.From == nil || *theft.From == *old.From)
	})
	isFresh := setOf(fresh.Items())
	repeated := slices.DeleteFunc(d.Items(), func(it Item) bool { return isFresh[it] })
	if len(repeated) == 0 {
		return nil
	}
	return fmt.Errorf(`the ruling repeats %s, which an earlier recovery certified, and which stays in force. Take that out; `+
		`to date a certified theft back, give an earlier "from", and no "since". If the file is left from that incident, start a new one`, repeated[0].Says)
}

// Clone returns a copy that no amendment of d changes.
func (d Draft) Clone() Draft {
	d.Stolen, d.Void = slices.Clone(d.Stolen), slices.Clone(d.Void)
	for i := range d.Stolen {
		t := &d.Stolen[i]
		t.Except, t.Genuine, t.Disowned = slices.Clone(t.Except), slices.Clone(t.Genuine), slices.Clone(t.Disowned)
	}
	return d
}
