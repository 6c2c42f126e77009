package headline

import (
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
)

func TestAHeadlineHidesNoRouteAndQuotesNobody(t *testing.T) {
	block, err := number.Parse("192.0.2.0/24")
	if err != nil {
		t.Fatal(err)
	}
	type fields = map[string]string
	record := func(action entry.Code, kind entry.Kind, written entry.Fields) entry.Op {
		return &entry.RecordOp{Action: action, Name: entry.Name{Kind: kind, Range: block}, Addresses: block, Fields: written}
	}
	merge := func(f fields) entry.Op {
		return record(entry.CodeCreateRecord, entry.KindHolding, entry.NewFields(f).WithMergeFlag())
	}
	edit := func(f fields) entry.Op { return record(entry.CodeEditRecord, entry.KindHolding, entry.NewFields(f)) }
	route := fields{"route-as64496": "max-length 24"}
	holder, other := entry.HolderID{1}, entry.HolderID{2}

	for _, c := range []struct {
		op   entry.Op
		want string
	}{
		{merge(route), "Let AS64496 announce 192.0.2.0/24"},
		{edit(fields{"route-as64496": "max-length 28"}), "Let AS64496 announce 192.0.2.0/24, and its parts down to /28"},
		{edit(fields{"route-as64496": ""}), "Stop AS64496 from announcing 192.0.2.0/24"},
		{edit(fields{"route-as64496": "no route"}), "Stop AS64496 from announcing 192.0.2.0/24"},
		{edit(fields{"route-as064496": ""}), "Change the routing or reverse DNS of 192.0.2.0/24"},
		{merge(fields{"route-as64496": "max-length 24", "route-as64666": "max-length 24"}), "Change the routing or reverse DNS of 192.0.2.0/24"},
		{merge(fields{"route-as64666": "max-length 24", "descr": "Nothing to see"}), "Change the routing and the record of 192.0.2.0/24"},
		{record(entry.CodeCreateRecord, entry.KindHolding, entry.NewFields(route)), "Change the routing or reverse DNS of 192.0.2.0/24"},
		{record(entry.CodeCreateRecord, entry.KindHolding, nil), "Replace the record of 192.0.2.0/24, ending any routing of exactly those numbers"},
		{record(entry.CodeDeleteRecord, entry.KindHolding, nil), "Delete the record of 192.0.2.0/24, with any routing of exactly those numbers"},
		{record(entry.CodeCreateRecord, entry.KindAssignment, entry.NewFields(route)), "Write the assignment 192.0.2.0/24"},
		{edit(fields{"descr": "Let AS1 announce all"}), "Edit the record of 192.0.2.0/24"},
		{&entry.SetFields{Holder: holder, Fields: entry.NewFields(fields{"custody": ""})}, "End the registry's custody of " + holder.Short()},
		{&entry.SetFields{Holder: holder, Fields: entry.NewFields(fields{"custody": "", "name": "x"})}, "Change the public details of " + holder.Short()},
		{&entry.SetFields{Holder: holder, Fields: entry.NewFields(fields{"descr": "x", "routing-threshold": ""})}, "Change how many must sign the routes of " + holder.Short()},
		{&entry.AddContact{Holder: holder, Contact: entry.Contact{Roles: entry.AllRoles}}, "Let a key sign for " + holder.Short() + ": edit, transfer, manage"},
		{&entry.Transfer{From: holder, To: other, Range: block}, "Transfer 192.0.2.0/24 from " + holder.Short() + " to " + other.Short()},
	} {
		if got := Of(c.op); got != c.want {
			t.Errorf("%s has the headline %q, want %q", c.op, got, c.want)
		}
	}
}
