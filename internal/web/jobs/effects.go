package jobs

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/registry/drafter"
	"meridian.example/cadastre/internal/registry/headline"
	"meridian.example/cadastre/internal/registry/routes"
	"meridian.example/cadastre/number"
)

// An Effect is what one change does.
type Effect struct {
	Headline  string             `json:"headline,omitempty"`
	Says      string             `json:"says"`
	Change    string             `json:"change,omitempty"`
	Facts     []Fact             `json:"facts"`
	Losses    []string           `json:"losses"`
	Warnings  []string           `json:"warnings"`
	Documents []EnclosedDocument `json:"documents"`
}

type Fact struct {
	Label string `json:"label"`
	Value string `json:"value"`
}

type EnclosedDocument struct {
	Hash  string `json:"hash"`
	Bytes int    `json:"bytes"`
}

func newEffect(says string) Effect {
	return Effect{Says: capital(says), Facts: []Fact{}, Losses: []string{}, Warnings: []string{}, Documents: []EnclosedDocument{}}
}

func (e *Effect) add(label, value string) { e.Facts = append(e.Facts, Fact{label, visible(value)}) }

// effectOf lays out what `change show` would print, and adds the values that the change writes over.
func effectOf(known *holders, change *client.Change, r *client.Review) Effect {
	e := newEffect(known.says(change.Change))
	e.Losses, e.Warnings = each(r.Losses, sentence), each(r.Cautions, sentence)
	switch op := change.Op.(type) {
	case *entry.Transfer:
		e.addTransfer(known, op, r)
		e.warnIfWithdrawn(known, change)
	case *entry.Enrol:
		e.addFields(op.Fields, nil)
	case *entry.SetFields:
		e.add("Holder", known.described(op.Holder))
		e.addFields(op.Fields, []map[string]string{known.get(op.Holder).Fields})
	case *entry.RecordOp:
		e.add("Holder", known.described(op.Holder))
		e.addRecord(known, op)
	default:
		for _, id := range change.Parties() {
			e.add("Holder", known.described(id))
		}
		e.addContact(known, op)
	}
	if len(r.PagedMembers) > 0 {
		e.add("Members", strings.Join(r.PagedMembers, " "))
	}
	e.Headline, e.Change = known.headline(change.Change), fmt.Sprintf("Change %s, drafted after %d entries of the log.", r.ID, r.Seen)
	for _, hash := range r.Documents {
		e.Documents = append(e.Documents, EnclosedDocument{hash.String(), len(change.Document(hash).Content())})
	}
	return e
}

// described has the id too, since a handle can look like another.
func (h *holders) described(id entry.HolderID) string {
	if id == entry.Pool {
		return "The registry's pool"
	}
	name := h.name(id)
	if full := h.get(id).Fields["name"]; full != "" {
		name += fmt.Sprintf(", %.80q", full)
	}
	return name + ", with the id " + id.Short()
}

func (e *Effect) addTransfer(known *holders, op *entry.Transfer, r *client.Review) {
	e.Losses = each(e.Losses, plain)
	e.add("Numbers", op.Range.String())
	e.add("From", known.described(op.From))
	e.add("To", known.described(op.To))
	if a := r.Assignments; *a.Count > 0 && !a.Kept {
		e.Losses = slices.Insert(e.Losses, 0, sentence(plain(a.String())+": "+namesOfAssignments(known, op.Range)))
	} else {
		e.add("Records", plain(a.String()))
	}
	for _, contact := range known.get(op.From).Contacts {
		if contact.Range.Valid() && contact.Range.Overlaps(op.Range) {
			e.Losses = append(e.Losses, fmt.Sprintf("The seller's key %s, which may edit %s, will no longer work for the numbers that are sold.", contact.Key, contact.Range))
		}
	}
	if r.Dated != "" {
		e.add("Dated", r.Dated+", which becomes the date of these numbers")
	}
	if r.Country != "" {
		e.add("Country", fmt.Sprintf("%.40q, the receiver's, which becomes that of these numbers", r.Country))
	}
	if op.Expires == 0 {
		e.add("Lapses", "Never")
	} else {
		e.add("Lapses", time.Unix(int64(min(op.Expires, 1<<37)), 0).UTC().Format(time.DateOnly))
	}
}

// namesOfAssignments lists the first of those in some numbers.
func namesOfAssignments(known *holders, numbers number.Range) string {
	const most = 20
	pieces, err := known.client.Records(known.ctx, numbers)
	known.err = cmp.Or(known.err, err)
	var names []string
	seen := map[entry.Name]bool{}
	for _, piece := range pieces {
		if piece.Name.Kind != entry.KindAssignment || seen[piece.Name] {
			continue
		}
		if seen[piece.Name] = true; len(names) == most {
			return strings.Join(names, ", ") + ", and more"
		}
		name := piece.Name.Range.String()
		if netname := piece.Fields["netname"]; netname != "" {
			name += fmt.Sprintf(" (%.40q)", netname)
		}
		names = append(names, name)
	}
	return strings.Join(names, ", ")
}

// warnIfWithdrawn says that a transfer was withdrawn. It looks only among the parties' latest changes, and passes
// over a failure, since the leader makes no such transfer in any case.
func (e *Effect) warnIfWithdrawn(known *holders, transfer *client.Change) {
	const latest = 20
	for _, id := range transfer.Parties() {
		h, err := known.client.History(known.ctx, history.Subject{Holder: id}, history.Newest, latest)
		for i := 0; err == nil && i < len(h.Items); i++ {
			item := h.Items[i]
			if item.Change == nil || item.Standing == history.SetAside {
				continue
			}
			if op, ok := item.Change.Op.(*entry.Withdraw); ok && op.Holder == id && op.Transfer == transfer.ID() {
				e.Warnings = append(e.Warnings, fmt.Sprintf("Entry %d withdraws this transfer, for %s.", item.Index, known.name(id)))
			}
		}
	}
}

func (e *Effect) addRecord(known *holders, op *entry.RecordOp) {
	pieces, err := piecesOf(known.ctx, known.client, op.Name, op.Addresses)
	known.err = cmp.Or(known.err, err)
	var before []map[string]string
	for _, piece := range pieces {
		before = append(before, piece.Fields)
		if op.Action == entry.CodeDeleteRecord && len(piece.Fields) > 0 {
			e.Losses = append(e.Losses, visible(fmt.Sprintf("The fields of %s: %s", piece.Range, entry.NewFields(piece.Fields))))
		}
	}
	others := op.Fields.Map()
	for name, value := range op.Fields.All() {
		was, is := routes.Data{Numbers: op.Name.Range}, routes.Data{Numbers: op.Name.Range}
		if op.Name.Kind != entry.KindHolding || is.Read(name, value) != nil {
			continue
		}
		for _, old := range valuesOf(before, name) {
			_ = was.Read(name, old) // a field that does not parse says nothing
		}
		for _, route := range was.Routes {
			if delete(others, name); !slices.Contains(is.Routes, route) {
				e.add("Ends", route.String())
			}
		}
		for _, route := range is.Routes {
			delete(others, name)
			e.add("Allows", route.String())
		}
	}
	e.addFields(entry.NewFields(others), before)
}

// addFields shows each field by itself, with the values that it has now. The labels are a drafter's text, and so cannot pass for the page's own.
func (e *Effect) addFields(written entry.Fields, before []map[string]string) {
	for name, value := range written.All() {
		text := fmt.Sprintf("%q", value)
		old := slices.DeleteFunc(valuesOf(before, name), func(old string) bool { return old == value })
		switch {
		case value == "" && len(old) == 0:
			continue
		case value == "":
			text = "Removed"
		}
		for _, was := range old {
			text += fmt.Sprintf("\nUntil now: %q", was)
		}
		e.add("Field "+name, text)
	}
}

// valuesOf returns the different values that a field has in the pieces of a record.
func valuesOf(pieces []map[string]string, name string) []string {
	values := map[string]bool{}
	for _, fields := range pieces {
		values[fields[name]] = true
	}
	delete(values, "")
	return slices.Sorted(maps.Keys(values))
}

func (e *Effect) addContact(known *holders, op entry.Op) {
	switch op := op.(type) {
	case *entry.SetRole:
		e.add("Key", op.Key.String())
	case *entry.AddContact:
		e.add("Key", op.Contact.Key.String())
		if op.Range.Valid() && !known.holdsAll(op.Holder, op.Range) {
			e.Warnings = append(e.Warnings, fmt.Sprintf("%s does not hold all of %s. The key can edit only what it does hold.", known.name(op.Holder), op.Range))
		}
		if op.Holder == entry.Pool {
			e.Warnings = append(e.Warnings, "This makes the key one of the registrar's.")
		}
	case *entry.RemoveContact:
		e.add("Key", op.Key.String())
		contact := known.get(op.Holder).Contact(op.Key)
		if contact.Live {
			e.Losses = append(e.Losses, "This key's roles: "+headline.Roles(contact.Roles.Within(contact.Range))+".")
		}
		if details := contact.Details; !details.Hash.IsZero() {
			e.Warnings = append(e.Warnings, "This contact's personal data stays on file. To erase it: "+drafter.CommandToErase(op.Holder, details))
		}
	}
}
