package mirror

import (
	"fmt"
	"net"
	"strings"
	"testing"

	"meridian.example/cadastre/internal/store/archive/logtest"
)

func TestIdleSendersDoNotKeepAGzippedUploadOut(t *testing.T) {
	t.Parallel()
	f := setUp(t)
	must(t, f.leader.Log.Append(logtest.Mixed(1, 600)))
	s := f.signed()
	f.vote()
	for range 2 * maxInflating {
		conn, err := net.Dial("tcp", strings.TrimPrefix(f.url, "http://"))
		must(t, err)
		defer conn.Close()
		fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: m\r\nContent-Encoding: gzip\r\nContent-Length: 99\r\nExpect: 100-continue\r\n\r\n", addEntriesPath)
		_, err = conn.Read(make([]byte, 1)) // the mirror now waits for the body
		must(t, err)
	}
	must(t, f.pusher.addCheckpoint(t.Context(), f.round(), s))
	body, _, _, err := f.pusher.pack(f.leader.Log, upload{s.Origin, 0, 600})
	must(t, err)
	if got := postGzipped(t, f.url, body); !strings.HasPrefix(got, "200 ") {
		t.Fatal(got)
	}
}
