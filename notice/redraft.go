package notice

import (
	"cmp"
	"slices"

	"meridian.example/cadastre/certificate"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/routes/inforce"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/verdict"
)

// Redraft returns the unsigned changes that would do, after a recovery, what it set
// aside of c: one for each range that was skipped. It returns none for a forgery, or
// for a change that makes no sense a second time. Whether they can stand is not judged.
//
// Drafts name no document, since a notice's writer may not read them, and never lapse.
// They take effect in the order of the originals. From version 7 of the rules, a change
// to an AS set needs its pages, so only Notice.ToSign has its draft.
func Redraft(recovery *certificate.Verified, c *entry.Change, v *verdict.Verdict) (drafts []*entry.Change) {
	if !mayRedraft(v) || isSetWrite(recovery, c) {
		return nil
	}
	ranges := v.Skipped
	if !v.Partly() {
		whole, _ := entry.Addresses(c.Op)
		ranges = []number.Range{whole}
	}
	for _, r := range ranges {
		if op := again(c.Op, r); op != nil {
			stamp := entry.Stamp{Seen: recovery.Opening.Tree.Size, Seq: v.Index}
			drafts = append(drafts, &entry.Change{Context: recovery.Record.Context(), Stamp: stamp, Op: op})
		}
	}
	return drafts
}

// RedraftWhole returns one draft in place of Redraft's for a routing change that fell in part, and otherwise nil.
// Routing is about all of a record's numbers, so no leader takes it for some of them.
func RedraftWhole(recovery *certificate.Verified, c *entry.Change, v *verdict.Verdict) *entry.Change {
	op, ok := c.Op.(*entry.RecordOp)
	if !ok || !v.Partly() || op.Name.Kind != entry.KindHolding || !inforce.HasFields(op.Fields.Map()) {
		return nil
	}
	parts := Redraft(recovery, c, v)
	if len(parts) == 0 {
		return nil
	}
	return &entry.Change{Context: parts[0].Context, Stamp: parts[0].Stamp, Op: op}
}

func mayRedraft(v *verdict.Verdict) bool {
	return v.Class == verdict.Dependent || v.Class == verdict.Voided
}

func isSetWrite(recovery *certificate.Verified, c *entry.Change) bool {
	return recovery.Record.Effect().Version >= rules.SetsVersion && inforce.WritesOnlySets(c.Op)
}

// SetEditOf returns what a draft would say again of an AS set, if c is a change to one that a recovery under version 7 may draft.
func SetEditOf(recovery *certificate.Verified, c *entry.Change, v *verdict.Verdict) (edit inforce.SetEdit, ok bool) {
	if mayRedraft(v) && isSetWrite(recovery, c) {
		if edits := inforce.SetEditsIn(c.Op); len(edits) == 1 {
			return edits[0], true
		}
	}
	return edit, false
}

// A Draft is an unsigned change. A large change to an AS set has Pages, which take the same signers and are saved first.
type Draft struct {
	*entry.Change
	Pages []*entry.Change
}

// redraft is Redraft for any of the notice's changes.
func (n *Notice) redraft(recovery *certificate.Verified, u *Undone) (drafts []Draft) {
	for _, change := range Redraft(recovery, u.Change, u.Verdict) {
		drafts = append(drafts, Draft{Change: change})
	}
	edit, isSet := SetEditOf(recovery, u.Change, u.Verdict)
	if members, complete := edit.Members(n.pages); isSet && complete {
		stamp := entry.Stamp{Seen: recovery.Opening.Tree.Size, Seq: u.Index}
		if list, pages, err := rules.DraftSet(recovery.Record.Context(), stamp, n.Holder, edit.Action, edit.Name, members); err == nil {
			drafts = append(drafts, Draft{list, pages})
		}
	}
	return drafts
}

// CanDraft reports whether the notice has all that it takes to draft the change at an index again.
func (n *Notice) CanDraft(recovery *certificate.Verified, index uint64) bool {
	at, listed := slices.BinarySearchFunc(n.Undone, index, func(u Undone, index uint64) int { return cmp.Compare(u.Index, index) })
	return listed && len(n.redraft(recovery, &n.Undone[at])) > 0
}

// again returns op for the numbers r, if it has any.
func again(op entry.Op, r number.Range) entry.Op {
	switch op := op.(type) {
	case *entry.Transfer:
		return &entry.Transfer{From: op.From, To: op.To, Range: r, KeepAssignments: op.KeepAssignments}
	case *entry.AddNumbers:
		return &entry.AddNumbers{Range: r}
	case *entry.RecordOp:
		part := *op
		part.Addresses = r
		return &part
	case *entry.AddContact:
		return &entry.AddContact{Holder: op.Holder, Contact: entry.Contact{Key: op.Contact.Key, Roles: op.Contact.Roles}}
	case *entry.SetFields, *entry.SetThreshold, *entry.RemoveContact, *entry.SetRole:
		return op
	}
	return nil
}
