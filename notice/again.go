package notice

import (
	"fmt"
	"reflect"
	"slices"

	"meridian.example/cadastre/certificate"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/registry/routes/inforce"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/trust"
	"meridian.example/cadastre/verdict"
)

// A Repeat is what it takes to make an undone change again. Whether that can stand, or is still wanted, is not judged.
type Repeat struct {
	// Original is the undone change.
	Original *Undone
	// Ops has the operation, without documents or an expiry. A transfer has one for each range at which it fell.
	Ops []entry.Op
	// Set is in place of Ops for a change to an AS set, whose pages are drafted with it.
	Set *SetRepeat
	// Clock is the Seq of the original's stamp, which dates a transfer. It is 0 if the original was a draft of Redraft.
	Clock uint64

	// earlier repeat the notice's undone changes before the original.
	earlier []*Repeat
	pages   inforce.Pages
	head    uint64 // the recovery's size
}

// Follows reports whether a change that was logged after the original is meant to come before its repeat. That is
// one since the recovery which repeats an earlier undone change, or is a transfer, such as of the numbers that were lost.
func (r *Repeat) Follows(later history.Item) bool {
	op := later.Change.Op
	pageOf, _, _ := inforce.PageIn(op) // A page changes nothing until a list names it.
	return later.Index >= r.head && (op.Code() == entry.CodeTransfer || pageOf != "" ||
		slices.ContainsFunc(r.earlier, func(e *Repeat) bool { return e.isMadeBy(op, r.pages) }))
}

func (r *Repeat) isMadeBy(op entry.Op, pages inforce.Pages) bool {
	if r.Set == nil {
		return slices.ContainsFunc(r.Ops, func(own entry.Op) bool { return reflect.DeepEqual(own, op) })
	}
	return slices.ContainsFunc(inforce.SetEditsIn(op), func(edit inforce.SetEdit) bool {
		members, complete := edit.Members(pages)
		return complete && edit.Name == r.Set.Name && edit.Action == r.Set.Action && slices.Equal(members, r.Set.Members)
	})
}

// A SetRepeat is a change to an AS set.
type SetRepeat struct {
	Action  rules.SetAction
	Name    string
	Members []string
}

// Again returns what would repeat the undone change at an index. So that no notice asks a victim to sign its own robbery, it refuses
// one that no key of the holder signed, a transfer that its present keys did not authorize, and what the trustees ruled against.
func (n *Notice) Again(index uint64) (*Repeat, error) {
	at := slices.IndexFunc(n.Undone, func(u Undone) bool { return u.Index == index })
	if at < 0 {
		return nil, fmt.Errorf("the notice lists no undone change at entry %d: read it with cadastre verify", index)
	}
	r, whyNot := n.repeat(&n.Undone[at])
	if r == nil {
		return nil, fmt.Errorf("entry %d %s: if you want it all the same, make it afresh with its own command", index, whyNot)
	}
	r.Original, r.pages, r.head = &n.Undone[at], n.pages, n.recovery.Record.Head.Size
	for i := range at {
		if earlier, _ := n.repeat(&n.Undone[i]); earlier != nil {
			r.earlier = append(r.earlier, earlier)
		}
	}
	return r, nil
}

func (n *Notice) repeat(u *Undone) (_ *Repeat, whyNot string) {
	transfer, isTransfer := u.Change.Op.(*entry.Transfer)
	switch {
	case !u.Own:
		return nil, "was signed by no key that is now this holder's"
	case !mayRedraft(u.Verdict):
		return nil, "was not valid"
	case n.rulings.Voids(u.Change.ID()):
		return nil, "was voided by the trustees, by name"
	case isTransfer && !n.keys.Suffice(transfer, u.Signers):
		return nil, "lacks signatures or roles that this holder now asks for"
	case u.Verdict.Class == verdict.Voided && (!isTransfer || transfer.To != n.Holder):
		// The holder's own signer stands, so the ruling is against the change, or against whoever gained by it.
		return nil, "was undone by the trustees' ruling"
	case isTransfer && transfer.To != n.Holder && u.Verdict.Fault != rules.NotHeld && u.Verdict.Fault != rules.Superseded:
		// A verdict has only the first fault. The rules look at the numbers last, so only then are the signatures proven good, and not withdrawn.
		return nil, "gives numbers away, and fell before the rules asked whether it had been withdrawn"
	}
	if edit, isSet := SetEditOf(n.recovery, u.Change, u.Verdict); isSet {
		members, complete := edit.Members(n.pages)
		if !complete {
			return nil, "has members on pages that this notice lacks"
		}
		return &Repeat{Set: &SetRepeat{edit.Action, edit.Name, members}}, ""
	}
	var form Form
	if op, isRecord := u.Change.Op.(*entry.RecordOp); isRecord {
		form = Form{Whole: u.Verdict.Partly(), Merged: mayMerge(n.recovery, op) && givesValues(op)}
	}
	r := new(Repeat)
	for _, draft := range form.Redraft(n.recovery, u.Change, u.Verdict) {
		r.Ops = append(r.Ops, draft.Op)
	}
	if len(r.Ops) == 0 {
		return nil, "is of a kind that cannot be repeated from a notice"
	}
	if !IsDraft(n.recovery.Chain, u.Change.Stamp) {
		r.Clock = u.Change.Stamp.Seq
	}
	return r, ""
}

// givesValues reports whether an edit does more than remove fields. Only then may it create a record that the recovery took away.
func givesValues(op *entry.RecordOp) bool {
	for _, value := range op.Fields.All() {
		if value != "" {
			return true
		}
	}
	return false
}

// markRepeatable sets Again in each undone change.
func (n *Notice) markRepeatable(recovery *certificate.Verified) {
	n.recovery, n.rulings = recovery, rules.NewRulings(recovery.Chain.Effects())
	for i := range n.Undone {
		r, _ := n.repeat(&n.Undone[i])
		n.Undone[i].Again = r != nil
	}
}

// A transfer is dated by the clock in its stamp. A draft has its original's index there, and so has the original's date.

// IsDraft reports whether a stamp is one that Redraft gives after one of the chain's recoveries. Its Seq is then the original's index.
func IsDraft(chain *trust.Chain, stamp entry.Stamp) bool {
	return slices.ContainsFunc(chain.Records(1), func(r *trust.Record) bool {
		return r.Kind == trust.Recovery && stamp.Seq < r.Head.Size && r.Head.Size < stamp.Seen &&
			stamp.Seen == r.Head.Size+uint64(len(certificate.Entries(r)))
	})
}

// OriginalStamp returns the stamp that dates a transfer of some numbers to a holder. For a draft that
// is the original's, which may itself be a draft. originalOf returns the entry that a draft's stamp names, or else nil.
func OriginalStamp(stamp entry.Stamp, to entry.HolderID, numbers number.Range, originalOf func(entry.Stamp) []byte) entry.Stamp {
	for stamp.Seq < stamp.Seen {
		original, err := entry.ParseChange(originalOf(stamp))
		if err != nil {
			break
		}
		if op, ok := original.Op.(*entry.Transfer); !ok || op.To != to || !op.Range.Contains(numbers) || !original.Stamp.Less(stamp) {
			break
		}
		stamp = original.Stamp
	}
	return stamp
}
