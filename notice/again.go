package notice

import (
	"fmt"
	"slices"

	"meridian.example/cadastre/certificate"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/routes/inforce"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/trust"
)

// A Repeat is what it takes to make an undone change again. Whether that can stand, or is still wanted, is not judged.
type Repeat struct {
	// Index is the original's.
	Index uint64
	// Ops has the operation, without documents or an expiry. A transfer has one for each range at which it fell.
	Ops []entry.Op
	// Set is in place of Ops for a change to an AS set, whose pages are drafted with it.
	Set *SetRepeat
	// Clock is the Seq of the original's stamp, which dates a transfer. It is 0 if the original was a draft of Redraft.
	Clock uint64

	// earlier are the notice's undone changes before the original.
	earlier []Undone
	pages   inforce.Pages
}

// FollowsValue reports whether an undone change before the original gave a record's field this value.
func (r *Repeat) FollowsValue(record entry.Name, field, value string) bool {
	return slices.ContainsFunc(r.earlier, func(u Undone) bool {
		op, isRecord := u.Change.Op.(*entry.RecordOp)
		return isRecord && op.Name == record && op.Fields.Map()[field] == value
	})
}

// EarlierMembers returns those that the undone changes before the original gave to the AS set of Set.
func (r *Repeat) EarlierMembers() map[string]bool {
	given := map[string]bool{}
	for _, u := range r.earlier {
		for _, edit := range inforce.SetEditsIn(u.Change.Op) {
			if edit.Name == r.Set.Name && edit.Action != rules.SetRemove {
				members, _ := edit.Members(r.pages) // a member on a missing page only counts as a later one
				for _, member := range members {
					given[member] = true
				}
			}
		}
	}
	return given
}

// A SetRepeat is a change to an AS set.
type SetRepeat struct {
	Action  rules.SetAction
	Name    string
	Members []string
}

// Again returns what would repeat the undone change at an index. It refuses one that no key of the
// holder signed, or that the trustees voided by name, so that no notice asks a victim to sign its own robbery.
func (n *Notice) Again(index uint64) (*Repeat, error) {
	at := slices.IndexFunc(n.Undone, func(u Undone) bool { return u.Index == index })
	if at < 0 {
		return nil, fmt.Errorf("the notice lists no undone change at entry %d: read it with cadastre verify", index)
	}
	r, whyNot := n.repeat(&n.Undone[at])
	if r == nil {
		return nil, fmt.Errorf("entry %d %s: if you want it all the same, make it afresh with its own command", index, whyNot)
	}
	r.Index, r.earlier, r.pages = index, n.Undone[:at], n.pages
	return r, nil
}

func (n *Notice) repeat(u *Undone) (_ *Repeat, whyNot string) {
	switch {
	case !u.Own:
		return nil, "was signed by no key that is now this holder's"
	case !mayRedraft(u.Verdict):
		return nil, "was not valid"
	case n.voided[u.Index]:
		return nil, "was voided by the trustees, by name"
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
	n.recovery, n.voided = recovery, voidedByName(recovery.Chain)
	for i := range n.Undone {
		r, _ := n.repeat(&n.Undone[i])
		n.Undone[i].Again = r != nil
	}
}

func voidedByName(chain *trust.Chain) map[uint64]bool {
	voided := map[uint64]bool{}
	for _, record := range chain.Records(1) {
		for _, void := range record.Ruling.Void {
			voided[void.Index] = true
		}
	}
	return voided
}
