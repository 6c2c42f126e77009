package replay

import (
	"iter"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/spans"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
)

// upper is a rules.Store of holders and holdings in hash maps. It has no
// records. It notes, as effects, each write that the record layer can see.
type upper struct {
	meta    *rules.Meta
	holders shelf[entry.HolderID, rules.Holder]
	// contacts are the live ones, which fit in the cache however many are removed.
	contacts shelf[contactKey, rules.Contact]
	// removed has the floor of each tombstone.
	removed  shelf[contactKey, entry.Stamp]
	marks    map[rules.Mark]struct{}
	holdings spans.Map[rules.Holding]
	orders
	// handles has the holders of each folded handle, and staff counts each holder's contacts.
	handles map[string]map[entry.HolderID]struct{}
	staff   map[entry.HolderID]int

	// index is the entry being applied.
	index     uint64
	importing bool
	effects   []effect
	// warmed only keeps the compiler from dropping warm's reads.
	warmed uint32
}

type contactKey struct {
	holder entry.HolderID
	key    sig.PublicKey
}

// effect is a write to the upper layers, or imported records, as lanes hear of it.
type effect struct {
	index uint64
	kind  effectKind
	// flag is LastResort, the edit role, or that a transfer drops assignments.
	flag bool
	// hash is that of an editor.
	hash    uint32
	contact contactKey
	numbers number.Range
	meta    *rules.Meta
	adopted *entry.Stamp
	records *[]entry.Imported
}

type effectKind uint8

const (
	effectMeta effectKind = iota
	effectHolder
	effectEditor
	effectAdded
	effectMoved
	effectRecord
	effectAdoption
)

func newUpper() *upper {
	return &upper{
		meta: new(rules.Meta), marks: map[rules.Mark]struct{}{}, orders: orders{},
		handles: map[string]map[entry.HolderID]struct{}{}, staff: map[entry.HolderID]int{},
	}
}

func (u *upper) note(e effect) {
	e.index = u.index
	u.effects = append(u.effects, e)
}

func (u *upper) Meta() *rules.Meta { return u.meta }

func (u *upper) PutMeta(m rules.Meta) {
	u.meta = &m
	u.note(effect{kind: effectMeta, meta: u.meta})
}

func (u *upper) Holder(id entry.HolderID) (rules.Holder, bool) {
	if c := u.holders.find(uint32(hashOf(&id)), &id); c != nil {
		return c.value, true
	}
	return rules.Holder{}, false
}

func (u *upper) Holders() iter.Seq2[entry.HolderID, rules.Holder] {
	return func(yield func(entry.HolderID, rules.Holder) bool) {
		for _, page := range u.holders.all() {
			for i := range page {
				if !yield(page[i].key, page[i].value) {
					return
				}
			}
		}
	}
}

func (u *upper) PutHolder(id entry.HolderID, h rules.Holder) {
	was, ok := u.Holder(id)
	u.rename(id, was.Handle(), h.Handle())
	if !ok || was.LastResort != h.LastResort {
		u.note(effect{kind: effectHolder, contact: contactKey{holder: id}, flag: h.LastResort})
	}
	u.holders.get(uint32(hashOf(&id)), &id).value = h
}

func (u *upper) rename(id entry.HolderID, was, is string) {
	if was == is {
		return
	}
	was, is = rules.FoldHandle(was), rules.FoldHandle(is)
	delete(u.handles[was], id)
	if len(u.handles[was]) == 0 {
		delete(u.handles, was)
	}
	if u.handles[is] == nil {
		u.handles[is] = map[entry.HolderID]struct{}{}
	}
	u.handles[is][id] = struct{}{}
}

func (u *upper) HoldersByHandle(handle string) (holders []entry.HolderID) {
	for id := range u.handles[rules.FoldHandle(handle)] {
		holders = append(holders, id)
		if len(holders) == rules.EnoughNamesakes {
			break
		}
	}
	return holders
}

// ContactCount spares the rules a scan of every contact.
func (u *upper) ContactCount(id entry.HolderID) int { return u.staff[id] }

// Roles spares the rules a whole Contact, and a search of the tombstones.
func (u *upper) Roles(id entry.HolderID, key sig.PublicKey) entry.Roles {
	k := contactKey{id, key}
	if c := u.contacts.find(uint32(hashOf(&k)), &k); c != nil {
		return c.value.Roles
	}
	return 0
}

func (u *upper) Contact(id entry.HolderID, key sig.PublicKey) rules.Contact {
	k := contactKey{id, key}
	hash := uint32(hashOf(&k))
	if c := u.contacts.find(hash, &k); c != nil {
		return c.value
	}
	if c := u.removed.find(hash, &k); c != nil {
		return rules.Contact{Floor: c.value}
	}
	return rules.Contact{}
}

// Contacts scans every live contact. Only the opening of an epoch calls it.
func (u *upper) Contacts(id entry.HolderID) iter.Seq2[sig.PublicKey, rules.Contact] {
	return func(yield func(sig.PublicKey, rules.Contact) bool) {
		for _, page := range u.contacts.all() {
			for i := range page {
				if c := &page[i]; c.key.holder == id && c.value.Live && !yield(c.key.key, c.value) {
					return
				}
			}
		}
	}
}

func (u *upper) PutContact(id entry.HolderID, key sig.PublicKey, c rules.Contact) {
	k := contactKey{id, key}
	hash := uint32(hashOf(&k))
	was := &u.contacts.get(hash, &k).value
	if (c.Roles^was.Roles)&entry.RoleEdit != 0 {
		u.note(effect{kind: effectEditor, contact: k, hash: hash, flag: c.Roles&entry.RoleEdit != 0})
	}
	if c.Live && !was.Live {
		u.staff[id]++
	} else if was.Live && !c.Live {
		u.staff[id]--
	}
	if c.Live {
		*was = c
		u.removed.remove(hash, &k)
	} else {
		u.contacts.remove(hash, &k)
		u.removed.get(hash, &k).value = c.Floor
	}
}

// A lookup is the hashes of a holder and of one of its contacts.
type lookup struct{ holder, contact uint32 }

// warm fetches what these lookups will read from memory, many at once.
func (u *upper) warm(lookups []lookup) {
	var sum uint32
	for _, l := range lookups {
		sum += u.holders.warm(l.holder) + u.contacts.warm(l.contact) + u.removed.warm(l.contact)
	}
	for _, l := range lookups {
		if h := u.holders.guess(l.holder); h != nil {
			sum += uint32(h.key[0]+h.value.Transfer.Need) + h.value.Last.Signer
		}
		if c := u.contacts.guess(l.contact); c != nil {
			sum += uint32(c.key.holder[0]) + uint32(c.value.Roles) + uint32(c.value.Details.Index) + c.value.Last.Signer
		}
	}
	u.warmed += sum
}

func (u *upper) Marked(m rules.Mark) bool {
	_, ok := u.marks[m]
	return ok
}

func (u *upper) PutMark(m rules.Mark) { u.marks[m] = struct{}{} }

func (u *upper) PutOrdered(s rules.Subject, stamp entry.Stamp) {
	u.orders[s] = stamp
	if s == rules.Adoption {
		u.note(effect{kind: effectAdoption, adopted: &stamp})
	}
}

// orders implements rules.Orders.
type orders map[rules.Subject]entry.Stamp

func (o orders) Ordered(s rules.Subject) entry.Stamp           { return o[s] }
func (o orders) PutOrdered(s rules.Subject, stamp entry.Stamp) { o[s] = stamp }

func (u *upper) Holdings(r number.Range, dst []rules.Holding) []rules.Holding {
	for s := range u.holdings.Overlapping(r) {
		dst = append(dst, s.Value)
	}
	return dst
}

func (u *upper) PutHolding(h rules.Holding) {
	u.holdings.Insert(h.Range, h)
	if u.importing {
		u.note(effect{kind: effectAdded, contact: contactKey{holder: h.Holder}, numbers: h.Range})
	}
}

func (u *upper) DeleteHolding(h rules.Holding) { u.holdings.Remove(h.Range) }

// ApplyUpper and ImportRuns touch no record, so these are never called.

func (*upper) Record(entry.Name) rules.Record                           { panic(noRecords) }
func (*upper) Records(number.Range) iter.Seq2[entry.Name, rules.Record] { panic(noRecords) }
func (*upper) Expired(uint64) []entry.Name                              { panic(noRecords) }
func (*upper) PutRecord(entry.Name, rules.Record)                       { panic(noRecords) }

const noRecords = "replay: the upper layers read a record"
