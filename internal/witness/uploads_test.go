package witness

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"
)

func TestIdleUploadsDoNotKeepALargeRecordOut(t *testing.T) {
	const size = 2 * smallBundle
	for name, sent := range map[string]int{"that sent a byte": 1, "that fill the room": size - 1} {
		t.Run(name, func(t *testing.T) {
			h := &routes{uploads: &Uploads{room: 2 * size}, parses: make(chan struct{}, 2)}
			server := httptest.NewServer(Handler(func(w http.ResponseWriter, r *http.Request) ([]byte, error) {
				_, err := h.bundle(w, r)
				return nil, err
			}))
			defer server.Close()
			for range 2 {
				conn, err := net.Dial("tcp", server.Listener.Addr().String())
				if err != nil {
					t.Fatal(err)
				}
				defer conn.Close()
				fmt.Fprintf(conn, "POST / HTTP/1.1\r\nHost: w\r\nContent-Length: %d\r\n\r\n%s", size, strings.Repeat("#", sent))
			}
			for h.uploads.held() < 2*sent {
				time.Sleep(time.Millisecond)
			}
			reply, err := http.Post(server.URL, "text/plain", bytes.NewReader(bytes.Repeat([]byte("#\n"), size/2)))
			if err != nil {
				t.Fatal(err)
			}
			defer reply.Body.Close()
			if reply.StatusCode == http.StatusTooManyRequests {
				t.Fatal("the upload was turned away")
			}
		})
	}
}

func (u *Uploads) held() (total int) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, b := range u.open {
		total += b.size
	}
	return total
}

func TestHostThatFloodsUploadsCrowdsOutOnlyItself(t *testing.T) {
	all := &Uploads{room: 300}
	send := func(from string, size int) *upload {
		r := httptest.NewRequest(http.MethodPost, "/epochs", bytes.NewReader(make([]byte, size)))
		r.RemoteAddr = from + ":1"
		body, _ := all.admit(httptest.NewRecorder(), r)
		_, _ = io.Copy(io.Discard, body)
		return body
	}
	honest := send("192.0.2.1", 100)
	for range 50 {
		send("192.0.2.2", 60)
		if honest.wasDropped() || all.held() > all.room {
			t.Fatalf("%d bytes are held, and the other host's upload is dropped: %v", all.held(), honest.wasDropped())
		}
	}
}
