package explain

import (
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/verdict"
)

// Each wide sale is cut into as many ranges as there are scattered forgeries beneath it.
func TestWideSalesOverScatteredForgeriesTakeBoundedWork(t *testing.T) {
	testenv.Slow(t)
	const forgeries, sales = 2000, 2000
	members := []entry.HolderID{{1}, {2}}
	c, _ := caseOf(nil)
	c.Quarantine = nil
	c.Holders = map[entry.HolderID]findings.Holder{entry.Pool: {Exists: true}, members[0]: {Exists: true}, members[1]: {Exists: true}}
	transfer := func(class verdict.Class, from, to entry.HolderID, first, last uint64) {
		c.Quarantine = append(c.Quarantine, findings.Change{Index: uint64(len(c.Quarantine)), Class: class, Parties: []entry.HolderID{from, to}})
		change := &c.Quarantine[len(c.Quarantine)-1]
		change.Op = entry.CodeTransfer.String()
		change.Range = &number.Range{Family: number.IPv4, First: number.Number{Lo: first}, Last: number.Number{Lo: last}}
	}
	for n := range uint64(forgeries) {
		transfer(verdict.Unauthorized, entry.Pool, members[0], 2*n, 2*n)
	}
	for n := range sales {
		transfer(verdict.Voided, members[n%2], members[1-n%2], 0, 2*forgeries-1)
	}
	im := c.Impact()
	if ranges := len(im.Returned) + len(im.Resold); ranges > forgeries*sales/2 || !im.Partial {
		t.Errorf("it worked out %d ranges, and says that it is partial: %t", ranges, im.Partial)
	}
	if im.Proven != forgeries || im.Judged != sales || im.Returned.Count(number.IPv4).Int64() != 2*forgeries {
		t.Errorf("%d proven, %d judged, and %s returned", im.Proven, im.Judged, im.Returned)
	}
}
