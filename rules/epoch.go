package rules

import (
	"maps"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/sig"
)

// PoolHandle is the pool's handle at the founding.
const PoolHandle = "POOL"

// NamesThePool reports whether name is PoolHandle, in any case. A stolen registrar's key can move
// handles, so commands take this one for the pool without asking who has it.
func NamesThePool(name string) bool { return FoldHandle(name) == PoolHandle }

// Epoch is what one of the trustees' epoch records does to the state.
type Epoch struct {
	// Index is where the record's first part is logged: the size of its head.
	Index    uint64
	Version  uint64
	Trustees entry.Trustees
	// Context is what changes must carry from here on. Upkeep repeats the last.
	Context entry.Hash
	// Pool replaces the pool's contacts at a founding or recovery. It is nil for upkeep.
	Pool *entry.Setup
	// Import is the hash of the founding's first import chunk, or zero.
	Import entry.Hash
	// Ruling is a recovery's own ruling, without those before it.
	Ruling Ruling
}

// IsRecovery reports whether the epoch certifies a rebuilt state.
func (e *Epoch) IsRecovery() bool { return e.Pool != nil && e.Index > 0 }

// VersionAt is the version of the rules in force at index, or 0 before the first of the epochs.
func VersionAt(epochs []Epoch, index uint64) (version uint64) {
	for i := range epochs {
		if epochs[i].Index <= index {
			version = epochs[i].Version
		}
	}
	return version
}

// OpenEpoch applies a record that the caller has verified. The record's own
// entries, like seals, do nothing further.
func OpenEpoch(s Store, e Epoch) {
	if OpenEpochUpper(s, e) {
		ConvertSets(s, e.Index)
	}
}

// OpenEpochUpper is OpenEpoch, but touches no record or set. It reports whether ConvertSets must follow.
func OpenEpochUpper(s Store, e Epoch) (converts bool) {
	wasRanked, hadSets := s.Meta().ranked(), s.Meta().HasSets()
	s.PutMeta(Meta{Version: e.Version, Context: e.Context, Trustees: e.Trustees, NextImport: e.Import})
	if e.Index > 0 && !wasRanked && s.Meta().ranked() {
		s.PutOrdered(Adoption, highestAt(e.Index))
	}
	converts = e.Index > 0 && !hadSets && s.Meta().HasSets()
	if converts {
		s.PutOrdered(SetsAdoption, entry.Stamp{Seen: e.Index})
	}
	replaceKeys(s, e)
	return converts
}

// replaceKeys removes the contacts that an epoch rules stolen, and gives the pool its new ones.
func replaceKeys(s Store, e Epoch) {
	stamp := entry.Stamp{Seen: e.Index}
	if len(e.Ruling.Stolen) > 0 {
		for id := range maps.Collect(s.Holders()) {
			for _, theft := range e.Ruling.Stolen {
				if s.Contact(id, theft.Key).Live {
					s.PutContact(id, theft.Key, Contact{Floor: stamp})
				}
			}
		}
		for _, theft := range e.Ruling.Stolen {
			s.PutMark(stolen(theft.Key))
		}
	}
	if e.Pool == nil {
		return
	}
	for key := range maps.Collect(s.Contacts(entry.Pool)) {
		s.PutContact(entry.Pool, key, Contact{Floor: stamp})
	}
	pool, exists := s.Holder(entry.Pool)
	if !exists {
		pool = Holder{Fields: appendTable(nil, entry.Fields{}.With(entry.FieldHandle, PoolHandle)), LastResort: true}
	}
	setup := *e.Pool
	setup.Contacts = nil
	for _, c := range e.Pool.Contacts {
		if !s.Marked(stolen(c.Key)) {
			setup.Contacts = append(setup.Contacts, c)
		}
	}
	setUp(s, entry.Pool, pool, setup, stamp, Write{Index: e.Index, Order: true})
}

// Import applies the import chunk b, logged at index, if it is the one that
// the manifest names next. Nothing that it holds overwrites anything.
func Import(s Store, index uint64, b []byte) Fault {
	e := editors.Get().(*Editor)
	defer editors.Put(e)
	return ImportRuns(s, index, b, func(run []entry.Imported) {
		for _, item := range run {
			s.PutRecord(item.Name, e.Import(item, s.Record(item.Name), index))
		}
	}, func(item entry.Imported) { ImportSet(s, item, index) })
}

// ImportUpper is Import, but hands each record to the caller, and leaves out the sets.
func ImportUpper(s Store, index uint64, b []byte, record func(entry.Imported)) Fault {
	return ImportRuns(s, index, b, func(run []entry.Imported) {
		for _, item := range run {
			record(item)
		}
	}, func(entry.Imported) {})
}

// ImportRuns is Import, but hands the caller each run of neighbouring records, and each item for ImportSet.
func ImportRuns(s Store, index uint64, b []byte, records func([]entry.Imported), sets func(entry.Imported)) Fault {
	meta := *s.Meta()
	if entry.ImportHash(b) != meta.NextImport {
		return Malformed
	}
	const usualItem = 40 // bytes
	next, items, err := entry.AppendImport(make([]entry.Imported, 0, len(b)/usualItem+1), b)
	isSet := func(item entry.Imported) bool { return item.What == entry.ImportSet }
	if err != nil || !meta.HasSets() && slices.ContainsFunc(items, isSet) {
		return Malformed
	}
	meta.NextImport = next
	s.PutMeta(meta)
	stamp := entry.Stamp{Seen: index}
	w := Write{Index: index}
	run := 0 // where the present run of records starts
	for i, item := range items {
		if item.What == entry.ImportRecord {
			items[i].Fields = ImportedFields(&meta, item)
			if i+1 == len(items) || items[i+1].What != entry.ImportRecord {
				records(items[run : i+1])
			}
			continue
		}
		run = i + 1
		if isSet(item) && mayImportSet(s, item) {
			sets(item)
		}
		_, exists := s.Holder(item.Holder)
		if item.What == entry.ImportHolder && !exists {
			holder := Holder{Fields: appendTable(nil, item.Fields), Floor: stamp, LastResort: true, Imported: true}
			setUp(s, item.Holder, holder, entry.Setup{TransferThreshold: 1, ManageThreshold: 1}, stamp, w)
		}
		if item.What == entry.ImportHolding && exists && len(s.Holdings(item.Name.Range, nil)) == 0 {
			s.PutHolding(Holding{Range: item.Name.Range, Holder: item.Holder, Stamp: stamp, Since: w, Imported: true})
		}
	}
	return None
}

// An UpperImport is an import chunk, for a caller that applies its records by itself. Most
// chunks have nothing else, and reading one needs no state, so a replay reads them ahead
// on all cores. It holds no items, since anyone who can write the log could make it hold millions.
type UpperImport struct {
	hash, next entry.Hash
	// mixed is the chunk, if it has more than records.
	mixed []byte
}

// ReadUpperImport returns nil if b is no well-formed import chunk. The result may alias b.
func ReadUpperImport(b []byte) *UpperImport {
	if entry.TypeOf(b) != entry.TypeImport { // or else the error would cost more than the rest
		return nil
	}
	var few [32]entry.Imported
	next, items, err := entry.AppendImport(few[:0], b)
	if err != nil {
		return nil
	}
	u := &UpperImport{hash: entry.ImportHash(b), next: next}
	if slices.ContainsFunc(items, func(item entry.Imported) bool { return item.What != entry.ImportRecord }) {
		u.mixed = b
	}
	return u
}

// ImportOfRecords is ReadUpperImport for a well-formed chunk that has only records, given its hash and the next.
func ImportOfRecords(hash, next entry.Hash) *UpperImport { return &UpperImport{hash: hash, next: next} }

// Apply is ImportUpper, but leaves the records to the caller. u may be nil.
func (u *UpperImport) Apply(s Store, index uint64) Fault {
	return u.ApplyWith(s, index, func(entry.Imported) {})
}

// ApplyWith is Apply, and hands the caller each item for ImportSet.
func (u *UpperImport) ApplyWith(s Store, index uint64, sets func(entry.Imported)) Fault {
	meta := *s.Meta()
	switch {
	case u == nil || u.hash != meta.NextImport:
		return Malformed
	case u.mixed != nil:
		return ImportRuns(s, index, u.mixed, func([]entry.Imported) {}, sets)
	}
	meta.NextImport = u.next
	s.PutMeta(meta)
	return None
}

// Ruling is the trustees' word on what was signed validly but not by right.
type Ruling struct {
	Stolen []Theft `json:"stolen,omitempty"`
	Void   []Void  `json:"void,omitempty"`
	// VoidIrregular is for more irregular changes than a record has room to name.
	VoidIrregular *Stretch `json:"void_irregular,omitempty"`
}

// IsEmpty reports whether r rules on nothing.
func (r Ruling) IsEmpty() bool { return len(r.Stolen)+len(r.Void) == 0 && r.VoidIrregular == nil }

// Stretch is the entries from First up to End, but for the ascending indexes in Except.
type Stretch struct {
	First  uint64   `json:"first"`
	End    uint64   `json:"end"`
	Except []uint64 `json:"except,omitempty"`
}

// Theft discounts a key's signatures from entry From on, but for the entries
// at the indexes in Except.
type Theft struct {
	Key    sig.PublicKey `json:"key"`
	From   uint64        `json:"from"`
	Except []uint64      `json:"except,omitempty"`
}

// Void voids the change with this ID at Index, and any later copy of it.
type Void struct {
	Index uint64   `json:"index"`
	ID    entry.ID `json:"id"`
}
