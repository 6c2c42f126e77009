package client_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/server/servertest"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trust"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func open(t testing.TB, chain *trust.Chain, dir string, replicas ...string) *client.Client {
	t.Helper()
	c := must(client.New(chain, client.Options{Dir: dir, Replicas: replicas}))
	t.Cleanup(c.Close)
	return c
}

// unreachable is a replica, for failure, that refuses every connection.
const unreachable = ""

// failure returns the error of a call that must fail, from a client that gives up quickly. Its clock is
// simulated, so it judges the replica's replies before its time runs out, however slow the machine is.
func failure(t *testing.T, chain *trust.Chain, dir, replica string, call func(context.Context, *client.Client) error) (err error) {
	testenv.Bubble(t, func(t *testing.T, web *http.Client) {
		var front http.Handler
		if replica != unreachable {
			relay := httputil.NewSingleHostReverseProxy(must(url.Parse(replica)))
			relay.Transport = web.Transport
			relay.ErrorHandler = func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) }
			front = relay
		}
		c := must(client.New(chain, client.Options{Dir: dir, Replicas: []string{servePipes(t, front)}, Timeout: 500 * time.Millisecond}))
		defer c.Close()
		err = call(t.Context(), c)
	})
	return err
}

func failedFind(t *testing.T, chain *trust.Chain, dir, replica, query string) error {
	return failure(t, chain, dir, replica, func(ctx context.Context, c *client.Client) error {
		_, err := c.Find(ctx, query)
		return err
	})
}

// failedSubmit sends a copy of the change, so that the change itself is left in no doubt.
func failedSubmit(t *testing.T, chain *trust.Chain, replica string, change *client.Change) error {
	return failure(t, chain, t.TempDir(), replica, func(ctx context.Context, c *client.Client) error {
		_, err := c.Submit(ctx, must(client.ParseChange(change.Marshal())))
		return err
	})
}

// proxy stands between a client and a server. Edit sees each request with a
// function that forwards it, and returns the status and body of the reply.
func proxy(t testing.TB, target string, edit func(r *http.Request, forward func() (int, []byte)) (int, []byte)) string {
	s := httptest.NewServer(editing(http.DefaultClient, target, edit))
	t.Cleanup(s.Close)
	return s.URL
}

func editing(web *http.Client, target string, edit script) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		status, body := edit(r, func() (int, []byte) {
			request := must(http.NewRequest(r.Method, target+r.URL.RequestURI(), bytes.NewReader(must(io.ReadAll(r.Body)))))
			response := must(web.Do(request)) //nolint:bodyclose // closed below
			defer response.Body.Close()
			return response.StatusCode, must(io.ReadAll(response.Body))
		})
		w.WriteHeader(status)
		_, _ = w.Write(body)
	})
}

func holderAt(t *testing.T, c *client.Client, query string) string {
	t.Helper()
	answer, err := c.Find(t.Context(), query)
	if err != nil {
		t.Fatal(err)
	}
	if answer.Holder == nil {
		return ""
	}
	return answer.Holder.Handle
}

func assignment(holder entry.HolderID, block string) *entry.RecordOp {
	r := servertest.Range(block)
	return &entry.RecordOp{Action: entry.CodeCreateRecord, Holder: holder, Name: entry.Name{Kind: entry.KindAssignment, Range: r}, Addresses: r}
}

func keys(names ...string) (list []*sig.PrivateKey) {
	for _, name := range names {
		list = append(list, trusttest.Key(name))
	}
	return list
}

func TestCosignaturesAreFetchedOncePerCheckpoint(t *testing.T) {
	r := servertest.New(t)
	cosigned := time.Now().Truncate(time.Second) // as a cosignature has it
	r.Clock = func() time.Time { return cosigned }
	r.Member("ALICE", "10.1.0.0/16")
	var heads atomic.Int32
	c := open(t, r.Trust, t.TempDir(), proxy(t, r.URL(), func(req *http.Request, forward func() (int, []byte)) (int, []byte) {
		// Only a checkpoint that is over 3 s old excuses a survey, which asks for any newer one.
		old := time.Since(cosigned) > 3*time.Second
		if req.URL.Path == api.PathHead && (req.URL.Query().Has("at") || !old) {
			heads.Add(1)
		}
		return forward()
	}))
	for range 20 {
		if in, free, out := holderAt(t, c, "10.1.2.3"), holderAt(t, c, "10.2.0.0/16"), holderAt(t, c, "AS1"); in != "ALICE" || free != "POOL" || out != "" {
			t.Fatalf("holders are %q, %q and %q", in, free, out)
		}
	}
	if heads.Load() != 1 {
		t.Errorf("fetched the head %d times", heads.Load())
	}
}

func TestConcurrentClientsSharingMemoryNeverGoBack(t *testing.T) {
	r, dir := servertest.New(t), t.TempDir()
	alice := r.Member("ALICE", "10.1.0.0/16")
	urls := []string{r.URL(), r.URL()}
	clients := []*client.Client{open(t, r.Trust, dir, urls...), open(t, r.Trust, dir, urls...)}
	var wg sync.WaitGroup
	for worker := range 8 {
		wg.Go(func() {
			c := clients[worker%2]
			var last checkpoint.Number
			for i := range 6 {
				block := fmt.Sprintf("10.1.%d.%d", worker, i)
				if _, err := c.Do(t.Context(), assignment(alice, block), keys("ALICE")); err != nil {
					t.Error(err)
					return
				}
				answer, err := c.Find(t.Context(), block)
				if err != nil || len(answer.Records) != 1 || answer.Head.Number.Less(last) {
					t.Errorf("after saving %s at or past %s: %+v, %v", block, last, answer, err)
					return
				}
				last = answer.Head.Number
			}
		})
	}
	wg.Wait()
	if got, want := open(t, r.Trust, dir).Head().Tree.Size, uint64(r.View().Tree.N); got != want {
		t.Errorf("remembered size %d, want %d", got, want)
	}
}

func TestLongAnswersLoseNothingBetweenPagesOrRequests(t *testing.T) {
	r := servertest.New(t)
	alice := r.Member("ALICE", "10.1.0.0/16")
	c := open(t, r.Trust, t.TempDir(), r.URL())
	head := must(c.Refresh(t.Context()))
	var changes []*client.Change
	var queries []state.Query
	for i := range api.MaxBulkChanges + 50 {
		op := assignment(alice, fmt.Sprintf("10.1.%d.%d", i/256, i%256))
		op.Fields = entry.Fields{}.With("note", strings.Repeat("x", 2500)) // fills a bulk reply early
		change := c.DraftAt(head, op)
		change.Sign(trusttest.Key("ALICE"))
		changes, queries = append(changes, change), append(queries, state.Query{Kind: state.QueryNumbers, Range: op.Addresses})
	}
	for _, result := range c.SubmitMany(t.Context(), changes) {
		if result.Err != nil {
			t.Fatal(result.Err)
		}
	}
	answers := must(c.LookupMany(t.Context(), queries))
	for i, q := range queries {
		if records := answers[i].Records; len(records) != 1 || records[0].Range != q.Range {
			t.Fatalf("answer to %s has %v", q, records)
		}
	}
	if all := must(c.LookupAll(t.Context(), must(state.ParseQuery("inside:10.1.0.0/16")))); len(all.Records) != len(changes) || all.Receipt() != nil {
		t.Errorf("pages hold %d records, want %d and no receipt", len(all.Records), len(changes))
	}
}

func TestWrongTrustFileIsNamedAndLeavesNoMemory(t *testing.T) {
	r, dir := servertest.New(t), t.TempDir()
	other := trusttest.Found(t, trusttest.Founding(7, 5, 3))
	if _, err := open(t, other, dir, r.URL()).Find(t.Context(), "10.0.0.1"); !errors.Is(err, trust.ErrUnknownOrigin) {
		t.Errorf("got %v", err)
	}
	if head := open(t, other, dir).Head(); head != nil {
		t.Errorf("remembered %s", head.Number)
	}
	if holderAt(t, open(t, r.Trust, dir, r.URL()), "10.0.0.1") != "POOL" {
		t.Error("one registry's memory got in another's way")
	}
}

func TestDamagedMemoryIsNotSilentlyForgotten(t *testing.T) {
	r, dir := servertest.New(t), t.TempDir()
	holderAt(t, open(t, r.Trust, dir, r.URL()), "10.0.0.1")
	path := must(filepath.Glob(filepath.Join(dir, "*", "head")))[0]
	good := string(must(os.ReadFile(path)))
	for name, bad := range map[string]string{
		"cut": good[:len(good)/2], "empty": "", "newer version": strings.Replace(good, `"version":1`, `"version":2`, 1),
		"other size": strings.Replace(good, `\n4\n`, `\n3\n`, 1),
	} {
		if err := os.WriteFile(path, []byte(bad), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := client.New(r.Trust, client.Options{Dir: dir}); err == nil || !strings.Contains(err.Error(), path) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestDocumentsGoOnlyToPartiesAndOperator(t *testing.T) {
	r := servertest.New(t)
	alice, bob := r.Member("ALICE", "10.1.0.0/16"), r.Member("BOB", "10.2.0.0/16")
	r.Member("EVE", "10.3.0.0/16")
	c := open(t, r.Trust, t.TempDir(), r.URL())
	contract := entry.NewDocument([]byte("contract"))
	sale := &entry.Transfer{From: alice, To: bob, Range: servertest.Range("10.1.0.0/24"), Evidence: []entry.Hash{contract.Hash()}}
	index := must(c.Do(t.Context(), sale, keys("ALICE", "BOB", "registrar"), contract)).Index
	for name, allowed := range map[string]bool{"ALICE": true, "BOB": true, "registrar": true, "trustee-0": true, "EVE": false, "witness-0": false} {
		got, err := c.Document(t.Context(), index, contract.Hash(), trusttest.Key(name))
		if bytes.Equal(got, contract) != allowed || (err == nil) != allowed {
			t.Errorf("%s got %q, %v", name, got, err)
		}
	}
	// Being a party to some other entry opens nothing.
	if got, err := c.Document(t.Context(), index-2, contract.Hash(), trusttest.Key("EVE")); err == nil {
		t.Errorf("got %q through another entry", got)
	}
}

func FuzzParseChange(f *testing.F) {
	r := servertest.New(f)
	document := entry.NewDocument([]byte("deed"))
	change := client.Change{Change: r.Change(&entry.AddEvidence{Range: servertest.Range("AS1"), Document: document.Hash()}, "registrar"), Documents: []entry.Document{document}}
	f.Add(change.Marshal())
	f.Add([]byte("\ufeff" + strings.ReplaceAll(string(change.Marshal()), "\n", " \r\n")))
	f.Fuzz(func(t *testing.T, file []byte) {
		if c, err := client.ParseChange(file); err == nil && must(client.ParseChange(c.Marshal())).ID() != c.ID() {
			t.Error("the change did not survive being saved")
		}
	})
}

func TestHungReplicaHoldsUpOnlyAFewCalls(t *testing.T) {
	r := servertest.New(t)
	r.Clock = func() time.Time { return time.Now().Add(time.Hour) }
	r.Member("ALICE", "10.1.0.0/16")
	const calls = 400
	ended, release := make(chan bool, 2*calls), make(chan struct{})
	hung := proxy(t, "", func(*http.Request, func() (int, []byte)) (int, []byte) {
		ended <- false
		<-release
		return http.StatusBadGateway, nil
	})
	c := open(t, r.Trust, t.TempDir(), hung, r.URL())
	var wg sync.WaitGroup
	caught := 0
	for range calls { // each starts once the one before has an answer, or is caught
		wg.Go(func() {
			_, err := c.Find(t.Context(), "10.1.0.1")
			if ended <- true; err != nil {
				t.Error(err)
			}
		})
		if !<-ended {
			caught++
		}
	}
	close(release)
	if wg.Wait(); caught > calls/10 {
		t.Errorf("%d of %d calls went to the hung replica", caught, calls)
	}
}

func TestAClientNeverGoesBehindWhatAnotherOnItsMemoryHasSeen(t *testing.T) {
	t.Parallel()
	r, stale, dir := servertest.New(t), servertest.New(t), t.TempDir()
	alice := r.Member("ALICE", "10.1.0.0/16")
	stale.Member("ALICE", "10.1.0.0/16")
	behind := open(t, r.Trust, dir, stale.URL())
	seen := must(behind.Find(t.Context(), "10.1.0.1")).Head.Number
	must(open(t, r.Trust, dir, r.URL()).Do(t.Context(), assignment(alice, "10.1.0.1"), keys("ALICE")))
	if answer, err := behind.Find(t.Context(), "10.1.0.1"); err == nil {
		t.Errorf("answered at %s, from before a saved change", answer.Head.Number)
	}
	if !seen.Less(behind.Head().Number) {
		t.Errorf("still at %s", seen)
	}
}
