package holdings

import (
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/verdict"
)

// Disputes is a filter of the contacts and thresholds that skipped changes have
// named. An applied change that names none of them ends no claim, and the rest
// are kept as repairs.
type Disputes []uint64

const disputeBits = 1 << 23

// Add notes what a skipped change names.
func (d *Disputes) Add(op entry.Op) {
	eachSeat(op, func(hash uint32) {
		if *d == nil {
			*d = make(Disputes, disputeBits/64)
		}
		(*d)[hash%disputeBits/64] |= 1 << (hash % 64)
	})
}

func (d Disputes) has(op entry.Op) (found bool) {
	if d == nil {
		return false
	}
	if bind, ok := op.(*entry.BindKeys); ok && slices.ContainsFunc(bind.Bindings, entry.Binding.Replaces) {
		return true // it ends claims on contacts that it does not name
	}
	eachSeat(op, func(hash uint32) { found = found || d.hasHash(hash) })
	return found
}

// hasHash is has for the contact with this hash.
func (d Disputes) hasHash(hash uint32) bool {
	return d != nil && d[hash%disputeBits/64]>>(hash%64)&1 != 0
}

func eachSeat(op entry.Op, visit func(hash uint32)) {
	verdict.Seats(op, func(holder entry.HolderID, key sig.PublicKey) {
		visit(hashContact(hashHolder(&holder), &key))
	})
}
