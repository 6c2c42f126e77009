package notice

import (
	"fmt"

	"meridian.example/cadastre/certificate"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/registry/routes"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
)

// An Overwrite is a change of the holder's that the writer found to have taken the place of an edit or a page of a set.
// It names no member of the set: that would be unproven, and so a way to have a holder sign a stranger's.
type Overwrite struct {
	Set string         `json:"set"`
	By  history.Logged `json:"by"`
}

// Overwritten says that an AS set lacks what the record of some Numbers had before the entry By.
type Overwritten struct {
	Set     string       `json:"set"`
	Numbers number.Range `json:"numbers"`
	By      uint64       `json:"by"`
}

func (n *Notice) addOverwritten(v *certificate.Verified, f *File) error {
	if !f.mayHaveSets() && (f.Format == FormatOverwritten) != (len(f.Overwrites) > 0) {
		return fmt.Errorf("%q has overwrites, and no other format has but a later one", FormatOverwritten)
	}
	for _, o := range f.Overwrites {
		set, _, err := routes.ParseSetName(o.Set)
		if err != nil {
			return err
		}
		item, err := o.By.Check(v.Chain, v.Record.Epoch, v.Record.Head, history.Subject{Holder: f.Holder})
		if err != nil {
			return err
		}
		var op *entry.RecordOp
		if item.Change != nil && item.Verdict == nil {
			op, _ = item.Change.Op.(*entry.RecordOp)
		}
		if op == nil || op.Holder != f.Holder || !rules.MayDisplace(op.Name.Kind, op.Fields) {
			return fmt.Errorf("entry %d is not proven to be a change to one of the holder's sets that stands", item.Index)
		}
		n.Overwritten = append(n.Overwritten, Overwritten{set, op.Name.Range, item.Index})
	}
	if len(n.Overwritten) > 0 {
		n.NotProven = append(n.NotProven, "Which sets those entries overwrote, or that no others did. Check each of yours with cadastre route as-set show.")
	}
	return nil
}
