package witness

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/internal/trusttest"
)

func TestIdleUploadsDoNotKeepALargeRecordOut(t *testing.T) {
	const size = 2 * smallBundle
	for name, sent := range map[string]int{"that sent a byte": 1, "that fill the room": size - 1} {
		t.Run(name, func(t *testing.T) {
			uploads := NewUploads(2 * size)
			store, err := OpenSimulated(t.TempDir(), trusttest.Key("witness-0"), trusttest.Found(t, trusttest.Founding(1, 1, 0)))
			if err != nil {
				t.Fatal(err)
			}
			defer store.Close()
			mux := http.NewServeMux()
			for _, route := range Routes(store) {
				mux.Handle(route.Pattern, route.bounded(uploads, NewUploads(ReplyRoom)))
			}
			server := httptest.NewServer(mux)
			defer server.Close()
			for range 2 {
				conn, err := net.Dial("tcp", server.Listener.Addr().String())
				if err != nil {
					t.Fatal(err)
				}
				defer conn.Close()
				fmt.Fprintf(conn, "POST /epochs HTTP/1.1\r\nHost: w\r\nContent-Length: %d\r\n\r\n%s", size, strings.Repeat("#", sent))
			}
			for uploads.held() < 2*sent {
				time.Sleep(time.Millisecond)
			}
			reply, err := http.Post(server.URL+"/epochs", "text/plain", bytes.NewReader(bytes.Repeat([]byte("#\n"), size/2)))
			if err != nil {
				t.Fatal(err)
			}
			defer reply.Body.Close()
			if reply.StatusCode != http.StatusOK {
				t.Fatalf("the upload was turned away: %s", reply.Status)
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
		body, _ := all.admit(r, func() {})
		_, _ = io.Copy(io.Discard, body)
		return body
	}
	honest := send("192.0.2.1", 100)
	for range 50 {
		send("192.0.2.2", 60)
		if honest.dropped || all.held() > all.room {
			t.Fatalf("%d bytes are held, and the other host's upload is dropped: %v", all.held(), honest.dropped)
		}
	}
}

func TestSmallUploadOutlivesJunkFromItsOwnAddress(t *testing.T) {
	all := NewUploads(1000)
	send := func(from string, size int) *upload {
		body, _ := all.admit(&http.Request{RemoteAddr: from}, func() {})
		body.charge(size)
		return body
	}
	order, other := send("[2001:db8::1]:1", 10), send("192.0.2.1:1", 400)
	for i := range 50 { // One sender has all of these addresses.
		send(fmt.Sprintf("[2001:db8::%x]:1", i+1), 200)
	}
	if order.dropped || other.dropped || all.held() > all.room {
		t.Fatalf("%d bytes are held; dropped: the small upload %v, the other host's %v", all.held(), order.dropped, other.dropped)
	}
}

func TestABodyIsChargedWhateverItsMethod(t *testing.T) {
	for _, method := range []string{http.MethodPost, http.MethodPut, http.MethodPatch} {
		var err error
		read := http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { _, err = io.ReadAll(r.Body) })
		NewUploads(10).Charge(read).ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(method, "/", strings.NewReader("over ten bytes")))
		if !errors.Is(err, ErrCrowdedOut) {
			t.Errorf("a %s that is larger than the room: %v", method, err)
		}
	}
}
