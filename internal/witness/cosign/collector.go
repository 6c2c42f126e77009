package cosign

import (
	"context"
	"errors"
	"fmt"
	"net/http/httptrace"
	"slices"
	"sync"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/witness/gate"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// Errors of Collect.
var (
	// ErrNoQuorum means that the caller stopped waiting first.
	ErrNoQuorum = errors.New("no quorum of cosigners")
	// ErrFenced means that a cosigner showed the trustees' order closing the epoch.
	ErrFenced = errors.New("the trustees have fenced this epoch")
)

// Options say how a Collector reaches the log and the cosigners.
type Options struct {
	// Prove returns the consistency proof between two sizes of the log, where
	// 0 < old < size. It is called concurrently, and with any old size that a
	// witness names.
	Prove func(old, size uint64) ([]checkpoint.Hash, error)
	// Push brings a mirror up to the round's checkpoint, and returns its
	// signature lines. It is called again after a failure, never twice at once
	// for one mirror, and must get past a lost connection by itself. If it is nil, Collect waits
	// for witnesses only.
	Push func(ctx context.Context, mirror trust.Cosigner, term gate.Term, round *Round) ([]byte, error)
	// Client makes the calls to witnesses. It may be nil.
	Client *Client
	// Allowed, if set, is asked just before each request is written, and may
	// block. If it says no, the request is not sent.
	Allowed func() bool
	// StockLast holds each new checkpoint back from stock witnesses until a quorum
	// of mirrors has cosigned it, or Push waits for [Round.Witnessed].
	StockLast bool
	// Term, unless it is 0, is signed with LogKey and sent with each request. A
	// cosigner that has had one refuses those of earlier terms.
	Term   uint64
	LogKey *sig.PrivateKey
}

// A Collector gets the checkpoints of one epoch cosigned. Each cosigner has its
// own goroutine, which always works on the newest round. So nobody waits for a
// slow one, and it skips ahead when it comes back.
type Collector struct {
	chain   *trust.Chain
	epoch   *trust.Epoch
	options Options
	stop    context.CancelFunc
	askers  sync.WaitGroup
	fenced  chan struct{}

	mu      sync.Mutex
	round   *Round
	order   *trust.Fence
	signers []Signer
}

// A Signer is how one cosigner has been doing.
type Signer struct {
	Name    string        `json:"name"`
	Mirror  bool          `json:"mirror"`
	Signing bool          `json:"signing"` // its last try worked, and it is not hanging
	Size    uint64        `json:"size"`    // of the last checkpoint that it cosigned
	Latency time.Duration `json:"latency_ns"`
	Error   string        `json:"error,omitempty"`

	// The open call, if there is one.
	busySince time.Time
	round     *Round
	abandon   context.CancelFunc
	// answered is set once the open try has had a reply, and abandoned if the try before it was given up.
	answered, abandoned bool
	// failed is the round that its last finished call failed on.
	failed *Round
	// timestamp is from its last cosignature.
	timestamp timestamp
}

// NewCollector starts a collector for the chain's newest epoch. Close it.
func NewCollector(chain *trust.Chain, options Options) *Collector {
	if options.Client == nil {
		options.Client = NewClient(nil)
	}
	ctx, stop := context.WithCancel(context.Background())
	if options.Allowed != nil {
		// A process can be paused while it connects, so ask only once it has.
		ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) {
			if !options.Allowed() {
				_ = got.Conn.Close() // so that the write fails
			}
		}})
	}
	c := &Collector{chain: chain, epoch: chain.Current(), options: options, stop: stop, fenced: make(chan struct{})}
	c.round = &Round{superseded: make(chan struct{})}
	cosigners := c.epoch.Config.Witnesses.Members
	if options.Push != nil {
		cosigners = c.epoch.Config.Cosigners()
	}
	c.signers = make([]Signer, len(cosigners))
	for i, to := range cosigners {
		c.signers[i] = Signer{Name: to.Name, Mirror: i >= len(c.epoch.Config.Witnesses.Members)}
		a := &asker{collector: c, to: to, index: i, mirror: c.signers[i].Mirror}
		c.askers.Go(func() { a.run(ctx) })
	}
	return c
}

// Close stops all calls and waits for them.
func (c *Collector) Close() {
	c.stop()
	c.askers.Wait()
	c.options.Client.Close()
}

// Collect asks every cosigner to cosign s, and returns s with exactly a quorum of
// verified cosignatures as soon as there is one, or up to refreshPatience later if some have
// old times that others may better. ctx limits only the wait for the quorum. Asking goes on, even after ctx
// ends, until the next checkpoint. So a second call for a checkpoint that lacks
// its quorum waits on the same round, and a call for one that has it gets fresh
// timestamps.
func (c *Collector) Collect(ctx context.Context, s *checkpoint.Signed) (*checkpoint.Signed, error) {
	logSignature, err := c.epoch.CheckLog(s)
	if err != nil {
		return nil, err
	}
	// Stock witnesses cap a request at 10 KiB, so send the log's signature only.
	r := c.begin(c.epoch.Signed(s.Tree, logSignature))
	defer time.AfterFunc(impatience, func() { c.hurry(r, false) }).Stop()
	select {
	case <-r.full:
		r.awaitTimely()
	case <-c.fenced:
		err = ErrFenced
	case <-r.superseded:
		err = errors.New("another checkpoint took its place")
	case <-ctx.Done():
		err = context.Cause(ctx)
	}
	full, witnesses, mirrors := r.result()
	if full != nil {
		return full, nil
	}
	return nil, fmt.Errorf("%w: checkpoint %d:%d has %d of the %d witnesses and %d of the %d mirrors that it needs: %w",
		ErrNoQuorum, c.epoch.Number, s.Size, witnesses, r.needWitnesses, mirrors, r.needMirrors, err)
}

func (c *Collector) begin(s *checkpoint.Signed) *Round {
	c.mu.Lock()
	defer c.mu.Unlock()
	last := c.round
	if last.Signed != nil && last.Signed.Tree == s.Tree && !last.delivered() {
		return last
	}
	mirrors := 0
	if c.options.Push != nil {
		mirrors = c.epoch.Config.Mirrors.Quorum
	}
	c.round = newRound(s, c.epoch.Config.Witnesses.Quorum, mirrors, len(c.signers))
	c.round.refresh = last.Signed != nil && last.Signed.Tree == s.Tree
	select {
	case <-last.timely:
		c.round.mayBeTimely = true
	default:
	}
	close(last.superseded)
	r := c.round
	time.AfterFunc(lastImpatience, func() { c.hurry(r, true) })
	return r
}

// impatience is how long a round does without the witnesses that are still busy
// with an earlier one. After lastImpatience, it also stops sparing those it gave up last time.
const impatience, lastImpatience = 50 * time.Millisecond, 500 * time.Millisecond

// hurry abandons calls about earlier rounds, if r still lacks witnesses. Those
// that were slow a second ago may be the quick ones now. Calls about r itself are
// never abandoned, so a slow witness that the quorum needs gets its time.
//
// Abandoning a call closes its connection, so a far witness that met this in every round would never
// finish one. So one that has answered within its try is spared, and unless the
// need is pressing, so is one whose last try was abandoned.
func (c *Collector) hurry(r *Round, pressing bool) {
	select {
	case <-r.witnessed:
		return
	default:
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, s := range c.signers {
		if c.round == r && !s.Mirror && s.round != nil && s.round != r && !s.answered && (pressing || !s.abandoned) {
			s.abandon()
		}
	}
}

// AwaitTries waits until every cosigner has been tried on the present round, or
// ctx ends. It returns the witnesses that claimed to be beyond it.
func (c *Collector) AwaitTries(ctx context.Context) (ahead []trust.Cosigner) {
	r := c.current()
	select {
	case <-r.allTried:
	case <-ctx.Done():
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Clone(r.ahead)
}

func (c *Collector) current() *Round {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.round
}

// Fence returns the verified order that closed the epoch, once a cosigner has
// shown it, or nil.
func (c *Collector) Fence() *trust.Fence {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.order
}

func (c *Collector) setFence(order *trust.Fence) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.order == nil {
		c.order = order
		close(c.fenced)
	}
}

// hangingAfter is how long a call may be open before its cosigner stops counting
// as signing.
const hangingAfter = 2 * time.Second

// Signers reports on each witness, then each mirror.
func (c *Collector) Signers() []Signer {
	c.mu.Lock()
	defer c.mu.Unlock()
	report := append([]Signer(nil), c.signers...)
	for i, s := range report {
		if s.Error == "" && !s.busySince.IsZero() && time.Since(s.busySince) > hangingAfter {
			report[i].Signing, report[i].Error = false, "it is not answering"
		}
	}
	return report
}

// Failing reports whether so many cosigners have failed on the present round
// that the rest are no quorum. Those that only hang are not counted.
func (c *Collector) Failing() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	left := map[bool]int{}
	for _, s := range c.signers {
		if s.failed != c.round {
			left[s.Mirror]++
		}
	}
	return left[false] < c.round.needWitnesses || left[true] < c.round.needMirrors
}

func (c *Collector) update(index int, change func(*Signer)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	change(&c.signers[index])
}
