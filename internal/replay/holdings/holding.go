package holdings

import (
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/spans"
	"meridian.example/cadastre/rules"
)

// A holding is a rules.Holding as the tables keep it: a transfer with one document can
// overwrite it without allocating. What a transfer reads comes first.
type holding struct {
	stamp    entry.Stamp
	holder   entry.HolderID
	since    rules.Write
	imported bool
	// Its evidence is only, if hasOnly is set, and otherwise the list.
	hasOnly bool
	only    rules.DocumentRef
	list    []rules.DocumentRef
}

func pack(h *rules.Holding) holding {
	return holding{stamp: h.Stamp, holder: h.Holder, since: h.Since, imported: h.Imported, list: h.Evidence}
}

func unpack(s *spans.Span[holding]) rules.Holding {
	h := &s.Value
	evidence := h.list
	if h.hasOnly {
		evidence = []rules.DocumentRef{h.only}
	}
	return rules.Holding{Range: s.Range, Holder: h.holder, Stamp: h.stamp, Since: h.since, Imported: h.imported, Evidence: evidence}
}
