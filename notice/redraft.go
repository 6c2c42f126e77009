package notice

import (
	"meridian.example/cadastre/certificate"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/routes/inforce"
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

// A Form says how a record change's draft differs from those of Redraft, which a leader may not take.
type Form struct {
	// Whole is for a change that fell in part. No leader takes a new record, or routing, for only some of its numbers.
	Whole bool
	// Merged is for an edit of a holding's record. No leader takes one if the record is gone, so the draft is a merge.
	Merged bool
}

// Redraft is the function of that name, in this form. It returns none if the form does not fit c.
func (f Form) Redraft(recovery *certificate.Verified, c *entry.Change, v *verdict.Verdict) []*entry.Change {
	drafts := Redraft(recovery, c, v)
	if f == (Form{}) || len(drafts) == 0 {
		return drafts
	}
	original, isRecord := c.Op.(*entry.RecordOp)
	if !isRecord || f.Whole && !v.Partly() || f.Merged && !mayMerge(recovery, original) {
		return nil
	}
	if f.Whole {
		drafts = drafts[:1]
		drafts[0].Op = again(original, original.Addresses)
	}
	for _, draft := range drafts {
		if op := draft.Op.(*entry.RecordOp); f.Merged {
			op.Action, op.Fields = entry.CodeCreateRecord, op.Fields.WithMergeFlag()
		}
	}
	return drafts
}

func mayMerge(recovery *certificate.Verified, op *entry.RecordOp) bool {
	flag, _, _ := op.Fields.WithMergeFlag().Cut()
	first, _, _ := op.Fields.Cut()
	return recovery.Record.Effect().Version >= rules.MergeVersion &&
		op.Action == entry.CodeEditRecord && op.Name.Kind == entry.KindHolding && string(flag) < string(first) // names must ascend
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
func (n *Notice) redraft(recovery *certificate.Verified, u *Undone, form Form) (drafts []Draft) {
	for _, change := range form.Redraft(recovery, u.Change, u.Verdict) {
		drafts = append(drafts, Draft{Change: change})
	}
	edit, isSet := SetEditOf(recovery, u.Change, u.Verdict)
	if members, complete := edit.Members(n.pages); isSet && complete && form == (Form{}) {
		stamp := entry.Stamp{Seen: recovery.Opening.Tree.Size, Seq: u.Index}
		if list, pages, err := rules.DraftSet(recovery.Record.Context(), stamp, n.Holder, edit.Action, edit.Name, members); err == nil {
			drafts = append(drafts, Draft{list, pages})
		}
	}
	return drafts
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
		return &entry.AddContact{Holder: op.Holder, Contact: entry.Contact{Key: op.Contact.Key, Roles: op.Contact.Roles}, Put: op.Put, Range: op.Range}
	case *entry.SetFields, *entry.SetThreshold, *entry.RemoveContact, *entry.SetRole:
		return op
	}
	return nil
}
