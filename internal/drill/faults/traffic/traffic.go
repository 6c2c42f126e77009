// Package traffic puts uneven, contentious load on any running registry, and
// records it for package promises.
//
// It needs the trust file and the registrar's keys. It enrols its own members and
// adds its own arena of private IPv6 addresses to the pool, and both stay in the
// registry for good, so it is for trial registries.
//
// Clients reach each replica through a tap, which records the replica's replies
// before the client library can filter them.
package traffic

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/internal/drill/promises"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// Patience is how long a registry with no fault in force may take to save a
// change, and a node to catch up.
const Patience = time.Minute

const (
	roamers     = 8
	callTimeout = 6 * time.Second
	// maxPending bounds the reads, and apart from them the writes, that are under way.
	maxPending = 600
)

// Options describe a load.
type Options struct {
	Chain      *trust.Chain
	Registrars []*sig.PrivateKey
	// Followers are the URLs of those to read from too.
	Followers []string
	// Dir is for the clients' memories.
	Dir  string
	Seed uint64
	// Rate is the mean number of actions a second, 100 if it is 0. One action is up to four calls.
	Rate int
}

// A Load is the members, their clients and what they have done.
type Load struct {
	// Taps has one tap for each replica in the trust file, in its order.
	Taps []*Tap

	options      Options
	recorder     *promises.Recorder
	name         string
	arena        number.Range
	members      []Member
	registrars   atomic.Pointer[[]*sig.PrivateKey]
	roaming      []*user // ask any replica
	pinned       []*user // ask one each
	following    []*user // ask followers
	followerTaps []*Tap
	allocated    atomic.Uint64

	// outOfFiles is set once calls may have failed through no fault of the registry's.
	outOfFiles atomic.Bool

	// newestSaved is when the latest new change that has been saved was first sent.
	newestSaved atomic.Int64
	mu          sync.Mutex
	sent        []*sent

	stop    context.CancelFunc
	running sync.WaitGroup
}

// Start sets up the arena and starts the load. Close it.
func Start(ctx context.Context, o Options, recorder *promises.Recorder) (*Load, error) {
	// Not from the seed: a second run on the same registry needs an arena of its own.
	id := rand.Uint64() >> 8
	l := &Load{options: o, recorder: recorder, name: fmt.Sprintf("%014x", id), stop: func() {}}
	l.arena = number.Prefix(number.IPv6, number.Number{Hi: 0xfd<<56 | id}, 128-arenaBits)
	l.SetRegistrars(o.Registrars)
	recorder.With(func(r *promises.Record) { r.Arenas = append(r.Arenas, l.arena) })
	err := l.connect()
	if err == nil {
		err = l.settle(ctx)
	}
	if err != nil {
		l.Close()
		return nil, fmt.Errorf("setting up the load: %w", err)
	}
	var pacing context.Context
	pacing, l.stop = context.WithCancel(ctx)
	l.running.Go(func() { l.pace(ctx, pacing.Done()) })
	l.readFollowers(ctx, pacing)
	return l, nil
}

func (l *Load) connect() error {
	var urls []string
	for _, replica := range l.options.Chain.Current().Config.Replicas {
		tap, err := newTap(replica, l.recorder)
		if err != nil {
			return err
		}
		l.Taps, urls = append(l.Taps, tap), append(urls, tap.url)
	}
	if len(urls) == 0 {
		return errors.New("the trust file lists no replica")
	}
	for i := range roamers + len(urls) {
		list, replicas := &l.roaming, urls
		if i >= roamers {
			list, replicas = &l.pinned, urls[i-roamers:][:1]
		}
		u, err := l.newUser(fmt.Sprintf("client-%s-%d", l.name, i+1), replicas)
		if err != nil {
			return err
		}
		*list = append(*list, u)
	}
	return l.connectFollowers(urls)
}

// SavedNewSince reports whether a change that was first sent at or after a time has been saved.
func (l *Load) SavedNewSince(t int64) bool { return l.newestSaved.Load() >= t }

// Roams reports whether the named client may ask any replica.
func (l *Load) Roams(name string) bool {
	return slices.ContainsFunc(l.roaming, func(u *user) bool { return u.name == name })
}

// A user is one client's memory, and the client that has it open now.
type user struct {
	name    string
	chain   *trust.Chain
	options client.Options
	client  atomic.Pointer[openClient]
}

// An openClient counts its calls under way.
type openClient struct {
	*client.Client
	calls atomic.Int32
}

// call returns the client for one call. Calls that outlast a restart leave their connections
// open, so the last of them closes its client again.
func (u *user) call() (_ *client.Client, done func()) {
	c := u.client.Load()
	c.calls.Add(1)
	return c.Client, func() {
		if c.calls.Add(-1) == 0 && u.client.Load() != c {
			c.Close()
		}
	}
}

func (l *Load) newUser(name string, replicas []string) (*user, error) {
	u := &user{
		name:    name,
		chain:   l.options.Chain,
		options: client.Options{Dir: filepath.Join(l.options.Dir, name), Replicas: replicas, Timeout: callTimeout},
	}
	return u, u.restart()
}

// restart leaves the user with only what its client kept on disk.
func (u *user) restart() error {
	c, err := client.New(u.chain, u.options)
	if err != nil {
		return err
	}
	if old := u.client.Swap(&openClient{Client: c}); old != nil {
		old.Close()
	}
	return nil
}

// pace starts actions on a schedule of its own, whether or not earlier ones have ended.
func (l *Load) pace(ctx context.Context, stop <-chan struct{}) {
	random := rand.New(rand.NewPCG(l.options.Seed, 1))
	pending := map[bool]chan struct{}{false: make(chan struct{}, maxPending), true: make(chan struct{}, maxPending)}
	intensity, next := 1.0, time.Now()
	for i := 0; ; i++ {
		if i%50 == 0 {
			intensity = []float64{0.5, 0.75, 1, 2, 8}[random.IntN(5)]
		}
		next = next.Add(time.Duration(random.ExpFloat64() / intensity / float64(cmp.Or(l.options.Rate, 100)) * float64(time.Second)))
		select {
		case <-stop:
			return
		case <-time.After(time.Until(next)):
		}
		a := pick(random)
		own := rand.New(rand.NewPCG(random.Uint64(), 2))
		select {
		case pending[a.writes] <- struct{}{}:
			l.running.Go(func() {
				a.do(l, ctx, own)
				<-pending[a.writes]
			})
		default:
		}
	}
}

// SetRegistrars changes the keys that sign for the pool, as a recovery does.
func (l *Load) SetRegistrars(keys []*sig.PrivateKey) { l.registrars.Store(&keys) }

// Calm declares that no fault is in force, waits up to Patience for a new change
// to be saved, and records that span.
func (l *Load) Calm(ctx context.Context) (saved bool) {
	began := l.recorder.Now()
	for deadline := time.Now().Add(Patience); !saved && time.Now().Before(deadline); saved = l.newestSaved.Load() >= began {
		if ctx.Err() != nil {
			return false
		}
		time.Sleep(20 * time.Millisecond)
	}
	l.recorder.With(func(r *promises.Record) { r.Calms = append(r.Calms, l.recorder.Since(began)) })
	return saved
}

// Close ends the load, once the calls under way have ended.
func (l *Load) Close() {
	l.stop()
	l.running.Wait()
	for _, u := range slices.Concat(l.roaming, l.pinned, l.following) {
		u.client.Load().Close()
	}
	for _, tap := range slices.Concat(l.Taps, l.followerTaps) {
		tap.close()
	}
}
