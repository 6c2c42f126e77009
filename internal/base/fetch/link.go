package fetch

import (
	"cmp"
	"context"
	"math"
	"net/http"
	"sync"
	"time"
)

const (
	// leastRate is the bytes a second below which it is the sources that trickle, whatever the link.
	leastRate = 32 << 10
	// Connections share a link about evenly. A source delivers its part while
	// each of its requests gets leastShare of what the average request gets.
	leastShare = 1.0 / 8
	// A link is full while it carries a third of its recent best. Below that it has shown that it
	// has room, so a slow reply is its source's fault.
	fullShare = 1.0 / 3
	// Rates are averaged over about rateMemory, and the best is forgotten over about bestMemory.
	rateMemory = time.Second
	bestMemory = 15 * time.Second
)

// A Link is what the routes to some sources share. It is safe for concurrent use.
type Link struct {
	mu         sync.Mutex
	routes     []*Route
	rate, best fading
	requests   int // those that are open
	queue      queue
	// first is when the first byte arrived.
	first time.Time
}

type linkKey struct{}

// Share returns a context in which [NewRoute] makes routes over one new link.
func Share(ctx context.Context) context.Context { return context.WithValue(ctx, linkKey{}, new(Link)) }

// A Route is the way to one source. A nil Route is one that nobody measures.
type Route struct {
	link     *Link
	next     http.RoundTripper
	rate     fading
	requests int // those that are open
	// downloads counts those under way, and speed is the last that one of them had.
	downloads int
	speed     fading
	carried   uint64
}

// NewRoute returns client with its replies measured, as those of one source on the link of ctx.
// If ctx has no link, it returns client itself.
func NewRoute(ctx context.Context, client *http.Client) *http.Client {
	l, ok := ctx.Value(linkKey{}).(*Link)
	if !ok {
		return client
	}
	r := &Route{link: l, next: cmp.Or(client.Transport, http.DefaultTransport)}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.routes = append(l.routes, r)
	measured := *client
	measured.Transport = r
	return &measured
}

// RouteOf returns the route of a client from [NewRoute], or nil.
func RouteOf(client *http.Client) *Route {
	r, _ := client.Transport.(*Route)
	return r
}

// Carried counts the bytes of r's replies so far.
func (r *Route) Carried() uint64 {
	if r == nil {
		return 0
	}
	r.link.mu.Lock()
	defer r.link.mu.Unlock()
	return r.carried
}

// IsNarrowerThan reports whether r's link has lately carried less than so many bytes a second, even at its best.
// A link that has only just begun to carry anything is not known to be narrow.
func (r *Route) IsNarrowerThan(bytesPerSecond float64) bool {
	if r == nil {
		return false
	}
	l, now := r.link, time.Now()
	l.mu.Lock()
	defer l.mu.Unlock()
	return !l.first.IsZero() && now.Sub(l.first) > 3*rateMemory && l.best.at(now, bestMemory) < bytesPerSecond
}

// Crowded reports whether r and another route fill the link between them. Asking
// a second source for what r is fetching would then only slow both.
func (r *Route) Crowded() bool {
	if r == nil {
		return false
	}
	now := time.Now()
	r.link.mu.Lock()
	defer r.link.mu.Unlock()
	for _, other := range r.link.routes {
		if other != r && other.delivers(now) {
			return r.waitsForLink(now)
		}
	}
	return false
}

func (r *Route) delivers(now time.Time) bool {
	perRequest := func(rate fading, requests int) float64 { return rate.at(now, rateMemory) / float64(max(1, requests)) }
	return perRequest(r.rate, r.requests) >= leastShare*perRequest(r.link.rate, r.link.requests)
}

func (r *Route) waitsForLink(now time.Time) bool {
	l := r.link
	return r.delivers(now) && l.rate.at(now, rateMemory) >= max(leastRate, fullShare*l.best.at(now, bestMemory))
}

func (r *Route) arrived(bytes int) {
	l, now, gain := r.link, time.Now(), float64(bytes)/rateMemory.Seconds()
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.first.IsZero() {
		l.first = now
	}
	r.carried += uint64(bytes)
	r.rate = fading{r.rate.at(now, rateMemory) + gain, now}
	l.rate = fading{l.rate.at(now, rateMemory) + gain, now}
	l.best = fading{max(l.best.at(now, bestMemory), l.rate.value), now}
}

// fading is a value that decays exponentially from the time that it was set.
type fading struct {
	value float64
	set   time.Time
}

func (f fading) at(now time.Time, memory time.Duration) float64 {
	return f.value * math.Exp(-max(0, now.Sub(f.set).Seconds())/memory.Seconds())
}
