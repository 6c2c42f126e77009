package holdings

import (
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/rules"
)

// examine finds out, before a is applied to d, whether it is irregular, and voids
// it if a ruling says so.
func examine(plan *stage.Plan, d rules.Directory, a *rules.Act) (why stage.Reasons) {
	if plan.IgnoreIrregular && !plan.VoidsIrregular(a.Index) {
		return why
	}
	why.Irregular = rules.Irregular(d, a)
	if why.Irregular == rules.Regular {
		return why
	}
	if why.Irregular == rules.TakenHandle {
		why.Rival, _ = rivalOf(d, a)
	}
	if why.Irregular == rules.PartOfName {
		why.Besides = rules.Besides(d, a)
	}
	why.Voided = plan.VoidsIrregular(a.Index)
	a.Voided = why.Voided
	return why
}

// checkHandle completes examine for an applied change whose shard could not see other holders' handles.
func checkHandle(h handles, a *rules.Act, why *stage.Reasons) {
	if why.Irregular == rules.BadHandle || !namesHandle(a.Op) {
		return
	}
	if rival, taken := rivalOf(h, a); taken {
		why.Irregular, why.Rival = rules.TakenHandle, rival
	}
}

func namesHandle(op entry.Op) bool { return op.Code() != entry.CodeTransfer && rules.NeedsApproval(op) }

// rivalOf reports whether other holders have the handle which a gives, and which if there is only one.
func rivalOf(d interface{ HoldersByHandle(string) []entry.HolderID }, a *rules.Act) (rival entry.HolderID, taken bool) {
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
	return rival, len(others) > 0
}

// applied adds the reasons that hold only for a change that had an effect.
func applied(plan *stage.Plan, why *stage.Reasons, a *rules.Act) {
	if op, ok := a.Op.(*entry.Transfer); ok {
		why.Expires = plan.MayHaveLapsed(op.Expires, a.Index)
	}
	why.Stolen = len(a.Discounted) > 0
}
