package sources

import (
	"testing"

	"meridian.example/cadastre/internal/incident/audit"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/store/archive/segment"
)

// Nothing has hashed the own copy since it rotted, so it still claims that chunk.
func TestAnAuditReadsWhatItIsToldToGiveUp(t *testing.T) {
	s := standBy(t)
	must(new(s.auditor(from(s.node.url))).Run(t.Context()))
	s.serveRotten()
	s.zeroOldEntries(s.ownCopy())
	a := s.auditor(from(s.node.url))
	a.Purpose, a.Draft.GiveUp.Entries = audit.BeforeFence, []stitch.Span{{End: segment.ChunkSize}}
	if r := must(a.Run(t.Context())); len(r.Holes) == 0 {
		t.Error("it finds no hole")
	}
}
