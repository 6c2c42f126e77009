package rules

import (
	"iter"
	"math"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
)

// A setEdit is what one entry does to one set. It is worked out on a SetReader, so
// that validity, admission and the audit all judge the very same thing, and then stored.
type setEdit struct {
	id    SetID
	index uint64
	// The head and the AS number's sizes, before and after.
	was, head       SetHead
	wasSizes, sizes SetSizes

	addedLists, removedLists []SetList
	addedPages               []WaitingPage
	removedPages             []PageKey
}

// editSet begins an edit by the entry at index. A head that has expired by then does not count, pruned or not.
func editSet(sets SetReader, id SetID, index uint64) *setEdit {
	head, sizes := sets.SetHead(id).asOf(index), sets.SetSizes(id.AS)
	return &setEdit{id: id, index: index, was: head, head: head, wasSizes: sizes, sizes: sizes}
}

func (e *setEdit) addList(name string, l SetList) {
	e.addedLists = append(e.addedLists, l)
	e.head.Name = name
	e.head.Size += l.Size()
	e.sizes.Lists += l.Size()
}

func (e *setEdit) removePage(p WaitingPage) {
	e.removedPages = append(e.removedPages, p.PageKey)
	e.sizes.Pages -= p.size()
}

// anyStamp is at least every stamp.
var anyStamp = highestAt(math.MaxUint64)

// clear removes the lists, and the pages that are no orders, whose stamps are at most upTo, and raises the
// floor to the highest of those. It spares the lists of orders whose own stamps exceed outranked.
func (e *setEdit) clear(sets SetReader, upTo, outranked entry.Stamp) {
	for l := range sets.SetLists(e.id, entry.Stamp{}) {
		if upTo.Less(l.Stamp) {
			break
		}
		if !outranked.Less(l.Signed) {
			e.removedLists = append(e.removedLists, l)
			e.head.Floor = e.head.Floor.Max(l.Stamp)
			e.head.Size -= l.Size()
			e.sizes.Lists -= l.Size()
		}
	}
	for p := range pagesOf(sets, e.id) {
		if upTo.Less(p.Stamp) {
			break
		}
		e.head.Floor = e.head.Floor.Max(p.Stamp)
		e.removePage(p)
	}
}

// pagesOf yields one set's waiting pages that are no orders.
func pagesOf(sets SetReader, id SetID) iter.Seq[WaitingPage] {
	return func(yield func(WaitingPage) bool) {
		for p := range sets.WaitingPages(id) {
			if p.Set != id || !yield(p) {
				return
			}
		}
	}
}

func (e *setEdit) store(sets SetStore) {
	for _, l := range e.removedLists {
		sets.DeleteSetList(e.id, l.ListKey)
	}
	for _, l := range e.addedLists {
		sets.PutSetList(e.id, l)
	}
	for _, key := range e.removedPages {
		sets.DeleteWaitingPage(key)
	}
	for _, p := range e.addedPages {
		sets.PutWaitingPage(p)
	}
	if !e.head.HasLists() {
		e.head.Name = ""
	}
	if e.head != e.was {
		sets.PutSetHead(e.id, e.head.asOf(e.index))
	}
	if e.sizes != e.wasSizes {
		sets.PutSetSizes(e.id.AS, e.sizes)
	}
}

// A setTrial is a set change with what it would do. The edit is valid only if it has an Effect.
type setTrial struct {
	SetChange
	Outcome
	*setEdit
	rank rank
}

// trySet must be given a set change.
func trySet(up Upper, sets SetReader, a *Act) (t setTrial) {
	op := a.Op.(*entry.RecordOp)
	if !t.screenRecordChange(up, a, op) || len(a.addresses(op.Addresses, nil)) == 0 {
		return t
	}
	t.SetChange, _ = SetChangeOf(up.Meta().Version, op)
	id, _ := SetIDOf(t.Name)
	t.setEdit = editSet(sets, id, a.Index)
	page := PageKey{Order: t.Order, Set: id, Stamp: a.Stamp}
	isAdopted := up.Ordered(SetsAdoption).Seen <= a.Stamp.Seen
	if t.Order {
		t.rank, a = rankOf(up, up, a)
	}
	switch {
	case !isAdopted || !t.isFresh(sets, a, page):
		t.miss(op.Addresses, Superseded)
	case len(op.Addresses.Without(up.Held(op.Holder, op.Addresses, nil))) > 0:
		t.miss(op.Addresses, NotHeld)
	case t.Action == SetPage:
		p := WaitingPage{page.linked(t.For, PageHash(t.Text)), t.Name, []byte(t.Text)}
		t.addedPages = append(t.addedPages, p)
		t.sizes.Pages += p.size()
	default:
		if texts := t.takeTexts(sets, a.ID, page); len(t.LackedPages) > 0 {
			t.miss(op.Addresses, NoRecord)
		} else {
			t.writeLists(sets, a, texts)
		}
	}
	t.Effect = t.Clean()
	return t
}

func (k PageKey) linked(list entry.ID, hash entry.Hash) PageKey {
	k.Link = PageLink(list, hash)
	return k
}

// isFresh is given the act as its rank has it judged.
func (t *setTrial) isFresh(sets SetReader, a *Act, page PageKey) bool {
	if !t.was.Floor.Less(a.Stamp) {
		return false
	}
	list := a.ID
	if t.Action == SetPage {
		if _, waits := sets.WaitingPage(page.linked(t.For, PageHash(t.Text))); waits {
			return false
		}
		list = t.For // or anybody could log a page again once it was used
	}
	return !sets.HasSetList(t.id, ListKey{Stamp: a.Stamp, ID: list})
}

// takeTexts returns the texts of the lists that the change adds, and notes the pages that it uses or lacks.
func (t *setTrial) takeTexts(sets SetReader, list entry.ID, page PageKey) (texts [][]byte) {
	if len(t.Pages) == 0 && t.Action != SetEnd {
		return [][]byte{[]byte(t.Text)}
	}
	for _, hash := range t.Pages {
		p, waits := sets.WaitingPage(page.linked(list, hash))
		if !waits {
			t.LackedPages = append(t.LackedPages, hash)
			continue
		}
		texts = append(texts, p.Text)
		if t.Action != SetReplace || p.Order { // or else it goes with all that the new floor reaches
			t.removePage(p)
		}
	}
	return texts
}

func (t *setTrial) writeLists(sets SetReader, a *Act, texts [][]byte) {
	if t.Action == SetReplace || t.Action == SetEnd {
		outranked := anyStamp
		if t.Order {
			outranked = t.rank.signed
		}
		t.clear(sets, a.Stamp, outranked)
		t.head.Floor = a.Stamp
	}
	verb := ListAdds
	if t.Action == SetRemove {
		verb = ListRemoves
	}
	for i, text := range texts {
		t.addList(t.Name, SetList{ListKey{a.Stamp, a.ID, uint32(i)}, verb, a.Index, t.rank.signed, text})
	}
	t.head.Last = a.write(t.Order)
}

// WriteSet is Apply for a set change. Of the other layers it reads only up.
func WriteSet(up Upper, sets SetStore, a *Act) Outcome {
	PruneSets(sets, a.Index)
	t := trySet(up, sets, a)
	if t.Effect {
		t.store(sets)
		t.rank.remember(up)
	}
	return t.Outcome
}

// TrySet is WriteSet, but changes nothing.
func TrySet(up Upper, sets SetReader, a *Act) Outcome { return trySet(up, sets, a).Outcome }

// PruneSets drops the heads and waiting pages that have expired by the change at index.
func PruneSets(sets SetStore, index uint64) {
	heads, pages := sets.ExpiredSets(Period(index))
	for _, id := range heads {
		sets.PutSetHead(id, SetHead{})
	}
	for _, key := range pages {
		p, _ := sets.WaitingPage(key)
		e := editSet(sets, key.Set, index)
		e.removePage(p)
		e.store(sets)
	}
}

// DropSets ends the sets of the numbers that the transfer at index moved.
func DropSets(sets SetStore, moved []number.Range, index uint64) {
	for _, r := range moved {
		if r.Family == number.ASN {
			dropSets(sets, r, index, anyStamp)
		}
	}
}

// MayDropSets reports whether op, as an order, ends the sets of an AS number.
func MayDropSets(op *entry.RecordOp) bool {
	return op.Action == entry.CodeDeleteRecord && isOfOneASNumber(op.Name)
}

func isOfOneASNumber(name entry.Name) bool {
	return name.Kind == entry.KindHolding && name.Range.Family == number.ASN && name.Range.First == name.Range.Last
}

// DropOrderedSets ends an AS number's sets if a, a record change with this outcome, is an order that deleted the number's record.
func DropOrderedSets(sets SetStore, a *Act, out *Outcome) {
	if op := a.Op.(*entry.RecordOp); out.Order && out.Effect && MayDropSets(op) {
		dropSets(sets, op.Addresses, a.Index, a.Stamp)
	}
}

func dropSets(sets SetStore, r number.Range, index uint64, outranked entry.Stamp) {
	PruneSets(sets, index)
	var ids []SetID
	for id := range sets.SetHeads(r) {
		ids = append(ids, id)
	}
	for p := range sets.WaitingPages(SetID{AS: uint32(r.First.Lo)}) {
		if !r.Contains(p.Set.Numbers()) {
			break
		}
		if len(ids) == 0 || ids[len(ids)-1] != p.Set {
			ids = append(ids, p.Set)
		}
	}
	for _, id := range ids {
		e := editSet(sets, id, index)
		e.clear(sets, anyStamp, outranked)
		e.store(sets)
	}
}

// ImportSet adds the list in an item that ImportRuns has handed on from the chunk at index.
func ImportSet(sets SetStore, item entry.Imported, index uint64) {
	id, _ := SetIDOf(item.Set.Name)
	e, key := editSet(sets, id, index), ListKey{Position: item.Set.Position}
	if e.was.Floor == (entry.Stamp{}) && !sets.HasSetList(id, key) {
		e.addList(item.Set.Name, SetList{ListKey: key, Verb: ListAdds, Index: index, Text: []byte(item.Set.Text)})
		e.head.Last = Write{Index: index}
		e.store(sets)
	}
}

// mayImportSet makes the checks of an imported list that read no set.
func mayImportSet(r Reader, item entry.Imported) bool {
	id, ok := SetIDOf(item.Set.Name)
	if !ok || id.Numbers() != item.Name.Range {
		return false
	}
	held := r.Holdings(item.Name.Range, nil)
	return len(held) > 0 && held[0].Imported
}
