package cli

import (
	"errors"
	"io"
	"testing"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/certificate"
	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/server/reading"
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
		if err != nil || verifierOf(file) != nil {
			t.Errorf("with the reason %q it is not verified as a certificate (%v)", reason, err)
		}
	}
}

func TestAnAnswerIsUndoneWithADocumentThatItShows(t *testing.T) {
	chain := trusttest.Found(t, trusttest.Founding(4, 3, 1))
	known := knownHistory{
		chain:    chain,
		recovery: &trust.Record{Epoch: 2, Head: checkpoint.Tree{Size: 10}},
		verdicts: verdict.List{{Index: 5, Class: verdict.Voided, Fault: rules.Voided}}.Store(),
	}
	document := rules.DocumentRef{Index: 5, Hash: entry.Hash{1}}
	holding := state.Holding{Evidence: []rules.DocumentRef{document}}
	for name, answer := range map[string]*state.Answer{
		"evidence":           {Holding: &holding},
		"evidence in a list": {Holdings: []state.Holding{holding}},
		"a contact's":        {Holder: &state.Holder{Contacts: []state.Contact{{Details: document}}}},
	} {
		if f := known.fateOf(&receipt.Proven{Checkpoint: checkpoint.Number{Epoch: 1}, Answer: answer}); !f.undone() {
			t.Errorf("%s: the answer is %q", name, f.Standing)
		}
		text := func(*trust.Chain, []byte) ([]reading.Proven, error) {
			return []reading.Proven{{Epoch: 1, Answers: []*state.Answer{answer}}}, nil
		}
		cmd := new(cobra.Command)
		cmd.SetOut(io.Discard)
		if err := verifyReading("whois", text)(cmd, known, nil); !errors.As(err, new(undecidedError)) {
			t.Errorf("%s: a text that shows no documents gives %v", name, err)
		}
	}
}
