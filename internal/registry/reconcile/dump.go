package reconcile

import (
	"slices"
	"strings"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/parallel"
	"meridian.example/cadastre/internal/base/spans"
	"meridian.example/cadastre/internal/registry/importer"
	"meridian.example/cadastre/internal/registry/rpsl"
	"meridian.example/cadastre/number"
)

// A dump is what an import of the later files would hold.
type dump struct {
	holders, records []entry.Imported
	holdings         []holding // in order
	leftOut          []importer.LeftOut
	// sets has the sorted members of each AS set.
	sets  map[string][]string
	given importer.Given
}

type holding struct {
	number.Range
	holder entry.HolderID
	// date is that of a dump's row, if it has one.
	date string
}

func readDump(files *importer.Result) (*dump, error) {
	d := &dump{leftOut: files.LeftOut, sets: map[string][]string{}, records: make([]entry.Imported, 0, files.Report.Records)}
	parse := func(chunks [][]byte) (items []entry.Imported, err error) {
		for _, chunk := range chunks {
			if _, items, err = entry.AppendImport(items, chunk); err != nil {
				break
			}
		}
		return items, err
	}
	if err := parallel.InOrder(files.Chunks, parse, func(items []entry.Imported) error { d.add(items); return nil }); err != nil {
		return nil, err
	}
	d.dateRows()
	return d, nil
}

func (d *dump) add(items []entry.Imported) {
	for _, item := range items {
		switch item.What {
		case entry.ImportHolder:
			if importer.IsOldDatabase(item) {
				described := item.Fields.Map()
				d.given = importer.ReadGiven(func(name string) string { return described[name] })
			} else {
				d.holders = append(d.holders, item)
			}
		case entry.ImportHolding:
			d.holdings = append(d.holdings, holding{Range: item.Name.Range, holder: item.Holder})
		case entry.ImportRecord:
			d.records = append(d.records, item)
		case entry.ImportSet:
			d.sets[item.Set.Name] = append(d.sets[item.Set.Name], strings.Fields(item.Set.Text)...)
		}
	}
}

// dateRows sorts the holdings, and gives each the date in its own record.
func (d *dump) dateRows() {
	slices.SortFunc(d.holdings, func(a, b holding) int { return a.Compare(b.Range) })
	for _, item := range d.records {
		if item.Name.Kind != entry.KindHolding {
			continue
		}
		if date := item.Fields.Map()[rpsl.FieldDate]; date != "" {
			rows := spans.Overlapping(d.holdings, item.Name.Range)
			for i := range rows {
				rows[i].date = date
			}
		}
	}
}

func (d *dump) parties() (parties []*party) {
	rows := map[entry.HolderID][]holding{}
	for _, row := range d.holdings {
		rows[row.holder] = append(rows[row.holder], row)
	}
	for _, item := range d.holders {
		described := item.Fields.Map()
		parties = append(parties, &party{
			identity: item.Holder, id: described[entry.FieldHandle], key: described[rpsl.FieldOrganisation], fields: described, rows: rows[item.Holder],
		})
	}
	return parties
}
