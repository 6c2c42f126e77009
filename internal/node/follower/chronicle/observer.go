package chronicle

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
)

// mostBytes bounds the text of one note, and longestValue that of one value in it.
const mostBytes, longestValue = 16 << 10, 2 << 10

// An observer is a rules.Store that notes what each write replaces. So no rule is written twice here.
type observer struct {
	*state.Txn
	note  Note
	bytes int
}

func (o *observer) apply(act *rules.Act) rules.Outcome {
	for _, party := range act.Op.Parties() {
		holder, _ := o.Holder(party) // One that does not exist has no handle.
		o.note.Handles = append(o.note.Handles, holder.Handle())
	}
	var out rules.Outcome
	if set, isSet := rules.SetChangeOf(o.Meta().Version, act.Op); isSet {
		before := o.members(set.Name)
		out = rules.Apply(o, act)
		o.compareMembers(set.Name, before, o.members(set.Name))
	} else {
		out = rules.Apply(o, act)
	}
	if transfer, isTransfer := act.Op.(*entry.Transfer); isTransfer {
		// First, so that the records which it drops cannot crowd it out.
		o.note.Values = slices.Insert(o.note.Values, 0, Value{What: "holder of " + transfer.Range.String(), Before: o.note.Handles[0], After: o.note.Handles[1]})
	}
	o.note.Order = out.Order
	return out
}

func (o *observer) changed(what, before, after string) {
	if before == after {
		return
	}
	if o.bytes >= mostBytes {
		o.note.Omitted++
		return
	}
	v := Value{What: what, Before: Shorten(before, longestValue), After: Shorten(after, longestValue)}
	o.note.Values, o.bytes = append(o.note.Values, v), o.bytes+len(v.What)+len(v.Before)+len(v.After)
}

// Shorten cuts a text to about so many bytes, and marks the cut.
func Shorten(text string, most int) string {
	if len(text) <= most {
		return text
	}
	return strings.ToValidUTF8(text[:most], "") + "… (cut short)"
}

func (o *observer) compareFields(of string, before, after map[string]string) {
	names := slices.AppendSeq(slices.Collect(maps.Keys(before)), maps.Keys(after))
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		o.changed(name+" of "+of, before[name], after[name])
	}
}

func presence(exists bool) string {
	if exists {
		return "exists"
	}
	return ""
}

// PutRecord compares the pieces that have the same addresses. One that was split shows as gone, and its parts as new.
func (o *observer) PutRecord(name entry.Name, rec rules.Record) {
	var places []number.Range
	sides := [2]map[number.Range]map[string]string{{}, {}}
	for i, side := range []rules.Record{o.Record(name), rec} {
		for _, piece := range state.ShowRecord(name, side) {
			if _, isListed := sides[0][piece.Range]; !isListed {
				places = append(places, piece.Range)
			}
			sides[i][piece.Range] = piece.Fields
		}
	}
	for _, place := range places {
		before, existed := sides[0][place]
		after, exists := sides[1][place]
		of := name.String()
		if place != name.Range {
			of += " at " + place.String()
		}
		if len(before)+len(after) == 0 {
			o.changed(of, presence(existed), presence(exists))
		}
		o.compareFields(of, before, after)
	}
	o.Txn.PutRecord(name, rec)
}

func (o *observer) PutHolder(id entry.HolderID, h rules.Holder) {
	before, existed := o.Holder(id)
	of := "holder " + h.Handle()
	o.compareFields(of, before.Fields.Map(), h.Fields.Map())
	for _, role := range []entry.Roles{entry.RoleTransfer, entry.RoleManage} {
		var was string
		if existed {
			was = strconv.Itoa(before.Need(role))
		}
		o.changed(fmt.Sprintf("%s threshold of %s", role, of), was, strconv.Itoa(h.Need(role)))
	}
	o.Txn.PutHolder(id, h)
}

// PutContact leaves nothing out: one change can give keys to hundreds of holders, and each is shown only its own.
func (o *observer) PutContact(id entry.HolderID, key sig.PublicKey, c rules.Contact) {
	if before, after := powers(o.Contact(id, key)), powers(c); before != after {
		o.note.Values = append(o.note.Values, Value{"contact " + key.String(), before, after, id.Short()})
	}
	o.Txn.PutContact(id, key, c)
}

func powers(c rules.Contact) string {
	if !c.Live {
		return ""
	}
	text := "roles: " + c.Roles.String()
	if c.Range != (number.Range{}) {
		text += ", only inside " + c.Range.String()
	}
	if c.Details != (rules.DocumentRef{}) {
		text += ", private details " + c.Details.Hash.Short()
	}
	return text
}

// PutSetHead notes a set that comes or goes, as by a transfer.
func (o *observer) PutSetHead(id rules.SetID, h rules.SetHead) {
	before := o.SetHead(id)
	o.changed("AS set "+max(before.Name, h.Name), presence(before.HasLists()), presence(h.HasLists()))
	o.Txn.PutSetHead(id, h)
}

// members returns a set's members. Only a committed state shows them.
func (o *observer) members(name string) map[string]bool {
	members := map[string]bool{}
	if set := o.Commit().ShowSet(name); set != nil {
		list, _ := set.Members() // A list that does not parse says nothing.
		for _, member := range list {
			members[member] = true
		}
	}
	return members
}

func (o *observer) compareMembers(name string, before, after map[string]bool) {
	only := func(in, notIn map[string]bool) string {
		return strings.Join(slices.DeleteFunc(slices.Sorted(maps.Keys(in)), func(member string) bool { return notIn[member] }), ", ")
	}
	o.changed("members that differ in AS set "+name, only(before, after), only(after, before))
}
