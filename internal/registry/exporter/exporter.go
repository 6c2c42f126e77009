package exporter

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/spans"
	"meridian.example/cadastre/internal/registry/feeds"
	"meridian.example/cadastre/internal/registry/importer"
	"meridian.example/cadastre/internal/registry/rpsl"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
)

// A View is the registry at one checkpoint.
type View struct {
	State      *state.State
	Checkpoint checkpoint.Number
	Time       time.Time
	// Registry is the registry's name, for rows that were not imported with one.
	Registry string
	// Feeds and Zone shape the formats for routers and name servers. The zero Zone stands for all.
	Feeds feeds.Options
	Zone  number.Range
	// Mergers are the entries whose transfers the operator says were mergers or acquisitions, which no entry records.
	Mergers  []uint64
	founding founding
	// orders has the stamps that date the transfers by orders and by notices' drafts, by index.
	orders map[uint64]entry.Stamp
	// sales reads the log again, which only the transfer log needs.
	sales func() ([]sale, error)
}

// A row is a run of one holder's numbers with one own record, or with none.
type row struct {
	number.Range
	holder entry.HolderID
	source
	// asImported says that nobody has written the record since the import.
	asImported bool
	// columnsApproved holds in a registry with a custodian, all of whose leaders have had the registrar approve a row's columns.
	columnsApproved bool
	// named is the range in the own record's name, which a transfer does not shorten.
	named number.Range
	// assigned is the parts of a row of AS numbers that assignments describe.
	assigned []number.Range
	// registry is the first column of the row, or "" for the table's.
	registry string
}

// A source is an object's fields, and the means to tell who wrote each.
type source struct {
	fields   rules.Table
	imported bool
	// mirrored says that the custodian keeps the object as the old database has it.
	mirrored bool
}

func sourceOf(c rules.Content) source { return source{fields: c.Fields, imported: c.Imported} }

// fromImport reports whether f still has the value that the trustees signed. A field
// has a stamp of its own only once it is edited.
func (s source) fromImport(f rules.Field) bool {
	return s.mirrored || s.imported && f.Stamp == entry.Stamp{}
}

// importedValue returns a field, or "" if a holder has written it.
func (s source) importedValue(name string) string {
	for f := range s.fields.Rows() {
		if string(f.Name) == name && s.fromImport(f) {
			return string(f.Value)
		}
	}
	return ""
}

// registryValue returns a field only if it is the registry's word: imported, approved, or the pool's.
func (r row) registryValue(name string) string {
	if r.holder == entry.Pool || r.columnsApproved {
		return r.fields.Get(name)
	}
	return r.importedValue(name)
}

// ownRecords returns the pieces of the holdings' own records, in the order of
// their names. They may lie anywhere among the assignments, so the search is shared out.
func ownRecords(s *state.State, f number.Family, holdings []rules.Holding) []row {
	parts := s.RecordParts(f, holdings, 256)
	found := make([][]row, len(parts))
	var searches sync.WaitGroup
	for i, part := range parts {
		searches.Go(func() {
			for name, rec := range part {
				if name.Kind != entry.KindHolding {
					continue
				}
				for p := range rec.Pieces(name) {
					if p.Cell.Describes(name.Kind) {
						c := p.Cell.Open()
						found[i] = append(found[i], row{
							Range:      p.Range,
							source:     sourceOf(c),
							asImported: c.Imported && c.Last.Index == c.Floor.Seen,
							named:      name.Range,
						})
					}
				}
			}
		})
	}
	searches.Wait()
	return slices.Concat(found...)
}

// belowFacts cuts the records that have no facts down to the numbers for which no other has any. It takes
// no registrar to create one, and no replay sees that it overlaps another, so it must not hide that one's facts.
func belowFacts(own []row) []row {
	var blank []row
	var stated []number.Range
	own = slices.DeleteFunc(own, func(r row) bool {
		if r.fields.HasFacts() {
			stated = append(stated, r.Range)
			return false
		}
		blank = append(blank, r)
		return true
	})
	stated = number.Union(stated...)
	for _, r := range blank {
		for _, r.Range = range r.Without(spans.Overlapping(stated, r.Range)) {
			own = append(own, r)
		}
	}
	return own
}

// rows returns a family's rows, which are disjoint and in order.
func rows(s *state.State, f number.Family, holdings []rules.Holding) []row {
	own := belowFacts(ownRecords(s, f, holdings))
	byRange := func(a, b row) int { return a.Compare(b.Range) }
	slices.SortStableFunc(own, byRange)

	// One record can describe several holdings that abut.
	var runs []row
	for _, h := range holdings {
		if n := len(runs) - 1; n >= 0 && runs[n].holder == h.Holder && runs[n].Abuts(h.Range) {
			runs[n].Last = h.Range.Last
		} else {
			runs = append(runs, row{Range: h.Range, holder: h.Holder})
		}
	}
	var described []row
	for _, r := range own {
		if n := len(described) - 1; n >= 0 {
			r.Range, _ = r.Above(described[n].Range) // a recovery can leave own records that overlap
		}
		for _, run := range spans.Overlapping(runs, r.Range) {
			part, _ := r.Intersect(run.Range)
			described = append(described, row{Range: part, holder: run.holder, source: r.source, asImported: r.asImported, named: r.named})
		}
	}
	all := slices.Clone(described)
	for _, h := range holdings {
		var holes []number.Range
		for _, r := range spans.Overlapping(described, h.Range) {
			holes = append(holes, r.Range)
		}
		for _, bare := range h.Range.Without(holes) {
			all = append(all, row{Range: bare, holder: h.Holder})
		}
	}
	slices.SortFunc(all, byRange)
	return all
}

// A table is what both formats need to know of the whole state.
type table struct {
	standing
	rows     []row // of every family, in order
	registry string
	// source is that of the objects which were not imported with one.
	source string
	// ids and orgs are the holders' names in delegated files and in RPSL. No
	// two holders share one.
	ids, orgs map[entry.HolderID]string
	// labelled is the reverse of ids and of orgs, by rules.FoldHandle.
	labelled map[string]entry.HolderID
	founding founding
	// holds says whether a holder has any numbers.
	holds map[entry.HolderID]bool
	// moved is the numbers that have changed hands since the import, in order.
	moved []move
	// countries has each holder's country, if it is known, and rowCountries that of its imported rows.
	countries, rowCountries map[entry.HolderID]string
}

func newTable(v View) *table {
	t := &table{
		ids: map[entry.HolderID]string{}, orgs: map[entry.HolderID]string{}, holds: map[entry.HolderID]bool{},
		labelled: map[string]entry.HolderID{}, founding: v.founding, standing: standingOf(v.State),
	}
	for _, f := range number.Families {
		holdings := slices.DeleteFunc(v.State.Holdings(f.All(), nil), func(h rules.Holding) bool { return t.abroad[h.Holder] != "" })
		t.rows = append(t.rows, rows(v.State, f, holdings)...)
		for _, h := range holdings {
			t.holds[h.Holder] = true
			if !h.Imported {
				t.moved = append(t.moved, v.moveOf(h))
			}
		}
	}
	for i := range t.rows {
		r := &t.rows[i]
		r.columnsApproved = t.hasCustodian
		if t.mirrored[r.holder] {
			r.mirrored, r.asImported = true, true
		}
	}
	t.findAssigned(v.State)
	t.nameRegistries(v.Registry)
	t.spellFreeRows()
	pool, _ := v.State.Holder(entry.Pool)
	t.source = cmp.Or(rpsl.Source(pool.Fields.Get("source")), strings.ToUpper(t.registry))
	t.nameHolders(v.State)
	t.findCountries(v.State)
	return t
}

// findAssigned sets the rows' assigned numbers. RPSL has one object for each AS number,
// so the row's own record stands only for those that have no other. Two records that
// were given one range are both written, as they are for addresses.
func (t *table) findAssigned(s *state.State) {
	for i := range t.rows {
		r := &t.rows[i]
		if !rpsl.AutNums(r.Range) {
			continue
		}
		for name, rec := range s.Records(r.Range) {
			for p := range rec.Pieces(name) {
				if name.Kind == entry.KindAssignment && p.Cell.Live() && name.Range != r.named && r.Contains(p.Range) {
					r.assigned = append(r.assigned, p.Range)
				}
			}
		}
		r.assigned = number.Union(r.assigned...)
	}
}

// nameRegistries gives each row the registry that it was imported with, or else its holder's, since
// an import lets no two registries use one id. The rest get the name that most rows had at the founding.
// If none had any, it is that of most records, which a sale of a part does not multiply as it does rows.
func (t *table) nameRegistries(otherwise string) {
	ofHolder, ofRecord := map[entry.HolderID]string{}, map[number.Range]string{}
	for i, r := range t.rows {
		if name := r.registryValue(rpsl.FieldRegistry); rpsl.IsRegistryName(name) {
			t.rows[i].registry, ofHolder[r.holder], ofRecord[r.named] = name, name, name
		}
	}
	t.registry = cmp.Or(
		rpsl.CommonRegistry(t.founding.rows, func(s span) string { return s.registry }),
		rpsl.CommonRegistry(slices.Collect(maps.Values(ofRecord)), func(name string) string { return name }),
		rpsl.RegistryName(otherwise))
	for i := range t.rows {
		r := &t.rows[i]
		if r.registry == "" && r.holder != entry.Pool {
			r.registry = ofHolder[r.holder]
		}
	}
}

// spellFreeRows gives the pool's rows that have no record the columns of most that have one. Registries
// differ in how they write that a row has no country, date or id, and an import gives wide free rows no record.
func (t *table) spellFreeRows() {
	var commonest rules.Table
	counts, most := map[[3]string]int{}, 0
	for _, r := range t.rows {
		if r.holder != entry.Pool || !rpsl.SaysOnlyAvailable(r.fields.Map()) {
			continue
		}
		spelling := [...]string{r.fields.Get(rpsl.FieldCountry), r.fields.Get(rpsl.FieldDate), r.fields.Get(rpsl.FieldTail)}
		if counts[spelling]++; counts[spelling] > most {
			commonest, most = r.fields, counts[spelling]
		}
	}
	for i, r := range t.rows {
		if r.holder == entry.Pool && len(r.fields) == 0 {
			t.rows[i].fields = commonest
		}
	}
}

// nameHolders lets each holder have the names that it chose, if they fit both
// formats and could stand for nobody else. Otherwise it goes by its id.
func (t *table) nameHolders(s *state.State) {
	handles, labels, chosen := map[string]int{}, map[string]int{}, t.chosenIDs(s)
	for id, h := range s.Holders() {
		t.ids[id] = id.String()[:32]
		for _, name := range []string{rules.FoldHandle(t.ids[id]), rules.FoldHandle(chosen[id])} {
			handles[name]++
			labels[name]++
		}
		if org := rules.FoldHandle(t.importedLabel(id, h)); org != rules.FoldHandle(chosen[id]) {
			labels[org]++
		}
	}
	for id, h := range s.Holders() {
		if handle := chosen[id]; importer.CheckID(handle) == nil && handles[rules.FoldHandle(handle)] == 1 {
			t.ids[id] = handle
		}
		t.orgs[id] = t.ids[id]
		if org := t.importedLabel(id, h); importer.CheckID(org) == nil && labels[rules.FoldHandle(org)] == 1 {
			t.orgs[id] = org
		}
		t.labelled[rules.FoldHandle(t.ids[id])] = id
		t.labelled[rules.FoldHandle(t.orgs[id])] = id
	}
}

// chosenIDs gives each holder its chosenID. A custody-id cannot change, so a mirrored holder
// that has no rows gives up one which the old database has passed on to a holder that has some.
func (t *table) chosenIDs(s *state.State) map[entry.HolderID]string {
	chosen, hasRows, inUse, inRows := map[entry.HolderID]string{}, map[entry.HolderID]bool{}, map[string]bool{}, t.idsInRows()
	for _, r := range t.rows {
		hasRows[r.holder] = true
	}
	for id, h := range s.Holders() {
		if chosen[id] = t.chosenID(h, inRows[id]); hasRows[id] {
			inUse[rules.FoldHandle(chosen[id])] = true
		}
	}
	for id, h := range s.Holders() {
		if t.mirrored[id] && !hasRows[id] && inUse[rules.FoldHandle(chosen[id])] {
			chosen[id] = h.Handle()
		}
	}
	return chosen
}

// importedLabel is the key of the holder's organisation object in the import. Any editor
// can write that field, so a later value names nobody, unless it is the handle, which the registrar has approved.
func (t *table) importedLabel(id entry.HolderID, h rules.Holder) string {
	if t.hasCustodian && goesByOrganisation(h) {
		return h.Fields.Get(rpsl.FieldOrganisation)
	}
	return t.holderSource(id, h).importedValue(rpsl.FieldOrganisation)
}
