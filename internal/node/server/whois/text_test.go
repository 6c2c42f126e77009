package whois

import (
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/server"
)

func TestWhoisKeepsAJoinerOnlyWhereItIsSpelling(t *testing.T) {
	s, word := serve(t, server.Limits{}), "شبکه\u200cهای"
	s.Describe("ALPHA", entry.KindAssignment, "10.1.200.0/24", "netname", "SAMPLE", "descr", word+" AL\u200cPHA\u202e")
	if answer := s.ask("10.1.200.1"); !strings.Contains(answer, word+" AL\ufffdPHA\ufffd") {
		t.Error(answer)
	}
}
