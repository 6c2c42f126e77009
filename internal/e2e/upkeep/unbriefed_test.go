package upkeep

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// Release 0.4.0 put no entries in a draft.
func TestUpkeepAddsTheLastEntriesToADraftThatLacksThem(t *testing.T) {
	s := site.FoundOldKind(t)
	s.StopReplicas()
	only, witnessed := s.Branch(300, site.Span(0, len(s.Witnesses))...)
	r := rotateAgainst(s, witnessed.Tree, "--source", only)
	if r.record == nil || len(r.record.Briefing) == 0 {
		t.Fatal(r.output)
	}
	s.Check(os.RemoveAll(only)) // The upkeep's directory has kept the entries.
	draft := filepath.Join(r.dir, "record")
	last := site.Must(sig.ReadKeyFile(s.Keys.Trustees[2])).Public()
	others := slices.DeleteFunc(r.record.Signatures, func(a trust.Approval) bool { return a.Key == last })
	r.record.Briefing, r.record.Signatures = nil, others[:2]
	s.Check(os.WriteFile(draft, trust.MarshalDraft(r.record), 0o644))
	s.Check(os.WriteFile(filepath.Join(r.dir, "trust"), s.Founding.Marshal(), 0o644))

	s.Keys.Trustees = s.Keys.Trustees[2:3]
	again := rotateAgainst(s, witnessed.Tree, "--dir", r.dir, "--log-key", r.record.Config.LogKey.String())
	signed := site.Must(trust.ParseRecord(site.Must(os.ReadFile(draft))))
	if _, err := s.Founding.Extend(signed); err != nil || signed.Digest() != r.record.Digest() {
		t.Fatalf("%v: %s", err, again.output)
	}
}
