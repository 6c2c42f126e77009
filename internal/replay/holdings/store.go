package holdings

import (
	"iter"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/internal/replay/table"
	"meridian.example/cadastre/internal/spans"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
)

// Tables is a rules.Store of holders and holdings in hash maps. It has no
// records. It notes, as effects, each write that the record layer can see.
type Tables struct {
	meta    *rules.Meta
	holders table.Table[entry.HolderID, holder]
	// contacts are the live ones, which fit in the cache however many are removed.
	contacts table.Table[contactKey, rules.Contact]
	// removed has the floor of each tombstone.
	removed  table.Table[contactKey, entry.Stamp]
	marks    map[rules.Mark]struct{}
	holdings spans.Map[rules.Holding]
	orders   map[rules.Subject]entry.Stamp
	// handles has the holders of each folded handle, and staff counts each holder's contacts.
	handles map[string]map[entry.HolderID]struct{}
	staff   map[entry.HolderID]int

	// index is the entry being applied.
	index     uint64
	importing bool
	effects   stage.Effects
	enrolled  uint32
	// warmed only keeps the compiler from dropping warm's reads.
	warmed uint32
}

// A holder has the number by which effects name it.
type holder struct {
	rules.Holder
	number uint32
}

type contactKey struct {
	holder entry.HolderID
	key    sig.PublicKey
}

// NewTables returns the state before the founding.
func NewTables() *Tables {
	return &Tables{
		meta: new(rules.Meta), marks: map[rules.Mark]struct{}{}, orders: map[rules.Subject]entry.Stamp{},
		handles: map[string]map[entry.HolderID]struct{}{}, staff: map[entry.HolderID]int{},
	}
}

func (u *Tables) note(e stage.Effect) {
	e.Index = u.index
	u.effects = u.effects.Add(&e)
}

// numberOf is for a holder that exists.
func (u *Tables) numberOf(id entry.HolderID) uint32 {
	return u.holders.Find(table.Hash(&id), &id).Value.number
}

func (u *Tables) Meta() *rules.Meta { return u.meta }

func (u *Tables) PutMeta(m rules.Meta) { u.meta = &m }

func (u *Tables) Holder(id entry.HolderID) (rules.Holder, bool) {
	if c := u.holders.Find(table.Hash(&id), &id); c != nil {
		return c.Value.Holder, true
	}
	return rules.Holder{}, false
}

func (u *Tables) Holders() iter.Seq2[entry.HolderID, rules.Holder] {
	return func(yield func(entry.HolderID, rules.Holder) bool) {
		for _, page := range u.holders.Pages() {
			for i := range page {
				if !yield(page[i].Key, page[i].Value.Holder) {
					return
				}
			}
		}
	}
}

func (u *Tables) PutHolder(id entry.HolderID, h rules.Holder) {
	was, ok := u.Holder(id)
	u.rename(id, was.Handle(), h.Handle())
	kept := &u.holders.Get(table.Hash(&id), &id).Value
	if !ok { // no later change alters LastResort
		kept.number = u.enrolled
		u.enrolled++
		u.note(stage.Effect{Kind: stage.Enrolled, Holder: kept.number, Bytes: id[:], Flag: h.LastResort})
	}
	kept.Holder = h
}

func (u *Tables) rename(id entry.HolderID, was, is string) {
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

func (u *Tables) HoldersByHandle(handle string) (holders []entry.HolderID) {
	for id := range u.handles[rules.FoldHandle(handle)] {
		holders = append(holders, id)
		if len(holders) == rules.EnoughNamesakes {
			break
		}
	}
	return holders
}

// ContactCount spares the rules a scan of every contact.
func (u *Tables) ContactCount(id entry.HolderID) int { return u.staff[id] }

// Roles spares the rules a whole Contact, and a search of the tombstones.
func (u *Tables) Roles(id entry.HolderID, key sig.PublicKey) entry.Roles {
	k := contactKey{id, key}
	if c := u.contacts.Find(table.Hash(&k), &k); c != nil {
		return c.Value.Roles
	}
	return 0
}

func (u *Tables) Contact(id entry.HolderID, key sig.PublicKey) rules.Contact {
	k := contactKey{id, key}
	hash := table.Hash(&k)
	if c := u.contacts.Find(hash, &k); c != nil {
		return c.Value
	}
	if c := u.removed.Find(hash, &k); c != nil {
		return rules.Contact{Floor: c.Value}
	}
	return rules.Contact{}
}

// Contacts scans every live contact. Only the opening of an epoch calls it.
func (u *Tables) Contacts(id entry.HolderID) iter.Seq2[sig.PublicKey, rules.Contact] {
	return func(yield func(sig.PublicKey, rules.Contact) bool) {
		for _, page := range u.contacts.Pages() {
			for i := range page {
				if c := &page[i]; c.Key.holder == id && c.Value.Live && !yield(c.Key.key, c.Value) {
					return
				}
			}
		}
	}
}

func (u *Tables) PutContact(id entry.HolderID, key sig.PublicKey, c rules.Contact) {
	k := contactKey{id, key}
	hash := table.Hash(&k)
	was := &u.contacts.Get(hash, &k).Value
	if (c.Roles^was.Roles)&entry.RoleEdit != 0 {
		u.note(stage.Effect{Kind: stage.Edits, Holder: u.numberOf(id), Bytes: key[:], Flag: c.Roles&entry.RoleEdit != 0})
	}
	if c.Live && !was.Live {
		u.staff[id]++
	} else if was.Live && !c.Live {
		u.staff[id]--
	}
	if c.Live {
		*was = c
		u.removed.Remove(hash, &k)
	} else {
		u.contacts.Remove(hash, &k)
		u.removed.Get(hash, &k).Value = c.Floor
	}
}

// A lookup is the hashes of a holder and of one of its contacts.
type lookup struct{ holder, contact uint32 }

// warm fetches what these lookups will read from memory, many at once.
func (u *Tables) warm(lookups []lookup) {
	var sum uint32
	for _, l := range lookups {
		sum += u.holders.Warm(l.holder) + u.contacts.Warm(l.contact) + u.removed.Warm(l.contact)
	}
	for _, l := range lookups {
		if h := u.holders.Guess(l.holder); h != nil {
			sum += uint32(h.Key[0]+h.Value.Transfer.Need) + h.Value.Last.Signer
		}
		if c := u.contacts.Guess(l.contact); c != nil {
			sum += uint32(c.Key.holder[0]) + uint32(c.Value.Roles) + uint32(c.Value.Details.Index) + c.Value.Last.Signer
		}
	}
	u.warmed += sum
}

func (u *Tables) Marked(m rules.Mark) bool {
	_, ok := u.marks[m]
	return ok
}

func (u *Tables) PutMark(m rules.Mark) { u.marks[m] = struct{}{} }

func (u *Tables) Ordered(s rules.Subject) entry.Stamp { return u.orders[s] }

func (u *Tables) PutOrdered(s rules.Subject, stamp entry.Stamp) {
	u.orders[s] = stamp
	if s == rules.Adoption {
		u.note(stage.Effect{Kind: stage.Adopted, Bytes: stamp.Append(nil)})
	}
}

func (u *Tables) Holdings(r number.Range, dst []rules.Holding) []rules.Holding {
	for s := range u.holdings.Overlapping(r) {
		dst = append(dst, s.Value)
	}
	return dst
}

func (u *Tables) PutHolding(h rules.Holding) {
	u.holdings.Insert(h.Range, h)
	if u.importing {
		u.note(stage.Effect{Kind: stage.Added, Holder: u.numberOf(h.Holder), Numbers: h.Range})
	}
}

func (u *Tables) DeleteHolding(h rules.Holding) { u.holdings.Remove(h.Range) }

// ApplyUpper and ImportRuns touch no record, so these are never called.

func (*Tables) Record(entry.Name) rules.Record                           { panic(noRecords) }
func (*Tables) Records(number.Range) iter.Seq2[entry.Name, rules.Record] { panic(noRecords) }
func (*Tables) Expired(uint64) []entry.Name                              { panic(noRecords) }
func (*Tables) PutRecord(entry.Name, rules.Record)                       { panic(noRecords) }

const noRecords = "replay: the upper layers read a record"
