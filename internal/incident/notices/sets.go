package notices

import (
	"context"
	"slices"
	"strings"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/routes/inforce"
	"meridian.example/cadastre/notice"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
)

// setOffers decides which fallen changes to AS sets are drafted again, under version 7 of the rules.
type setOffers struct {
	*Recovery
	// fallenPages has the index of each holder's so far.
	fallenPages map[pageOf]uint64
	// offered has each set's changes that are drafted.
	offered map[string][]fallenEdit
	// inRecord has the names of those sets, by their AS number's record.
	inRecord map[entry.Name]map[string]bool
	// replaced has the sets of which one of those is a replacement or an end.
	replaced map[string]bool
	// broken has those of which a list is not drafted for want of its pages. Later edits alone would make a part of the set.
	broken map[string]bool
	// searches counts those of the log.
	searches int
}

func newSetOffers(r *Recovery) *setOffers {
	return &setOffers{
		Recovery: r, fallenPages: map[pageOf]uint64{}, offered: map[string][]fallenEdit{},
		inRecord: map[entry.Name]map[string]bool{}, replaced: map[string]bool{}, broken: map[string]bool{},
	}
}

// A fallenEdit is a holder's change to a set, with the texts of those of its pages that did not fall.
type fallenEdit struct {
	inforce.SetEdit
	index         uint64
	holder        entry.HolderID
	standingPages []string
	op            *entry.RecordOp
}

type pageOf struct {
	holder entry.HolderID
	hash   string
}

// notePage is given each fallen change in turn.
func (o *setOffers) notePage(index uint64, c *entry.Change) {
	if set, hash, _ := inforce.PageIn(c.Op); set != "" {
		o.fallenPages[pageOf{c.Parties()[0], hash}] = index
	}
}

// add offers a change again if it can stand on s, and returns the state after its draft, or nil.
func (o *setOffers) add(ctx context.Context, offers map[uint64]offer, s *state.State, index uint64, c *entry.Change, edit inforce.SetEdit) *state.State {
	isWhole := edit.Action == rules.SetReplace || edit.Action == rules.SetEnd
	id, _ := rules.SetIDOf(edit.Name)
	isIdle := edit.Action == rules.SetRemove && !s.SetHead(id).HasLists() || edit.Action == rules.SetEnd && !o.hasRecoveredList(s, id, c.Op)
	if s = o.try(s, index, c, edit); s == nil || o.broken[edit.Name] && !isWhole {
		return nil
	}
	// Later additions and removals refuse no older stamp. But the draft has a new one, and so would apply after them.
	hasLater := o.state.SetHead(id).Last.Index > index
	if isWhole {
		// It ended what the drafts before it do, and a leader refuses a replacement that has not seen them.
		o.withdraw(offers, edit.Name, func(fallenEdit) bool { return true })
		if hasLater {
			return nil
		}
		o.replaced[edit.Name] = true
	}
	texts, found := o.standingPages(ctx, index, c, edit)
	if o.broken[edit.Name] = !found; !found {
		return nil
	}
	if isIdle { // a leader refuses it, and there is nothing to do
		return s
	}
	fallen := fallenEdit{edit, index, c.Parties()[0], texts, c.Op.(*entry.RecordOp)}
	if hasLater {
		if named := o.membersOf(ctx, fallen); len(named) == 0 || o.laterListNames(id, c.Stamp, named) {
			o.withdraw(offers, edit.Name, func(earlier fallenEdit) bool {
				return earlier.Action != edit.Action && hasAny(named, o.membersOf(ctx, earlier))
			})
			return nil
		}
	}
	if o.inRecord[fallen.op.Name] == nil {
		o.inRecord[fallen.op.Name] = map[string]bool{}
	}
	o.inRecord[fallen.op.Name][edit.Name] = true
	offers[index], o.offered[edit.Name] = offer{standingPages: texts}, append(o.offered[edit.Name], fallen)
	return s
}

// mayBeEndedBy reports whether c writes an AS number's record from the time when sets lay in its fields.
func (o *setOffers) mayBeEndedBy(c *entry.Change) bool {
	op, isRecord := c.Op.(*entry.RecordOp)
	return isRecord && len(o.inRecord[op.Name]) > 0 && c.Stamp.Seen < o.state.Ordered(rules.SetsAdoption).Seen
}

// endWith withdraws the drafts of the edits whose fields such a change removed. Its own draft no longer ends a set.
func (o *setOffers) endWith(offers map[uint64]offer, op *entry.RecordOp) {
	written := op.Fields.Map()
	for name := range o.inRecord[op.Name] {
		o.withdraw(offers, name, func(earlier fallenEdit) bool {
			for field, was := range earlier.op.Fields.All() {
				if value, named := written[field]; was != "" && value == "" && (named || wipes(op)) {
					return true
				}
			}
			return false
		})
	}
}

// hasRecoveredList reports whether a set has a list in the recovered state which no transfer among the drafts that led to s has ended.
func (o *setOffers) hasRecoveredList(s *state.State, id rules.SetID, op entry.Op) bool {
	asn, _ := entry.Addresses(op)
	isSame := func(a, b rules.Holding) bool { return a.Since == b.Since }
	return o.state.SetHead(id).HasLists() && slices.EqualFunc(s.Holdings(asn, nil), o.state.Holdings(asn, nil), isSame)
}

// withdraw takes back those drafts of a set that a later change undid.
func (o *setOffers) withdraw(offers map[uint64]offer, name string, isUndone func(fallenEdit) bool) {
	var kept []fallenEdit
	for _, earlier := range o.offered[name] {
		if isUndone(earlier) {
			delete(offers, earlier.index)
		} else {
			kept = append(kept, earlier)
		}
	}
	o.offered[name] = kept
}

// membersOf returns, sorted, those that e names, or none if a page cannot be read.
func (o *setOffers) membersOf(ctx context.Context, e fallenEdit) []string {
	pages := inforce.Pages{}
	for _, text := range e.standingPages {
		pages.Add(text)
	}
	var fallen []uint64
	for _, hash := range e.Pages {
		if index, fell := o.fallenPages[pageOf{e.holder, hash}]; fell {
			fallen = append(fallen, index)
		}
	}
	slices.Sort(fallen)
	err := o.eachChange(ctx, fallen, func(_ uint64, page *entry.Change) {
		_, _, text := inforce.PageIn(page.Op)
		pages.Add(text)
	})
	if members, complete := e.Members(pages); err == nil && complete {
		return members
	}
	return nil
}

// laterListNames reports whether a list that stands, with a later stamp, has any of some sorted members.
func (o *setOffers) laterListNames(id rules.SetID, stamp entry.Stamp, members []string) bool {
	for list := range o.state.SetLists(id, stamp) {
		if hasAny(members, strings.Fields(string(list.Text))) {
			return true
		}
	}
	return false
}

func hasAny(sorted, sought []string) bool {
	return slices.ContainsFunc(sought, func(member string) bool {
		_, found := slices.BinarySearch(sorted, member)
		return found
	})
}

// standingPages returns the texts of those of a list's pages that did not fall, and reports whether it found them all.
func (o *setOffers) standingPages(ctx context.Context, index uint64, list *entry.Change, edit inforce.SetEdit) (texts []string, found bool) {
	lacking := slices.DeleteFunc(slices.Clone(edit.Pages), func(hash string) bool { return o.fallenPages[pageOf{list.Parties()[0], hash}] > 0 })
	take := func(hash, text string) {
		if slices.Contains(lacking, hash) {
			texts, lacking = append(texts, text), slices.DeleteFunc(lacking, func(other string) bool { return other == hash })
		}
	}
	id, _ := rules.SetIDOf(edit.Name)
	change, _ := rules.SetChangeOf(rules.SetsVersion, list.Op)
	for _, hash := range change.Pages {
		if page, waits := o.state.WaitingPage(rules.PageKey{Set: id, Stamp: list.Stamp, Link: rules.PageLink(list.ID(), hash)}); waits {
			take(hash.String(), string(page.Text))
		}
	}
	// The state has no page that has expired, and none of version 6. A command logs them just before their list.
	const near, mostSearches = 1 << 14, 1 << 10
	if len(lacking) == 0 || o.searches == mostSearches {
		return texts, len(lacking) == 0
	}
	o.searches++
	var before []uint64
	for at := index - min(index, near); at < index; at++ {
		before = append(before, at)
	}
	err := o.eachChange(ctx, before, func(_ uint64, c *entry.Change) {
		_, hash, text := inforce.PageIn(c.Op)
		take(hash, text)
	})
	return texts, err == nil && len(lacking) == 0
}

// try is the function of that name for a set. Validity reads no member, so one stands in for all.
func (o *setOffers) try(s *state.State, index uint64, c *entry.Change, edit inforce.SetEdit) *state.State {
	standIn := rules.SetChange{Action: edit.Action, Name: edit.Name}
	if edit.Action != rules.SetEnd {
		standIn.Text = edit.Name
	}
	op, err := standIn.Op(c.Parties()[0])
	if err != nil {
		return nil
	}
	if adoption := s.Ordered(rules.SetsAdoption).Seen; c.Stamp.Seen < adoption {
		// The conversion kept no stamp by which to tell that a later change stands, so any later write counts as one.
		id, _ := rules.SetIDOf(edit.Name)
		if o.state.SetHead(id).Last.Index > index {
			return nil
		}
		c, index = &entry.Change{Stamp: entry.Stamp{Seen: adoption, Seq: index}, Op: op}, max(index, adoption)
	}
	return try(s, c, index, []*entry.Change{{Context: o.Record.Context(), Op: op}})
}

// proveSets adds to f those of its holder's paged sets that n bears out, and proofs of the sets that it speaks of, within so many bytes.
func (r *Recovery) proveSets(f *notice.File, n *notice.Notice, listed []string, paged []inforce.PagedSet, room int) {
	prove := func(name string) bool {
		if slices.ContainsFunc(f.Sets.Proven, func(l notice.SetLookup) bool { return l.Name == name }) {
			return true
		}
		lookup := notice.SetLookup{Name: name}
		if answer, err := r.state.Lookup(lookup.Query()); room < 0 || err != nil || !r.state.Meta().HasSets() || answer.Next != nil {
			return false
		}
		lookup.Proof = r.state.AppendProof(nil, lookup.Query())
		f.Sets.Proven, room = append(f.Sets.Proven, lookup), room-len(lookup.Proof)
		return true
	}
	for _, set := range paged {
		if len(set.Lacks) > 0 && (!n.BearsOut(set) || !prove(set.Name)) {
			set.Lacks = nil
		}
		if n.BearsOut(set) {
			f.Sets.Paged = append(f.Sets.Paged, set)
		}
	}
	for _, name := range listed {
		prove(name)
	}
}
