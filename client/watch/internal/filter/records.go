package filter

import (
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/fields"
	"meridian.example/cadastre/number"
)

// Records is what a filter needs of the holder's records to tell everyday work. Like Contacts, it errs only towards more marks.
type Records struct {
	// Given are the sorted names of the assignments whose status may say that the registry gave them out.
	// So may that of any in Bought, which came with a seller's assignments, and of any at all while Unlisted is set.
	Given    []number.Range
	Bought   Numbers
	Unlisted bool
}

// List takes the registry's word for one of the holder's assignments.
func (r *Records) List(name entry.Name, listed map[string]string) {
	if givesStatus(name, entry.Fields{}.With("status", listed["status"])) {
		r.give(name.Range)
	}
}

func (r *Records) give(name number.Range) {
	if i, found := slices.BinarySearchFunc(r.Given, name, number.Range.Compare); !found {
		r.Given = slices.Insert(r.Given, i, name)
	}
}

func (r *Records) clone() Records {
	return Records{slices.Clone(r.Given), slices.Clone(r.Bought), r.Unlisted}
}

func givesStatus(name entry.Name, written entry.Fields) bool {
	return name.Kind == entry.KindAssignment && fields.MayClaim(name.Range.Family, written, func() []byte { return nil })
}

// storedStatus returns the weightiest status that an assignment may have.
func (r *Records) storedStatus(name entry.Name) []byte {
	if _, given := slices.BinarySearchFunc(r.Given, name.Range, number.Range.Compare); given || r.Unlisted || r.Bought.Meets(name.Range) {
		return []byte("ASSIGNED PI")
	}
	return nil
}

// take follows a change that names the holder, valid or not.
func (r *Records) take(holder entry.HolderID, op entry.Op) {
	switch op := op.(type) {
	case *entry.RecordOp:
		if holder != entry.Pool && givesStatus(op.Name, op.Fields) {
			r.give(op.Name.Range)
		}
	case *entry.Transfer:
		if holder != entry.Pool && op.To == holder && op.KeepAssignments {
			r.Bought.Add(op.Range)
		}
	}
}
