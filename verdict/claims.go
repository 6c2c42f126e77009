package verdict

import (
	"math/bits"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/spill"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
)

// Any claim may explain a later change, and an intruder can leave any number. So they are
// in tables that overflow to disk, and hold no pointers.

// seat is a contact or a holder. Its claims are that it exists and, for each
// role, that the contact has it, or what the holder's threshold is.
type seat struct {
	holder    entry.HolderID
	key       sig.PublicKey
	isContact bool
}

func contact(holder entry.HolderID, key sig.PublicKey) seat { return seat{holder, key, true} }

// exists stands in for a role, to name the claim that a seat exists.
const exists entry.Roles = 0

// claim is the index of a skipped change above a threshold's value and three
// flags, or 0 for none.
type claim uint64

const (
	stands claim = 1 << (8 + iota)
	// isShadowed is set once a skipped change would have overridden the claim.
	isShadowed
	// isForged is set if the change was unauthorized or inapplicable, and so no order that took effect.
	isForged
	indexShift = 11
)

func (c claim) need() int { return int(uint8(c)) }

// link links v to the claim, and reports whether there is one.
func (c claim) link(v *Verdict) bool {
	if c != 0 {
		v.ReliedOn = append(v.ReliedOn, uint64(c>>indexShift))
	}
	return c != 0
}

// on returns the claim on a seat that counts in judging a skip.
func (j *Judge) on(s seat, role entry.Roles, skip *Skip) claim {
	c := j.seats.Get(s)[bits.Len8(uint8(role))]
	if s.isContact && skip.version() >= 4 && j.replaced[s.holder].ends(c) {
		return 0
	}
	return c
}

// An edit says what a change does to a seat's claims, as bits by their position.
type edit struct {
	seat
	overrides, provides uint8
	need                uint8
}

// editsOf visits what op, whose ID is id, does to each seat.
func editsOf(op entry.Op, id entry.ID, visit func(edit)) {
	const existence, all = 1, 15
	bitsOf := func(roles entry.Roles) uint8 { return uint8(roles) << 1 }
	switch op := op.(type) {
	case *entry.Enrol:
		visit(edit{seat: seat{holder: id}, provides: existence})
	case *entry.AddContact:
		visit(edit{seat: contact(op.Holder, op.Contact.Key), overrides: existence | bitsOf(op.NamedRoles()), provides: existence | bitsOf(op.Contact.Roles)})
	case *entry.RemoveContact:
		visit(edit{seat: contact(op.Holder, op.Key), overrides: all})
	case *entry.BindKeys:
		for _, b := range op.Bindings {
			visit(edit{seat: contact(b.Holder, b.Key), overrides: all, provides: all})
		}
	case *entry.SetRole:
		e := edit{seat: contact(op.Holder, op.Key), overrides: bitsOf(op.Role)}
		if op.Grant {
			e.provides = e.overrides
		}
		visit(e)
	case *entry.SetThreshold:
		visit(edit{seat: seat{holder: op.Holder}, overrides: bitsOf(op.Role), provides: bitsOf(op.Role), need: op.Need})
	}
}

// Seats visits each contact whose claims op can end, and with the zero key each
// holder whose threshold it sets. Other changes need not be shown to Lapse.
func Seats(op entry.Op, visit func(entry.HolderID, sig.PublicKey)) {
	editsOf(op, entry.ID{}, func(e edit) {
		if e.overrides != 0 {
			visit(e.holder, e.key)
		}
	})
}

// Claim records what op, which got the verdict v, would have provided. Next
// calls it. Call it yourself only to restore a Judge from saved verdicts.
func (j *Judge) Claim(op entry.Op, v *Verdict) {
	if j.seats == nil {
		j.seats = spill.NewMap[seat, [4]claim](j.Scratch)
		j.holdings = spill.NewMap[entry.HolderID, stretches](j.Scratch)
		j.records = spill.NewMap[entry.Name, stretches](j.Scratch)
		j.pages = spill.NewMap[claimedPage, claim](j.Scratch)
		j.trees = newClaimTrees(j.Scratch)
		j.replaced = map[entry.HolderID]replacement{}
	}
	editsOf(op, v.ID, func(e edit) {
		claims := j.seats.Get(e.seat)
		for i, c := range claims {
			if e.provides>>i&1 != 0 {
				claims[i] = claim(v.Index)<<indexShift | stands | claim(e.need)
				if v.Class.IsUnexplained() {
					claims[i] |= isForged
				}
			} else if e.overrides>>i&1 != 0 && c != 0 {
				claims[i] |= isShadowed
			}
		}
		j.seats.Set(e.seat, claims)
	})
	switch op := op.(type) {
	case *entry.AddNumbers:
		j.holdings.Set(entry.Pool, j.holdings.Get(entry.Pool).with(j.trees, op.Range, v))
	case *entry.Transfer:
		j.holdings.Set(op.To, j.holdings.Get(op.To).with(j.trees, op.Range, v))
	case *entry.RecordOp:
		if op.Action == entry.CodeCreateRecord {
			j.records.Set(op.Name, j.records.Get(op.Name).with(j.trees, op.Addresses, v))
		}
		j.claimPage(op, v)
	}
}

// Lapse removes the claims that op, which was applied, overrode on any replica:
// a contact that its holder has since removed explains nothing. It reports
// whether there were any.
func (j *Judge) Lapse(op entry.Op) (lapsed bool) {
	if j.seats == nil { // nothing has been claimed
		return false
	}
	editsOf(op, entry.ID{}, func(e edit) {
		claims := j.seats.Get(e.seat)
		for i, c := range claims {
			if e.overrides>>i&1 != 0 && c != 0 {
				claims[i], lapsed = 0, true
			}
		}
		j.seats.Set(e.seat, claims)
	})
	return lapsed
}

// A replacement is the highest index, and the highest Seen, of the orders that replaced a holder's contacts.
type replacement struct{ index, seen uint64 }

// ends reports whether the replacement would have removed the contact that c claims. It spares
// the keys of later orders, and any change logged since it was drafted may have been one.
func (r replacement) ends(c claim) bool {
	index := uint64(c >> indexShift)
	return index < r.seen || index < r.index && c&isForged != 0
}

// Replace is Lapse for the claims on all the contacts of each holder whose contacts a, which was
// applied, replaced. It is only for an epoch in which the zero key has that meaning.
// The claims are kept, since verdicts of versions before 4 still go by them.
func (j *Judge) Replace(a *rules.Act) {
	bind, ok := a.Op.(*entry.BindKeys)
	if !ok || j.replaced == nil { // nothing has been claimed
		return
	}
	for _, b := range bind.Bindings {
		if b.Replaces() {
			j.replaced[b.Holder] = replacement{a.Index, max(a.Stamp.Seen, j.replaced[b.Holder].seen)}
		}
	}
}

// stretches maps numbers to the index of the latest claim on each. Nearly all
// have one range, which needs no tree.
type stretches struct {
	only      number.Range
	onlyIndex uint64
	many      claimTree
}

// with adds the claims of a change that names whole and got the verdict v.
func (s stretches) with(trees *claimTrees, whole number.Range, v *Verdict) stretches {
	if !v.Partly() {
		s.set(trees, whole, v.Index)
	}
	for _, r := range v.Skipped {
		s.set(trees, r, v.Index)
	}
	return s
}

func (s *stretches) set(trees *claimTrees, r number.Range, index uint64) {
	if s.many == 0 && (s.only == number.Range{} || r.Contains(s.only)) {
		s.only, s.onlyIndex = r, index
		return
	}
	if s.many == 0 {
		s.many = trees.single(s.only, s.onlyIndex)
	}
	s.many = trees.with(s.many, r, index)
}

// on returns at least the lowest MaxLinks indexes of the claims on r, and reports whether all of r is claimed.
func (s stretches) on(trees *claimTrees, r number.Range) (links []uint64, whole bool) {
	var c cover
	if s.many != 0 {
		trees.gather(s.many, &c, r, false, false)
	} else if s.only.Overlaps(r) {
		c.add(s.only, false, s.onlyIndex)
	}
	return c.links, len(c.links) > 0 && !c.hasGaps && c.extent.Contains(r)
}
