package reader

import (
	"errors"
	"io"
	"log/slog"
	"net"
	"os"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/certificate"
	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/certified"
	"meridian.example/cadastre/internal/incident/verifying"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/node/server/reading"
	"meridian.example/cadastre/internal/node/server/servertest"
	"meridian.example/cadastre/internal/node/server/whois"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/receipt"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trust"
	"meridian.example/cadastre/verdict"
)

func TestAFencesReasonDoesNotMakeACertificatePassForAnotherFile(t *testing.T) {
	e := trusttest.Found(t, trusttest.Founding(4, 3, 1)).Current()
	for _, reason := range []string{"cadastre history shows a forgery", `"format": "cadastre history 1"`, "cadastre fork 1", "rdapConformance"} {
		record := e.Draft(trust.Recovery, checkpoint.EmptyTree(), e.Fence(reason), nil)
		file, err := (&certificate.Certificate{Format: certificate.Format, Records: []*trust.Record{record}}).Marshal()
		if err != nil || checkOf(file) != nil {
			t.Errorf("with the reason %q it is not verified as a certificate (%v)", reason, err)
		}
	}
}

func TestAnAnswerIsUndoneWithADocumentThatItShows(t *testing.T) {
	chain := trusttest.Found(t, trusttest.Founding(4, 3, 1))
	known := certified.History{
		Chain:    chain,
		Recovery: &trust.Record{Epoch: 2, Head: checkpoint.Tree{Size: 10}},
		Verdicts: verdict.List{{Index: 5, Class: verdict.Voided, Fault: rules.Voided}}.Store(),
	}
	document := rules.DocumentRef{Index: 5, Hash: entry.Hash{1}}
	holding := state.Holding{Evidence: []rules.DocumentRef{document}}
	for name, answer := range map[string]*state.Answer{
		"evidence":           {Holding: &holding},
		"evidence in a list": {Holdings: []state.Holding{holding}},
		"a contact's":        {Holder: &state.Holder{Contacts: []state.Contact{{Details: document}}}},
	} {
		if f := known.FateOf(&receipt.Proven{Checkpoint: checkpoint.Number{Epoch: 1}, Answer: answer}); !f.Undone() {
			t.Errorf("%s: the answer is %q", name, f.Standing)
		}
		text := func(*trust.Chain, []byte) ([]reading.Proven, error) {
			return []reading.Proven{{Epoch: 1, Answers: []*state.Answer{answer}}}, nil
		}
		if report, err := checkReading("whois", text)(known, nil); err != nil || statusOf(report.Doubt) != verifying.StatusUndecided {
			t.Errorf("%s: a text that shows no documents gives %v, %v", name, report.Doubt, err)
		}
	}
}

func TestAListThatShowsAVoidedPieceAtItsEdgeIsUndone(t *testing.T) {
	r := servertest.Sample(t)
	name := entry.Name{Kind: entry.KindAssignment, Range: servertest.Range("10.2.0.0-10.2.1.127")}
	r.Describe("BETA", name.Kind, "10.2.0.0-10.2.1.127", "netname", "GOOD")
	forged := uint64(r.View().Tree.N)
	r.Do(&entry.RecordOp{
		Action: entry.CodeEditRecord, Holder: r.View().State.HoldersByHandle("BETA")[0], Name: name,
		Addresses: servertest.Range("10.2.1.16/28"), Fields: entry.Fields{}.With("netname", "FORGED"),
	}, "BETA")
	conn, err := net.Dial("tcp", servertest.Front(t, r, server.Limits{}, func(ln net.Listener) server.Frontend { return whois.Frontend(ln, slog.Default(), nil) }))
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	_, _ = io.WriteString(conn, "-M 10.2.1.0/24\r\n")
	answer, err := io.ReadAll(conn)
	if err != nil {
		t.Fatal(err)
	}
	known := certified.History{
		Chain:    r.Trust,
		Recovery: &trust.Record{Epoch: 2, Head: checkpoint.Tree{Size: uint64(r.View().Tree.N)}},
		Verdicts: verdict.List{{Index: forged, Class: verdict.Voided, Fault: rules.Voided}}.Store(),
	}
	if report, err := checkOf(answer)(known, answer); err != nil || statusOf(report.Doubt) != 4 {
		t.Errorf("it ends with: %v, %v", report.Doubt, err)
	}
}

func statusOf(doubt error) int {
	if coded, ok := doubt.(interface{ ExitCode() int }); ok {
		return coded.ExitCode()
	}
	return 0
}

// A replica can write any wording. Wording 3 can leave objects out of a list, under a true proof.
func TestAListInAnOldWordingIsNotCalledComplete(t *testing.T) {
	const saved = "../../node/server/reading/testdata/saved-v3/"
	answer, err := os.ReadFile(saved + "outermost.txt")
	if err != nil {
		t.Fatal(err)
	}
	file, _ := os.ReadFile(saved + "trust")
	chain, err := trust.Parse(file)
	if err != nil {
		t.Fatal(err)
	}
	var out strings.Builder
	cmd := new(cobra.Command)
	cmd.SetOut(&out)
	err = new(verifyFlags).verify(cmd, chain, "answer", answer)
	if old, ok := errors.AsType[oldWordingError](err); !ok || old.ExitCode() != 3 || strings.Contains(out.String(), "whole answer") {
		t.Errorf("it ends with %v, after:\n%s", err, &out)
	}
}
