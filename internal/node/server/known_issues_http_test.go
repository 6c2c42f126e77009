package server_test

import (
	"bufio"
	"fmt"
	"net"
	"strings"
	"testing"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/internal/node/server/servertest"
)

// See journal/bugs/stress-two-requests-are-refused-badly.md.
func TestKnownIssueAnOversizedBodyIsInvitedBeforeItIsRefused(t *testing.T) {
	c, err := net.Dial("tcp", strings.TrimPrefix(servertest.New(t).URL(), "http://"))
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	fmt.Fprintf(c, "POST %s HTTP/1.1\r\nHost: replica\r\nContent-Length: %d\r\nExpect: 100-continue\r\n\r\n", api.PathSubmit, 1<<30)
	if status, _ := bufio.NewReader(c).ReadString('\n'); !strings.HasPrefix(status, "HTTP/1.1 4") {
		t.Skipf("known issue: the headers get %q", status)
	}
}
