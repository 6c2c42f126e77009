package rules

import (
	"crypto/sha256"
	"iter"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
)

// SetReader is the layer of AS sets. Its iterators yield in the order of the state's keys.
type SetReader interface {
	// SetHead is zero if there is none.
	SetHead(id SetID) SetHead
	// SetHeads yields the heads that have lists, of the AS numbers in r.
	SetHeads(r number.Range) iter.Seq2[SetID, SetHead]
	HasSetList(id SetID, key ListKey) bool
	// SetLists yields those of a set's lists whose stamp is at least from.
	SetLists(id SetID, from entry.Stamp) iter.Seq[SetList]
	WaitingPage(key PageKey) (WaitingPage, bool)
	// WaitingPages yields the pages that are no orders, of the set from and of all after it, whatever their AS number.
	WaitingPages(from SetID) iter.Seq[WaitingPage]
	SetSizes(as uint32) SetSizes
	// ExpiredSets lists the heads and pages whose Expiry is at most period. It is
	// called for every change, and is nearly always empty.
	ExpiredSets(period uint64) ([]SetID, []PageKey)
}

// SetStore is that layer as the rules write it.
type SetStore interface {
	SetReader
	// PutSetHead removes the head if h is zero.
	PutSetHead(id SetID, h SetHead)
	PutSetList(id SetID, l SetList)
	DeleteSetList(id SetID, key ListKey)
	PutWaitingPage(p WaitingPage)
	DeleteWaitingPage(key PageKey)
	PutSetSizes(as uint32, sizes SetSizes)
}

// rowSize is what a list or a page counts for besides its text.
const rowSize = 128

// A SetHead is what a set has besides its lists. Without lists it has no Name and no Size.
type SetHead struct {
	Name string
	// Floor is the stamp that every change to the set must exceed.
	Floor entry.Stamp
	Last  Write
	// Size is the sum of its lists' sizes.
	Size uint64
}

// HasLists reports whether the set has any list.
func (h SetHead) HasLists() bool { return h.Size > 0 }

// Expiry is the first period in which the head is dropped. It reports false if it never is.
func (h SetHead) Expiry() (period uint64, ok bool) {
	return expiryOf(h.Floor), !h.HasLists() && h != SetHead{}
}

// asOf is h, or nothing if h has expired by the entry at index.
func (h SetHead) asOf(index uint64) SetHead {
	if period, expires := h.Expiry(); expires && period <= Period(index) {
		return SetHead{}
	}
	return h
}

// ListVerb says what a list does with its members. The values are part of the state's format.
type ListVerb uint8

// The verbs.
const (
	ListAdds    ListVerb = 1
	ListRemoves ListVerb = 2
	// ListGap stands for the pages that a set lacked when it was converted.
	ListGap ListVerb = 3
)

// A ListKey puts a set's lists in order.
type ListKey struct {
	Stamp    entry.Stamp
	ID       entry.ID
	Position uint32
}

// A SetList is one text of members that a change adds to a set, or removes from it.
type SetList struct {
	ListKey
	Verb ListVerb
	// Index is that of the entry which added the list.
	Index uint64
	// Signed is an order's own stamp, and zero for any other change.
	Signed entry.Stamp
	Text   []byte
}

// isSigned reports whether a change added l, and not the import or the conversion.
func (l SetList) isSigned() bool { return l.ID != entry.ID{} }

// Size is what l counts for in every limit.
func (l SetList) Size() uint64 { return rowSize + uint64(len(l.Text)) }

// A PageKey names a waiting page.
type PageKey struct {
	// Order keeps a contact's copy of an order from using up the order's pages.
	Order bool
	Set   SetID
	// Stamp is the page's own, even if it is an order.
	Stamp entry.Stamp
	// Link is the PageLink of its list change and its text.
	Link entry.Hash
}

// PageLink ties the hash of a page to the ID of the one list change that may use it.
func PageLink(list entry.ID, page entry.Hash) entry.Hash {
	return sha256.Sum256(append(list[:], page[:]...))
}

// Expiry is the first period in which the page is dropped. Its list change has expired by then.
func (k PageKey) Expiry() uint64 { return expiryOf(k.Stamp) }

// A WaitingPage is a text that is logged, and whose list change is not yet.
type WaitingPage struct {
	PageKey
	Name string
	Text []byte
}

// size is what p counts for. An order's page counts for nothing, since the holder cannot remove it.
func (p WaitingPage) size() uint64 {
	if p.Order {
		return 0
	}
	return rowSize + uint64(len(p.Text))
}

// SetSizes sums the sizes of one AS number's lists, and those of its waiting pages.
type SetSizes struct{ Lists, Pages uint64 }
