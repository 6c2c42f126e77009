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

// SetStolen has a key stolen from an entry on, whatever the draft said of it. Later exceptions stay.
func (d *Draft) SetStolen(key sig.PublicKey, from uint64) {
	if d.TheftOf(key) == nil {
		d.Stolen = append(d.Stolen, DraftTheft{Key: key})
	}
	theft := d.TheftOf(key)
	theft.From, theft.Since = &from, nil
	theft.Except = slices.DeleteFunc(theft.Except, func(index uint64) bool { return index < from })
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
	for _, epoch := range epochs {
		for _, old := range epoch.Ruling.Stolen {
			theft := d.TheftOf(old.Key)
			if theft == nil || theft.From == nil {
				continue
			}
			theft.AddExceptions(slices.DeleteFunc(slices.Clone(old.Except), func(index uint64) bool {
				return index < *theft.From || slices.ContainsFunc(before.Stolen, func(t rules.Theft) bool { return t.Key == old.Key && t.From <= index })
			})...)
		}
	}
}
