package server

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"syscall"
	"testing"
	"time"
)

func socketPair(t *testing.T) (ours, theirs net.Conn) {
	ln, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer ln.Close()
	if theirs, err = net.Dial("tcp", ln.Addr().String()); err != nil {
		t.Fatal(err)
	}
	if ours, err = (sockets{ln}).Accept(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = ours.Close(), theirs.Close() })
	return ours, theirs
}

func TestSocketLosesNoByteToAPeerThatStopsReading(t *testing.T) {
	ours, theirs := socketPair(t)
	want := make([]byte, 32<<20)
	_, _ = rand.NewChaCha8([32]byte{1}).Read(want)
	sizes, sent := rand.New(rand.NewPCG(1, 1)), 0
	send := func() error {
		for sent < len(want) {
			n, err := ours.Write(want[sent:min(len(want), sent+sizes.IntN(smallReply*9/8))])
			if sent += n; err != nil {
				return err
			}
		}
		return ours.Close()
	}
	_ = ours.SetWriteDeadline(time.Now().Add(50 * time.Millisecond))
	if err := send(); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("writing to a peer that does not read ended in %v", err)
	}
	_ = ours.SetWriteDeadline(time.Time{})
	done := make(chan error)
	go func() { done <- send() }()
	got, err := io.ReadAll(theirs)
	if err = errors.Join(err, <-done); err != nil || !bytes.Equal(got, want) {
		t.Errorf("%d of %d bytes arrived, or other ones (%v)", len(got), len(want), err)
	}
}

func TestSocketReadEndsAsAnyConnectionsDoes(t *testing.T) {
	for name, c := range map[string]struct {
		end  func(ours, theirs net.Conn)
		want error
	}{
		"deadline": {func(ours, _ net.Conn) { _ = ours.SetDeadline(time.Now().Add(time.Millisecond)) }, os.ErrDeadlineExceeded},
		"deadline set during the read": {func(ours, _ net.Conn) {
			time.AfterFunc(20*time.Millisecond, func() { _ = ours.SetDeadline(time.Now()) })
		}, os.ErrDeadlineExceeded},
		"hang-up": {func(_, theirs net.Conn) { _ = theirs.Close() }, io.EOF},
		"closed":  {func(ours, _ net.Conn) { time.AfterFunc(time.Millisecond, func() { _ = ours.Close() }) }, net.ErrClosed},
		"reset":   {func(_, theirs net.Conn) { _, _ = theirs.(*net.TCPConn).SetLinger(0), theirs.Close() }, syscall.ECONNRESET},
	} {
		ours, theirs := socketPair(t)
		c.end(ours, theirs)
		if n, err := ours.Read(make([]byte, 1)); n != 0 || !errors.Is(err, c.want) {
			t.Errorf("%s: read %d bytes and %v, want %v", name, n, err, c.want)
		}
	}
}
