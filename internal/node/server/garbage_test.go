//go:build !race

package server_test

import (
	"bufio"
	"fmt"
	"net/url"
	"testing"

	"github.com/valyala/fasthttp"

	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/node/server/servertest"
)

// A connection that allocates has to help the collector before it can answer.
func TestUsualLookupsMakeNoGarbage(t *testing.T) {
	r := servertest.New(t)
	alice := r.Member("ALICE", "10.0.0.0/8")
	conn := dialFrom(t, 1, servertest.Serve(t, r, server.Config{}))
	replies, reply := bufio.NewReader(conn), new(fasthttp.Response)
	newest := fmt.Sprintf("&min=%d:%d", r.View().Epoch, r.View().Tree.N)
	for _, q := range []string{"10.1.2.3", "10.1.0.0/16", "2001:db8::1", "AS1", "10.0.0.5-10.0.0.9", "inside:10.0.0.0/8 limit=10", "holder:ALICE", "holdings:" + alice.String()} {
		request := []byte(get("/v1/lookup?q=" + url.QueryEscape(q) + newest))
		allocations := testing.AllocsPerRun(200, func() {
			must(conn.Write(request))
			if err := reply.Read(replies); err != nil || reply.StatusCode() != 200 {
				t.Fatalf("%s: status %d, %v", q, reply.StatusCode(), err)
			}
		})
		if allocations > 0 {
			t.Errorf("%s makes %v allocations", q, allocations)
		}
	}
}
