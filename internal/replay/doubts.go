package replay

import (
	"math"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/spans"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/verdict"
)

// Doubts stands in for a replay without a draft ruling, where that costs too much. It is shown each
// entry from the ruling's reach on, and says which changes may fare otherwise without it. It errs one way.
//
// At one number, a change is judged by that number's holding and its own record's cell. Where those
// differ without the ruling, whoever holds the number in either replay was a party to a change
// that may fare otherwise there, or the record was written by one.
type Doubts struct {
	ruled *state.State
	// trustees says of each trustee's key whether the ruling calls it stolen.
	trustees map[sig.PublicKey]bool
	// authority is nil if that is unknown too. A change is then in doubt once any of its parties is.
	authority *verdict.Finder

	holders map[entry.HolderID]*doubtedHolder
	records map[entry.Name]bool
	// room is how many more ranges and records are kept. After that a holder is in doubt everywhere.
	room int
	// recordOrders says that an order on a record that is not kept is in doubt. It competes with every holder's on that record.
	recordOrders bool
	// begun says that some change has fared otherwise, and all that an import has been applied since.
	begun, all bool
}

type doubtedHolder struct {
	everywhere bool
	numbers    spans.Map[struct{}]
	// edited is the highest stamp that a fallen edit may have left on its fields without the ruling.
	edited entry.Stamp
}

// mostDoubts bounds the memory that a flood takes.
const mostDoubts = 1 << 20

// NewDoubts is given the replay under the ruling, and what JudgeAuthority gave without it, or nil.
func NewDoubts(epochs []rules.Epoch, ruling rules.Ruling, ruled *Result, authority *Ledger) *Doubts {
	d := &Doubts{ruled: ruled.State, trustees: map[sig.PublicKey]bool{}, holders: map[entry.HolderID]*doubtedHolder{}, records: map[entry.Name]bool{}}
	if authority != nil {
		d.authority, d.room = new(authority.Finder()), mostDoubts
	}
	for _, e := range epochs {
		for _, key := range e.Trustees.Keys {
			d.trustees[key] = slices.ContainsFunc(ruling.Stolen, func(t rules.Theft) bool { return t.Key == key })
		}
	}
	return d
}

// Other takes the next entry that is not a change. fell is its verdict under the ruling, or nil.
func (d *Doubts) Other(b []byte, fell *verdict.Verdict) {
	// An import adds only what is not there yet, for any holder.
	d.all = d.all || d.begun && fell == nil && entry.TypeOf(b) == entry.TypeImport
}

// Change takes the next change, and reports whether it may fare otherwise without the
// ruling, in a way that the verdicts on authority do not settle.
func (d *Doubts) Change(index uint64, c *entry.Change, fell *verdict.Verdict) bool {
	d.begun = d.begun || fell != nil
	if d.authority == nil {
		doubted := d.all || d.concerns(c)
		if doubted || fell != nil {
			d.spread(c)
		}
		return doubted
	}
	without := d.authority.Find(index)
	d.begun = d.begun || without != nil
	if op, ok := c.Op.(*entry.SetFields); ok {
		return !failsWholly(without) && d.edit(index, c, op.Holder, fell)
	}
	if _, byNumber := entry.Addresses(c.Op); !byNumber {
		return false
	}
	switch {
	case failsWholly(without) && failsWholly(fell):
		return false
	case failsWholly(without), failsWholly(fell) && !isByNumber(fell.Fault):
		d.spread(c)
		return false
	case d.all || d.concerns(c):
		d.spread(c)
		return true
	}
	return false
}

// edit takes an edit of a holder that has authority without the ruling, and reports whether a fallen
// one may supersede it. JudgeAuthority cannot tell that if the holder's fields are large.
func (d *Doubts) edit(index uint64, c *entry.Change, id entry.HolderID, fell *verdict.Verdict) bool {
	lowest, highest := c.Stamp, c.Stamp
	if slices.ContainsFunc(c.Signatures, d.isTrustees) { // an order ranks otherwise
		lowest, highest = entry.Stamp{}, entry.Stamp{Seen: index, Seq: math.MaxUint64}
	}
	h := d.holders[id]
	doubted := fell == nil && h != nil && h.edited != entry.Stamp{} && !h.edited.Less(lowest)
	// One that a stolen trustee signed may stand on a contact's key, and be an order only without the ruling.
	if fell != nil || slices.ContainsFunc(c.Signatures, d.isStolenTrustees) {
		if h := d.holder(id); h != nil {
			h.edited = h.edited.Max(highest)
		}
	}
	return doubted
}

func (d *Doubts) isTrustees(s entry.Signature) bool {
	_, ok := d.trustees[s.Key]
	return ok
}

func (d *Doubts) isStolenTrustees(s entry.Signature) bool { return d.trustees[s.Key] }

// holder is nil for one that never exists. It has no change that stands, and a flood can name any number of those.
func (d *Doubts) holder(id entry.HolderID) *doubtedHolder {
	if _, exists := d.ruled.Holder(id); exists && d.holders[id] == nil {
		d.holders[id] = new(doubtedHolder)
	}
	return d.holders[id]
}

func failsWholly(v *verdict.Verdict) bool { return v != nil && !v.Partly() }

func isByNumber(fault rules.Fault) bool {
	return fault == rules.Superseded || fault == rules.NotHeld || fault == rules.NoRecord
}

// concerns reports whether c reads anything that is in doubt.
func (d *Doubts) concerns(c *entry.Change) bool {
	// An order competes with its parties' other orders, at any number. Whether it is one depends on who signed.
	if slices.ContainsFunc(c.Signatures, d.isStolenTrustees) {
		return true
	}
	mayBeOrder := slices.ContainsFunc(c.Signatures, d.isTrustees)
	if op, ok := c.Op.(*entry.RecordOp); ok && (d.records[op.Name] || mayBeOrder && d.recordOrders) {
		return true
	}
	numbers, _ := entry.Addresses(c.Op)
	return slices.ContainsFunc(c.Parties(), func(id entry.HolderID) bool {
		h := d.holders[id]
		return h != nil && (h.everywhere || mayBeOrder || h.numbers.Exceeds(numbers, 0))
	})
}

// spread puts in doubt all that c may write.
func (d *Doubts) spread(c *entry.Change) {
	d.begun = true
	op, isRecord := c.Op.(*entry.RecordOp)
	if isRecord && d.room > 0 {
		if !d.records[op.Name] {
			d.records[op.Name] = true
			d.room--
		}
		return
	}
	d.recordOrders = d.recordOrders || isRecord && slices.ContainsFunc(c.Signatures, d.isTrustees)
	for _, id := range c.Parties() {
		h := d.holder(id)
		if h == nil {
			continue
		}
		if d.room == 0 {
			h.everywhere = true
			continue
		}
		numbers, _ := entry.Addresses(c.Op)
		h.numbers.Set(numbers, struct{}{})
		d.room--
	}
}
