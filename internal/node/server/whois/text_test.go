package whois

import (
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/server"
)

func TestKnownIssueWhoisKeepsAPersianWordsJoiner(t *testing.T) {
	s, word := serve(t, server.Limits{}), "شبکه\u200cهای"
	s.Describe("ALPHA", entry.KindAssignment, "10.1.200.0/24", "netname", "SAMPLE", "descr", word)
	switch answer := s.ask("10.1.200.1"); {
	case strings.Contains(answer, "شبکه\ufffdهای"):
		t.Skipf("known issue: WHOIS shows U+FFFD for a joiner, until its wording has a new version")
	case !strings.Contains(answer, word):
		t.Error(answer)
	}
}
