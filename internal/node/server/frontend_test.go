package server_test

import (
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/valyala/fasthttp"

	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/node/server/reading"
	"meridian.example/cadastre/internal/node/server/servertest"
)

func TestALargeReplysBufferIsNotHandedOn(t *testing.T) {
	for range 20 { // A pool may drop anything.
		large := server.NewReply()
		large.Bytes = make([]byte, 1<<20)
		_ = large.Close()
		if next := server.NewReply(); cap(next.Bytes) >= 1<<20 {
			t.Fatalf("an empty reply holds %d bytes, for which nobody is charged", cap(next.Bytes))
		}
	}
}

func TestAReplicaThatIsAloneGivesNoUnprovenAnswer(t *testing.T) {
	var alone atomic.Bool
	s := server.New(servertest.New(t), server.Config{Logger: slog.New(slog.DiscardHandler), Alone: alone.Load})
	ln := must(net.Listen("tcp", "127.0.0.1:0"))
	go func() {
		_ = s.ServeOn(t.Context(), ln, func(ctx *fasthttp.RequestCtx) {
			reply, err := s.Answer(ctx.Conn(), "AS7", false, func(b []byte, _ *reading.Reading) []byte { return b })
			if err != nil {
				ctx.SetStatusCode(http.StatusServiceUnavailable)
				return
			}
			reply.Send(ctx)
		})
	}()
	for isAlone, want := range map[bool]int{false: http.StatusOK, true: http.StatusServiceUnavailable} {
		alone.Store(isAlone)
		reply, err := http.Get("http://" + ln.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		if _ = reply.Body.Close(); reply.StatusCode != want {
			t.Errorf("alone: %t gives %s", isAlone, reply.Status)
		}
	}
}
