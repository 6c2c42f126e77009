package ruling

import (
	"slices"

	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
)

// TheftOf returns the draft's item on a key, or nil. It lasts until the draft is amended.
func (d *Draft) TheftOf(key sig.PublicKey) *DraftTheft {
	if i := slices.IndexFunc(d.Stolen, func(t DraftTheft) bool { return t.Key == key }); i >= 0 {
		return &d.Stolen[i]
	}
	return nil
}

// SetStolen has a key stolen from an entry on, whatever start the draft gave it. A change that was found genuine, or was disowned, stays so.
func (d *Draft) SetStolen(key sig.PublicKey, from uint64) {
	if d.TheftOf(key) == nil {
		d.Stolen = append(d.Stolen, DraftTheft{Key: key})
	}
	theft := d.TheftOf(key)
	theft.From, theft.Since = &from, nil
	theft.AddGenuine()
	for _, index := range d.disownedAndLeft(theft, from) {
		d.Void = append(d.Void, DraftVoid{Index: &index})
	}
	theft.Disowned = slices.DeleteFunc(theft.Disowned, func(index uint64) bool { return index < from })
}

// AddGenuine notes that some changes are to stand, wherever the theft begins. It sorts
// all such changes into Genuine and Except by the start, which must be an entry.
func (t *DraftTheft) AddGenuine(indexes ...uint64) {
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

// AddDisowned notes that a change is to fall, wherever the theft begins.
func (t *DraftTheft) AddDisowned(index uint64) {
	if !slices.Contains(t.Disowned, index) {
		t.Disowned = append(t.Disowned, index)
	}
}

// AddExceptions lets the key's signature count at some more entries.
func (t *DraftTheft) AddExceptions(indexes ...uint64) {
	t.Except = append(t.Except, indexes...)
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

// AddVoids names those of some changes that the draft does not name yet.
func (d *Draft) AddVoids(voids ...rules.Void) {
	named := d.voided()
	for _, void := range voids {
		if !named[void.Index] {
			d.Void, named[void.Index] = append(d.Void, DraftVoid{&void.Index, void.ID}), true
		}
	}
}

// Merge adds the thefts and voids of r. Of two starts of one theft, the earlier holds. resolved is
// what an audit made of the draft, which has an index for each theft that the draft dates by a time.
func (d *Draft) Merge(r, resolved rules.Ruling) {
	for _, theft := range r.Stolen {
		from := theft.From
		if old := d.TheftOf(theft.Key); old != nil && old.From != nil {
			from = min(from, *old.From)
		} else if i := slices.IndexFunc(resolved.Stolen, func(t rules.Theft) bool { return t.Key == theft.Key }); i >= 0 {
			from = min(from, resolved.Stolen[i].From)
		}
		d.SetStolen(theft.Key, from)
		d.TheftOf(theft.Key).AddExceptions(theft.Except...)
	}
	d.AddVoids(r.Void...)
}

// NamesTheSame reports whether the draft has exactly the thefts and voids of r, and dates none by a time.
func (d *Draft) NamesTheSame(r rules.Ruling) bool {
	differs := func(theft rules.Theft) bool {
		own := d.TheftOf(theft.Key)
		return *own.From != theft.From || len(own.Except) != len(theft.Except)
	}
	return len(d.Stolen) == len(r.Stolen) && len(d.Void) == len(r.Void) && d.Covers(r) && !slices.ContainsFunc(r.Stolen, differs)
}

// Covers reports whether to merge r would change nothing.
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
// the ruling before did not have stolen. Each ruling's theft counts by itself, so one with an earlier date would otherwise undo them.
func (d *Draft) KeepCertified(epochs []rules.Epoch, before rules.Ruling) {
	for i := range d.Stolen {
		if theft := &d.Stolen[i]; theft.From != nil {
			theft.AddExceptions(slices.DeleteFunc(certifiedExceptions(epochs, theft.Key), func(index uint64) bool {
				return index < *theft.From || slices.ContainsFunc(before.Stolen, func(t rules.Theft) bool { return t.Key == theft.Key && t.From <= index })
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
