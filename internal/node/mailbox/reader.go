package mailbox

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/retry"
	"meridian.example/cadastre/internal/base/sleep"
)

const (
	// readRate bounds, in bytes a second, what one mirror's listings or one slot's bodies take of a reader's link in the long run.
	// A trustee needs that link for the log.
	readRate = 32 << 10
	// leastListing is what a listing counts for at least, so that a mirror that answers at once is not asked without pause.
	leastListing = 4 << 10

	// stragglers is how long Read waits for the other mirrors once a quorum has answered, and slowestRead how long in all.
	stragglers  = time.Second
	slowestRead = 30 * time.Second
)

// A View is the mailbox at one time.
type View struct {
	// Letters has at most one for each slot, in the order of their roles and keys.
	Letters []Letter
	// Answered counts the mirrors whose last answer was a listing, and Closed those that say that the epoch has closed.
	Answered, Closed int
	// Problems has the last failure of each other mirror that has been heard from. See ErrNoMailbox.
	Problems []error
	// Fetching counts the letters that are known, and have yet to arrive.
	Fetching int
}

// Read takes one look. It fails if no mirror answers.
func (b *Box) Read(ctx context.Context) (v View, err error) {
	limited, cancel := context.WithTimeout(ctx, slowestRead)
	defer cancel()
	var enough <-chan time.Time
	views, isLate := b.Watch(limited), false
	for v.Fetching > 0 || !isLate && v.Answered+len(v.Problems) < len(b.mirrors) {
		select {
		case v = <-views:
			if enough == nil && v.Answered >= b.quorum() {
				enough = time.After(stragglers)
			}
			continue
		case <-enough:
			isLate = true
			continue
		case <-limited.Done():
		}
		break
	}
	if v.Answered == 0 {
		return v, fmt.Errorf("no mirror's mailbox can be read: %w", cmp.Or(errors.Join(v.Problems...), limited.Err()))
	}
	return v, ctx.Err()
}

// Watch sends a View after each answer of a mirror, until ctx ends. A View that has not been taken gives way to the next.
// The channel is never closed.
func (b *Box) Watch(ctx context.Context) <-chan View {
	n := len(b.mirrors)
	r := &reader{
		box: b, heard: make(chan heard), fetched: make(chan item),
		lists: make([]map[slot]envelope, n), problems: make([]error, n), slots: map[slot]*slotReader{},
	}
	for i := range b.mirrors {
		go r.poll(ctx, i)
	}
	views := make(chan View)
	go func() {
		var next View
		var ready chan View // nil while there is no news
		for {
			select {
			case h := <-r.heard:
				r.hear(ctx, h)
			case it := <-r.fetched:
				r.slots[it.Envelope.Pass.slot()].receive(it)
			case ready <- next:
				ready = nil
				continue
			case <-ctx.Done():
				return
			}
			next, ready = r.view(), views
		}
	}()
	return views
}

// A reader merges the mirrors' listings. One goroutine owns its fields.
type reader struct {
	box     *Box
	heard   chan heard
	fetched chan item

	lists    []map[slot]envelope // of each mirror, or nil if it does not answer
	problems []error
	slots    map[slot]*slotReader
}

// heard is one mirror's answer, with only its sound items.
type heard struct {
	mirror int
	items  []item
	err    error
}

func (r *reader) poll(ctx context.Context, mirror int) {
	pace, pauses := rate.NewLimiter(readRate, maxListing), retry.Doubling(250*time.Millisecond, 5*time.Second)
	for seen := ""; ; {
		l, size, err := r.box.mirrors[mirror].list(ctx, seen)
		seen = l.Token
		sound := slices.DeleteFunc(l.Items, func(it item) bool { return !it.Envelope.isSound(r.box.pass.Epoch) })
		select {
		case r.heard <- heard{mirror, sound, err}:
		case <-ctx.Done():
			return
		}
		if err == nil {
			pauses.Reset()
		}
		if err != nil && !pauses.Wait(ctx) || !sleep.For(ctx, pace.ReserveN(time.Now(), max(size, leastListing)).Delay()) {
			return
		}
	}
}

func (r *reader) hear(ctx context.Context, h heard) {
	r.lists[h.mirror], r.problems[h.mirror] = nil, h.err
	if h.err == nil {
		r.lists[h.mirror] = map[slot]envelope{}
	}
	inline := map[entry.Hash][]byte{}
	for _, it := range h.items {
		r.lists[h.mirror][it.Envelope.Pass.slot()] = it.Envelope
		if it.Envelope.holds(it.Body) {
			inline[it.Envelope.Hash] = it.Body
		}
	}
	for s, offers := range offersOf(r.lists) {
		if r.slots[s] == nil && r.admits(s, offers) {
			r.slots[s] = &slotReader{pace: rate.NewLimiter(readRate, 4*s.role.MaxBody()), stop: func() {}}
		}
		if sr := r.slots[s]; sr != nil {
			sr.consider(ctx, r, offers, inline)
		}
	}
}

// admits reports whether a slot is to be read. Only the mirrors know most operators' keys, and one alone could make some up.
func (r *reader) admits(s slot, offers []offer) bool {
	listed := 0
	for _, o := range offers {
		listed += len(o.mirrors)
	}
	return s.isNamed(r.box.chain) || s.role == Commander && listed >= r.box.quorum()
}

func (r *reader) view() (v View) {
	for i, err := range r.problems {
		if r.lists[i] != nil {
			v.Answered++
		}
		if err != nil {
			v.Problems = append(v.Problems, err)
		}
		if errors.Is(err, ErrClosed) {
			v.Closed++
		}
	}
	for s, sr := range r.slots {
		if sr.wanted != nil {
			v.Fetching++
		}
		if sr.read != nil {
			e := &sr.read.Envelope
			v.Letters = append(v.Letters, Letter{s.role, s.from, time.Unix(0, e.Sent), sr.arrived, sr.read.Body, e.Pass.Deputy == r.box.pass.Deputy})
		}
	}
	slices.SortFunc(v.Letters, func(a, b Letter) int {
		return cmp.Or(cmp.Compare(a.Role, b.Role), bytes.Compare(a.From[:], b.From[:]))
	})
	return v
}
