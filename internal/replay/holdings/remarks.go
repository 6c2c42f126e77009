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
	why.Irregular = rules.Irregular(d, a)
	if why.Irregular == rules.Regular {
		return why
	}
	if why.Irregular == rules.TakenHandle {
		why.Rival = soleRival(d, a)
	}
	why.Voided = plan.VoidsIrregular(a.Index)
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
func applied(why *stage.Reasons, a *rules.Act) {
	switch op := a.Op.(type) {
	case *entry.RecordOp:
		return
	case *entry.Transfer:
		why.Expires = op.Expires != 0
	}
	why.Stolen = len(a.Discounted) > 0
}
