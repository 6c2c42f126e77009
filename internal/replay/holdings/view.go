package holdings

import (
	"bytes"
	"iter"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/spans"
	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
)

// A view is one goroutine's rules.Store of the tables. It notes, as effects, each write
// that the records can see.
type view struct {
	// SetStore is nil, since the upper layers touch no set.
	rules.SetStore
	tables *Tables
	// alone says that no other goroutine uses the tables. Otherwise the view keeps to its
	// own shard or family, and leaves a renaming to whoever joins the results.
	alone    bool
	own      int
	renamed  *renaming
	standIns standIns

	// index is the entry being applied.
	index     uint64
	importing bool
	// period is that of the last change, which only an import needs.
	period  uint64
	effects stage.Effects
	// pairs is nil unless the plan checks seals.
	pairs *pairNotes

	// The holder that was last asked for. An entry asks again and again.
	lastID     entry.HolderID
	lastHash   uint32
	lastShard  int
	lastHolder *holder
	// found is what Holdings last returned, and kept where those are.
	found []rules.Holding
	kept  []*spans.Span[holding]
	// grown is the bytes that the change in hand has added to the holdings.
	grown int64
}

// find returns a holder's shard, and the holder if it exists.
func (v *view) find(id *entry.HolderID) (*holderShard, *holder) {
	if v.lastHolder == nil || !same(&v.lastID, id) {
		hash := hashHolder(id)
		v.lastID, v.lastHash, v.lastShard, v.lastHolder = *id, hash, shardOf(id, hash), nil
		if !v.alone && v.lastShard != v.own && v.lastShard != poolShard {
			panic("holdings: the rules read a holder that is another goroutine's")
		}
		if c := v.tables.shards[v.lastShard].holders.Find(hash, id); c != nil {
			v.lastHolder = &c.Value
		}
	}
	return v.tables.shards[v.lastShard], v.lastHolder
}

func (v *view) note(e stage.Effect) {
	e.Index = v.index
	v.effects = v.effects.Add(&e)
}

// numberOf is for a holder that exists.
func (v *view) numberOf(id entry.HolderID) uint32 {
	if c := v.standIns.of(&id); c != nil {
		return c.number
	}
	_, h := v.find(&id)
	return h.number
}

// OpenEpoch implements State.
func (v *view) OpenEpoch(e rules.Epoch) {
	v.index = e.Index
	v.note(stage.Effect{Kind: stage.Opened})
	rules.OpenEpochUpper(v, e) // a replay stops where sets must be converted
}

// Apply implements State, for any change but one to a record.
func (v *view) Apply(a *rules.Act) rules.Outcome {
	v.index = a.Index
	v.found, v.grown = v.found[:0], 0
	out := rules.ApplyUpper(v, a)
	for _, numbers := range out.Moved {
		if op, ok := a.Op.(*entry.Transfer); ok {
			v.note(stage.Effect{
				Kind:    stage.Moved,
				Holder:  v.numberOf(op.To),
				Numbers: numbers,
				Flag:    rules.Drops(op, entry.KindAssignment),
			})
		} else {
			v.note(stage.Effect{Kind: stage.Added, Holder: v.numberOf(entry.Pool), Numbers: numbers})
		}
	}
	return out
}

// Other implements State.
func (v *view) Other(index uint64, _ []byte, imported *rules.UpperImport) rules.Fault {
	v.index, v.importing = index, true
	fault := imported.ApplyWith(v, index, func(item entry.Imported) {
		v.note(stage.Effect{Kind: stage.ImportedList, Holder: uint32(v.period), Bytes: stage.AppendImportedList(nil, item)})
	})
	v.importing = false
	if fault == rules.None {
		v.note(stage.Effect{Kind: stage.Imported, Holder: uint32(v.period)})
	}
	return fault
}

func (v *view) Meta() *rules.Meta { return v.tables.meta }

func (v *view) PutMeta(m rules.Meta) {
	if v.tables.meta = &m; v.pairs != nil {
		v.pairs.PutMeta(m)
	}
}

func (v *view) Holder(id entry.HolderID) (rules.Holder, bool) {
	if c := v.standIns.of(&id); c != nil {
		return rules.Holder{Transfer: rules.Threshold{Need: c.need}, LastResort: c.lastResort}, c.exists
	}
	if _, h := v.find(&id); h != nil {
		return h.Holder, true
	}
	return rules.Holder{}, false
}

// Holders is for the opening of an epoch.
func (v *view) Holders() iter.Seq2[entry.HolderID, rules.Holder] {
	return func(yield func(entry.HolderID, rules.Holder) bool) {
		for _, s := range v.tables.shards {
			for _, page := range s.holders.Pages() {
				for i := range page {
					if !yield(page[i].Key, page[i].Value.Holder) {
						return
					}
				}
			}
		}
	}
}

func (v *view) PutHolder(id entry.HolderID, is rules.Holder) {
	s, h := v.find(&id)
	if h == nil { // no later change alters LastResort
		h = &s.holders.Get(v.lastHash, &id).Value
		h.number = s.enrolled*uint32(len(v.tables.shards)) + uint32(v.lastShard)
		s.enrolled++
		v.note(stage.Effect{Kind: stage.Enrolled, Holder: h.number, Bytes: id[:], Flag: is.LastResort})
		if is.Imported {
			v.tables.imported[id] = struct{}{}
		}
	}
	if !bytes.Equal(h.Fields, is.Fields) {
		v.rename(id, h.Handle(), is.Handle())
		v.noteDemand(&id, h, is.Demand())
	}
	if isPool(&id) {
		v.tables.quorum = is.Need(entry.RoleTransfer)
	}
	if h.Holder = is; v.pairs != nil {
		v.pairs.PutHolder(id, is)
	}
}

func (v *view) rename(id entry.HolderID, was, is string) {
	if v.pairs != nil && was != is {
		v.pairs.Rename(id, was, is)
	}
	switch {
	case was == is:
	case v.alone:
		v.tables.handles.rename(&renaming{id, was, is})
	default:
		v.renamed = &renaming{id, was, is}
	}
}

func (v *view) HoldersByHandle(handle string) []entry.HolderID {
	if !v.alone {
		return nil
	}
	return v.tables.handles.HoldersByHandle(handle)
}

// ContactCount spares the rules a scan of every contact.
func (v *view) ContactCount(id entry.HolderID) int {
	if _, h := v.find(&id); h != nil {
		return int(h.staff)
	}
	return 0
}

// Roles spares the rules a whole Contact, and a search of the tombstones.
func (v *view) Roles(id entry.HolderID, key sig.PublicKey) entry.Roles {
	if c := v.standIns.of(&id); c != nil {
		return v.standIns.rolesOf(c, &key)
	}
	return v.rolesOf(&id, &key)
}

// EditRange lets the rules use Roles. They ask it only about a change to a record.
func (*view) EditRange(entry.HolderID, sig.PublicKey) number.Range { panic(noRecords) }

// rolesOf is Roles without the stand-ins.
func (v *view) rolesOf(id *entry.HolderID, key *sig.PublicKey) entry.Roles {
	if isPool(id) {
		return v.poolRoles(key)
	}
	s, h := v.find(id)
	if h == nil {
		return 0
	}
	if h.signerRoles != 0 && same(&h.signer, key) {
		return h.signerRoles
	}
	roles := s.rolesOf(id, v.lastHash, key)
	if roles != 0 {
		h.signer, h.signerRoles = *key, roles
	}
	return roles
}

// poolRoles writes nothing, since other goroutines read the pool too.
func (v *view) poolRoles(key *sig.PublicKey) entry.Roles {
	return v.tables.shards[poolShard].rolesOf(&entry.Pool, poolHash, key)
}

func (v *view) Contact(id entry.HolderID, key sig.PublicKey) rules.Contact {
	if c := v.standIns.of(&id); c != nil {
		return rules.Contact{Roles: v.standIns.rolesOf(c, &key)}
	}
	s, _ := v.find(&id)
	return s.contact(v.lastHash, &contactKey{id, key})
}

// Contacts scans a whole shard. Only the trustees can cause that.
func (v *view) Contacts(id entry.HolderID) iter.Seq2[sig.PublicKey, rules.Contact] {
	s, _ := v.find(&id)
	return func(yield func(sig.PublicKey, rules.Contact) bool) {
		for _, page := range s.contacts.Pages() {
			for i := range page {
				if c := &page[i]; c.Key.holder == id && c.Value.Live && !yield(c.Key.key, c.Value) {
					return
				}
			}
		}
	}
}

func (v *view) PutContact(id entry.HolderID, key sig.PublicKey, c rules.Contact) {
	if v.pairs != nil {
		v.pairs.PutContact(id, key, v.Contact(id, key), c)
	}
	s, h := v.find(&id)
	k := contactKey{id, key}
	hash := hashContact(v.lastHash, &key)
	was := &s.contacts.Get(hash, &k).Value
	had, has := was.UnlimitedRoles(), c.UnlimitedRoles()
	if (has^had)&entry.RoleEdit != 0 {
		v.note(stage.Effect{Kind: stage.Edits, Holder: h.number, Bytes: key[:], Flag: has&entry.RoleEdit != 0})
	}
	if has != had {
		v.noteRoles(s, h, &k, had, has)
	}
	if limit := c.EditRange(); limit != was.EditRange() {
		v.noteLimit(h, key, limit)
	}
	if same(&h.signer, &key) {
		h.signerRoles = has
	}
	if was.Live {
		h.staff--
	}
	if c.Live {
		*was = c
		h.staff++
		s.removed.Remove(hash, &k)
	} else {
		s.contacts.Remove(hash, &k)
		s.removed.Get(hash, &k).Value = tombstone{c.Floor, c.Last}
	}
}

// Marked finds a stolen key's mark, which has no holder, in the pool's shard.
func (v *view) Marked(m rules.Mark) bool {
	if c := v.standIns.of(&m.Holder); c != nil {
		return c.withdrawn&(1<<m.Kind) != 0
	}
	s := v.tables.shards[poolShard]
	if m.Holder != entry.Pool {
		s, _ = v.find(&m.Holder)
	}
	_, ok := s.marks[m]
	return ok
}

func (v *view) PutMark(m rules.Mark) {
	s, h := v.find(&m.Holder)
	s.marks[m] = struct{}{}
	if v.pairs != nil {
		v.pairs.PutMark(m)
	}
	if m.Kind == rules.MarkWithdrawn || m.Kind == rules.MarkWithdrawnByContact {
		h.withdrew = true
	}
}

func (v *view) Ordered(s rules.Subject) entry.Stamp { return v.tables.orders[s] }

func (v *view) PutOrdered(s rules.Subject, stamp entry.Stamp) {
	if v.tables.orders[s] = stamp; v.pairs != nil {
		v.pairs.PutOrdered(s, stamp)
	}
	if s == rules.Adoption {
		v.note(stage.Effect{Kind: stage.Adopted, Bytes: stamp.Append(nil)})
	}
}

// Holdings reuses its memory if it is given none. No operation keeps the result past the next call.
func (v *view) Holdings(r number.Range, dst []rules.Holding) []rules.Holding {
	v.found = v.found[:0]
	v.kept = v.tables.holdings[familyOf(r.Family)].Find(r, v.kept[:0])
	for _, s := range v.kept {
		v.found = append(v.found, unpack(s))
	}
	if dst == nil {
		return v.found
	}
	return append(dst, v.found...)
}

func (v *view) HoldingsExceed(r number.Range, most int) bool {
	return v.tables.holdings[familyOf(r.Family)].Exceeds(r, most)
}

func (v *view) PutHolding(h rules.Holding) {
	if v.pairs != nil {
		v.pairs.putHolding(h, v.holderOfExactly(h.Range))
	}
	if len(v.kept) > 0 && v.kept[0].Range == h.Range { // as for most transfers, and without a second search
		v.grown += BytesOf(len(h.Evidence)) - BytesOf(v.kept[0].Value.documents())
		v.kept[0].Value = pack(&h)
		return
	}
	v.grown += BytesOf(len(h.Evidence))
	v.tables.holdings[familyOf(h.Range.Family)].Insert(h.Range, pack(&h))
	if v.importing {
		v.note(stage.Effect{Kind: stage.Added, Holder: v.numberOf(h.Holder), Numbers: h.Range})
	}
}

func (v *view) DeleteHolding(h rules.Holding) {
	if v.pairs != nil {
		v.pairs.deleteHolding(h)
	}
	v.grown -= BytesOf(len(h.Evidence))
	v.tables.holdings[familyOf(h.Range.Family)].Remove(h.Range)
}

// ApplyUpper and an UpperImport touch no record, so these are never called.

func (*view) Record(entry.Name) rules.Record                           { panic(noRecords) }
func (*view) Records(number.Range) iter.Seq2[entry.Name, rules.Record] { panic(noRecords) }
func (*view) Expired(uint64) []entry.Name                              { panic(noRecords) }
func (*view) PutRecord(entry.Name, rules.Record)                       { panic(noRecords) }

const noRecords = "holdings: the upper layers read a record"
