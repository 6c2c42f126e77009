package feeds

import (
	"slices"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/routes"
	"meridian.example/cadastre/internal/registry/routes/inforce"
	"meridian.example/cadastre/verdict"
)

func TestRoutesThatAThiefWipedAreRestoredThoughTheHolderEditedSince(t *testing.T) {
	w, prefix := newWorld("10.1.0.0/16"), block("10.1.0.0/16")
	route := func(action entry.Code, origin routes.ASN) *entry.RecordOp {
		r, _ := routes.NewRoute(prefix, origin, 0)
		op := w.create(1, prefix, r.Field(), r.Value())
		op.Action = action
		return op
	}
	w.apply(route(entry.CodeCreateRecord, 64500))
	hijack := route(entry.CodeCreateRecord, 64666)
	hijack.Fields = hijack.Fields.WithMergeFlag() // as route add drafts it
	first, thefts := w.size, []entry.Op{
		&entry.RecordOp{Action: entry.CodeDeleteRecord, Holder: w.holders[1], Name: inforce.Name(prefix), Addresses: prefix},
		hijack,
	}
	w.size += 2
	w.apply(route(entry.CodeEditRecord, 64501))
	undone := inforce.NewUndoing(func(yield func(*verdict.Verdict, entry.Op) bool) {
		for i, op := range thefts {
			if !yield(&verdict.Verdict{Index: first + uint64(i), Class: verdict.Unauthorized}, op) {
				return
			}
		}
	}, nil, nil).In(w.State)
	if len(undone) != 1 || undone[0].ReplacedAfter != 0 ||
		!slices.Equal(undone[0].Restored, []string{"route 10.1.0.0/16 AS64500"}) || !slices.Equal(undone[0].Withdrawn, []string{"route 10.1.0.0/16 AS64666"}) {
		t.Errorf("got %+v", undone)
	}
}
