package link

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// A megabyte takes a second on it.
var narrow = Shape{Mbit: 8, RoundTrip: 100 * time.Millisecond}

// onFakeClock runs a test on a link, and gives it the time since the start.
func onFakeClock(t *testing.T, shape Shape, test func(t *testing.T, l *Link, elapsed func() time.Duration)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		l, start := New(shape), time.Now()
		defer l.Close()
		test(t, l, func() time.Duration { return time.Since(start) })
	})
}

// open connects to a server, which hangs up when it returns.
func open(l *Link, serve func(net.Conn)) net.Conn {
	client, near := net.Pipe()
	l.connect(near, func() (net.Conn, error) {
		far, server := net.Pipe()
		go func() {
			defer server.Close()
			serve(server)
		}()
		return far, nil
	})
	return client
}

// download asks with one byte for so many, and checks that they come whole.
func download(t *testing.T, l *Link, size int) {
	t.Helper()
	file := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(file)
	conn := open(l, func(c net.Conn) {
		_, _ = c.Read(make([]byte, 1))
		_, _ = c.Write(file)
	})
	_, _ = conn.Write([]byte{0})
	if got, err := io.ReadAll(conn); err != nil || !bytes.Equal(got, file) {
		t.Errorf("%d of %d bytes came, or others: %v", len(got), size, err)
	}
}

func expectAbout(t *testing.T, what string, got, want time.Duration) {
	t.Helper()
	if (got - want).Abs() > time.Millisecond {
		t.Errorf("%s took %v, and should take %v", what, got, want)
	}
}

func TestADownloadTakesAHandshakeARoundTripAndItsBytes(t *testing.T) {
	for _, shape := range []Shape{narrow, {15, 300 * time.Millisecond}, {1000, 80 * time.Millisecond}, {100, 0}} {
		onFakeClock(t, shape, func(t *testing.T, l *Link, elapsed func() time.Duration) {
			download(t, l, 4e6)
			expectAbout(t, shape.String(), elapsed(), 2*shape.RoundTrip+time.Duration(32/shape.Mbit*float64(time.Second)))
			if l.Pulled() != 4e6 {
				t.Errorf("%s counted %d bytes", shape, l.Pulled())
			}
		})
	}
}

func TestMoreConnectionsGetNoMoreOfALink(t *testing.T) {
	onFakeClock(t, narrow, func(t *testing.T, l *Link, elapsed func() time.Duration) {
		var all sync.WaitGroup
		for range 8 {
			all.Go(func() {
				// The first to start fills the queue, and stays that far ahead.
				if download(t, l, 250_000); elapsed() < 2200*time.Millisecond-8*(queueTime+turnTime) {
					t.Errorf("one of eight was done after %v, so they did not share evenly", elapsed())
				}
			})
		}
		all.Wait()
		expectAbout(t, "two megabytes", elapsed(), 2200*time.Millisecond)
	})
}

func TestAnIdleLinkSavesNothingUp(t *testing.T) {
	onFakeClock(t, narrow, func(t *testing.T, l *Link, elapsed func() time.Duration) {
		download(t, l, 1e6)
		time.Sleep(time.Minute)
		download(t, l, 1e6)
		expectAbout(t, "two downloads and a pause", elapsed(), time.Minute+2400*time.Millisecond)
	})
}

func TestAnUploadIsPacedAndNotCountedAsPulled(t *testing.T) {
	onFakeClock(t, narrow, func(t *testing.T, l *Link, elapsed func() time.Duration) {
		received := make(chan int64)
		conn := open(l, func(c net.Conn) {
			n, _ := io.Copy(io.Discard, c)
			received <- n
		})
		_, _ = conn.Write(make([]byte, 1e6))
		_ = conn.Close()
		if n := <-received; n != 1e6 || l.Pulled() != 0 {
			t.Errorf("%d bytes arrived, and %d count as pulled", n, l.Pulled())
		}
		expectAbout(t, "the upload", elapsed(), 1150*time.Millisecond)
	})
}

func TestAReaderThatStopsPullsOnlyAWindow(t *testing.T) {
	onFakeClock(t, narrow, func(t *testing.T, l *Link, _ func() time.Duration) {
		open(l, func(c net.Conn) { _, _ = c.Write(make([]byte, 10e6)) })
		time.Sleep(time.Minute)
		if pulled := l.Pulled(); pulled < 100_000 || pulled > 300_000 {
			t.Errorf("%d bytes were pulled, and a round trip holds 100,000", pulled)
		}
	})
}

func TestANodeThatIsDownClosesTheConnectionAfterARoundTrip(t *testing.T) {
	onFakeClock(t, narrow, func(t *testing.T, l *Link, elapsed func() time.Duration) {
		client, near := net.Pipe()
		l.connect(near, func() (net.Conn, error) { return nil, errors.New("refused") })
		if _, err := client.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
			t.Errorf("the read ended with %v", err)
		}
		expectAbout(t, "the refusal", elapsed(), narrow.RoundTrip)
	})
}

func FuzzParseShape(f *testing.F) {
	for _, text := range []string{"100@30ms", "0.5@0s", "100", "@", "0@1s", "NaN@1s", "Inf@1s", "-1@1s", "1@-1s", "1@1h"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		shape, err := ParseShape(text)
		if err != nil {
			return
		}
		if again, err := ParseShape(shape.String()); err != nil || again != shape || shape.Time(1<<20) <= 0 || shape.RoundTrip < 0 {
			t.Errorf("%q is read as %v, and that as %v: %v", text, shape, again, err)
		}
	})
}
