package stored

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/fetch"
	"meridian.example/cadastre/internal/base/fetch/fetchtest"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/testenv"
)

// A faulty node sends the first half of each chunk as it should, and leaves each read of the rest to a fault.
type faulty struct {
	http.RoundTripper
	fault func(req *http.Request, read []byte) error
}

func (f faulty) RoundTrip(req *http.Request) (*http.Response, error) {
	resp, err := f.RoundTripper.RoundTrip(req)
	if length, _ := strconv.Atoi(req.URL.Query().Get("length")); err == nil && length > 100_000 {
		resp.Body = &faultyBody{resp.Body, length / 2, func(read []byte) error { return f.fault(req, read) }}
	}
	return resp, err
}

type faultyBody struct {
	io.ReadCloser
	sound int
	fault func([]byte) error
}

func (b *faultyBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if b.sound -= n; b.sound < 0 && err == nil {
		err = b.fault(p[:n])
	}
	return n, err
}

func onOneLink(t *testing.T, clients ...*http.Client) (nodes []*Source) {
	t.Helper()
	ctx := fetch.Share(t.Context())
	for i, client := range clients {
		nodes = append(nodes, Node(fmt.Sprintf("http://mirror%d.example", i), fetch.NewRoute(ctx, client)))
	}
	return nodes
}

// findSame is find for a fake clock, under which nothing may use the decompressors that tests share.
func (s *sample) findSame(t *testing.T, f *Fetcher, chunk uint64) (found Found, hints []byte) {
	t.Helper()
	x, err := directory(write(t, s.segment, nil)).index(t.Context(), 0)
	must(t, err)
	at, _ := x.Locate(chunk, s.roots[chunk])
	want := x.Packed(chunk, s.segment[at.Offset:][:at.Length])
	isSame := func(p *segment.Packed, _ entry.Hash) bool {
		return bytes.Equal(p.Blocks, want.Blocks) && bytes.Equal(p.Words, want.Words)
	}
	if !f.Find(t.Context(), chunk, isSame, func(got Found) { found, hints = got, bytes.Clone(got.Hints) }) {
		t.Fatalf("chunk %d was not found", chunk)
	}
	return found, hints
}

func TestAnotherNodeGoesOnFromTheSameByte(t *testing.T) {
	t.Parallel()
	s := load(t)
	honest := Handler(write(t, s.segment, s.hints))
	for name, fault := range map[string]func(*http.Request, []byte) error{
		"is sound": func(*http.Request, []byte) error { return nil },
		"is lost":  func(*http.Request, []byte) error { return io.ErrUnexpectedEOF },
		"stalls":   func(req *http.Request, _ []byte) error { <-req.Context().Done(); return req.Context().Err() },
		"trickles": func(req *http.Request, _ []byte) error {
			sleep.For(req.Context(), time.Second/2)
			return req.Context().Err()
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			link := fetchtest.New(200_000)
			link.Spares = func(req *http.Request) bool { return req.URL.Query().Get("at") == "0" }
			bad := &http.Client{Transport: faulty{link.Client(honest).Transport, fault}}
			f := s.fetcher(onOneLink(t, bad, link.Client(honest), link.Client(honest))...)
			f.Expect(t.Context(), 0, chunks)
			for n := range uint64(chunks) {
				if _, hints := s.findSame(t, f, n); !bytes.Equal(hints, hintsOf(n)) {
					t.Errorf("one node %s: chunk %d lacks its hints", name, n)
				}
			}
			if pulled, once := link.Bytes.Load(), len(s.segment)+len(s.hints); pulled > int64(once) {
				t.Errorf("one node %s: %d bytes were pulled for %d", name, pulled, once)
			}
		})
	}
}

func TestHintsCrossOnlyAWideLink(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	s := load(t)
	for speed, wanted := range map[int]bool{2_000_000: false, 100_000_000: true} {
		node := Handler(write(t, s.segment, s.hints))
		synctest.Test(t, func(t *testing.T) {
			link := fetchtest.New(speed)
			link.Spares = func(req *http.Request) bool { return req.URL.Query().Get("at") == "0" }
			f := s.fetcher(onOneLink(t, link.Client(node))...)
			for began := time.Now(); time.Since(began) < 5*time.Second && link.Bytes.Load() < 60<<20; {
				s.findSame(t, f, 0)
			}
			time.Sleep(3 * time.Second)
			if _, hints := s.findSame(t, f, 1); (hints != nil) != wanted {
				t.Errorf("at %d bytes a second, the hints have %d bytes", speed, len(hints))
			}
		})
	}
}

func TestALiarCostsOneChunkAndNoOtherNodeIsBlamed(t *testing.T) {
	t.Parallel()
	s := load(t)
	falseWords := bytes.Clone(s.segment)
	clear(falseWords[segment.HeaderLen:][:1000])
	honest := Handler(write(t, s.segment, nil))
	for _, lies := range [][]byte{s.damaged(t, 0.5), falseWords} {
		link := fetchtest.New(1 << 30)
		f := s.fetcher(onOneLink(t, link.Client(Handler(write(t, lies, nil))), link.Client(honest))...)
		for n := range uint64(chunks) {
			if found, _ := find(t, f, n); slices.Contains(found.Damaged, 1) {
				t.Errorf("the honest node was blamed for chunk %d", n)
			}
		}
		if pulled := link.Bytes.Load(); pulled > int64(len(s.segment))*3/2 {
			t.Errorf("%d bytes were pulled for %d", pulled, len(s.segment))
		}
	}
}

func TestAPaddedChunkIsNotFetched(t *testing.T) {
	t.Parallel()
	s := load(t)
	padded := append(bytes.Clone(s.segment), make([]byte, 5<<20)...)
	binary.BigEndian.PutUint64(padded[27+8:], 5<<20) // the length of the first chunk
	honest, padder := Handler(write(t, s.segment, nil)), Handler(write(t, padded, nil))
	synctest.Test(t, func(t *testing.T) {
		link := fetchtest.New(2_000_000)
		if found, _ := s.findSame(t, s.fetcher(onOneLink(t, link.Client(padder), link.Client(honest))...), 0); found.Source != 1 {
			t.Errorf("the chunk came from node %d", found.Source)
		}
	})
}

func TestWordsThatAreAtHandAreNotFetched(t *testing.T) {
	t.Parallel()
	s, own := load(t), t.TempDir()
	whole := write(t, s.segment, nil)
	s.fetcher(Directory(whole)).Find(t.Context(), 1, isTrue, func(found Found) {
		must(t, segment.Append(own, 1, func(w *segment.Writer) error { return w.AddPacked(1, s.roots[1], found.Packed) }))
	})
	x, err := directory(whole).index(t.Context(), 0)
	must(t, err)
	synctest.Test(t, func(t *testing.T) {
		link := fetchtest.New(2_000_000)
		growing := Growing(own, func(chunk uint64, _ merkle.Hash) bool { return chunk == 1 })
		s.findSame(t, s.fetcher(append(onOneLink(t, link.Client(Handler(whole))), growing)...), 0)
		if at, _ := x.Locate(0, s.roots[0]); link.Bytes.Load() > int64(at.Length+2*segment.HeaderLen) {
			t.Errorf("%d bytes were pulled for a chunk of %d", link.Bytes.Load(), at.Length)
		}
	})
}
