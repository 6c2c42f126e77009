package cosign

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http/httptrace"
	"slices"
	"sync"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/node/witness/cosign/tally"
	"meridian.example/cadastre/internal/node/witness/gate"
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
	// for witnesses only, who cosign only a note that is escrowed already.
	// So as not to hold up the next round's upload, it may return a [*Deferred].
	Push func(ctx context.Context, mirror trust.Cosigner, term gate.Term, round *Round) ([]byte, error)
	// Client makes the calls to witnesses. It may be nil.
	Client *Client
	// Allowed, if set, is asked just before each request is written, and may
	// block. If it says no, the request is not sent.
	Allowed func() bool
	// Ready, if set, holds every round back from the witnesses until it is closed.
	Ready <-chan struct{}
	// CopyFirst, if set, says which rounds get no vote until [Round.Fed] has been called for a quorum of mirrors.
	CopyFirst func(checkpoint.Tree) bool
	// Saved is the newest fully cosigned checkpoint, or nil. Most witnesses are at its size, and
	// it brings the others there.
	Saved *checkpoint.Signed
	// Before is the checkpoint that precedes the first to be collected, with the log's signature only, or nil.
	// The first round overlaps it, since an earlier leader may have left it in its last step.
	Before *checkpoint.Signed
	// Cast count as replies to the rounds' own calls. They shut no earlier leader out, so they are only for a leader that can lack no round.
	Cast []*CastVotes
	// Term, unless it is 0, is signed with LogKey and sent with each request. A
	// cosigner that has had one refuses those of earlier terms.
	Term   uint64
	LogKey *sig.PrivateKey
}

// A Collector gets the checkpoints of one epoch cosigned. Each call to a cosigner has its
// own goroutine, which always works on the newest round. So nobody waits for a
// slow one, and it skips ahead when it comes back.
type Collector struct {
	chain   *trust.Chain
	epoch   *trust.Epoch
	options Options
	open    context.Context // ends with Close
	stop    context.CancelFunc
	all     []*asker
	askers  sync.WaitGroup
	fenced  chan struct{}

	plan   tally.Plan // of each round, but for its time
	health health

	mu     sync.Mutex
	round  *Round
	escrow *checkpoint.Signed // the newest escrowed note from before the present round, or nil
	order  *trust.Fence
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
	c := &Collector{chain: chain, epoch: chain.Current(), options: options, open: ctx, stop: stop, fenced: make(chan struct{})}
	c.round = &Round{superseded: make(chan struct{})}
	witnesses, mirrors := c.epoch.Config.Witnesses, c.epoch.Config.Mirrors
	if options.Push == nil {
		mirrors = trust.Group{}
	}
	c.plan = tally.Plan{
		Witnesses: tally.Group{Members: len(witnesses.Members), Quorum: witnesses.Quorum},
		Mirrors:   tally.Group{Members: len(mirrors.Members), Quorum: mirrors.Quorum},
	}
	c.escrow = c.escrowIn(options.Saved)
	c.health.signers = make([]Signer, len(witnesses.Members)+len(mirrors.Members))
	for i, to := range slices.Concat(witnesses.Members, mirrors.Members) {
		a := c.newAsker(to, i, i >= len(witnesses.Members))
		c.all = append(c.all, a)
		c.health.signers[i] = Signer{Name: to.Name, Mirror: a.mirror}
		for _, l := range a.lanes() {
			c.askers.Go(func() { a.run(ctx, l) })
		}
	}
	return c
}

// escrowIn returns the escrowed note of this epoch that s contains, or nil.
func (c *Collector) escrowIn(s *checkpoint.Signed) *checkpoint.Signed {
	if s == nil || len(s.Signatures) == 1 {
		return nil
	}
	note, _ := c.epoch.CheckEscrow(s) // without one, the round makes its own
	return note
}

// Close stops all calls and waits for them.
func (c *Collector) Close() {
	c.stop()
	c.askers.Wait()
	c.options.Client.Close()
}

// Collect takes s through every step of a round. It returns s with exactly a quorum of
// verified cosignatures as soon as there is one, or up to refreshPatience later if some have
// old times that others may better. ctx limits only the wait for the quorum. Asking goes on, even after ctx
// ends, until the next checkpoint. So a second call for a checkpoint that lacks
// its quorum waits on the same round, and a call for one that has it gets fresh
// timestamps.
func (c *Collector) Collect(ctx context.Context, s *checkpoint.Signed) (*checkpoint.Signed, error) {
	r, err := c.Begin(s)
	if err != nil {
		return nil, err
	}
	return c.Await(ctx, r)
}

// Begin is the first half of Collect, and does not wait.
func (c *Collector) Begin(s *checkpoint.Signed) (*Round, error) {
	logSignature, err := c.epoch.CheckLog(s)
	if err != nil {
		return nil, err
	}
	// Stock witnesses cap a request at 10 KiB, so send the log's signature only.
	return c.begin(c.epoch.Signed(s.Tree, logSignature), c.escrowIn(s)), nil
}

// Await is the second half of Collect.
func (c *Collector) Await(ctx context.Context, r *Round) (_ *checkpoint.Signed, err error) {
	select {
	case <-r.reached[tally.Saved]:
		r.awaitTimely()
	case <-c.fenced:
		err = ErrFenced
	case <-r.superseded:
		err = errors.New("another checkpoint took its place")
	case <-ctx.Done():
		err = context.Cause(ctx)
	}
	if full := r.deliver((*tally.Tally).SavedNote); full != nil {
		return full, nil
	}
	return nil, fmt.Errorf("%w: checkpoint %d:%d has %s: %w", ErrNoQuorum, c.epoch.Number, r.Signed.Size, read(r, (*tally.Tally).Shortfall), err)
}

// begin returns the round for s, whose escrowed note may be nil.
func (c *Collector) begin(s, escrow *checkpoint.Signed) *Round {
	c.mu.Lock()
	defer c.mu.Unlock()
	last := c.round
	refresh := last.Signed != nil && last.Signed.Tree == s.Tree
	if refresh && !last.delivered() {
		last.note(func(t *tally.Tally) { t.Escrow(escrow) })
		return last
	}
	if escrow == nil && last.Signed != nil {
		escrow = cmp.Or(read(last, (*tally.Tally).EscrowedNote), last.earlierEscrow())
	}
	c.escrow = cmp.Or(escrow, c.escrow)
	plan := c.plan
	plan.Began = time.Now()
	plan.CopyFirst = plan.Mirrors.Quorum > 0 && c.options.CopyFirst != nil && c.options.CopyFirst(s.Tree)
	r := newRound(s, plan)
	r.refresh, r.mayBeTimely, r.onFed = refresh, last.has(tally.Timely), c.health.noteFed
	r.note(func(t *tally.Tally) { t.Escrow(c.escrow) })
	if c.escrow != nil && c.escrow.Size < s.Size {
		r.earlier = c.escrow
	}
	switch {
	case refresh:
	case last.Signed == nil && c.options.Before != nil && c.options.Before.Size < s.Size:
		r.before.Store(newRound(c.options.Before, plan))
		c.takeCastVotes(r.before.Load())
	case last.Signed != nil && !last.delivered():
		r.before.Store(last)
	}
	last.before.Store(nil) // or every round would stay in memory
	c.round = r
	close(last.superseded)
	if !refresh {
		c.takeCastVotes(r)
	}
	go c.timeVotes(r)
	go c.hurry(r, cosigning, tally.Witnessed)
	return r
}

// timeVotes starts the waits that count from when r's votes may be asked for.
func (c *Collector) timeVotes(r *Round) {
	select {
	case <-r.copied:
		time.AfterFunc(tally.StockPatience, func() { r.note(func(t *tally.Tally) { t.Elapsed(tally.StockPatience) }) })
		c.hurry(r, voting, tally.Voted)
	case <-r.superseded:
	case <-c.open.Done():
	}
}

// impatience is how long a step does without the witnesses that are still busy with an earlier
// round. After lastImpatience, it also stops sparing those it gave up last time.
const impatience, lastImpatience = 50 * time.Millisecond, 500 * time.Millisecond

// hurry abandons one lane's calls about earlier rounds, while that step of r lacks its quorum.
// Those that were slow a second ago may be the quick ones now. Calls about r itself are
// never abandoned, so a slow witness that the quorum needs gets its time.
func (c *Collector) hurry(r *Round, l lane, quorum tally.Milestone) {
	if l == cosigning && !r.await(c.open, tally.Escrowed) {
		return
	}
	for _, wait := range []time.Duration{impatience, lastImpatience - impatience} {
		select {
		case <-r.reached[quorum]:
			return
		case <-r.superseded:
			return
		case <-time.After(wait):
		}
		c.mu.Lock() // or the next round's calls could be taken for earlier ones
		if c.round == r {
			c.health.abandonBefore(r, l, wait != impatience)
		}
		c.mu.Unlock()
	}
}

// AwaitTries waits until every cosigner has been tried on the present round, or
// ctx ends. It returns the witnesses that claimed to be beyond it.
func (c *Collector) AwaitTries(ctx context.Context) (ahead []trust.Cosigner) {
	r := c.current()
	select {
	case <-r.reached[tally.AllTried]:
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
