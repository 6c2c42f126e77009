package rules

import (
	"slices"
	"strings"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/fields"
	"meridian.example/cadastre/internal/rpsl"
	"meridian.example/cadastre/number"
)

// Leaders up to release 0.7.0 logged what this file refuses, under the same version
// of the rules. So such a change is no sign of a dishonest leader, and is not irregular.

// RefusedValue is the code of a refusal to write a value that breaks its field's standard.
const RefusedValue = "bad-value"

// admitFields judges what a valid change would write to public fields. is is the record that a record change leaves.
func admitFields(d *meter, a *Act, order bool, is Record) error {
	m := admission{d, a, order}
	switch op := a.Op.(type) {
	case *entry.Enrol:
		return checkValues(op.Fields, func(string, string) bool { return false })
	case *entry.SetFields:
		holder, _ := d.Holder(op.Holder)
		stored := func(name, value string) bool { return holder.Fields.Get(name) == value }
		if err := checkValues(op.Fields, stored); err != nil || op.Holder == entry.Pool {
			return err
		}
		for name, value := range op.Fields.All() {
			// The statistics give numbers that were transferred their holder's country.
			if !stored(name, value) && (slices.Contains(fields.HolderFacts, name) || name == "country" && hasReceived(d, op.Holder)) {
				return m.approved("a change to a holder's " + name)
			}
		}
	case *entry.RecordOp:
		stored := func(name, value string) bool {
			runs := runsOf(op, d.Record(op.Name), name)
			return len(runs) == 1 && runs[0] == run{op.Addresses, value}
		}
		if err := checkValues(op.Fields, stored); err != nil || op.Holder == entry.Pool {
			return err
		}
		if op.Name.Kind == entry.KindHolding {
			return m.holdingFacts(op, is)
		}
		if status, _ := fieldIn(op.Fields, "status"); fields.GivenByRegistry(status) && !stored("status", status) && !hasStatus(d, op.Addresses, status) {
			return m.approved("an assignment with the status " + rpsl.Word(status))
		}
	}
	return nil
}

// checkValues refuses a value that breaks its standard. One that is stored already
// may be written again, as when a record is restored.
func checkValues(written entry.Fields, stored func(name, value string) bool) error {
	for name, value, rest := written.Cut(); len(name) > 0; name, value, rest = rest.Cut() {
		if !fields.HasStandard(string(name)) {
			continue
		}
		if err := fields.Check(string(name), string(value)); err != nil && !stored(string(name), string(value)) {
			return refuse(RefusedValue, "%v", err)
		}
	}
	return nil
}

// holdingFacts requires approval if a holding's own record would come to say something else, or nothing, in one of the registry's facts.
func (m admission) holdingFacts(op *entry.RecordOp, is Record) error {
	was := m.d.Record(op.Name)
	for _, name := range fields.HoldingFacts {
		if !slices.Equal(runsOf(op, was, name), runsOf(op, is, name)) {
			return m.approved("a change to a holding's " + name)
		}
	}
	return nil
}

// A run is adjacent numbers at which a field has one value.
type run struct {
	number.Range
	value string
}

// runsOf returns where, among op's addresses, a record has a field.
func runsOf(op *entry.RecordOp, rec Record, name string) (runs []run) {
	for p := range rec.Pieces(op.Name) {
		part, overlaps := p.Range.Intersect(op.Addresses)
		if !overlaps {
			continue
		}
		value, last := p.Cell.Open().Fields.Get(name), len(runs)-1
		switch {
		case value == "":
		case last >= 0 && runs[last].value == value && runs[last].Abuts(part):
			runs[last].Last = part.Last
		default:
			runs = append(runs, run{part, value})
		}
	}
	return runs
}

// hasStatus reports whether a holding's own record gives all of r that status, as it does for the parts of legacy numbers.
func hasStatus(d Reader, r number.Range, status string) bool {
	for name, rec := range d.Records(number.Single(r.Family, r.First)) {
		if name.Kind != entry.KindHolding {
			continue
		}
		runs := runsOf(&entry.RecordOp{Name: name, Addresses: r}, rec, "status")
		if len(runs) == 1 && runs[0].Range == r && strings.EqualFold(rpsl.Word(runs[0].value), rpsl.Word(status)) {
			return true
		}
	}
	return false
}

// hasReceived reports whether a holder has any numbers that it was not imported with.
func hasReceived(d *meter, id entry.HolderID) bool {
	for r := range d.EachHeld(id) {
		if slices.ContainsFunc(d.Holdings(r, nil), func(h Holding) bool { return !h.Imported }) || d.exhausted() {
			return true
		}
	}
	return false
}
