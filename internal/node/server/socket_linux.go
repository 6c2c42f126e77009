//go:build linux && (amd64 || arm64)

package server

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A socket is a TCP connection that is cheaper for short requests.
//
// Its system calls never block, so it makes them without telling the scheduler,
// which would hand the core to another thread during the slower ones. And it sets
// no timer for a deadline that nothing waits under, where HTTP sets three for each
// request. In return, only one Read and one Write may be under way.
type socket struct {
	net.Conn
	raw     syscall.RawConn
	in, out transfer
}

// A transfer is the call under way in one direction.
type transfer struct {
	mu       sync.Mutex
	deadline time.Time
	waiting  bool // a call is under way that may wait, so the timer must follow the deadline
	setTimer func(time.Time) error

	buffer []byte
	moved  int
	errno  syscall.Errno
	// try is made once, since a closure for each call would be garbage.
	try func(fd uintptr) (done bool)
}

func newSocket(c net.Conn) net.Conn {
	tcp, ok := c.(*net.TCPConn)
	if !ok {
		return c
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return c
	}
	s := &socket{Conn: c, raw: raw}
	s.in.setTimer, s.out.setTimer = c.SetReadDeadline, c.SetWriteDeadline
	s.in.try = func(fd uintptr) bool { return s.in.call(syscall.SYS_RECVFROM, fd) != syscall.EAGAIN }
	s.out.try = func(fd uintptr) bool {
		_ = s.out.call(syscall.SYS_SENDTO, fd)
		return true
	}
	return s
}

// sinceLastByte returns how long ago c's last byte reached this machine, which may be long before it was read.
func sinceLastByte(c net.Conn) (age time.Duration) {
	if s, ok := c.(*socket); ok {
		_ = s.raw.Control(func(fd uintptr) { // it fails only once closed
			if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				age = time.Duration(info.Last_data_recv) * time.Millisecond
			}
		})
	}
	return age
}

func (t *transfer) call(trap, fd uintptr) syscall.Errno {
	for {
		n, _, errno := syscall.RawSyscall6(trap, fd, uintptr(unsafe.Pointer(unsafe.SliceData(t.buffer))), uintptr(len(t.buffer)), syscall.MSG_NOSIGNAL, 0, 0)
		t.moved, t.errno = max(0, int(n)), errno
		if errno != syscall.EINTR {
			return errno
		}
	}
}

func (s *socket) Read(b []byte) (int, error) {
	if len(b) == 0 {
		return 0, nil
	}
	defer s.in.endWait()
	if err := s.in.beginWait(); err != nil {
		return 0, err
	}
	s.in.buffer = b
	err := s.raw.Read(s.in.try)
	s.in.buffer = nil
	switch {
	case err != nil:
		return 0, err
	case s.in.errno != 0:
		return 0, os.NewSyscallError("recvfrom", s.in.errno)
	case s.in.moved == 0:
		return 0, io.EOF
	}
	return s.in.moved, nil
}

// Write leaves whatever is not a short reply that goes at once to the usual way,
// which waits and reports errors.
func (s *socket) Write(b []byte) (sent int, err error) {
	if len(b) <= smallReply {
		s.out.buffer = b
		err = s.raw.Write(s.out.try)
		s.out.buffer = nil
		if err != nil {
			return 0, err
		}
		sent = s.out.moved
		if sent == len(b) {
			return sent, nil
		}
	}
	if err := s.out.beginWait(); err != nil {
		s.out.endWait()
		return sent, err
	}
	rest, err := s.Conn.Write(b[sent:])
	s.out.endWait()
	_ = s.Conn.SetWriteDeadline(time.Time{}) // it fails only once closed
	return sent + rest, err
}

func (s *socket) SetReadDeadline(t time.Time) error  { return s.in.setDeadline(t) }
func (s *socket) SetWriteDeadline(t time.Time) error { return s.out.setDeadline(t) }
func (s *socket) SetDeadline(t time.Time) error {
	return errors.Join(s.in.setDeadline(t), s.out.setDeadline(t))
}

func (t *transfer) setDeadline(at time.Time) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.deadline = at
	if t.waiting {
		return t.setTimer(at)
	}
	return nil
}

func (t *transfer) beginWait() error {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.waiting = true
	return t.setTimer(t.deadline)
}

func (t *transfer) endWait() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.waiting = false
}
