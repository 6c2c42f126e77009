package notice

import (
	"meridian.example/cadastre/certificate"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/verdict"
)

// Redraft returns the unsigned changes that would do, after a recovery, what it set
// aside of c: one for each range that was skipped. It returns none for a forgery, or
// for a change that makes no sense a second time. Whether they can stand is not judged.
//
// Drafts name no document, since a notice's writer may not read them, and never lapse.
// They take effect in the order of the originals.
func Redraft(recovery *certificate.Verified, c *entry.Change, v *verdict.Verdict) (drafts []*entry.Change) {
	if v.Class != verdict.Dependent && v.Class != verdict.Voided {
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
