package history_test

import (
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"testing"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/node/server/servertest"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/verdict"
)

// betweenWideVerdicts recovers a registry in which a change of BOB's lies between two verdicts
// that each skip so many IPv6 ranges. It returns that change, BOB, and a replica's URL.
func betweenWideVerdicts(t *testing.T, r *servertest.Registry, ranges int) (*entry.Change, history.Subject, string) {
	alice, bob := r.Member("ALICE", "10.1.0.0/16"), r.Member("BOB", "10.2.0.0/16")
	verdicts := verdict.List{rename(r, alice, "before")}
	op := &entry.SetFields{Holder: bob, Fields: entry.Fields{}.With("descr", "Bob")}
	change := r.Change(op, "BOB")
	r.Do(op, "BOB")
	verdicts = append(verdicts, rename(r, alice, "after"))
	at := servertest.Range("2001:1db8:1111:1111:1111:1111:1111:1111").First
	for range ranges {
		verdicts[0].Skipped = append(verdicts[0].Skipped, number.Range{Family: number.IPv6, First: at, Last: at.Next().Next()})
		at = at.Next().Next().Next().Next()
	}
	verdicts[1].Skipped = verdicts[0].Skipped
	recoverWith(r, verdicts)
	return change, history.Subject{Holder: bob}, serve(t, r, verdicts)
}

func TestAnEntryBetweenTwoWideVerdictsIsStillProvenKept(t *testing.T) {
	r := servertest.New(t)
	_, bob, url := betweenWideVerdicts(t, r, 64_000)
	h, err := clientOf(t, r, t.TempDir(), url).History(t.Context(), bob, history.Newest, 1)
	if err != nil || len(h.Items) != 1 || h.Items[0].Standing != history.Kept {
		t.Errorf("got %v", err)
	}
}

func TestVerdictsThatNoReplyCanHoldDoNotBlockAHistory(t *testing.T) {
	r := servertest.New(t)
	_, bob, url := betweenWideVerdicts(t, r, 450_000)
	reply, err := http.Get(url + api.PathHistory + "?limit=1&q=" + bob.String()) //nolint:noctx // the test's own server
	logtest.Must(t, err)
	defer reply.Body.Close()
	var page history.Page
	logtest.Must(t, json.NewDecoder(reply.Body).Decode(&page))
	if len(page.Entries) != 1 || page.Entries[0].Quarantine != nil {
		t.Errorf("the page has %d entries and %d bytes", len(page.Entries), reply.ContentLength)
	}
}

func TestABatchThatIsSentAgainDoesNotMultiplyWideVerdicts(t *testing.T) {
	r := servertest.New(t)
	change, _, url := betweenWideVerdicts(t, r, 8000)
	request, err := json.Marshal(api.SubmitRequest{Changes: slices.Repeat([]api.Submission{{Entry: change.Bytes()}}, 20)})
	logtest.Must(t, err)
	reply, err := http.Post(url+api.PathSubmit, "application/json", strings.NewReader(string(request))) //nolint:noctx // the test's own server
	logtest.Must(t, err)
	defer reply.Body.Close()
	var got api.SubmitReply
	logtest.Must(t, json.NewDecoder(reply.Body).Decode(&got))
	if got.Results[0].Outcome != api.Saved || got.Results[19].Outcome != api.Unknown || reply.ContentLength > 8<<20 {
		t.Errorf("a reply of %d bytes has %s first and %s last", reply.ContentLength, got.Results[0].Outcome, got.Results[19].Outcome)
	}
}
