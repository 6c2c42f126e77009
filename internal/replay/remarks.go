package replay

import (
	"bytes"
	"iter"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/codec"
	"meridian.example/cadastre/internal/spill"
	"meridian.example/cadastre/rules"
)

// A Remark is about a change that people may have to look at. Unlike a
// verdict, it is no part of what a recovery certifies.
type Remark struct {
	Index uint64
	Reasons
	action []byte
}

// Reasons are why a change gets a remark. The zero value is no reason.
type Reasons struct {
	// Irregular is never rules.Lapsed: see Expires.
	Irregular rules.Irregularity
	// Voided says that a ruling's VoidIrregular took the change. Otherwise it was applied.
	Voided bool
	// Rival is the holder that had a taken handle, or zero if several had it.
	Rival entry.HolderID
	// Stolen says that a key which a ruling discounts signed it, and was not needed.
	// It is never set for a record change, which takes nobody's approval.
	Stolen bool
	// Expires says that it is a transfer with an expiry, which a replay cannot check.
	Expires bool
	// Forged is set for a voided change that would be unauthorized even if no ruling
	// touched it. It is the fault that it would then have.
	Forged rules.Fault
}

// Action is the change. It outlasts the remark.
func (r *Remark) Action() Action { return parseAction(r.Index, bytes.Clone(r.action)) }

// Remarks yields, in order, the remarks on entries from index first on. Each lasts until the next.
func (r *Result) Remarks(first uint64) iter.Seq[*Remark] {
	return func(yield func(*Remark) bool) {
		c := r.remarks.At(0)
		for c.Seek(first); !c.Done(); c.Next() {
			if !yield(new(readRemark(c.Key, c.Record))) {
				return
			}
		}
	}
}

func appendRemark(b []byte, why Reasons, a *rules.Act) []byte {
	b = append(b, byte(why.Irregular), byte(why.Forged))
	b = codec.AppendBool(codec.AppendBool(codec.AppendBool(b, why.Voided), why.Stolen), why.Expires)
	b = append(b, why.Rival[:]...)
	return newAction(a).append(b)
}

func readRemark(index uint64, b []byte) Remark {
	r := codec.NewReader(b)
	why := Reasons{
		Irregular: rules.Irregularity(r.Byte()), Forged: rules.Fault(r.Byte()),
		Voided: r.Bool(), Stolen: r.Bool(), Expires: r.Bool(), Rival: r.Hash(),
	}
	return Remark{index, why, r.Rest()}
}

// voidsIrregular reports whether a ruling voids the change at index if it is irregular.
//
// Such a ruling is about the changes that its trustees saw. A later ruling or hole
// could make an innocent change look irregular, so a replay that knows of either
// leaves the earlier quarantine to keep those changes voided.
func (r *run) voidsIrregular(index uint64) bool {
	reach := r.Size
	for i := len(r.ruled) - 1; i >= 0; i-- {
		e := &r.ruled[i]
		overruled := reach < e.Index
		quarantined := r.earlier != nil && i < r.earlierFor && e.Index < r.Size
		if e.Ruling.VoidIrregular.Contains(index) && !overruled && !quarantined {
			return true
		}
		reach = min(reach, e.Ruling.Reach())
	}
	return false
}

// examine finds out, before a is applied to d, whether it is irregular, and voids
// it if a ruling says so.
func (r *run) examine(d rules.Directory, a *rules.Act) (why Reasons) {
	why.Irregular = rules.Irregular(d, a)
	if why.Irregular == rules.Regular {
		return why
	}
	if why.Irregular == rules.TakenHandle {
		why.Rival = soleRival(d, a)
	}
	why.Voided = r.voidsIrregular(a.Index)
	a.Voided = why.Voided
	return why
}

// soleRival is the one other holder that has the handle which a gives, or zero.
func soleRival(d rules.Directory, a *rules.Act) (rival entry.HolderID) {
	id, fields := a.ID, entry.Fields(nil)
	switch op := a.Op.(type) {
	case *entry.Enrol:
		fields = op.Fields
	case *entry.SetFields:
		id, fields = op.Holder, op.Fields
	}
	holders := d.HoldersByHandle(fields.Map()[entry.FieldHandle])
	others := slices.DeleteFunc(holders, func(other entry.HolderID) bool { return other == id })
	if len(others) == 1 {
		rival = others[0]
	}
	return rival
}

// applied adds the reasons that hold only for a change that had an effect.
func (why *Reasons) applied(a *rules.Act) {
	switch op := a.Op.(type) {
	case *entry.RecordOp:
		return
	case *entry.Transfer:
		why.Expires = op.Expires != 0
	}
	why.Stolen = len(a.Discounted) > 0
}

// unruled is a, with its signers, as it would be if no ruling or recovery touched it.
func unruled(a *rules.Act) *rules.Act {
	return &rules.Act{Index: a.Index, ID: a.ID, Context: a.Context, Stamp: a.Stamp, Op: a.Op, Signers: a.Signers}
}

// joinRemarks puts the remarks of all the shares side by side.
func joinRemarks(shares []*Result, scratch string) *spill.Tape {
	tapes := make([]*spill.Tape, len(shares))
	for i, share := range shares {
		tapes[i] = share.remarks
	}
	all := spill.New(scratch)
	for share, c := range spill.Merge(tapes...) {
		// Every share made the same remarks on the other changes.
		if share == 0 || codeOf(readRemark(c.Key, c.Record).action) >= entry.CodeCreateRecord {
			all.Add(c.Key, c.Record)
		}
	}
	return all
}
