package draft

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/spans"
	"meridian.example/cadastre/internal/registry/routes"
	"meridian.example/cadastre/internal/registry/routes/inforce"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
)

// mostPageAddresses bounds the search for addresses that have no record yet.
const mostPageAddresses = 4096

// A pageReader keeps the first error of its lookups.
type pageReader struct {
	ctx    context.Context
	client *client.Client
	err    error
}

// recordAt has no fields only if the address has no record.
func (p *pageReader) recordAt(address number.Range) state.Record {
	if p.err != nil {
		return state.Record{}
	}
	var answer *client.Answer
	if answer, p.err = p.client.Lookup(p.ctx, state.Query{Kind: state.QueryNumbers, Range: address}); p.err == nil {
		if pieces := piecesIn(answer); len(pieces) > 0 {
			return pieces[0]
		}
	}
	return state.Record{}
}

func (p *pageReader) fieldsAt(address number.Range) map[string]string {
	return p.recordAt(address).Fields
}

// Members returns all the members of the set with this parsed name, or state.ErrNoSet.
func Members(ctx context.Context, c *client.Client, name string) ([]string, error) {
	_, owner, err := routes.ParseSetName(name)
	if err != nil {
		return nil, err
	}
	// Before version 7 of the rules, a replacement may delete the pages while they are read. So
	// a page is missing only if the record that lists it has not been written since.
	var missing error
	for written := uint64(0); ; {
		answer, err := c.Lookup(ctx, state.Query{Kind: state.QueryNumbers, Range: owner.Range()})
		switch {
		case err != nil:
			return nil, err
		case !inforce.MayHaveSets(owner.Range(), answer.Holder):
			return nil, state.ErrNoSet
		case answer.Head.HasSets():
			set, err := c.Set(ctx, name)
			if err != nil {
				return nil, err
			}
			return set.Members()
		}
		record := append(piecesIn(answer), state.Record{})[0]
		set, found := inforce.Of(record, answer.Holder.ID, nil).Set(name)
		if !found {
			return nil, state.ErrNoSet
		}
		if missing != nil && record.Index == written {
			return nil, missing
		}
		pages := pageReader{ctx: ctx, client: c}
		members, err := set.AllMembers(pages.fieldsAt)
		if pages.err != nil || err == nil {
			return members, pages.err
		}
		missing, written = err, record.Index
	}
}

// A SetChange is for the rules before version 7. It takes effect in one step, which is to write Values. Its new pages must
// be saved before, and mean nothing until then. The old ones may be deleted afterwards.
type SetChange struct {
	Values             map[string]string
	NewPages, OldPages []entry.Op
}

// Repeats reports whether an earlier run of a command named the members of given. That run
// chose between fields and pages by the state of its day, so either layout will do.
func Repeats(earlier *client.Change, given routes.Set) bool {
	if members, isSetChange := earlier.SetMembers(); isSetChange {
		return slices.Equal(members, given.Members)
	}
	op, ok := earlier.Op.(*entry.RecordOp)
	if !ok {
		return false
	}
	written := routes.Data{Numbers: op.Name.Range}
	for name, value := range op.Fields.All() {
		_ = written.Read(name, value) // a bad value names nothing
	}
	was, _ := written.Set(given.Name)
	if slices.Equal(named(was), named(given)) {
		return true
	}
	err := given.Fill(given.Members, 0, func(entry.Fields) (number.Range, error) { return number.Range{}, nil })
	return err == nil && slices.Equal(named(was), named(given))
}

// named returns the members and the hashes of pages in all of a set's lists.
func named(set routes.Set) (words []string) {
	for _, edit := range append(set.Edits, routes.Edit{List: set}) {
		words = append(words, edit.List.Members...)
		for _, page := range edit.List.Pages {
			words = append(words, page.Hash)
		}
	}
	slices.Sort(words)
	return words
}

const (
	// mostEdits leaves half the slots free, so that new edits have room even if a forgery has hidden all the others.
	mostEdits = routes.EditSlots / 2
	// editRoom is what a field has for members, beside the longest name.
	editRoom = entry.MaxFieldValue - 256
	// mostEditBytes of an AS number's record leave room for its description, and for the rows of removed fields.
	mostEditBytes = 22 << 10
)

// ChangeSet works out a change to one of r's sets. It writes no member but those of given, whatever the set has now.
// A draft for others to sign is one change, so it has no pages.
func (r *Record) ChangeSet(ctx context.Context, c *client.Client, verb rules.SetAction, given routes.Set, isDraft bool) (*SetChange, error) {
	held, err := c.Held(ctx, r.holder)
	if err != nil {
		return nil, err
	}
	was, _ := r.Set(given.Name)
	change := &SetChange{Values: map[string]string{}}
	pages := &pagePlacer{pageReader: pageReader{ctx: ctx, client: c}, head: r.head, holder: r.holder, set: given.Name, held: held, free: routes.PageAddresses(held, mostPageAddresses)}
	hasAddresses := len(pages.free) > 0
	if verb == rules.SetReplace {
		was.Name = given.Name // it may be new
		change.Values = was.Blank()
	} else if err := checkEditable(was, given.Seen, pages.fieldsAt); err != nil {
		return nil, cmp.Or(pages.err, err)
	}
	if verb != rules.SetRemove && hasAddresses && !isDraft {
		err = given.Fill(given.Members, r.RoomForSet(true), pages.place)
	}
	if verb == rules.SetReplace {
		change.OldPages = pages.removals(was, given)
	}
	if err = cmp.Or(pages.err, err); err != nil {
		return nil, err
	}
	change.NewPages = pages.created
	return change, r.writeLists(ctx, c, change, verb, given)
}

// checkEditable refuses an edit that would not take effect.
func checkEditable(set routes.Set, seen uint64, fieldsAt func(number.Range) map[string]string) error {
	if set.Seen > seen || slices.ContainsFunc(set.Edits, func(e routes.Edit) bool { return e.List.Seen > seen }) {
		return fmt.Errorf("%s has a list that would come after this one: try again, or else %s", set.Name, howToReplace)
	}
	_, err := set.AllMembers(fieldsAt)
	return err
}

const howToReplace = `save the members with "cadastre route as-set show NAME > FILE", check them, and sign them with "cadastre route as-set replace NAME @FILE"`

// writeLists spreads a list over as many fields as it takes. A replacement has the set's own first, and then additions.
func (r *Record) writeLists(ctx context.Context, c *client.Client, change *SetChange, verb rules.SetAction, given routes.Set) (err error) {
	if verb == rules.SetReplace && len(given.Members)+len(given.Pages) == 0 {
		change.Values[given.Field()] = given.Value() // which also ends the edits that a forgery has hidden
		return nil
	}
	fields := r.Fields()
	maps.Copy(fields, change.Values)
	var slots []int
	edits := 0
	for rest := given.Members; len(rest) > 0 || len(given.Pages) > 0; given.Pages = nil {
		count := routes.Fitting(rest, editRoom)
		given.Members, rest = rest[:count], rest[count:]
		field, value := given.Field(), given.Value()
		if verb != rules.SetReplace || change.Values[field] != "" {
			if edits == 0 {
				if slots, err = r.freeSlots(ctx, c, fields); err != nil {
					return err
				}
			}
			if len(slots)-edits <= routes.EditSlots-mostEdits {
				return r.noRoom(verb)
			}
			edit := routes.Edit{Slot: uint8(slots[edits]), Removes: verb == rules.SetRemove, List: given}
			field, value, edits = edit.Field(), edit.Value(), edits+1
		}
		change.Values[field], fields[field] = value, value
	}
	if edits > 0 && len(entry.NewFields(fields)) > mostEditBytes {
		return r.noRoom(verb)
	}
	return nil
}

// freeSlots lists the slots that have no value in fields, in random order.
// Where the rules would let a hidden edit be lost, those that have been free longest come first.
func (r *Record) freeSlots(ctx context.Context, c *client.Client, fields map[string]string) ([]int, error) {
	field := func(slot int) string { return routes.Edit{Slot: uint8(slot)}.Field() }
	slots := slices.DeleteFunc(rand.Perm(routes.EditSlots), func(slot int) bool { return fields[field(slot)] != "" })
	if r.head.MovesAside() {
		return slots, nil
	}
	vacant, err := readVacancies(ctx, c, r.Numbers)
	since := vacant[r.Numbers]
	slices.SortStableFunc(slots, func(a, b int) int { return cmp.Compare(since[field(a)], since[field(b)]) })
	return slots, err
}

func (r *Record) noRoom(verb rules.SetAction) error {
	if verb == rules.SetReplace {
		return fmt.Errorf("the set is too large for the record of %s; pages of members take a holder with addresses, and every --key at once, without --out", r.Numbers)
	}
	return fmt.Errorf("the sets of %s have no room for this edit; to free it, %s", r.Numbers, howToReplace)
}

// A pagePlacer finds addresses for the pages of one set.
type pagePlacer struct {
	pageReader
	head    *client.Head
	holder  entry.HolderID
	set     string
	held    []number.Range
	free    []number.Range
	vacant  vacancies
	created []entry.Op
}

func (p *pagePlacer) op(action entry.Code, at number.Range, fields entry.Fields) entry.Op {
	return &entry.RecordOp{Action: action, Holder: p.holder, Name: inforce.Name(at), Addresses: at, Fields: fields}
}

// creation and removal name every field of a page, and no other: a forgery may have hidden a route for its address.
func (p *pagePlacer) creation(at number.Range, fields entry.Fields) entry.Op {
	values := routes.BlankPage()
	maps.Insert(values, fields.All())
	return p.op(entry.CodeCreateRecord, at, p.head.Keeping(values))
}

// removal returns nil unless some fields at an address have a page of the set.
func (p *pagePlacer) removal(set routes.Set, at number.Range, there map[string]string) entry.Op {
	if !p.head.Merges() {
		if !isOnlyPageOf(p.set, there) {
			return nil
		}
		return p.op(entry.CodeDeleteRecord, at, nil)
	}
	blank := map[string]string{}
	if there[routes.FieldPageOf] == p.set {
		blank = routes.BlankPage()
	}
	for _, page := range set.AllPages() {
		for _, aside := range page.FieldsAside(p.set) {
			if there[aside] != "" {
				blank[aside] = ""
			}
		}
	}
	if len(blank) == 0 {
		return nil
	}
	blank[set.Field()] = "" // so that the rules spare the page, should it in truth be another set's
	return p.op(entry.CodeEditRecord, at, entry.NewFields(blank))
}

// removals returns the changes that delete the pages which are needless once now has replaced set.
// The addresses come from a state that may be forged, so none may be one that now needs: that of
// a page of its own, or an AS number, where the field that names the set is its list.
func (p *pagePlacer) removals(set, now routes.Set) (deletions []entry.Op) {
	taken := map[number.Range]bool{}
	for _, page := range now.Pages {
		taken[page.At] = true
	}
	for _, page := range append(set.AllPages(), p.abandoned(now.Seen)...) {
		if taken[page.At] || page.At.Family == number.ASN || len(spans.Overlapping(p.held, page.At)) == 0 {
			continue
		}
		taken[page.At] = true
		if op := p.removal(set, page.At, p.fieldsAt(page.At)); op != nil {
			deletions = append(deletions, op)
		}
	}
	return deletions
}

// abandoned returns the set's pages that no list can name once a replacement of this size of the log is saved:
// the leader then refuses every list that was drafted before, but for an order. A /64 is not searched, since it never fills.
func (p *pagePlacer) abandoned(seen uint64) (pages []routes.Page) {
	addresses := routes.PageAddresses(p.held, mostPageAddresses)
	if p.err != nil || len(addresses) == 0 {
		return nil
	}
	var records []state.Record
	records, p.err = p.client.Records(p.ctx, number.Union(addresses...)...)
	for _, r := range records {
		at := r.Name.Range
		if r.Name == inforce.Name(at) && at.First == at.Last && isOnlyPageOf(p.set, r.Fields) && r.Index < seen && !r.Order {
			pages = append(pages, routes.Page{At: at})
		}
	}
	return pages
}

// arrange orders the free addresses for a change whose first page has these fields. An address that seems free may have
// a page that a forgery has hidden. So none is taken that a set lists, and since the list may be hidden too, the
// search starts where the page's hash says. Without a /64 that could still meet one, so the addresses that
// have been free longest come first. A command that is run again still finds the pages that it left.
func (p *pagePlacer) arrange(first entry.Fields) (err error) {
	sum := sha256.Sum256(first)
	start := binary.BigEndian.Uint64(sum[:])
	if top := p.held[len(p.held)-1]; top.Family == number.IPv6 && top.Contains(number.Prefix(top.Family, top.Last, 64)) {
		top.Last.Lo = start | mostPageAddresses
		p.free = routes.PageAddresses([]number.Range{top}, mostPageAddresses)
	} else {
		at := start % uint64(len(p.free))
		p.free = slices.Concat(p.free[at:], p.free[:at])
		if !p.head.MovesAside() {
			if p.vacant, err = readVacancies(p.ctx, p.client, number.Union(p.free...)...); err != nil {
				return err
			}
		}
		slices.SortStableFunc(p.free, func(a, b number.Range) int { return cmp.Compare(p.freedAt(a), p.freedAt(b)) })
	}
	records, err := p.client.Records(p.ctx, slices.DeleteFunc(slices.Clone(p.held), func(r number.Range) bool { return r.Family != number.ASN })...)
	listed := map[number.Range]bool{}
	for _, d := range inforce.Among(records, p.holder, func(number.Range) bool { return true }) {
		for _, set := range d.Sets {
			for _, page := range set.AllPages() {
				listed[page.At] = true
			}
		}
	}
	p.free = slices.DeleteFunc(p.free, func(at number.Range) bool { return listed[at] })
	return err
}

// isLogged reports whether the log shows a page at an address, and no entry that ended it.
func (p *pagePlacer) isLogged(at number.Range) bool {
	return p.vacant[at][routes.FieldPageOf] == occupied
}

// freedAt is the entry that ended the last page at an address, or 0 if none did.
func (p *pagePlacer) freedAt(at number.Range) uint64 {
	if p.isLogged(at) {
		return 0
	}
	return p.vacant[at][routes.FieldPageOf]
}

func (p *pagePlacer) place(fields entry.Fields) (number.Range, error) {
	if len(p.created) == 0 {
		if err := p.arrange(fields); err != nil {
			return number.Range{}, err
		}
	}
	for len(p.free) > 0 {
		at := p.free[0]
		p.free = p.free[1:]
		// A page that no list names may belong to one that is on its way, so only the same page may be written over it.
		there := p.recordAt(at)
		if there.Fields == nil && !p.isLogged(at) || maps.Equal(there.Fields, fields.Map()) {
			p.created = append(p.created, p.creation(at, fields))
			return at, nil
		}
	}
	return number.Range{}, fmt.Errorf(`%s is too large for the record of its AS number, and its holder has no address left for a page of members; `+
		`a shorter "cadastre route as-set replace" frees those that its earlier and unfinished lists took, unless an order wrote them`, p.set)
}

func isOnlyPageOf(set string, fields map[string]string) bool {
	for name := range fields {
		if !routes.IsPageField(name) {
			return false
		}
	}
	return fields[routes.FieldPageOf] == set
}
