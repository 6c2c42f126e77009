package mirror

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"meridian.example/cadastre/internal/store/archive/logtest"
)

// A stuckCall keeps its turn, by stopping where its refusal's status is set.
type stuckCall struct {
	*httptest.ResponseRecorder
	stuck chan<- int
	ended <-chan struct{}
}

func (w stuckCall) WriteHeader(status int) {
	w.stuck <- status
	<-w.ended
}

func TestLeaderPassesAFloodFromItsOwnAddress(t *testing.T) {
	const turns, flood = 4, 40
	f := setUp(t)
	f.save(logtest.Tiny(0, 0, 10)...)
	for range flood {
		f.stall(addVotesPath, []byte("junk"), make(chan int, 1))
	}
	f.save([]byte("its replies ask the leader to sign"))
	stuck := make(chan int, turns)
	for range turns {
		r := httptest.NewRequest(http.MethodPost, addEntriesPath, strings.NewReader("junk"))
		r.RemoteAddr = "127.0.0.1:1"
		go (*f.handler.Load()).ServeHTTP(stuckCall{httptest.NewRecorder(), stuck, t.Context().Done()}, r)
		await(t, stuck)
	}
	must(t, f.leader.Log.Append([][]byte{[]byte("the address has no turn left")}))
	round, pushed := f.round(), make(chan int, 1)
	var err error
	go func() {
		_, err = f.pusher.Push(t.Context(), round)
		pushed <- 0
	}()
	await(t, pushed)
	must(t, err)
}
