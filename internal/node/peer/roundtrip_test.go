package peer_test

import (
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/node/peer"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/sig"
)

// A starvedListener's connections deliver each reply 3.3 s late, while starved is set.
type starvedListener struct {
	net.Listener
	starved atomic.Bool
}

func (l *starvedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	inner, outer := net.Pipe()
	go func() {
		_, _ = io.Copy(outer, conn)
		_ = outer.Close()
	}()
	type packet struct {
		data []byte
		due  time.Time
	}
	line := make(chan packet, 1024)
	go func() {
		defer close(line)
		for {
			data := make([]byte, 4096)
			n, err := outer.Read(data)
			if err != nil {
				return
			}
			p := packet{data: data[:n]}
			if l.starved.Load() {
				p.due = time.Now().Add(3300 * time.Millisecond)
			}
			line <- p
		}
	}()
	go func() {
		defer conn.Close()
		for p := range line {
			time.Sleep(time.Until(p.due))
			_, _ = conn.Write(p.data)
		}
	}()
	return inner, nil
}

// measuring returns a group of two that pings the other member at l, until the context ends.
func measuring(t *testing.T, l net.Listener) (_ context.Context, _ *peer.Group, stopOther func()) {
	own, other := sig.KeyFromSeed([32]byte{1}), sig.KeyFromSeed([32]byte{2})
	group, err := peer.NewGroup(own, []peer.Member{{Key: own.Public()}, {Key: other.Public(), Addr: l.Addr().String()}}, nil)
	if err != nil {
		t.Fatal(err)
	}
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	var wg sync.WaitGroup
	t.Cleanup(wg.Wait)
	t.Cleanup(stop)
	serving, stopOther := context.WithCancel(ctx)
	wg.Go(func() {
		_ = peer.Serve(serving, l, other, func(sig.PublicKey) bool { return true }, http.NotFoundHandler(), slog.New(slog.DiscardHandler))
	})
	wg.Go(func() { group.Measure(ctx) })
	return ctx, group, stopOther
}

func TestRoundTripIsMeasuredThoughItOutlastsAConnectionsUsualSilence(t *testing.T) {
	testenv.Slow(t)
	plain, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	l := &starvedListener{Listener: plain}
	ctx, group, _ := measuring(t, l)
	await := func(least, most time.Duration) {
		t.Helper()
		for took := group.RoundTrip(); took < least || took > most; took = group.RoundTrip() {
			if !sleep.For(ctx, 10*time.Millisecond) {
				t.Fatalf("the round trip is taken to be %v, want %v to %v", took, least, most)
			}
		}
	}
	await(1, time.Second)
	l.starved.Store(true)
	await(3*time.Second, time.Minute)
	l.starved.Store(false)
	await(1, time.Second)
}

func TestReplicaIsCutOffOnceNoMajorityAnswers(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	ctx, group, stopOther := measuring(t, l)
	await := func(cutOff bool) {
		t.Helper()
		for group.IsCutOff() != cutOff || !cutOff && group.RoundTrip() == 0 {
			if !sleep.For(ctx, 10*time.Millisecond) {
				t.Fatalf("cut off is never %v", cutOff)
			}
		}
	}
	await(false)
	stopOther()
	await(true)
}
