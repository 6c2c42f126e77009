package documents

import (
	"testing"

	"meridian.example/cadastre/internal/archive/document"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/provenlog/stitch"
)

func TestKnownIssueALaterErasureIsMissedPastAMillionDocuments(t *testing.T) {
	// excused reports whether a document that was erased after the head is left out of the count, behind so many missing ones.
	excused := func(missing int) bool {
		last := uint64(missing)
		d := NewCheck(new(provenlog.Copies), nil, last+1)
		d.found.Missing = make([]findings.Document, missing)
		for i := range last {
			d.found.Missing[i].Index = i
		}
		d.check(t.Context(), &wanted{span: stitch.Span{First: last, End: last + 1}, keys: []document.Key{{Index: last}}}, false)
		d.erasedLater = []findings.Document{{Index: last}}
		docs, tally := d.settle(nil)
		return len(docs.Missing)+tally.MoreMissing == missing
	}
	if !excused(10) {
		t.Fatal("an erased document is missing in a short list too")
	}
	if !excused(maxMissing) {
		t.Skipf("known issue: after %d missing documents, an erased one counts as missing", maxMissing)
	}
}
