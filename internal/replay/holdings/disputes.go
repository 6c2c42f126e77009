package holdings

import (
	"hash/maphash"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/verdict"
)

// Disputes is a filter of the contacts and thresholds that skipped changes have
// named. An applied change that names none of them ends no claim, and the rest
// are kept as repairs.
type Disputes []uint64

const disputeBits = 1 << 23

var disputeSeed = maphash.MakeSeed()

// Add notes what a skipped change names.
func (d *Disputes) Add(op entry.Op) {
	eachSeat(op, func(bit uint64) {
		if *d == nil {
			*d = make(Disputes, disputeBits/64)
		}
		(*d)[bit/64] |= 1 << (bit % 64)
	})
}

func (d Disputes) has(op entry.Op) (found bool) {
	if d != nil {
		eachSeat(op, func(bit uint64) { found = found || d[bit/64]>>(bit%64)&1 != 0 })
	}
	return found
}

func eachSeat(op entry.Op, visit func(bit uint64)) {
	verdict.Seats(op, func(holder entry.HolderID, key sig.PublicKey) {
		visit(maphash.Comparable(disputeSeed, contactKey{holder, key}) % disputeBits)
	})
}
