package replay

import (
	"bytes"
	"cmp"
	"iter"
	"math"
	"slices"

	"meridian.example/cadastre/bases"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/spill"
	"meridian.example/cadastre/internal/registry/fields"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/verdict"
)

// A result is its state and its carry. The result's own lists have more than the log fixes: repairs pass a filter
// whose hash is random, and some remarks go by clocks, or by where a replay began. The carry has only the rest.

// carry yields the items of r's. decided is as from bases.Records.Decided.
func (r *Result) carry(decided uint64, scratch string) iter.Seq[*bases.Item] {
	return func(yield func(*bases.Item) bool) {
		claimed := claimedSeats{seats: spill.NewMap[claimedSeat, bool](scratch)}
		lines, repairs, remarks := r.Ledger.lines.At(0), r.repairs.At(0), r.remarks.At(0)
		for {
			index := min(keyOf(lines), keyOf(repairs), keyOf(remarks))
			if index == math.MaxUint64 {
				return
			}
			it := &bases.Item{Index: index}
			var action []byte
			if keyOf(remarks) == index {
				remark := readRemark(index, remarks.Record)
				it.Remark, action = carriedRemark(&remark, index < decided), remark.action
			}
			if keyOf(repairs) == index {
				action = repairs.Record
				it.Repairs = claimed.mayEnd(opOf(action))
			}
			if keyOf(lines) == index {
				line := readLine(lines)
				it.Verdict, it.Names, action = &line.Verdict, r.counts.straysAt(index), line.action
			}
			if it.Verdict != nil || it.Repairs || it.Remark != (bases.Remark{}) {
				a := parseAction(index, action)
				it.Change, it.Signers = a.Change, slices.SortedFunc(slices.Values(a.Signers), compareKeys)
				if it.Verdict != nil && it.Change != nil {
					claimed.add(it.Change.Op)
				}
				if !yield(it) {
					return
				}
			}
			for _, c := range []*spill.Cursor{lines, repairs, remarks} {
				if keyOf(c) == index {
					c.Next()
				}
			}
		}
	}
}

func keyOf(c *spill.Cursor) uint64 {
	if c.Done() {
		return math.MaxUint64
	}
	return c.Key
}

func compareKeys(a, b sig.PublicKey) int { return bytes.Compare(a[:], b[:]) }

// claimedSeats is holdings.Disputes, but exact.
type claimedSeats struct {
	seats *spill.Map[claimedSeat, bool]
	any   bool
}

type claimedSeat struct {
	holder entry.HolderID
	key    sig.PublicKey
}

func (c *claimedSeats) add(op entry.Op) {
	verdict.Seats(op, func(holder entry.HolderID, key sig.PublicKey) {
		c.seats.Set(claimedSeat{holder, key}, true)
		c.any = true
	})
}

func (c *claimedSeats) mayEnd(op entry.Op) (may bool) {
	if bind, ok := op.(*entry.BindKeys); ok && slices.ContainsFunc(bind.Bindings, entry.Binding.Replaces) {
		return c.any
	}
	verdict.Seats(op, func(holder entry.HolderID, key sig.PublicKey) { may = may || c.seats.Get(claimedSeat{holder, key}) })
	return may
}

// carriedRemark is told whether a recovery has decided on the irregular changes there.
func carriedRemark(r *Remark, isDecided bool) bases.Remark {
	flag := func(set bool, flag bases.Flags) bases.Flags {
		if set {
			return flag
		}
		return 0
	}
	// A claim on an assignment has been judged for good.
	choseCountry := r.Stated.Claimed != 0 && codeOf(r.action) == entry.CodeSetFields
	carried := bases.Remark{Flags: flag(choseCountry, bases.ChoseCountry) | flag(r.RecordOrder, bases.RecordOrder) | flag(r.Stolen, bases.Stolen)}
	if !isDecided {
		carried.Irregular, carried.Besides = r.Irregular, r.Besides
		carried.Flags |= flag(r.FalseClaim, bases.FalseClaim) | flag(r.EndsUnseenList, bases.EndsUnseenList)
		if r.Irregular == rules.TakenHandle {
			carried.Rival = r.Rival
		}
	}
	return carried
}

func reasonsOf(r bases.Remark) Reasons {
	has := func(flag bases.Flags) bool { return r.Flags&flag != 0 }
	why := Reasons{
		Irregular: r.Irregular, Besides: r.Besides, Rival: r.Rival,
		FalseClaim: has(bases.FalseClaim), EndsUnseenList: has(bases.EndsUnseenList), RecordOrder: has(bases.RecordOrder), Stolen: has(bases.Stolen),
	}
	if has(bases.ChoseCountry) {
		why.Stated.Claimed = fields.CountryFact
	}
	return why
}

// takeCarried adds the next item of a carry to a result that has only a state and counts, and empty lists.
func (r *Result) takeCarried(it *bases.Item) error {
	action := appendWhole(nil, Action{Change: it.Change, Signers: it.Signers})
	if it.Verdict != nil {
		r.Ledger.add(it.Verdict, action)
		if it.Change != nil {
			r.Disputes.Add(it.Change.Op)
		}
	}
	if it.Repairs {
		r.repairs.Add(it.Index, action)
	}
	if it.Remark != (bases.Remark{}) {
		why := reasonsOf(it.Remark)
		r.remarks.Add(it.Index, append(why.Append(nil), action...))
	}
	return cmp.Or(r.counts.takeCarried(it), r.Ledger.Err(), r.repairs.Err(), r.remarks.Err())
}
