package history_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/node/server/logindex"
	"meridian.example/cadastre/internal/node/server/servertest"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/trust"
	"meridian.example/cadastre/verdict"
)

// serve starts a replica of r that has these verdicts.
func serve(t *testing.T, r *servertest.Registry, verdicts verdict.List) string {
	index := logindex.New(t.TempDir(), log{r})
	if verdicts != nil {
		logtest.Must(t, index.PutVerdicts(verdicts.Store()))
	}
	return servertest.Serve(t, r, server.Config{Index: index})
}

func recoverWith(r *servertest.Registry, verdicts verdict.List) {
	r.Recover(func(record *trust.Record) { record.QuarantineRoot = verdicts.Root() })
}

func clientOf(t *testing.T, r *servertest.Registry, dir string, replicas ...string) *client.Client {
	c, err := client.New(r.Trust, client.Options{Dir: dir, Replicas: replicas})
	logtest.Must(t, err)
	t.Cleanup(c.Close)
	return c
}

// relay answers each request with what answer makes of it. get fetches from another server.
func relay(t *testing.T, answer func(request *http.Request, get func(base string) []byte) []byte) string {
	s := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		_, _ = w.Write(answer(request, func(base string) []byte {
			reply, err := http.Get(base + request.URL.RequestURI()) //nolint:noctx // the test's own server
			if err != nil {
				return nil
			}
			defer reply.Body.Close()
			body, _ := io.ReadAll(reply.Body)
			return body
		}))
	}))
	t.Cleanup(s.Close)
	return s.URL
}

// rename saves a change of ALICE's, and returns a verdict that voids it.
func rename(r *servertest.Registry, alice entry.HolderID, name string) verdict.Verdict {
	index := uint64(r.View().Tree.N)
	id := r.Do(&entry.SetFields{Holder: alice, Fields: entry.Fields{}.With("descr", name)}, "ALICE")
	return verdict.Verdict{Index: index, ID: id, Class: verdict.Voided, Fault: rules.Voided}
}

func TestAPageFromBeforeARecoveryDoesNotPassForOneAfterIt(t *testing.T) {
	r := servertest.New(t)
	alice := r.Member("ALICE", "10.1.0.0/16")
	verdicts, about := verdict.List{rename(r, alice, "forged")}, history.Subject{Holder: alice}
	before := serve(t, r.Clone(), nil)
	recoverWith(r, verdicts)
	after := serve(t, r, verdicts)

	saved := func(url string, before uint64) (file map[string]any, next uint64) {
		h, err := clientOf(t, r, t.TempDir(), url).History(t.Context(), about, before, 1)
		logtest.Must(t, err)
		b, err := h.Marshal()
		logtest.Must(t, errors.Join(err, json.Unmarshal(b, &file)))
		return file, h.Next
	}
	old, next := saved(before, history.Newest)
	spliced, _ := saved(after, next)
	spliced["pages"] = slices.Concat(old["pages"].([]any), spliced["pages"].([]any))
	file, _ := json.Marshal(spliced)
	if h, err := history.Verify(r.Trust, file); err != nil || h.Items[0].Standing != history.Unknown {
		t.Errorf("a spliced file shows %+v, %v", h, err)
	}

	var recovered atomic.Bool
	liar := relay(t, func(request *http.Request, get func(string) []byte) []byte {
		if request.URL.Path == api.PathHistory {
			query := request.URL.Query()
			query.Set("limit", "1")
			request.URL.RawQuery = query.Encode()
			recovered.Store(recovered.Load() || query.Get("before") == fmt.Sprint(next))
		}
		if recovered.Load() {
			return get(after)
		}
		return get(before)
	})
	if h, err := clientOf(t, r, t.TempDir(), liar).History(t.Context(), about, history.Newest, 9); err != nil || h.Items[0].Standing != history.SetAside {
		t.Errorf("a client is shown %+v, %v", h, err)
	}
}

func TestOneReplicaHidesNeitherAVerdictNorItsCause(t *testing.T) {
	r := servertest.New(t)
	alice := r.Member("ALICE", "10.1.0.0/16")
	verdicts := verdict.List{rename(r, alice, "forged"), rename(r, alice, "dependent")}
	verdicts[1].Class, verdicts[1].Fault, verdicts[1].ReliedOn = verdict.Dependent, rules.NoAuthority, []uint64{verdicts[0].Index}
	recoverWith(r, verdicts)
	honest, lacking := serve(t, r, verdicts), serve(t, r, nil)
	swapping := relay(t, func(request *http.Request, get func(string) []byte) []byte {
		if request.URL.Path == api.PathEntry {
			request.URL.RawQuery = "index=0"
		}
		return get(honest)
	})
	newest := func(c *client.Client) history.Item {
		h, err := c.History(t.Context(), history.Subject{Holder: alice}, history.Newest, 1)
		logtest.Must(t, err)
		return h.Items[0]
	}
	// A client takes its replicas in turn.
	one, other := clientOf(t, r, t.TempDir(), lacking, honest), clientOf(t, r, t.TempDir(), swapping, honest, swapping+"/")
	for range 6 {
		if item := newest(one); item.Standing != history.SetAside {
			t.Errorf("the standing is %s", item.Standing)
		}
		if causes, err := other.NewTracer().Causes(t.Context(), &verdicts[1]); len(causes) != 1 {
			t.Errorf("the causes are %v, %v", causes, err)
		}
	}
	if item := newest(clientOf(t, r, t.TempDir(), lacking)); item.Standing != history.Unknown {
		t.Errorf("with no replica that has the verdicts, the standing is %s", item.Standing)
	}
}

func TestAWideVerdictDoesNotSwellItsNeighboursPagesPastReading(t *testing.T) {
	r := servertest.New(t)
	alice := r.Member("ALICE", "10.1.0.0/16")
	verdicts := verdict.List{rename(r, alice, "wide")}
	for i := range 20_000 {
		verdicts[0].Skipped = append(verdicts[0].Skipped, servertest.Range(fmt.Sprintf("10.%d.%d.1-10.%[1]d.%[2]d.2", 100+i/200, i%200)))
	}
	for i := range 20 {
		rename(r, alice, fmt.Sprint(i))
	}
	recoverWith(r, verdicts)
	c := clientOf(t, r, t.TempDir(), serve(t, r, verdicts))
	if h, err := c.History(t.Context(), history.Subject{Holder: alice}, history.Newest, 20); err != nil || len(h.Items) != 20 {
		t.Errorf("got %v", err)
	}
}

func TestHistoryDoesNotTakeAForkForABadProof(t *testing.T) {
	r, dir := servertest.New(t), t.TempDir()
	at := time.Now().Add(time.Hour)
	r.Clock = func() time.Time { return at }
	fork := r.Clone()
	r.Member("ALICE", "10.1.0.0/16")
	fork.Member("THIEF", "10.1.0.0/16")
	_, err := clientOf(t, r, dir, r.URL()).Refresh(t.Context())
	logtest.Must(t, err)
	_, err = clientOf(t, r, dir, serve(t, fork, nil)).History(t.Context(), history.Subject{Range: servertest.Range("10.1.0.0/16")}, history.Newest, 1)
	if _, forked := errors.AsType[*client.ForkError](err); !forked {
		t.Errorf("got %v", err)
	}
}

func TestAServerThatHasAGivenUpEntryCannotShowItAsKept(t *testing.T) {
	r := servertest.New(t)
	alice := r.Member("ALICE", "10.1.0.0/16")
	lost := rename(r, alice, "lost").Index
	r.Recover(func(record *trust.Record) {
		record.QuarantineRoot, record.Lost = verdict.List{}.Root(), []trust.Hole{{First: lost, End: lost + 1}}
	})
	index := logindex.New(t.TempDir(), log{r})
	logtest.Must(t, index.PutVerdicts(verdict.List{}.Store()))
	replica := servertest.Serve(t, r, server.Config{Index: index})
	withEntry := relay(t, func(request *http.Request, get func(string) []byte) []byte {
		if request.URL.Path != api.PathHistory {
			return get(replica)
		}
		var served history.Page
		if err := json.Unmarshal(get(replica), &served); err != nil || len(served.Entries) > 0 && served.Entries[0].Index == lost {
			t.Errorf("the server sends it, and earlier clients would call it kept: %v", err)
		}
		before, _ := strconv.ParseUint(request.URL.Query().Get("before"), 10, 64)
		page, _, _ := index.Search(r.View().Chain, served.Checkpoint, logindex.Request{Subject: history.Subject{Holder: alice}, Before: before, Limit: 1})
		body, _ := json.Marshal(page)
		return body
	})
	h, err := clientOf(t, r, t.TempDir(), withEntry).History(t.Context(), history.Subject{Holder: alice}, history.Newest, 1)
	logtest.Must(t, err)
	file, err := h.Marshal()
	logtest.Must(t, err)
	saved, err := history.Verify(r.Trust, file)
	logtest.Must(t, err)
	for _, items := range [][]history.Item{h.Items, saved.Items} {
		if len(items) != 1 || items[0].Index >= lost {
			t.Errorf("without entry %d, the history is %+v", lost, items)
		}
	}
}
