package follower

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/base/fetch"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/certificates"
	"meridian.example/cadastre/trust"
)

// One upstream at a time feeds the follower, by a call that waits for the next round. The feed
// may lie, hang or trail, so all upstreams are also asked for their checkpoints, and overtake it.
const (
	pollEvery = time.Second
	// callLimit is for a checkpoint alone.
	callLimit = 15 * time.Second
	// feedGrace is how long the feed may send next to nothing of a checkpoint that another upstream has shown.
	feedGrace = 400 * time.Millisecond
	// A feed is passed over for failedPause if it brings nothing new, and for liedPause if it brings false entries.
	failedPause, liedPause = 200 * time.Millisecond, 10 * time.Second
	// freshFor is more than replicas let an idle checkpoint age.
	freshFor = 4 * time.Second
)

// A cosigned is a fully cosigned checkpoint. The zero value is older than any.
type cosigned struct {
	note   *checkpoint.Signed
	number checkpoint.Number
	time   time.Time
	// chain ends with the checkpoint's epoch.
	chain *trust.Chain
}

func verified(chain *trust.Chain, note *checkpoint.Signed) (cosigned, error) {
	epoch, err := chain.EpochOf(note.Origin)
	if err != nil {
		return cosigned{}, err
	}
	v, err := epoch.Verify(note)
	if err != nil {
		return cosigned{}, err
	}
	return cosigned{note, v.Number, v.Time, chain.UpTo(epoch.Number)}, nil
}

// newer reports whether c is a later checkpoint than old, or the same with later cosignatures.
func (c cosigned) newer(old cosigned) bool {
	return old.number.Less(c.number) || old.number == c.number && c.time.After(old.time)
}

func (c cosigned) isFresh() bool { return time.Since(c.time).Abs() < freshFor }

// recoveredSince reports whether a recovery lies between old and c.
func (c cosigned) recoveredSince(old cosigned) bool {
	return old.number.Less(c.number) && old.note != nil && c.chain.Current().Context != old.chain.Current().Context
}

// An offer is a checkpoint that an upstream has shown.
type offer struct {
	cosigned
	from string
	// entries are proven to be the checkpoint's, from the index first on. They may end before it does.
	first   uint64
	entries [][]byte
}

// upstreams are the nodes that a follower takes rounds from. None is believed.
type upstreams struct {
	from      []string
	web       *http.Client
	cosigners *cosign.Client
	log       *slog.Logger
	trials    fetch.Trials

	mu sync.Mutex
	// started is when the process started, or last thawed. Answers to earlier questions do not show the present.
	started time.Time
	// present ends when started changes.
	present    context.Context
	endPresent context.CancelFunc
	// opened ends with the newest epoch that is known to have opened. lead may have later records, which never may.
	opened, lead *trust.Chain
	fence        *trust.Fence
	best         offer
	// saved is a checkpoint that the witnesses prove saved. surveyed says that they have been asked.
	saved    checkpoint.Number
	surveyed bool
	// isStarting says that this run has not yet been current. Its directory may be new or old, so an earlier run may have
	// served possible, which the witnesses have signed and the mirrors have not ruled out. floor is what the directory shows it served.
	isStarting      bool
	possible, floor checkpoint.Number
	// possibleIn is the epoch whose witnesses gave possible, even if that has since been ruled out.
	possibleIn uint64
	// openEpoch, unless zero, is the epoch that a quorum of witnesses has since shown to be the newest, with no fence.
	openEpoch uint64
	// No fully cosigned checkpoint was later than witnessed at witnessedAt, as a quorum of witnesses showed.
	witnessed   checkpoint.Number
	witnessedAt time.Time
	// caughtUpAt is the last witnessedAt whose checkpoint the upstreams have shown too.
	caughtUpAt time.Time
	others     secondOpinions
	// improved is closed when best changes.
	improved   chan struct{}
	improvedAt time.Time
	// polled has each upstream that has been polled since then, and polling those with one under way.
	polled, polling map[string]bool
	// turn picks the feed.
	turn    int
	shunned map[string]time.Time
}

func newUpstreams(cfg Config, opened *trust.Chain, web *http.Client, cosigners *cosign.Client) *upstreams {
	u := &upstreams{
		from: cfg.From, web: web, cosigners: cosigners, log: cfg.Logger, opened: opened, lead: cfg.Trust, turn: rand.N(1 << 16),
		started: time.Now(), improved: make(chan struct{}), polled: map[string]bool{}, polling: map[string]bool{}, shunned: map[string]time.Time{},
	}
	u.present, u.endPresent = context.WithCancel(context.Background())
	if opened.Current().Number > cfg.Trust.Current().Number {
		u.lead = opened
	}
	return u
}

// feeds needs u.mu.
func (u *upstreams) feeds() []string {
	if len(u.from) > 0 {
		return u.from
	}
	return distinct(slices.Concat(u.lead.Current().Config.Replicas, u.opened.Current().Config.Replicas))
}

// urls lists every upstream. The replicas come last, so that others bear the bulk of a download.
func (u *upstreams) urls() []string {
	u.mu.Lock()
	defer u.mu.Unlock()
	urls := slices.Clone(u.from)
	for _, m := range slices.Concat(u.lead.Current().Config.Mirrors.Members, u.opened.Current().Config.Mirrors.Members) {
		urls = append(urls, m.URL)
	}
	return distinct(append(urls, u.feeds()...))
}

func distinct(urls []string) (kept []string) {
	for _, url := range urls {
		if url != "" && !slices.Contains(kept, url) {
			kept = append(kept, url)
		}
	}
	return kept
}

// newest returns the newest checkpoint that any upstream has shown, and a channel that is closed at the next.
func (u *upstreams) newest() (offer, <-chan struct{}) {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.best, u.improved
}

// quiet reports whether checkpoints have stopped coming. It needs no agreement with the witnesses' clocks.
func (u *upstreams) quiet() bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	return time.Since(u.improvedAt) > freshFor
}

// startOver has the upstreams and the witnesses heard afresh.
func (u *upstreams) startOver() {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.endPresent()
	u.present, u.endPresent = context.WithCancel(context.Background())
	u.started, u.surveyed, u.openEpoch = time.Now(), false, 0
	clear(u.polled)
}

// untilStartOver returns a context for a question, and the present in which it is asked. A question that hung since before a pause would hold up the next.
func (u *upstreams) untilStartOver(ctx context.Context) (asking, present context.Context, _ context.CancelFunc) {
	asking, cancel := context.WithCancel(ctx)
	u.mu.Lock()
	defer u.mu.Unlock()
	stop := context.AfterFunc(u.present, cancel)
	return asking, u.present, func() { stop(); cancel() }
}

// heardEnough reports whether waiting is unlikely to bring a much newer checkpoint.
func (u *upstreams) heardEnough() bool {
	urls := u.urls()
	u.mu.Lock()
	defer u.mu.Unlock()
	waited := time.Since(u.started)
	confirmed := u.best.note != nil && u.best.number.Epoch == u.openEpoch && !u.best.number.Less(u.saved)
	return u.best.isFresh() && waited > pollEvery || confirmed && waited > mirrorsPatience || u.othersVouch() ||
		!slices.ContainsFunc(urls, func(url string) bool { return !u.polled[url] })
}

// keepPolling asks all upstreams for their checkpoints at once, and then each in turn.
func (u *upstreams) keepPolling(ctx context.Context) {
	var polls sync.WaitGroup
	defer polls.Wait()
	for spread := time.Duration(0); sleep.For(ctx, spread/10); spread = pollEvery {
		urls := u.urls()
		for _, url := range urls {
			u.mu.Lock()
			if !u.polling[url] {
				u.polling[url] = true
				polls.Go(func() { u.poll(ctx, url) })
			}
			u.mu.Unlock()
			sleep.For(ctx, spread/time.Duration(len(urls)))
		}
	}
}

func (u *upstreams) poll(ctx context.Context, url string) {
	ctx, present, cancel := u.untilStartOver(ctx)
	defer cancel()
	if note, err := u.get(ctx, url, "/log/checkpoint", checkpoint.MaxNoteBytes); err == nil {
		u.consider(ctx, url, note)
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	u.polled[url], u.polling[url] = present.Err() == nil, false
}

func (u *upstreams) get(ctx context.Context, url, path string, limit int64) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	return archive.NewRemote(url, nil, u.web).Get(ctx, path, limit)
}

// consider returns a checkpoint that an upstream shows, if it is fully cosigned and no older than the newest so far.
func (u *upstreams) consider(ctx context.Context, url string, file []byte) (cosigned, bool) {
	note, err := checkpoint.Parse(file)
	if err != nil {
		return cosigned{}, false
	}
	u.mu.Lock()
	best, chain, opened := u.best.cosigned, u.lead, u.opened
	u.mu.Unlock()
	claimed := cosigned{number: trust.NumberOf(note.Checkpoint)}
	if claimed.number.Less(best.number) {
		return cosigned{}, false
	}
	if _, err := chain.EpochOf(note.Origin); err != nil {
		chain = certificates.Follow(ctx, opened, url)
	}
	if claimed.number == best.number && !best.chain.Current().ClaimedTime(note).After(best.time) {
		return best, true // which spares checking the same signatures for each upstream
	}
	c, err := verified(chain, note)
	if err != nil {
		u.log.Debug("an upstream showed a bad checkpoint", "upstream", url, "cause", err)
		return c, false
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	if c.newer(u.best.cosigned) {
		u.best, u.opened = offer{cosigned: c, from: url}, c.chain
		if _, err := u.lead.EpochOf(note.Origin); err != nil {
			u.lead = c.chain
		}
		close(u.improved)
		u.improved, u.improvedAt = make(chan struct{}), time.Now()
	}
	return c, true
}

// feed returns the upstream to be fed by, or "" if all have just failed.
func (u *upstreams) feed() string {
	u.mu.Lock()
	defer u.mu.Unlock()
	feeds := u.feeds()
	for range feeds {
		if url := feeds[u.turn%len(feeds)]; time.Now().After(u.shunned[url]) {
			return url
		}
		u.turn++
	}
	return ""
}

func (u *upstreams) shun(url string, pause time.Duration) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if until := time.Now().Add(pause); until.After(u.shunned[url]) {
		u.shunned[url] = until
	}
}

func (u *upstreams) awaitNewer(ctx context.Context, at cosigned) {
	for best, improved := u.newest(); !best.newer(at); best, improved = u.newest() {
		select {
		case <-improved:
		case <-ctx.Done():
			return
		}
	}
}
