package replay

import (
	"iter"
	"maps"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/spans"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
)

// upper is a rules.Store of holders and holdings in hash maps. It has no
// records. It notes, as effects, each write that the record layer can see.
type upper struct {
	meta     *rules.Meta
	holders  map[entry.HolderID]rules.Holder
	contacts shelf[contactKey, contact]
	marks    map[rules.Mark]struct{}
	holdings spans.Map[rules.Holding]

	// index is the entry being applied.
	index     uint64
	importing bool
	effects   []effect
	// spare are contacts to reuse.
	spare []*rules.Contact
	// warmed only keeps the compiler from dropping warm's reads.
	warmed uint64
}

type contactKey struct {
	holder entry.HolderID
	key    sig.PublicKey
}

// A contact is small if it is a tombstone, as most are in the end.
type contact struct {
	floor entry.Stamp
	live  *rules.Contact
}

func (c contact) get() rules.Contact {
	if c.live != nil {
		return *c.live
	}
	return rules.Contact{Floor: c.floor}
}

// effect is a write to the upper layers, or an imported record, as lanes hear of it.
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
	record  *entry.Imported
}

type effectKind uint8

const (
	effectMeta effectKind = iota
	effectHolder
	effectEditor
	effectAdded
	effectMoved
	effectRecord
)

func newUpper() *upper {
	return &upper{
		meta:    new(rules.Meta),
		holders: map[entry.HolderID]rules.Holder{},
		marks:   map[rules.Mark]struct{}{},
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
	h, ok := u.holders[id]
	return h, ok
}

func (u *upper) Holders() iter.Seq2[entry.HolderID, rules.Holder] { return maps.All(u.holders) }

func (u *upper) PutHolder(id entry.HolderID, h rules.Holder) {
	if was, ok := u.holders[id]; !ok || was.LastResort != h.LastResort {
		u.note(effect{kind: effectHolder, contact: contactKey{holder: id}, flag: h.LastResort})
	}
	u.holders[id] = h
}

func (u *upper) Contact(id entry.HolderID, key sig.PublicKey) rules.Contact {
	k := contactKey{id, key}
	if c := u.contacts.find(uint32(hashOf(&k)), &k); c != nil {
		return c.value.get()
	}
	return rules.Contact{}
}

// Contacts scans every contact. Only the opening of an epoch calls it.
func (u *upper) Contacts(id entry.HolderID) iter.Seq2[sig.PublicKey, rules.Contact] {
	return func(yield func(sig.PublicKey, rules.Contact) bool) {
		for _, page := range u.contacts.all() {
			for i := range page {
				if c := &page[i]; c.key.holder == id && c.value.live != nil && !yield(c.key.key, *c.value.live) {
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
	if edits := c.Roles&entry.RoleEdit != 0; edits != (was.live != nil && was.live.Roles&entry.RoleEdit != 0) {
		u.note(effect{kind: effectEditor, contact: k, hash: hash, flag: edits})
	}
	if was.live != nil {
		u.spare = append(u.spare, was.live)
	}
	if *was = (contact{floor: c.Floor}); c.Live {
		if len(u.spare) == 0 {
			u.spare = append(u.spare, new(rules.Contact))
		}
		was.live, u.spare = u.spare[len(u.spare)-1], u.spare[:len(u.spare)-1]
		*was.live = c
	}
}

// warm fetches the contacts with these hashes from memory, many at once.
func (u *upper) warm(hashes []uint32) {
	var cells [groupSize]*cell[contactKey, contact]
	for group := range slices.Chunk(hashes, groupSize) {
		for _, hash := range group {
			u.warmed += uint64(u.contacts.warm(hash))
		}
		for i, hash := range group {
			cells[i] = u.contacts.guess(hash)
		}
		for _, c := range cells[:len(group)] {
			if c != nil && c.value.live != nil {
				u.warmed += uint64(c.key.holder[0]) + c.value.live.Floor.Seen + c.value.live.DetailsStamp.Seen
			}
		}
	}
}

func (u *upper) Marked(m rules.Mark) bool {
	_, ok := u.marks[m]
	return ok
}

func (u *upper) PutMark(m rules.Mark) { u.marks[m] = struct{}{} }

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

// ApplyUpper and ImportUpper touch no record, so these are never called.

func (*upper) Record(entry.Name) rules.Record                           { panic(noRecords) }
func (*upper) Records(number.Range) iter.Seq2[entry.Name, rules.Record] { panic(noRecords) }
func (*upper) Expired(uint64) []entry.Name                              { panic(noRecords) }
func (*upper) PutRecord(entry.Name, rules.Record)                       { panic(noRecords) }

const noRecords = "replay: the upper layers read a record"
