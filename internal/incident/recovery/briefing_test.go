package recovery_test

import (
	"fmt"
	"strings"
	"testing"

	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/internal/incident/ceremony"
	"meridian.example/cadastre/internal/incident/recovery"
	"meridian.example/cadastre/trust"
)

func TestATrusteeSeesOfflineWhatARecordSetsAsideAndCannotBeToldALie(t *testing.T) {
	s := start(t, history.Standard)
	s.options.Signatures.AtHand = nil
	s.signApart(s.waiting(recovery.FenceFile, 0), 0, 1, 2)
	mailed := strings.ReplaceAll(string(s.waiting(recovery.RecordFile, 0)), "\n", "\r\n")
	record := must(trust.ParseStatement([]byte(mailed))).(*trust.Record)
	shown := func() string { return must(ceremony.NewReview(record, s.chain)).String() }
	victim := must(s.history.TrueState()).ShowHolder(s.Probe.Holder).Handle
	for _, want := range []string{
		"+ Registrar key:   " + s.options.Pool.Contacts[0].Key.String(), fmt.Sprintf("sets aside %d entries", len(s.Verdicts)),
		fmt.Sprintf("%d unauthorized", 2+s.Census.BadSignatures), fmt.Sprintf("%q", victim),
	} {
		if !strings.Contains(shown(), want) {
			t.Errorf("%q is not in:\n%s", want, shown())
		}
	}
	for name, root := range map[string]*trust.Hash{"state": &record.StateRoot, "quarantine": &record.QuarantineRoot} {
		root[0] ^= 1
		if text := shown(); !strings.Contains(text, "WARNING") || strings.Contains(text, fmt.Sprintf("%q", victim)) {
			t.Errorf("a briefing of another %s is shown as true", name)
		}
		root[0] ^= 1
	}
}

func TestKeysThatWereAQuorumInAnOldTrustFileDoNotCostTheOthersTheirBriefing(t *testing.T) {
	s := start(t, history.Standard)
	config := s.chain.Current().Config.Clone()
	config.TrusteeQuorum++
	s.options.Config = &config
	s.recover()
	s.options = s.attempt("second", s.seed())
	order := must(trust.ParseFence(s.waiting(recovery.FenceFile, history.TrusteeQuorum)))
	order.Sign(s.Key("trustee4"))
	s.options.Signatures.Copies = []trust.Statement{order}
	if record := must(trust.ParseRecord(s.waiting(recovery.RecordFile, history.TrusteeQuorum))); len(record.Briefing) == 0 {
		t.Error("the trustee who signs apart gets no briefing")
	}
}
