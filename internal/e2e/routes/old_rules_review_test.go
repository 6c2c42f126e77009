package routes

import (
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/sig"
)

// Honest leaders logged the same, so it raises no alarm: see docs/spec/old-logs.md.
func TestAnAuditListsAnUnapprovedNameOfOldRules(t *testing.T) {
	s := newSceneUnder(t, 4)
	s.logAs(site.Must(sig.ReadKeyFile(s.path("victim.key"))), &entry.SetFields{Holder: victim, Fields: entry.Fields{}.With("name", "A Central Bank")})
	const listed = `REVIEW: +1 changes from before version 5.*\n.*A Central Bank`
	s.Expect(s.run("audit --dir audit"), listed)
	s.adoptNewestRules()
	s.Expect(s.run("audit --dir audit"), listed)
	s.Expect(s.run("audit --dir fresh"), listed)
}
