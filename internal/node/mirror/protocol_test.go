package mirror

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"strings"
	"testing"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/store/archive/tiles"
)

// postGzipped returns the status, content type and body of the reply to an add-entries call.
func postGzipped(t *testing.T, url string, body []byte) string {
	t.Helper()
	var zipped bytes.Buffer
	z := gzip.NewWriter(&zipped)
	_, err := z.Write(body)
	must(t, errors.Join(err, z.Close()))
	req, err := http.NewRequestWithContext(t.Context(), http.MethodPost, url+addEntriesPath, &zipped)
	must(t, err)
	req.Header.Set("Content-Encoding", "gzip")
	resp, err := http.DefaultClient.Do(req)
	must(t, err)
	reply, err := io.ReadAll(resp.Body)
	must(t, errors.Join(err, resp.Body.Close()))
	return fmt.Sprintf("%d %s %s", resp.StatusCode, resp.Header.Get("Content-Type"), reply)
}

// The replies that c2sp.org/tlog-mirror prescribes, to a client that knows nothing of registries.
func TestAddEntriesAnswersAsSpecified(t *testing.T) {
	t.Parallel()
	f := setUp(t)
	must(t, f.leader.Log.Append(logtest.Mixed(1, 600)))
	s := f.signed()
	body := func(u upload) []byte {
		b, _, _, err := f.pusher.pack(f.leader.Log, u)
		must(t, err)
		return b
	}
	post := func(body []byte, want string) {
		t.Helper()
		if got := postGzipped(t, f.url, body); !strings.HasPrefix(got, want) {
			t.Fatalf("got %q, want %q", got, want)
		}
	}
	f.vote()
	whole := body(upload{s.Origin, 0, 600})
	post(body(upload{"other.example", 0, 600}), "404")
	post(whole, "422") // no pending checkpoint
	must(t, f.pusher.addCheckpoint(t.Context(), f.round(), s))
	post(body(upload{s.Origin, 0, 599}), "409 text/x.tlog.mirror-info 600\n0\n\n")
	post(body(upload{s.Origin, 1, 600}), "409 text/x.tlog.mirror-info 600\n0\n\n")
	post(whole[:1000], "400")
	post(bytes.Replace(whole, []byte("São"), []byte("Sao!"), 1), "422")
	post(whole[:len(whole)-1], "202 text/x.tlog.mirror-info 600\n512\n\n")
	post(body(upload{s.Origin, 300, 600}), "200 text/plain; charset=utf-8 — mirror-0 ")
	f.restart(func() {})
	post(body(upload{s.Origin, 600, 600}), "200")
	f.restart(func() {})
	must(t, f.leader.Log.Append(logtest.Tiny(0, 600, 601)))
	must(t, f.pusher.addCheckpoint(t.Context(), f.round(), f.signed()))
	post(body(upload{s.Origin, 600, 600}), "200") // its own checkpoint, with a later one pending

	prefix := fmt.Sprintf("%s/%x", f.url, sha256.Sum256([]byte(s.Origin)))
	log, err := tiles.Dial(t.Context(), prefix, http.DefaultClient)
	must(t, err)
	note, err := log.Checkpoint()
	must(t, err)
	served, err := checkpoint.Parse(note)
	must(t, err)
	if root, err := merkle.Root(log, 600); err != nil || root != s.Root || len(f.chain.Current().Cosignatures(served)) != 1 {
		t.Fatalf("the monitoring prefix serves %q, %v", note, err)
	}
}

func TestUploadIsReadInTheSpecsFormAndInThatOfTheLastRelease(t *testing.T) {
	t.Parallel()
	f := setUp(t)
	f.save([]byte("first"))
	origin := f.signed().Origin
	rest := origin + "\x00\x00\x00\x00\x00\x00\x00\x01" + "\x00\x00\x00\x00\x00\x00\x00\x01" + "\x00\x03abc" // with a ticket
	for _, size := range [][]byte{{byte(len(origin))}, {0, byte(len(origin))}} {
		if got := postGzipped(t, f.url, append(size, rest...)); !strings.HasPrefix(got, "200") {
			t.Errorf("with the origin's size in %d bytes: %s", len(size), got)
		}
	}
}

func TestAnUploadIsSentInTheSpecsFormAndReadInTheDraftsToo(t *testing.T) {
	u := upload{"origin", 1, 5}
	if !bytes.HasPrefix(u.append(nil), []byte("\x06origin")) {
		t.Errorf("it is sent as %q", u.append(nil))
	}
	for _, body := range [][]byte{u.append(nil), u.append([]byte{0})} {
		if got, err := readUpload(bufio.NewReader(bytes.NewReader(body))); got != u || err != nil {
			t.Errorf("%q is read as %v: %v", body, got, err)
		}
	}
}

func TestStalledUploadHoldsUpNobody(t *testing.T) {
	t.Parallel()
	f := setUp(t)
	must(t, f.leader.Log.Append(logtest.Tiny(0, 0, 600)))
	must(t, f.pusher.addCheckpoint(t.Context(), f.round(), f.signed()))
	body, _, _, err := f.pusher.pack(f.leader.Log, upload{f.signed().Origin, 0, 600})
	must(t, err)
	f.vote()
	r, w := io.Pipe()
	done := make(chan error)
	go func() { _, err := f.mirror.addEntries(bufio.NewReader(r), math.MaxUint64, 0); done <- err }()
	_, err = w.Write(body[:len(body)/2])
	must(t, err)
	f.save([]byte("a later round"))
	_, err = w.Write(body[len(body)/2:])
	must(t, err)
	if p, ok := errors.AsType[*progress](<-done); !ok || p.status != http.StatusConflict || f.mirror.store.State().Last.Size != 601 {
		t.Fatalf("the stale upload got %v", p)
	}
	if _, err := archive.NewRemote(f.url, nil, nil).Get(t.Context(), "/healthz", 10); err != nil {
		t.Fatal(err)
	}
}

func FuzzUpload(f *testing.F) {
	holes := merkle.Holes{{Level: 1, N: 1}}
	p := entryPackage{start: 1, end: 5, entries: logtest.Tiny(0, 1, 5), proof: make([]merkle.Hash, 2)}
	f.Add(p.append(upload{"origin", 1, 5}.append(nil), holes))
	f.Add(p.append(upload{"origin", 1, 5}.append([]byte{0}), holes))
	f.Add([]byte("12\n3\n\n"))
	f.Fuzz(func(t *testing.T, body []byte) {
		_, _ = parseProgress(body)
		r := bufio.NewReader(bytes.NewReader(body))
		u, err := readUpload(r)
		if err != nil || u.start == u.end {
			return
		}
		if p := u.next(u.start, holes); p.read(r, holes, new(segment.Buffer)) == nil && !bytes.Contains(body, p.append(nil, holes)) {
			t.Fatalf("%+v was not in the request", p)
		}
	})
}
