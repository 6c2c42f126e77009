package chronicle

import (
	"fmt"
	"iter"
	"maps"
	"slices"
	"strconv"
	"strings"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/headline"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
)

const (
	// mostBytes bounds the text of one note, and longestValue that of one value in it. No field is longer.
	mostBytes, longestValue = 16 << 10, entry.MaxFieldValue + 2*len(sameLines+"\n")
	// A value over longValue is noted without the lines that stay as they were at its start and end.
	longValue = 2 << 10
	sameLines = "… (unchanged lines)"
)

// An observer is a rules.Store that notes what each write replaces. So no rule is written twice here.
type observer struct {
	*state.Txn
	note  Note
	bytes int
	// editedSet is the AS set to which the change adds members, or from which it removes some.
	editedSet string
}

func (o *observer) apply(act *rules.Act) rules.Outcome {
	for _, party := range act.Op.Parties() {
		holder, _ := o.Holder(party) // One that does not exist has no handle.
		o.note.Handles = append(o.note.Handles, holder.Handle())
	}
	var out rules.Outcome
	// To fold a large set takes a second, so only a change that may replace it is worth that.
	if set, _ := rules.SetChangeOf(o.Meta().Version, act.Op); set.Action == rules.SetReplace || set.Action == rules.SetEnd {
		before := o.members(set.Name)
		out = rules.Apply(o, act)
		o.compareMembers(set.Name, before, o.members(set.Name))
	} else {
		o.editedSet = set.Name
		out = rules.Apply(o, act)
	}
	if transfer, isTransfer := act.Op.(*entry.Transfer); isTransfer {
		// First, so that the records which it drops cannot crowd it out.
		from, to := headline.Name(transfer.From, o.note.Handles[0]), headline.Name(transfer.To, o.note.Handles[1])
		o.note.Values = slices.Insert(o.note.Values, 0, Value{What: "holder of " + transfer.Range.String(), Before: from, After: to})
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
	if max(len(before), len(after)) > longValue {
		before, after = withoutSameLines(before, after)
	}
	v := Value{What: what, Before: Shorten(before, longestValue), After: Shorten(after, longestValue)}
	o.note.Values, o.bytes = append(o.note.Values, v), o.bytes+len(v.What)+len(v.Before)+len(v.After)
}

func withoutSameLines(before, after string) (_, _ string) {
	a, b := strings.Split(before, "\n"), strings.Split(after, "\n")
	most, first, last := min(len(a), len(b)), 0, 0
	for first < most && a[first] == b[first] {
		first++
	}
	for first+last < most && a[len(a)-1-last] == b[len(b)-1-last] {
		last++
	}
	mark := []string{sameLines}
	rest := func(lines []string) string {
		return strings.Join(slices.Concat(mark[:min(first, 1)], lines[first:len(lines)-last], mark[:min(last, 1)]), "\n")
	}
	return rest(a), rest(b)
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

// PutRecord compares address by address, so that a piece which is only split or joined shows no change.
func (o *observer) PutRecord(name entry.Name, rec rules.Record) {
	for place, pieces := range aligned(state.ShowRecord(name, o.Record(name)), state.ShowRecord(name, rec)) {
		before, after, of := pieces[0], pieces[1], name.String()
		if place != name.Range {
			of += " at " + place.String()
		}
		if len(before.Fields)+len(after.Fields) == 0 {
			o.changed(of, presence(before.Range.Valid()), presence(after.Range.Valid()))
		}
		o.compareFields(of, before.Fields, after.Fields)
	}
	o.Txn.PutRecord(name, rec)
}

// aligned uses up two sorted lists of pieces. It yields each stretch inside which no piece begins or ends,
// with the piece that each list has there, or the zero Record.
func aligned(before, after []state.Record) iter.Seq2[number.Range, [2]state.Record] {
	return func(yield func(number.Range, [2]state.Record) bool) {
		for lists := [2][]state.Record{before, after}; len(lists[0])+len(lists[1]) > 0; {
			first, other := lists[0], lists[1]
			if len(first) == 0 || len(other) > 0 && other[0].Range.First.Less(first[0].Range.First) {
				first, other = other, first
			}
			place := first[0].Range
			if len(other) > 0 {
				if below, isAhead := place.Below(other[0].Range); isAhead {
					place = below
				} else {
					place, _ = place.Intersect(other[0].Range) // They begin together.
				}
			}
			var pieces [2]state.Record
			for i, list := range lists {
				if len(list) == 0 || !list[0].Range.Contains(place) {
					continue
				}
				pieces[i] = list[0]
				if rest, remains := list[0].Range.Above(place); remains {
					list[0].Range = rest
				} else {
					lists[i] = list[1:]
				}
			}
			if !yield(place, pieces) {
				return
			}
		}
	}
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

// PutSetList notes an addition or a removal by its own words, whether or not the set had those members.
func (o *observer) PutSetList(id rules.SetID, l rules.SetList) {
	switch members := strings.Join(strings.Fields(string(l.Text)), ", "); {
	case o.editedSet == "":
	case l.Verb == rules.ListRemoves:
		o.changed("members removed from AS set "+o.editedSet, members, "")
	default:
		o.changed("members added to AS set "+o.editedSet, "", members)
	}
	o.Txn.PutSetList(id, l)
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
