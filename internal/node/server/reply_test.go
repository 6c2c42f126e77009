package server_test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/internal/node/server/servertest"
)

func TestAnOversizedBodyIsRefusedBeforeItIsInvited(t *testing.T) {
	url := servertest.New(t).URL()
	for length, want := range map[int]int{api.MaxRequest: http.StatusContinue, api.MaxRequest + 1: http.StatusRequestEntityTooLarge} {
		c := must(net.Dial("tcp", strings.TrimPrefix(url, "http://")))
		defer c.Close()
		fmt.Fprintf(c, "POST %s HTTP/1.1\r\nHost: replica\r\nContent-Length: %d\r\nExpect: 100-continue\r\n\r\n", api.PathSubmit, length)
		reply, err := http.ReadResponse(bufio.NewReader(c), nil)
		if err != nil {
			t.Fatal(err)
		}
		defer reply.Body.Close()
		body := string(must(io.ReadAll(reply.Body)))
		if reply.StatusCode != want || want != http.StatusContinue && !strings.Contains(body, api.CodeTooLarge) {
			t.Errorf("a length of %d gets %s %s", length, reply.Status, body)
		}
	}
}
