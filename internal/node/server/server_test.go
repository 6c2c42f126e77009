package server_test

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/node/server/servertest"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/receipt"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// dialFrom connects from 127.0.0.host, so that a test can be several addresses.
func dialFrom(t *testing.T, host byte, url string) net.Conn {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, host)}}
	conn := must(dialer.Dial("tcp", strings.TrimPrefix(url, "http://")))
	t.Cleanup(func() { _ = conn.Close() })
	_ = conn.SetDeadline(time.Now().Add(20 * time.Second))
	return conn
}

// exchange sends raw bytes, and returns the reply, or status 0 if there is none.
func exchange(conn net.Conn, request string) (status int, body string) {
	_, _ = io.WriteString(conn, request)
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	content, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(content)
}

func get(target string) string { return "GET " + target + " HTTP/1.1\r\nHost: x\r\n\r\n" }

func promise(target string, length int) string {
	return fmt.Sprintf("POST %s HTTP/1.1\r\nHost: x\r\nContent-Length: %d\r\n\r\n", target, length)
}

func post(target, body string) string { return promise(target, len(body)) + body }

func TestBadRequestsGetAClearErrorAndChangeNothing(t *testing.T) {
	r := servertest.New(t)
	url, before := r.URL(), r.View()
	for _, c := range []struct {
		request string
		status  int
		says    string
	}{
		{get("/v1/lookup"), 400, "is not an address"},
		{get("/v1/lookup?q=10.0.0.256"), 400, "10.0.0.256"},
		{get("/v1/lookup?q=" + strings.Repeat("a", 600)), 413, "limit is 512"},
		{get("/v1/lookup?q=AS1&min=soon"), 400, "soon"},
		{get("/v1/lookup?q=AS1&min=1:99"), 503, "only checkpoint 1:4"},
		{get("/v1/lookup?q=AS1&format=xml"), 400, "json or receipt"},
		{get("/v1/head?at=1:3"), 404, "newest is 1:4"},
		{get("/v1/consistency?from=0&to=2"), 400, "between 1"},
		{get("/v1/consistency?from=1&to=4611686018427387904"), 503, "only checkpoint"},
		{get("/v1/entry?index=4"), 404, "the log has 4"},
		{get("/v1/entry?index=-1"), 400, "whole number"},
		{get("/v1/submit"), 400, "takes POST"},
		{get("/%3Cscript%3E"), 404, `\u003cscript`},
		{post("/v1/submit", "[1]"), 400, "not a list of changes"},
		{post("/v1/submit", "{}"), 400, "must list 1 to"},
		{post("/v1/submit", `{"changes":[{"entry":"AQ=="}]}`), 200, "malformed change"},
		{post("/v1/submit", `{"changes":[`+strings.Repeat("{},", 2001)+`{}]}`), 413, "at most 2000"},
		{promise("/v1/submit", 1<<30) + strings.Repeat(" ", 20<<10), 413, "limit is"},
		{"POST /v1/submit HTTP/1.1\r\nHost: x\r\nTransfer-Encoding: chunked\r\n\r\n2\r\n{}\r\n0\r\n\r\n", 400, "Content-Length"},
		{post("/v1/lookups", "AS1\n10.0.0.256\n"), 400, "line 2"},
		{post("/v1/lookups", strings.Repeat("AS1\n", 1001)), 413, "at most 1000"},
		{post("/v1/document", "{}"), 403, "signature is bad"},
	} {
		if status, body := exchange(dialFrom(t, 1, url), c.request); status != c.status || !strings.Contains(body, c.says) {
			t.Errorf("%.60q: got %d %s", c.request, status, body)
		}
	}
	if r.View() != before {
		t.Error("the log grew")
	}
}

func TestUnreadBodyIsNotTakenForARequest(t *testing.T) {
	conn := dialFrom(t, 1, servertest.New(t).URL())
	_, _ = io.WriteString(conn, post("/v1/status", get("/healthz")))
	if replies, _ := io.ReadAll(conn); strings.Count(string(replies), "HTTP/1.1") != 1 {
		t.Errorf("got %q", replies)
	}
}

func TestOverheardDocumentRequestExpires(t *testing.T) {
	r := servertest.New(t)
	key := trusttest.Key("registrar")
	request := api.DocumentRequest{Index: 2, Time: time.Now().Add(-2 * api.DocumentWindow).Unix(), Key: key.Public()}
	request.Signature = key.Sign(request.Digest(r.Trust.ID()))
	if status, body := exchange(dialFrom(t, 1, r.URL()), post(api.PathDocument, string(must(json.Marshal(request))))); status != 403 || !strings.Contains(body, "expired") {
		t.Errorf("got %d %s", status, body)
	}
}

// An idle checkpoint's later cosignatures are not stored, so a restarted replica may show earlier ones than its client saw.
func TestDocumentRequestMayBeNewerThanTheReplicasCosignatures(t *testing.T) {
	r := servertest.New(t)
	r.Clock = func() time.Time { return time.Now().Add(-time.Hour) }
	r.Member("ALICE", "10.1.0.0/16")
	key := trusttest.Key("registrar")
	for fromNow, refused := range map[time.Duration]bool{-30 * time.Minute: false, time.Hour: true} {
		request := api.DocumentRequest{Index: 2, Time: time.Now().Add(fromNow).Unix(), Key: key.Public()}
		request.Signature = key.Sign(request.Digest(r.Trust.ID()))
		if status, body := exchange(dialFrom(t, 1, r.URL()), post(api.PathDocument, string(must(json.Marshal(request))))); (status == 403) != refused {
			t.Errorf("dated %v from now: got %d %s", fromNow, status, body)
		}
	}
}

// stalled is a replica whose writes never end.
type stalled struct {
	*servertest.Registry
	entered chan struct{}
}

func (s stalled) Submit(ctx context.Context, batch []server.Submission) []server.Result {
	s.entered <- struct{}{}
	<-ctx.Done()
	return []server.Result{{Outcome: api.Unknown}}
}

func TestGreedyAddressLeavesRoomForOthers(t *testing.T) {
	r := servertest.New(t)
	const greedy, other = 2, 3
	lookup := get("/v1/lookup?q=AS1")
	change := r.Change(&entry.AddNumbers{Range: servertest.Range("AS1")}, "registrar")
	submit := post(api.PathSubmit, string(must(json.Marshal(api.SubmitRequest{Changes: []api.Submission{{Entry: change.Bytes()}}}))))
	// until repeats a request while the server is still taking in the earlier ones.
	until := func(t *testing.T, url string, host byte, request string, want int) {
		t.Helper()
		var status int
		for range 500 {
			conn := dialFrom(t, host, url)
			status, _ = exchange(conn, request)
			if _ = conn.Close(); status == want {
				return
			}
			time.Sleep(2 * time.Millisecond)
		}
		t.Fatalf("address %d gets status %d, want %d", host, status, want)
	}

	t.Run("connections", func(t *testing.T) {
		url := servertest.Serve(t, r, server.Config{Limits: server.Limits{ConnectionsPerAddress: 1}})
		first := dialFrom(t, greedy, url)
		until(t, url, greedy, lookup, 429)
		until(t, url, other, lookup, 200)
		_ = first.Close()
		until(t, url, greedy, lookup, 200)
	})
	t.Run("rate, even across connections", func(t *testing.T) {
		url := servertest.Serve(t, r, server.Config{Limits: server.Limits{Rate: 40}})
		until(t, url, greedy, lookup, 429)
		until(t, url, other, lookup, 200)
	})
	t.Run("memory", func(t *testing.T) {
		url := servertest.Serve(t, r, server.Config{Limits: server.Limits{MemoryPerAddress: 100_000}})
		hog := dialFrom(t, greedy, url)
		_, _ = io.WriteString(hog, promise(api.PathLookups, 99_000)+strings.Repeat(" ", 20<<10))
		time.Sleep(50 * time.Millisecond)
		bulk := post(api.PathLookups, "AS1"+strings.Repeat(" ", 2000))
		until(t, url, greedy, bulk, 429)
		until(t, url, other, bulk, 200)
		_ = hog.Close()
		for range 5 { // large replies give their memory back too
			until(t, url, greedy, post(api.PathLookups, strings.Repeat("10.0.0.1\n", 100)), 200)
		}
	})
	t.Run("pending changes", func(t *testing.T) {
		backend := stalled{r, make(chan struct{}, 2)}
		url := servertest.Serve(t, backend, server.Config{Limits: server.Limits{PendingPerAddress: 1}})
		_, _ = io.WriteString(dialFrom(t, greedy, url), submit)
		<-backend.entered
		until(t, url, greedy, submit, 429)
		until(t, url, greedy, lookup, 200)
		_, _ = io.WriteString(dialFrom(t, other, url), submit)
		<-backend.entered
	})
	t.Run("time", func(t *testing.T) {
		url := servertest.Serve(t, r, server.Config{Limits: server.Limits{Transfer: 50 * time.Millisecond, Idle: 50 * time.Millisecond}})
		for _, start := range []string{"", "GET /healthz HT", get("/healthz"), promise(api.PathLookups, 99_000) + strings.Repeat(" ", 20<<10)} {
			conn := dialFrom(t, greedy, url)
			_, _ = io.WriteString(conn, start)
			if _, err := io.ReadAll(conn); err != nil {
				t.Errorf("after %.20q the connection stayed open: %v", start, err)
			}
		}
	})
}

func TestAnswersAreServedOverTLSAndAsReceipts(t *testing.T) {
	r := servertest.New(t)
	donor := httptest.NewTLSServer(nil) // for its certificate
	defer donor.Close()
	url := servertest.Serve(t, r, server.Config{TLS: &tls.Config{Certificates: donor.TLS.Certificates}})
	c := must(client.New(r.Trust, client.Options{Dir: t.TempDir(), Replicas: []string{url}, TLS: donor.Client().Transport.(*http.Transport).TLSClientConfig}))
	defer c.Close()
	if answer := must(c.Find(t.Context(), "10.0.0.1")); answer.Holder.ID != entry.Pool {
		t.Errorf("holder is %s", answer.Holder.ID)
	}
	_, file := exchange(dialFrom(t, 1, r.URL()), get("/v1/lookup?q=10.0.0.1&format=receipt"))
	if proven := must(must(receipt.Parse([]byte(file))).Verify(r.Trust)); proven.Answer.Holder.ID != entry.Pool {
		t.Errorf("the receipt proves %+v", proven.Answer)
	}
}

func TestAChangePastTheLimitOnConnectionsIsRefused(t *testing.T) {
	url := servertest.Serve(t, servertest.New(t), server.Config{Limits: server.Limits{ConnectionsPerAddress: 1}})
	defer dialFrom(t, 1, url).Close()
	resp, err := http.Post(url+api.PathSubmit, "application/json", strings.NewReader("{}"))
	if err != nil {
		t.Fatalf("the sender cannot tell that its change was not taken: %v", err)
	}
	if _ = resp.Body.Close(); resp.StatusCode != http.StatusTooManyRequests {
		t.Errorf("it gets status %d", resp.StatusCode)
	}
}

func TestNothingOfAGroupFollowsAMalformedChange(t *testing.T) {
	r := servertest.New(t)
	change := r.Change(&entry.AddNumbers{Range: servertest.Range("AS1")}, "registrar")
	group := []api.Submission{{Entry: []byte("junk"), Group: 1}, {Entry: change.Bytes(), Group: 1}}
	status, body := exchange(dialFrom(t, 2, r.URL()), post(api.PathSubmit, string(must(json.Marshal(api.SubmitRequest{Changes: group})))))
	if status != http.StatusBadRequest {
		t.Errorf("got %d: %s", status, body)
	}
}

// groupsSeen notes the groups of the changes that reach the backend.
type groupsSeen struct {
	*servertest.Registry
	batch []server.Submission
}

func (g *groupsSeen) Submit(ctx context.Context, batch []server.Submission) []server.Result {
	g.batch = batch
	return g.Registry.Submit(ctx, batch)
}

func TestTwoGroupsWithOneNumberDoNotJoinOverAMalformedChange(t *testing.T) {
	backend := &groupsSeen{Registry: servertest.New(t)}
	add := func(block string) api.Submission {
		return api.Submission{Entry: backend.Change(&entry.AddNumbers{Range: servertest.Range(block)}, "registrar").Bytes(), Group: 1}
	}
	body, _ := json.Marshal(api.SubmitRequest{Changes: []api.Submission{add("20.0.0.0/24"), add("20.0.1.0/24"), {Entry: []byte("junk")}, add("20.0.2.0/24")}})
	reply, err := http.Post(servertest.Serve(t, backend, server.Config{})+api.PathSubmit, "application/json", bytes.NewReader(body))
	if err != nil {
		t.Fatal(err)
	}
	defer reply.Body.Close()
	if b := backend.batch; len(b) != 3 || !b[1].Continues(b[0]) || b[2].Continues(b[1]) {
		t.Errorf("the backend got %v", b)
	}
}
