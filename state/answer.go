package state

import (
	"cmp"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/fields"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
)

// An Answer is what a state says to a Query. What is missing from the last
// page is proven absent.
type Answer struct {
	Query Query `json:"query"`

	// Holding contains all the numbers of a QueryNumbers.
	Holding *Holding `json:"holding,omitempty"`
	// Holder is the holder that was asked for, or the one that holds every
	// number that was asked for.
	Holder *Holder `json:"holder,omitempty"`
	// Ambiguous lists the holders that share the handle that was asked for, as a
	// recovery can leave them. Holder is then nil: ask again by id.
	Ambiguous []entry.HolderID `json:"ambiguous,omitempty"`

	// Records is, for a QueryNumbers, those that cover the numbers, the most
	// specific first, and for a QueryInside those within them, by name.
	Records []Record `json:"records,omitempty"`
	// Holdings is a holder's, or for a QueryNumbers that no one holding contains,
	// those that overlap it. They are in ascending order.
	Holdings []Holding `json:"holdings,omitempty"`

	// Removed is the keys that a QueryRemoved asks for, in ascending order.
	Removed []sig.PublicKey `json:"removed,omitempty"`

	// Sets are the heads that a QuerySets asks for, by AS number.
	Sets []SetHead `json:"sets,omitempty"`
	// Set is the one that a QuerySet asks for, with a page of its lists.
	Set *Set `json:"set,omitempty"`

	Meta *Meta `json:"meta,omitempty"`

	// Next asks for the next page, and is nil on the last. A page can be short,
	// or even empty, without being the last.
	Next *Query `json:"next,omitempty"`
}

// ByOrganisation returns, if nobody has the handle that was asked for, the same query
// for the holder whose organisation would have been imported under that key.
func (a *Answer) ByOrganisation() (Query, bool) {
	q := a.Query
	if q.Handle == "" || a.Holder != nil || len(a.Ambiguous) > 0 {
		return q, false
	}
	q.Holder, q.Handle = entry.ImportedOrganisation(q.Handle), ""
	return q, true
}

// Origin says how something came to be as it is.
type Origin struct {
	// Index is the log entry that last wrote it.
	Index uint64 `json:"index"`
	// Imported means that it came from the founding import, which its holder
	// did not sign.
	Imported bool `json:"imported,omitempty"`
	// Edited means that a signed change has since written to what was imported.
	Edited bool `json:"edited,omitempty"`
	// Order means that the trustees made the last write.
	Order bool `json:"order,omitempty"`
}

// originOf relies on an import's floor being stamped with the import's own index.
func originOf(last rules.Write, imported bool, floor entry.Stamp) Origin {
	return Origin{Index: last.Index, Imported: imported, Edited: imported && last.Index > floor.Seen, Order: last.Order}
}

// StaleDates says which of the fields that date a change have been left behind by a later edit.
type StaleDates struct{ LastModified, Changed bool }

func staleDatesOf(t rules.Table, fields map[string]string) StaleDates {
	isStale := func(name string) bool { return fields[name] != "" && t.Outdated(name) }
	return StaleDates{LastModified: isStale("last-modified"), Changed: isStale("changed")}
}

// A Holding is a run of numbers and its holder.
type Holding struct {
	Range  number.Range   `json:"range"`
	Holder entry.HolderID `json:"holder"`
	Handle string         `json:"handle"`
	Origin
	Evidence []rules.DocumentRef `json:"evidence,omitempty"`
	// Stamp is that of the change which gave the holder these numbers.
	Stamp entry.Stamp `json:"-"`
}

// A Holder is an organization that can hold numbers.
type Holder struct {
	ID     entry.HolderID    `json:"id"`
	Handle string            `json:"handle"`
	Fields map[string]string `json:"fields"`
	Origin
	StaleDates        `json:"-"`
	TransferThreshold int  `json:"transfer_threshold"`
	ManageThreshold   int  `json:"manage_threshold"`
	LastResort        bool `json:"last_resort"`
	// Custodial means that the registry's custodian signs for the holder, which vouches for nothing itself.
	Custodial bool `json:"custodial,omitempty"`
	// CustodyUnconfirmed means that Custodial holds only if the registry has a custodian, which the
	// proof of one answer does not show. [Holder.ConfirmCustody] settles it, as clients do before they answer.
	CustodyUnconfirmed bool `json:"custody_unconfirmed,omitempty"`
	// Contacts is filled only by a QueryHolder.
	Contacts []Contact `json:"contacts,omitempty"`

	importedKey string
	// rewritten names the fields that changes have written since the import.
	rewritten []string
}

// ConfirmCustody settles h's custody, if it is unconfirmed, by the pool of the same registry. Either may be nil.
func (h *Holder) ConfirmCustody(pool *Holder) {
	if h != nil && h.CustodyUnconfirmed && pool != nil {
		h.Custodial, h.CustodyUnconfirmed = len(fields.Custodians(pool.Fields[fields.CustodianKeys])) > 0, false
	}
}

// A Contact is a key that acts for a holder.
type Contact struct {
	Key   sig.PublicKey `json:"key"`
	Roles entry.Roles   `json:"roles"`
	// Range, unless zero, limits the key to editing the records inside it.
	Range   number.Range      `json:"range,omitzero"`
	Details rules.DocumentRef `json:"details,omitzero"`
	Origin
}

// A Record is a record over a run of addresses at which it is the same.
type Record struct {
	Name entry.Name `json:"name"`
	// Range is Name.Range, unless the record has been split.
	Range  number.Range      `json:"range"`
	Fields map[string]string `json:"fields"`
	Origin
	StaleDates `json:"-"`

	// extent is the unbroken run of live pieces that this one belongs to.
	extent number.Range
	// split has every piece of the extent, if there are several. They are
	// decoded at once, since a proof's memory is reused for the next.
	split []Record
	// merged is a copy of the cell, if a merge has written to it, or it has routing.
	merged string
	// rewritten names the fields that changes have written since the import.
	rewritten []string
}

// IsAsImported reports whether a field of r came from the founding import, and no change has written it since.
func (r Record) IsAsImported(field string) bool {
	return r.Imported && !slices.Contains(r.rewritten, field)
}

// IsAsImported is [Record.IsAsImported] for a holder's field.
func (h *Holder) IsAsImported(field string) bool {
	return h.Imported && !slices.Contains(h.rewritten, field)
}

// rewrittenOf relies on a field having a stamp of its own only once it is edited.
func rewrittenOf(t rules.Table, o Origin) (names []string) {
	if !o.Edited {
		return nil
	}
	for f := range t.Rows() {
		if f.Stamp != (entry.Stamp{}) {
			names = append(names, string(f.Name))
		}
	}
	return names
}

// MergedSince reports whether r, a holding's own record, has only taken merges and edits since the entry
// at index. It then returns r with only the fields written since, as it would be had that entry deleted it.
func (r Record) MergedSince(index uint64) (Record, bool) {
	cell, fields := rules.Cell(r.merged).Open(), map[string]string{}
	for f := range cell.Fields.Rows() {
		if f.Stamp.Max(cell.Floor).Seen > index {
			fields[string(f.Name)] = string(f.Value)
		}
	}
	r.Fields, r.split = fields, nil
	return r, r.merged != "" && cell.Floor.Seen <= index || entry.NewFields(fields).HasMergeFlag()
}

// Extent is the unbroken run of live pieces that r belongs to.
func (r Record) Extent() number.Range { return r.extent }

// Pieces returns the pieces of r's extent that overlap numbers. The proof of one piece shows them all.
func (r Record) Pieces(numbers number.Range) []Record {
	if r.split == nil {
		return appendOverlapping(nil, []Record{r}, numbers)
	}
	return appendOverlapping(nil, r.split, numbers)
}

// appendOverlapping appends those of an extent's pieces that overlap numbers.
func appendOverlapping(list, pieces []Record, numbers number.Range) []Record {
	for _, piece := range pieces {
		if len(pieces) > 1 {
			piece.split = pieces
		}
		if piece.Range.Overlaps(numbers) {
			list = append(list, piece)
		}
	}
	return list
}

// Meta is the registry's own facts.
type Meta struct {
	RulesVersion uint64         `json:"rules_version"`
	Context      entry.Hash     `json:"context"`
	Trustees     entry.Trustees `json:"trustees"`
}

// extents yields a record's unbroken runs of live addresses.
func extents(it item) func(yield func(number.Range) bool) {
	return func(yield func(number.Range) bool) {
		var run number.Range
		for p := range rules.Record(it.body).Pieces(it.Name) {
			switch {
			case !p.Cell.Live():
			case run.Abuts(p.Range):
				run.Last = p.Range.Last
			case run.Valid() && !yield(run):
				return
			default:
				run = p.Range
			}
		}
		if run.Valid() {
			yield(run)
		}
	}
}

// appendPieces appends the pieces of one of a record's extents that overlap r.
func appendPieces(list []Record, it item, extent, r number.Range) []Record {
	var pieces []Record
	for p := range rules.Record(it.body).Pieces(it.Name) {
		if p.Cell.Live() && p.Range.Overlaps(extent) {
			c := p.Cell.Open()
			fields, origin := c.Fields.Map(), originOf(c.Last, c.Imported, c.Floor)
			pieces = append(pieces, Record{
				Name:       it.Name,
				Range:      p.Range,
				Fields:     fields,
				StaleDates: staleDatesOf(c.Fields, fields),
				Origin:     origin,
				extent:     extent,
				rewritten:  rewrittenOf(c.Fields, origin),
			})
			if c.Fields.IsMerged() || it.Kind == entry.KindHolding && c.Fields.HasRouting() {
				pieces[len(pieces)-1].merged = string(p.Cell)
			}
		}
	}
	return appendOverlapping(list, pieces, r)
}

// bySpecificity puts first the smallest record, then the lowest, then an
// assignment before a holding's own record. Names settle what splits made equal.
func bySpecificity(a, b Record) int {
	tighter := func(r, s number.Range) int { return cmp.Or(r.Span().Compare(s.Span()), r.First.Compare(s.First)) }
	return cmp.Or(tighter(a.extent, b.extent), cmp.Compare(b.Name.Kind, a.Name.Kind), tighter(a.Name.Range, b.Name.Range), a.Range.Compare(b.Range))
}

// holder reads the holder that a holding names.
func (w *walker) holder(id entry.HolderID) []byte {
	var key keyBuffer
	value, ok := w.Get(key.holder(id))
	if !ok {
		w.fail("holder %s is missing", id)
	}
	return value
}

func (w *walker) decoded(what string, err error) {
	if err != nil {
		w.fail("%s is malformed: %w", what, err)
	}
}

func (w *walker) newHolder(id entry.HolderID, value []byte) *Holder {
	h, err := decodeHolder(value)
	w.decoded("a holder", err)
	return showHolder(id, h)
}

func (w *walker) newHolding(it item, handle string) Holding {
	h, err := decodeHolding(it)
	w.decoded("a holding", err)
	return showHolding(h, handle)
}

func showHolder(id entry.HolderID, h rules.Holder) *Holder {
	fields, custodial, origin := h.Fields.Map(), h.Custodial(), originOf(h.Last, h.Imported, h.Floor)
	return &Holder{
		ID: id, Handle: h.Handle(), Fields: fields, StaleDates: staleDatesOf(h.Fields, fields), Origin: origin, rewritten: rewrittenOf(h.Fields, origin),
		TransferThreshold: int(h.Transfer.Need), ManageThreshold: int(h.Manage.Need), LastResort: h.LastResort,
		Custodial: custodial, CustodyUnconfirmed: custodial && !h.FoundedInCustody(), importedKey: importedKey(h),
	}
}

func (s *State) confirmCustody(h *Holder) {
	if h != nil && h.CustodyUnconfirmed {
		pool, _ := s.Holder(entry.Pool)
		h.ConfirmCustody(showHolder(entry.Pool, pool))
	}
}

func showContact(key sig.PublicKey, c rules.Contact) Contact {
	return Contact{Key: key, Roles: c.Roles, Range: c.Range, Details: c.Details, Origin: Origin{Index: c.Last.Index, Order: c.Last.Order}}
}

func showHolding(h rules.Holding, handle string) Holding {
	return Holding{
		Range:    h.Range,
		Holder:   h.Holder,
		Handle:   handle,
		Origin:   Origin{Index: h.Since.Index, Imported: h.Imported, Order: h.Since.Order},
		Evidence: h.Evidence,
		Stamp:    h.Stamp,
	}
}

// ShowHolder returns a holder and all its contacts as an Answer shows them, or nil.
func (s *State) ShowHolder(id entry.HolderID) *Holder {
	stored, ok := s.Holder(id)
	if !ok {
		return nil
	}
	h := showHolder(id, stored)
	s.confirmCustody(h)
	for key, c := range s.Contacts(id) {
		h.Contacts = append(h.Contacts, showContact(key, c))
	}
	return h
}

// ShowHolding returns one of s's holdings as an Answer shows it.
func (s *State) ShowHolding(h rules.Holding) Holding {
	holder, _ := s.Holder(h.Holder)
	return showHolding(h, holder.Handle())
}

// ShowRecord returns a record's live pieces as an Answer shows them.
func ShowRecord(name entry.Name, rec rules.Record) (pieces []Record) {
	for extent := range extents(item{name, rec}) {
		pieces = appendPieces(pieces, item{name, rec}, extent, extent)
	}
	return pieces
}
