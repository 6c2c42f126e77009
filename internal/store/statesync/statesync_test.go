package statesync

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/cadastre/internal/base/packing"
	"meridian.example/cadastre/internal/store/statetest"
	"meridian.example/cadastre/state"
)

func TestMain(m *testing.M) {
	// The shared coders make their channels at first use, and no bubble may own those.
	if _, err := packing.Unpack(nil, packing.Pack(nil, []byte{0}), 1); err != nil {
		panic(err)
	}
	m.Run()
}

// inProcess reaches a handler with no socket, so that time can be simulated.
type inProcess struct{ http.Handler }

func (h inProcess) RoundTrip(req *http.Request) (*http.Response, error) {
	w := httptest.NewRecorder()
	h.ServeHTTP(w, req)
	return w.Result(), req.Context().Err()
}

func sourceOf(h http.Handler) Source {
	return Source{"http://node.invalid", &http.Client{Transport: inProcess{h}}}
}

func TestAnOfferedStateIsKeptWhileItIsAskedFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first := statetest.New(10)
		current := first
		source := sourceOf(NewServer(func() (*state.State, []byte) { return current, []byte(rootText(current.Root())) }))
		wantOffer := func(when string, s *state.State) {
			if offer, err := source.Offer(t.Context()); string(offer) != rootText(s.Root()) {
				t.Fatalf("%s: it offered another state (%v)", when, err)
			}
		}
		wantFetch := func(when string, s *state.State, want error) {
			if _, err := source.Fetch(t.Context(), state.NewFetcher(state.Empty()), s.Root()); !errors.Is(err, want) {
				t.Fatalf("%s: %v", when, err)
			}
		}
		wantOffer("at first", first)
		current = statetest.Edited(first, 0, 1)
		for range sharedFor / time.Second {
			wantOffer("during another's fetch", first)
			wantFetch("after the node has moved on", first, nil)
			time.Sleep(time.Second)
		}
		wantOffer("though a client never stops asking", current)
		wantFetch("after a new offer", first, ErrMovedOn)
		time.Sleep(keptUnasked + time.Second)
		wantFetch("after a long pause", current, ErrMovedOn)
	})
}

func TestASourceThatIsSilentOrOldFailsWithItsReason(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		silent := sourceOf(http.HandlerFunc(func(_ http.ResponseWriter, req *http.Request) { <-req.Context().Done() }))
		if _, err := silent.Fetch(t.Context(), state.NewFetcher(state.Empty()), [32]byte{1}); !errors.Is(err, errSilent) {
			t.Error(err)
		}
		if _, err := sourceOf(http.NotFoundHandler()).Offer(t.Context()); !errors.Is(err, ErrNotServed) {
			t.Error(err)
		}
	})
}
