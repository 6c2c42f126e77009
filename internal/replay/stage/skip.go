package stage

import (
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
)

// A Skip is an entry that did not apply cleanly, or else a repair, a remark or some notes. Its
// Act has no Op if it is not a change, and its Signers include any that a ruling discounts.
type Skip struct {
	Act     *rules.Act
	Outcome rules.Outcome
	// Unruled is the outcome that a voided change would otherwise have had.
	Unruled *rules.Outcome
	// Repair is set for an applied change that may have ended a claim.
	Repair bool
	// Remark is set for a change that gets one.
	Remark *Reasons
	// Notes, if set, are all of a stage's on one chunk. The skip is then about no entry.
	Notes Notes
}

// AppendNotes appends a stage's notes on the chunk that begins at first, if it has any.
func AppendNotes(skips []Skip, first uint64, notes Notes) []Skip {
	if len(notes) == 0 {
		return skips
	}
	return append(skips, Skip{Act: &rules.Act{Index: first}, Notes: notes})
}

// Reasons are why a change gets a remark. The zero value is no reason.
type Reasons struct {
	// Irregular is a kind that the rules define. For the others, see Expires and Swells.
	Irregular rules.Irregularity
	// Besides is what rules.Besides gives, if that kind is PartOfName. For an order, which has no such kind, it may be TakesCustody.
	Besides rules.Irregularity
	// Voided says that a ruling's VoidIrregular took the change. Otherwise it was applied.
	Voided bool
	// Rival is the holder that had a taken handle, or zero if several had it.
	Rival entry.HolderID
	// Stolen says that a key which a ruling discounts signed it, and that it is valid without.
	Stolen bool
	// LacksKeys is what rules.LacksUncountedKeys said.
	LacksKeys bool
	// Expires says that it is a transfer with an expiry, which a replay cannot check, and
	// which Plan.SeenBy does not clear.
	Expires bool
	// Swells says that the change rules.Swells a path which was still heavy when the replay ended.
	Swells bool
	// Forged is set for a voided change that would be unauthorized even if no ruling
	// touched it. It is the fault that it would then have.
	Forged rules.Fault
	// Stated is set for a change that claims a fact, which is no reason for people to look unless it is a FalseClaim.
	Stated     rules.Statement
	FalseClaim bool
	// RecordOrder is for Result.LateOrders, and no reason either.
	RecordOrder bool
	// EndsUnseenList is what the rules' function of that name said.
	EndsUnseenList bool
	// Displaced is the entry.Fields that rules.Displaced gave, as a string so that Reasons can be compared.
	Displaced string
}

// NoteStated keeps a change's statement, if that is a claim.
func (why *Reasons) NoteStated(s rules.Statement, out *rules.Outcome) {
	if out.Effect && !out.Order && s.Claimed != 0 {
		why.Stated = s
	}
}

// NoteKeys takes what rules.LacksUncountedKeys said before the change was applied.
func (why *Reasons) NoteKeys(lacks bool, out *rules.Outcome) {
	why.LacksKeys = lacks && out.Effect && !out.Order
}

// NoteCustody takes what rules.MayTakeCustody said before the change was applied.
func (why *Reasons) NoteCustody(mayTake bool, out *rules.Outcome) {
	if mayTake && out.Effect && out.Order {
		why.Besides = rules.TakesCustody
	}
}

// NoteRecordWrite keeps what else an audit needs of a change, if that is to a record and took effect.
func (why *Reasons) NoteRecordWrite(a *rules.Act, meta *rules.Meta, displaced entry.Fields, out *rules.Outcome) {
	if _, isRecord := a.Op.(*entry.RecordOp); isRecord && out.Effect && !rules.IsSetChange(meta, a.Op) {
		why.RecordOrder, why.Displaced = out.Order && meta.RanksOrders(), string(displaced)
	}
}

// MostTried is the most holdings at which a voided change is tried, to tell a report whether
// it was a forgery anyway. A wider one is tried only for its authority, so that voiding it spares its cost.
const MostTried = 1024

// Unruled is a, with its signers, as it would be if no ruling or recovery touched it.
func Unruled(a *rules.Act) *rules.Act {
	return &rules.Act{Index: a.Index, ID: a.ID, Context: a.Context, Stamp: a.Stamp, Op: a.Op, Signers: a.Signers}
}

// Action is a change as a report shows it.
type Action struct {
	Index uint64
	// Change has no Signatures. It is nil for an entry that is not a change, or is lost.
	Change *entry.Change
	// Signers are the keys whose signatures hold.
	Signers []sig.PublicKey
}

// NewAction copies a, which may alias a chunk.
func NewAction(a *rules.Act) Action {
	change := &entry.Change{Context: a.Context, Stamp: a.Stamp, Op: Detach(a.Op)}
	return Action{a.Index, change, slices.Clone(a.Signers)}
}

// Detach copies an operation out of the memory of its decoder and its entry.
func Detach(op entry.Op) entry.Op {
	switch op := op.(type) {
	case *entry.RecordOp:
		record := *op
		record.Fields = slices.Clone(op.Fields)
		return &record
	case *entry.Enrol:
		op.Fields = slices.Clone(op.Fields)
	case *entry.SetFields:
		op.Fields = slices.Clone(op.Fields)
	}
	return op
}
