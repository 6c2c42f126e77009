package publishing

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/cadastre/bases"
	"meridian.example/cadastre/internal/base/fetch"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/trust"
)

// A scene is a sender whose link carries a piece a second, and three mirrors.
type scene struct {
	link    chan struct{}
	mu      sync.Mutex
	sent    int
	mirrors [3]fakeMirror
}

type fakeMirror struct {
	*scene
	has                               map[bases.Piece]bool
	apart, discards, boasts, trickles bool
}

func (m *fakeMirror) PutBase(context.Context, *bases.Base) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.has = map[bases.Piece]bool{}
	return nil
}

func (m *fakeMirror) Lacks(_ context.Context, b *bases.Base) ([]bases.Piece, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.has == nil {
		return nil, &fetch.StatusError{Code: http.StatusNotFound}
	}
	return slices.DeleteFunc(slices.Clone(b.Pieces), func(p bases.Piece) bool { return m.has[p] || m.boasts }), nil
}

func (m *fakeMirror) PutPacked(ctx context.Context, p bases.Piece, _ []byte) error {
	if m.trickles && !sleep.For(ctx, 4*time.Minute) {
		return ctx.Err()
	}
	m.link <- struct{}{}
	time.Sleep(time.Second)
	<-m.link
	m.mu.Lock()
	defer m.mu.Unlock()
	m.sent++
	for i := range m.mirrors {
		if other := &m.mirrors[i]; !m.discards && !other.discards && (other == m || !m.apart) {
			other.has[p] = true
		}
	}
	return nil
}

func TestEachPieceCrossesASlowLinkAboutOnce(t *testing.T) {
	const pieces = 250
	b := new(bases.Base)
	for i := range pieces {
		b.Pieces = append(b.Pieces, bases.Piece{Length: bases.MaxPieceBytes, Hash: trust.Hash{byte(i)}})
	}
	for name, c := range map[string]struct {
		spoil func(*[3]fakeMirror)
		most  float64
	}{
		"honest mirrors":        {func(*[3]fakeMirror) {}, 1.05},
		"one throws them away":  {func(m *[3]fakeMirror) { m[0].discards = true }, 1.3},
		"one claims to be full": {func(m *[3]fakeMirror) { m[0].boasts = true }, 1.05},
		"one reads slowly":      {func(m *[3]fakeMirror) { m[0].trickles = true }, 1.1},
		"none can copy":         {func(m *[3]fakeMirror) { m[0].apart, m[1].apart, m[2].apart = true, true, true }, 3.2},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := &scene{link: make(chan struct{}, 1)}
			c.spoil(&s.mirrors)
			u := &upload{base: b, read: func(bases.Piece) ([]byte, error) { return nil, nil }, awaited: map[bases.Piece]time.Time{}}
			ctx, stop := context.WithCancel(t.Context())
			began := time.Now()
			var first, honest sync.WaitGroup
			var failed [3]error
			for i, group := range []*sync.WaitGroup{&first, &honest, &honest} {
				s.mirrors[i].scene = s
				group.Go(func() { failed[i] = u.fill(ctx, &s.mirrors[i]) })
			}
			honest.Wait()
			took := time.Since(began).Seconds()
			stop()
			first.Wait()
			if err := errors.Join(failed[1:]...); err != nil || len(s.mirrors[1].has) != pieces || len(s.mirrors[2].has) != pieces {
				t.Errorf("%s: the honest have %d and %d: %v", name, len(s.mirrors[1].has), len(s.mirrors[2].has), err)
			}
			if took > c.most*pieces || float64(s.sent) > c.most*pieces {
				t.Errorf("%s: %d pieces took %d uploads and %.0f s", name, pieces, s.sent, took)
			}
		})
	}
}
