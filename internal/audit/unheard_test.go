package audit

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"
	"time"

	"meridian.example/cadastre/internal/archive"
	"meridian.example/cadastre/internal/archive/segment"
	"meridian.example/cadastre/internal/cosigners"
	"meridian.example/cadastre/internal/merkle"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/provenlog/stitch"
)

func TestATimeIsResolvedByWitnessesThatAreSlowerThanThoseWhoCannot(t *testing.T) {
	t.Parallel()
	const size = 4 * segment.ChunkSize
	witnesses := slowWitnesses(t, newSketch(size, size, size/2), 0)
	for i, w := range witnesses.witnesses[:18] {
		honest, err := url.Parse(w.URL)
		check(t, err)
		front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if i < 9 {
				_, _ = w.Write([]byte("[]"))
				return
			}
			time.Sleep(4 * cosigners.Grace)
			httputil.NewSingleHostReverseProxy(honest).ServeHTTP(w, r)
		}))
		t.Cleanup(front.Close)
		witnesses.witnesses[i].URL = front.URL
	}
	from, _, err := witnesses.resolve(t.Context(), time.Unix(1e9, 0).Add(6*time.Hour), size)
	if err != nil || from != size/2 {
		t.Errorf("it resolves to %d, and not %d: %v", from, size/2, err)
	}
}

// A deadCopy has told its size, and answers nothing more.
type deadCopy struct{ *sketch }

var errDead = errors.New("connection refused")

func (deadCopy) Hash(int, uint64) (merkle.Hash, error)               { return merkle.Hash{}, errDead }
func (deadCopy) Hashes(int, uint64, int) ([]merkle.Hash, error)      { return nil, errDead }
func (deadCopy) Read(uint64, int, *segment.Buffer) ([][]byte, error) { return nil, errDead }

func TestAScanDoesNotCallAnUnreadCopyRewritten(t *testing.T) {
	t.Parallel()
	const size = 2*segment.ChunkSize + 100
	truth := newSketch(size, size, segment.ChunkSize)
	c := &Copies{Opened: []*provenlog.Source{
		provenlog.NewSource(t.Context(), &archive.Copy{Name: "whole", Log: truth}),
		provenlog.NewSource(t.Context(), &archive.Copy{Name: "http://dead.example", Log: deadCopy{truth}}),
	}}
	c.Pool = stitch.NewPool(t.Context(), c.Opened[0], c.Opened[1])
	tree := c.Pool.Prove(size, truth.head().Root, stitch.Quick)
	if f := bisect(c, tree, true)[1]; f.Rewritten || f.Unread == "" {
		t.Errorf("the dead copy: %+v", f)
	}
}
