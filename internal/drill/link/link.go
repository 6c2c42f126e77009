// Package link simulates one machine's line to the Internet. It relays TCP connections,
// which share one rate in each direction and take a round trip, and counts their bytes.
//
// Nothing is lost, there is no slow start, and headers take no room. So a real line of
// the same rate carries about 5% less.
package link

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"meridian.example/cadastre/internal/base/sleep"
)

// A Shape is a link's rate and distance. As a flag it is written MBIT@ROUND-TRIP, such as 100@30ms.
type Shape struct {
	Mbit      float64
	RoundTrip time.Duration
}

// The limits of a Shape.
const (
	minMbit, maxMbit = 0.1, 1e6
	maxRoundTrip     = 10 * time.Second
)

// ParseShape reads what String writes.
func ParseShape(text string) (Shape, error) {
	rate, distance, _ := strings.Cut(text, "@")
	mbit, err1 := strconv.ParseFloat(rate, 64)
	roundTrip, err2 := time.ParseDuration(distance)
	if inRange := mbit >= minMbit && mbit <= maxMbit && roundTrip >= 0 && roundTrip <= maxRoundTrip; !inRange || cmp.Or(err1, err2) != nil {
		return Shape{}, fmt.Errorf("%.40q is no link: give %v to %.0f Mbit/s and a round trip of up to %v, as in 100@30ms", text, minMbit, maxMbit, maxRoundTrip)
	}
	return Shape{mbit, roundTrip}, nil
}

func (s Shape) String() string {
	return strconv.FormatFloat(s.Mbit, 'f', -1, 64) + "@" + s.RoundTrip.String()
}

// Time is how long the link is busy with so many bytes.
func (s Shape) Time(bytes uint64) time.Duration {
	return time.Duration(float64(bytes) * 8e3 / s.Mbit)
}

func (s Shape) bytesIn(d time.Duration) int { return int(s.Mbit * float64(d) / 8e3) }

const (
	// queueTime is how long before the line is free a connection may hand over more, as to a router's
	// queue. Without it, the line would stand idle whenever this process is woken late.
	queueTime = 20 * time.Millisecond
	// Connections take turns of about turnTime.
	turnTime         = 2 * time.Millisecond
	minTurn, maxTurn = 1460, 64 << 10
	// maxWindow is the most that a connection has on its way, as Linux allows by default.
	maxWindow = 6 << 20
)

// A Link is safe for concurrent use.
type Link struct {
	// From, if set before any Relay, is the loopback address that servers see as the machine's.
	From net.IP

	shape    Shape
	down, up lane

	ctx      context.Context
	stop     context.CancelFunc
	relaying sync.WaitGroup
}

// A lane is one direction of a link.
type lane struct {
	bytes atomic.Uint64
	mu    sync.Mutex
	free  time.Time
}

// book gives n bytes the lane's next free time, and returns when the last of them is sent.
func (l *lane) book(shape Shape, n int) time.Time {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.bytes.Add(uint64(n))
	if now := time.Now(); l.free.Before(now) {
		l.free = now
	}
	l.free = l.free.Add(shape.Time(uint64(n)))
	return l.free
}

// busy is how long the lane has been sending. What is booked and not yet sent is left out.
func (l *lane) busy(shape Shape) time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	return shape.Time(l.bytes.Load()) - max(0, time.Until(l.free))
}

// New returns a link, which must be closed.
func New(shape Shape) *Link {
	l := &Link{shape: shape}
	l.ctx, l.stop = context.WithCancel(context.Background())
	return l
}

// Carry takes as long as a file needs from one machine to another through a server between them, and counts its bytes.
func Carry(ctx context.Context, from, to *Link, bytes int) error {
	sleep.For(ctx, time.Until(from.up.book(from.shape, bytes))+from.shape.RoundTrip/2)
	sleep.For(ctx, time.Until(to.down.book(to.shape, bytes))+to.shape.RoundTrip/2)
	return ctx.Err()
}

// Pulled is how many bytes have been sent towards the machine, whether or not it read them.
func (l *Link) Pulled() uint64 { return l.down.bytes.Load() }

// Sent is how many bytes the machine has sent.
func (l *Link) Sent() uint64 { return l.up.bytes.Load() }

// Busy is how long the link has carried bytes so far, in each direction.
func (l *Link) Busy() (down, up time.Duration) { return l.down.busy(l.shape), l.up.busy(l.shape) }

// Close ends every connection.
func (l *Link) Close() error {
	l.stop()
	l.relaying.Wait()
	return nil
}

// Relay returns a loopback address at which the machine reaches a host:port over the link.
func (l *Link) Relay(to string) (string, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	context.AfterFunc(l.ctx, func() { _ = listener.Close() })
	var dialer net.Dialer
	if l.From != nil {
		dialer.LocalAddr = &net.TCPAddr{IP: l.From}
	}
	l.relaying.Go(func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				if sleep.For(l.ctx, 20*time.Millisecond) { // A crowd can use up the descriptors for a moment.
					continue
				}
				return
			}
			l.connect(near, func() (net.Conn, error) { return dialer.DialContext(l.ctx, "tcp", to) })
		}
	})
	return listener.Addr().String(), nil
}

// connect joins the machine's end of a connection to a far one, after a round trip for the handshake.
// Whichever end closes, the other gets all that it sent before.
func (l *Link) connect(near net.Conn, dial func() (net.Conn, error)) {
	l.relaying.Go(func() {
		ctx, hangUp := context.WithCancel(l.ctx)
		defer hangUp()
		context.AfterFunc(ctx, func() { _ = near.Close() })
		if !sleep.For(ctx, l.shape.RoundTrip) {
			return
		}
		far, err := dial()
		if err != nil {
			return
		}
		context.AfterFunc(ctx, func() { _ = far.Close() })
		l.relaying.Go(func() {
			defer hangUp()
			deliver(ctx, far, l.send(ctx, near, &l.up))
		})
		deliver(ctx, near, l.send(ctx, far, &l.down))
	})
}

type packet struct {
	due   time.Time
	bytes []byte
}

// send puts what comes from one end on a lane.
func (l *Link) send(ctx context.Context, from net.Conn, lane *lane) <-chan packet {
	turn := min(max(l.shape.bytesIn(turnTime), minTurn), maxTurn)
	window := min(2*l.shape.bytesIn(l.shape.RoundTrip+queueTime), maxWindow)
	onTheirWay := make(chan packet, window/turn+1)
	l.relaying.Go(func() {
		defer close(onTheirWay)
		buf := make([]byte, turn)
		for {
			n, err := from.Read(buf)
			sent := lane.book(l.shape, n)
			select {
			case onTheirWay <- packet{sent.Add(l.shape.RoundTrip / 2), slices.Clone(buf[:n])}:
			case <-ctx.Done():
				return
			}
			if err != nil || !sleep.For(ctx, time.Until(sent)-queueTime) {
				return
			}
		}
	})
	return onTheirWay
}

// deliver writes each packet when it is due. An empty one is the sender's close, which travels like the rest.
func deliver(ctx context.Context, to net.Conn, packets <-chan packet) {
	for p := range packets {
		if !sleep.For(ctx, time.Until(p.due)) || len(p.bytes) == 0 {
			return
		}
		if _, err := to.Write(p.bytes); err != nil {
			return
		}
	}
}
