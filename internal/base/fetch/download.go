package fetch

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// firstLook is how long a download runs before its speed is judged. It doubles at each
	// move, so that sources which are all slow to begin do not pass a download round for ever.
	firstLook = 2 * time.Second
	// A source is given up if stallTime brings less than leastRate, though it be the last.
	stallTime = 10 * time.Second
	// speedMemory is how long a source is held to its last speed.
	speedMemory = time.Minute
)

// ErrStalled is the failure of a source that sent next to nothing for a long time.
var ErrStalled = errors.New("it stopped answering")

var errOvertaken = errors.New("another source is far quicker")

// An Offer is one source's bytes of something.
type Offer struct {
	Route *Route
	// Length is how many there are. Offers of one length are taken to be the same bytes, so
	// the caller must check what it gets.
	Length int
	// Open returns the bytes from an offset on.
	Open func(ctx context.Context, from int) (io.ReadCloser, error)
}

// Download reads one offer's bytes into the start of buf, from the source that should be quickest. If that one fails,
// or is far slower than another, the other goes on from the same byte. So a wrong guess costs only a round trip.
// It returns the positions of the offers that supplied the bytes, in order.
func Download(ctx context.Context, buf []byte, offers []Offer) (suppliers []int, err error) {
	d := &download{offers: offers, failed: make([]bool, len(offers)), look: firstLook}
	err = errors.New("no source offers it")
	for last, i := -1, d.begin(-1); i >= 0; last, i = i, d.begin(i) {
		if last >= 0 && offers[i].Length != offers[last].Length {
			suppliers = nil
			d.have.Store(0)
		}
		before := d.have.Load()
		err = d.read(ctx, i, buf[:offers[i].Length])
		if err == nil || d.have.Load() > before {
			suppliers = append(suppliers, i)
		}
		switch {
		case err == nil:
			return suppliers, nil
		case ctx.Err() != nil:
			return nil, ctx.Err()
		case errors.Is(err, errOvertaken):
			d.look *= 2
		default:
			d.failed[i] = true
			offers[i].Route.setSpeed(0)
		}
	}
	return nil, err
}

type download struct {
	offers []Offer
	failed []bool
	have   atomic.Int64
	look   time.Duration
}

// begin chooses the quickest offer but one, and counts a download on its route. It returns -1 if there is none.
// Choosing and counting are one step, or a burst of downloads would all choose alike.
func (d *download) begin(but int) int {
	if len(d.offers) == 0 {
		return -1
	}
	l := d.offers[0].Route.link
	l.mu.Lock()
	defer l.mu.Unlock()
	i := d.quickest(but)
	if i >= 0 {
		d.offers[i].Route.downloads++
	}
	return i
}

// quickest needs the link's lock. A source that has not been tried is taken to be as quick as any.
func (d *download) quickest(but int) (best int) {
	top := 1.0
	for _, o := range d.offers {
		if speed, known := o.Route.lastSpeed(); known {
			top = max(top, speed)
		}
	}
	best, bestShare := -1, -1.0
	for i, o := range d.offers {
		speed, known := o.Route.lastSpeed()
		if !known {
			speed = top
		}
		if share := speed / float64(o.Route.downloads+1); i != but && !d.failed[i] && share > bestShare {
			best, bestShare = i, share
		}
	}
	return best
}

// read takes the rest of buf from one offer.
func (d *download) read(ctx context.Context, i int, buf []byte) error {
	route, began, before := d.offers[i].Route, time.Now(), d.have.Load()
	defer route.endDownload()
	ctx, cancel := context.WithCancelCause(ctx)
	var watching sync.WaitGroup
	defer watching.Wait()
	defer cancel(nil)
	watching.Go(func() { cancel(d.watch(ctx, i, before)) })
	body, err := d.offers[i].Open(ctx, int(before))
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	defer body.Close()
	for have := int(before); have < len(buf); d.have.Store(int64(have)) {
		if err != nil {
			return cmp.Or(context.Cause(ctx), err)
		}
		var n int
		n, err = body.Read(buf[have:])
		have += n
	}
	if bytes := len(buf) - int(before); bytes >= leastTimed {
		route.setSpeed(float64(bytes) / max(time.Since(began), time.Millisecond).Seconds())
	}
	return nil
}

// leastTimed is the shortest reply whose time shows its source's speed, and not just its distance.
const leastTimed = 1 << 20

// watch returns why the read of an offer, which began at a byte, should end. It counts ticks,
// and not the time between them, so a process that stood still blames nobody.
func (d *download) watch(ctx context.Context, i int, from int64) error {
	ticks := time.NewTicker(tick)
	defer ticks.Stop()
	for elapsed, atLook, atStall := tick, from, from; ; elapsed += tick {
		select {
		case <-ctx.Done():
			return nil
		case <-ticks.C:
		}
		have := d.have.Load()
		if elapsed%stallTime == 0 {
			if float64(have-atStall) < leastRate*stallTime.Seconds() {
				return ErrStalled
			}
			atStall = have
		}
		if elapsed%d.look == 0 {
			if d.isOvertaken(i, float64(have-atLook)/d.look.Seconds()) {
				return errOvertaken
			}
			atLook = have
		}
	}
}

// isOvertaken notes an offer's present speed, and reports whether another would end in a fraction of its time.
func (d *download) isOvertaken(i int, speed float64) bool {
	own := d.offers[i]
	own.Route.setSpeed(speed)
	own.Route.link.mu.Lock()
	defer own.Route.link.mu.Unlock()
	rest, j := float64(own.Length-int(d.have.Load())), d.quickest(i)
	if j < 0 || rest <= speed*d.look.Seconds() {
		return false
	}
	other, work := d.offers[j], rest
	if other.Length != own.Length {
		work = float64(other.Length)
	}
	otherSpeed, known := other.Route.lastSpeed()
	if !known && other.Route.downloads == 0 { // Only a try will tell.
		otherSpeed = math.Inf(1)
	}
	return speed == 0 || work/otherSpeed < leastShare*rest/speed
}

// lastSpeed needs the link's lock.
func (r *Route) lastSpeed() (bytesPerSecond float64, known bool) {
	if r.speed.set.IsZero() || time.Since(r.speed.set) > speedMemory {
		return 0, false
	}
	return r.speed.value, true
}

func (r *Route) setSpeed(bytesPerSecond float64) {
	r.link.mu.Lock()
	defer r.link.mu.Unlock()
	r.speed = fading{bytesPerSecond, time.Now()}
}

func (r *Route) endDownload() {
	r.link.mu.Lock()
	defer r.link.mu.Unlock()
	r.downloads--
}
