package verifying

import (
	"errors"
	"io"
	"net/http"
	"testing"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/incident/certified"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/node/server/servertest"
	"meridian.example/cadastre/receipt"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trust"
	"meridian.example/cadastre/verdict"
)

func TestACertificateCannotTellWhatALaterRecoveryKept(t *testing.T) {
	r := servertest.Sample(t)
	r.Recover(func(*trust.Record) {})
	known := certified.History{Chain: r.View().Chain, Recovery: r.View().Chain.Current().Record, Verdicts: verdict.List{}.Store()}
	receipts := []*receipt.Proven{{Checkpoint: checkpoint.Number{Epoch: 1}, Index: 3}, {Checkpoint: checkpoint.Number{Epoch: 2}, Index: known.Recovery.Head.Size + 5}}
	for _, wantUndecided := range []bool{false, true} {
		for _, p := range receipts {
			if err := DoubtOf(known, known.FateOf(p)); errors.As(err, new(undecidedError)) != wantUndecided {
				t.Errorf("entry %d, with %d epochs known: %v", p.Index, known.Chain.Current().Number, err)
			}
		}
		r.Recover(func(*trust.Record) {})
		known.Chain = r.View().Chain
	}
}

func TestAHistoryWithoutAVerdictIsUndecided(t *testing.T) {
	r := servertest.New(t)
	alice := r.Member("ALICE", "10.1.0.0/16")
	r.Recover(func(record *trust.Record) { record.QuarantineRoot = verdict.List{{Index: 3}}.Root() })
	c, err := client.New(r.Trust, client.Options{Dir: t.TempDir(), Replicas: []string{servertest.Serve(t, r, server.Config{Index: r.Index()})}})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	h, err := c.History(t.Context(), history.Subject{Holder: alice}, 1<<40, 10)
	if err != nil {
		t.Fatal(err)
	}
	file, _ := h.Marshal()
	if err := doubtOfFile(t, certified.History{Chain: r.Trust}, file); !errors.As(err, new(undecidedError)) {
		t.Errorf("it ends with: %v", err)
	}
}

func TestAnOutdatedCertificateDecidesNoAnswerOrHistory(t *testing.T) {
	r := servertest.New(t)
	r.Recover(func(*trust.Record) {})
	known := certified.History{Chain: r.View().Chain, Recovery: r.View().Chain.Current().Record, Verdicts: verdict.List{}.Store()}
	alice := r.Member("ALICE", "10.1.0.0/16")
	c, err := client.New(r.Trust, client.Options{Dir: t.TempDir(), Replicas: []string{servertest.Serve(t, r, server.Config{Index: r.Index()})}})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	h, err := c.History(t.Context(), history.Subject{Holder: alice}, 1<<40, 10)
	if err != nil {
		t.Fatal(err)
	}
	file, _ := h.Marshal()
	for _, wantUndecided := range []bool{false, true} {
		for kind, err := range map[string]error{"history": doubtOfFile(t, known, file), "answer": DoubtOf(known, known.FateOfAnswers(2, true))} {
			if errors.As(err, new(undecidedError)) != wantUndecided {
				t.Errorf("the %s, with %d epochs known: %v", kind, known.Chain.Current().Number, err)
			}
		}
		r.Recover(func(*trust.Record) {})
		known.Chain = r.View().Chain
	}
}

func TestAnOutdatedCertificateKeepsNoReceiptThatWasFetchedLater(t *testing.T) {
	r := servertest.Sample(t)
	r.Recover(func(*trust.Record) {})
	known := certified.History{Recovery: r.View().Chain.Current().Record, Verdicts: verdict.List{}.Store()}
	r.Recover(func(*trust.Record) {})
	known.Chain = r.View().Chain
	for index, want := range map[uint64]bool{3: true, known.Chain.Current().Record.Head.Size + 5: false} {
		if got := known.FateOf(&receipt.Proven{Checkpoint: checkpoint.Number{Epoch: 3}, Index: index}); got.Outdated != want {
			t.Errorf("entry %d: %+v", index, got)
		}
	}
}

func TestNeitherServerNorVerifyShowsASetAbsentBeforeVersion7(t *testing.T) {
	for version, isAnswered := range map[uint32]bool{rules.SetsVersion - 1: false, rules.SetsVersion: true} {
		r := servertest.SampleUnder(t, version)
		q := state.Query{Kind: state.QuerySet, Set: "AS64496:AS-X"}
		get := func(query string) (status int, body []byte) {
			reply, err := http.Get(r.URL() + api.PathLookup + "?format=receipt&q=" + query) //nolint:noctx // the test's own server
			if err != nil {
				t.Fatal(err)
			}
			defer reply.Body.Close()
			body, _ = io.ReadAll(reply.Body)
			return reply.StatusCode, body
		}
		if status, _ := get(q.String()); (status == http.StatusOK) != isAnswered {
			t.Errorf("under version %d, the server says %d", version, status)
		}
		_, other := get("AS64496")
		saved, err := receipt.Parse(other)
		if err != nil {
			t.Fatal(err)
		}
		saved.Query, saved.StateProof = q.String(), r.View().State.AppendProof(nil, q)
		if err := doubtOfFile(t, certified.History{Chain: r.View().Chain}, saved.Marshal()); isAnswered && err != nil || !isAnswered && !errors.As(err, new(meaninglessError)) {
			t.Errorf("under version %d, verify ends with: %v", version, err)
		}
	}
}

func doubtOfFile(t *testing.T, known certified.History, file []byte) error {
	t.Helper()
	report, err := CheckOf(file)(known, file)
	if err != nil {
		t.Fatal(err)
	}
	return report.Doubt
}
