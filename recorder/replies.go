package main

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"slices"
	"syscall"
	"time"
	"unsafe"
)

func ioctl(f *os.File, request uintptr, arg *uint32) error {
	if _, _, errno := syscall.Syscall(syscall.SYS_IOCTL, f.Fd(), request, uintptr(unsafe.Pointer(arg))); errno != 0 {
		return errno
	}
	return nil
}

// A spoiler says what a link to a cosigner does to its HTTP calls. A proxy before any cosigner may lose
// a reply, or send a request again later. The cosigners that may lie also give any status, or altered bodies.
type spoiler struct {
	share float64
	lies  bool
}

func (c *cluster) spoilReplies() string {
	share, lying := pick([]float64{0, .03, .1, .3}), pick([]float64{.1, .5, 1})
	for ends, l := range c.links {
		if to := ends[1]; to.role == "mirror" && !to.tls || to.role == "witness" {
			s := &spoiler{share, to == c.mirrors[0] || slices.Contains(c.badWitnesses(), to)}
			if s.lies {
				s.share = lying
			}
			l.spoiler.Store(s)
			l.conns.Range(func(c, _ any) bool { c.(net.Conn).Close(); return true })
			c.undo = append(c.undo, func() { l.spoiler.Store(nil) })
		}
	}
	return fmt.Sprint(share, lying)
}

func (l *link) relay(in, out net.Conn, target string) {
	requests, replies := bufio.NewReader(in), bufio.NewReader(out)
	for {
		request, err := http.ReadRequest(requests)
		var raw bytes.Buffer
		if err != nil || request.Write(&raw) != nil {
			return
		}
		l.await()
		s, how := l.spoiler.Load(), ""
		if s != nil && rand.Float64() < s.share {
			if how = pick([]string{"502", "late", "again", "cut"}); s.lies {
				how = pick([]string{"status", "status", "flip", "short", how})
			}
		}
		if how == "late" || how == "again" {
			time.AfterFunc(time.Duration(skewed(8000))*time.Millisecond, func() {
				if conn, err := net.Dial("tcp", target); err == nil {
					_ = conn.SetDeadline(time.Now().Add(5 * time.Second))
					_, _ = conn.Write(raw.Bytes())
					_, _ = conn.Read(make([]byte, 1))
					conn.Close()
				}
			})
		}
		reply, body := &http.Response{StatusCode: 504, ProtoMajor: 1, ProtoMinor: 1}, []byte(nil)
		if how != "late" {
			_, _ = out.Write(raw.Bytes())
			for reply = nil; reply == nil || reply.StatusCode < 200; {
				if reply, err = http.ReadResponse(replies, request); err != nil { //nolint:bodyclose // the body is part of the connection
					return
				}
			}
			if body, err = io.ReadAll(reply.Body); err != nil {
				return
			}
		}
		switch {
		case how == "502":
			reply.StatusCode, reply.Header, body = pick([]int{502, 503, 504}), http.Header{}, []byte("<html>Bad Gateway</html>")
		case how == "status":
			reply.StatusCode = pick([]int{200, 202, 400, 401, 403, 404, 409, 409, 410, 412, 413, 416, 417, 422, 424, 425, 428, 429, 500, 507})
			if rand.IntN(2) == 0 {
				reply.Header.Set("Content-Type", "text/x.tlog.size")
				body = fmt.Appendln(nil, skewed(1<<20))
			}
		case how == "flip" && len(body) > 0:
			body[rand.IntN(len(body))] ^= 1 << rand.IntN(8)
		case how == "short":
			body = body[:rand.IntN(len(body)+1)]
		}
		reply.Status, reply.TransferEncoding, reply.ContentLength, reply.Body = "", nil, int64(len(body)), io.NopCloser(bytes.NewReader(body))
		var whole bytes.Buffer
		_ = reply.Write(&whole)
		if l.await(); how == "cut" {
			_, _ = in.Write(whole.Bytes()[:rand.IntN(whole.Len())])
			return
		}
		if _, err := in.Write(whole.Bytes()); err != nil || reply.Close {
			return
		}
	}
}
