package server

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/valyala/fasthttp"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/trust"
)

func TestReadersInStepsStayTogetherUntilSomethingMustReachThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { // whose clock starts as a step does
		s := new(Server)
		publish := func(epoch, size uint64, fence *trust.Fence) *Served {
			v := &Served{View: &View{Epoch: epoch, Fence: fence}, Number: checkpoint.Number{Epoch: epoch, Size: size}}
			s.heads.keepForSteps(v)
			s.heads.newest.Store(v)
			return v
		}
		ask := func(args string) (*Served, error) {
			var ctx fasthttp.RequestCtx
			ctx.Request.SetRequestURI("/?" + args)
			v, _, err := s.viewFor(&ctx, s.heads.newest.Load())
			return v, err
		}
		expect := func(why, args string, want *Served) {
			t.Helper()
			if got, err := ask(args); got != want {
				t.Fatalf("%s: got %+v, %v; want %s", why, got, err, want.Number)
			}
		}

		first := publish(1, 10, nil)
		expect("the first reader", "step=2000", first)
		time.Sleep(500 * time.Millisecond)
		second := publish(1, 20, nil)
		expect("in the same step", "min=1:10&step=2000", first)
		expect("with no step", "min=1:10", second)
		expect("in a shorter step", "min=1:10&step=250", second)
		third := publish(1, 30, nil)
		expect("a reader that has seen more", "min=1:11&step=2000", second)
		time.Sleep(1500 * time.Millisecond)
		expect("in the next step, with no new checkpoint", "min=1:10&step=2000", third)
		expect("fresher cosignatures", "step=2000", publish(1, 30, nil))
		expect("a fence", "step=2000", publish(1, 40, new(trust.Fence)))
		expect("a new epoch", "step=2000", publish(2, 50, nil))

		time.Sleep(2 * time.Second)
		publish(2, 60, nil)
		if kept := *s.heads.stepped.Load(); len(kept) != 0 {
			t.Errorf("%d old states are still held", len(kept))
		}
		for _, bad := range []string{"step=0", "step=2001", "step=-1", "step=2s"} {
			if _, err := ask(bad); err == nil {
				t.Errorf("%s is accepted", bad)
			}
		}
	})
}
