package filter

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/fields"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
)

// maxWrites bounds a position. Honest changes to more objects than that are seldom saved out of their order.
const maxWrites = 32

// Records is what a filter needs of the holder's records to tell everyday work. Like Contacts, it errs only towards more marks.
type Records struct {
	// Writes have the highest stamp of each object that was written lately, and Floor is at least that of any other.
	// Assignments are left out: they have no routes, and are saved by the thousand in any order.
	Writes []Write
	Floor  entry.Stamp
	// Given are the sorted names of the assignments whose status may say that the registry gave them out.
	// So may that of any in Bought, which came with a seller's assignments, and of any at all while Unlisted is set.
	Given    []number.Range
	Bought   Numbers
	Unlisted bool
}

// A Write is an object's stamp. Objects whose digests collide share one.
type Write struct {
	Object uint64
	Stamp  entry.Stamp
}

// UnlistedRecords returns what is known at an entry without a look at the log before it.
func UnlistedRecords(since uint64) Records {
	return Records{Floor: highestAt(since - 1), Unlisted: true}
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
	return Records{slices.Clone(r.Writes), r.Floor, slices.Clone(r.Given), slices.Clone(r.Bought), r.Unlisted}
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

// objectOf returns what op writes, if that has its stamp in Writes.
func objectOf(op entry.Op) (object uint64, stamped bool) {
	if set, ok := rules.SetChangeOf(rules.SetsVersion, op); ok { // a page has its list's stamp, and does nothing by itself
		digest := sha256.Sum256([]byte(set.Name))
		return uint64(binary.BigEndian.Uint32(digest[:])), set.Action != rules.SetPage
	}
	if op, ok := op.(*entry.RecordOp); ok && op.Name.Kind != entry.KindAssignment && op.Holder != entry.Pool {
		digest := sha256.Sum256(op.Name.Range.Append([]byte{byte(op.Name.Kind)}))
		return uint64(binary.BigEndian.Uint32(digest[:])), true
	}
	return 0, op.Code() == entry.CodeSetFields
}

func (r *Records) placeOf(object uint64) int {
	return slices.IndexFunc(r.Writes, func(w Write) bool { return w.Object == object })
}

// mayBeOld reports whether a change may have been logged before, or overtaken by a later one.
func (r *Records) mayBeOld(change *entry.Change) bool {
	object, stamped := objectOf(change.Op)
	floor := r.Floor
	if i := r.placeOf(object); i >= 0 {
		floor = r.Writes[i].Stamp
	}
	return stamped && !floor.Less(change.Stamp)
}

// take follows a change that names the holder, valid or not. leaves is as in a step.
func (r *Records) take(holder entry.HolderID, op entry.Op, leaves entry.Stamp) {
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
	object, stamped := objectOf(op)
	if !stamped {
		return
	}
	floor := r.Floor
	if i := r.placeOf(object); i >= 0 {
		floor = r.Writes[i].Stamp
		r.Writes = slices.Delete(r.Writes, i, i+1)
	}
	if r.Writes = append(r.Writes, Write{object, floor.Max(leaves)}); len(r.Writes) > maxWrites {
		r.Floor, r.Writes = r.Floor.Max(r.Writes[0].Stamp), r.Writes[1:]
	}
}

// rewind is that of Contacts.
func (r *Records) rewind(head uint64) {
	lowerTo(head, &r.Floor)
	for i := range r.Writes {
		lowerTo(head, &r.Writes[i].Stamp)
	}
}
