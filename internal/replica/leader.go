package replica

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"meridian.example/cadastre/internal/replica/consensus"
	"meridian.example/cadastre/internal/sleep"
	"meridian.example/cadastre/internal/witness/cosign"
	"meridian.example/cadastre/state"
)

const (
	// Under steady load a round starts every roundInterval. After a lull, the
	// first roundBurst start as soon as there is a change to seal.
	roundInterval = 500 * time.Millisecond
	roundBurst    = 16
	// refreshAfter is how long an idle checkpoint goes without fresh cosignatures.
	refreshAfter = 2 * time.Second
	// stallAfter is how long a round waits on silent cosigners before new writes are refused.
	stallAfter = 2 * time.Second
	// resignAfter is when a stalled leader lets another try: it alone may be cut off.
	resignAfter = 5 * time.Second
	// drainFor is how long a stopping leader gives the changes that it has admitted.
	drainFor = 2 * time.Second
)

// A leader is the work of one Raft leadership.
type leader struct {
	*Replica
	ctx      context.Context // ends with the leadership
	raft     *consensus.Leadership
	senders  *senders
	pace     *rate.Limiter
	wake     chan struct{} // a change was admitted
	upkeeps  chan upkeepRequest
	asking   atomic.Pointer[asker]
	stopping atomic.Bool
	began    time.Time
	// certain is the size that must be saved before this leader knows that no
	// earlier leader's round can still come to light.
	certain uint64
	// wary means that the term may have leapt since a round was last saved here, so a
	// lost one may still be on its way to the cosigners.
	wary bool
	// quorumAt is when the cosigners last gave this leader a quorum.
	quorumAt time.Time

	mu      sync.Mutex
	sealed  *point     // the newest point that this leader sealed or inherited
	txn     *state.Txn // the state after sealed and next
	next    *draft     // admitted, not sealed
	last    *draft     // sealed, and perhaps not yet on the line
	run     *run
	problem error // why changes are refused, if they are
}

// lead runs rounds until the leadership ends, or until the line moves under it.
func (r *Replica) lead(ctx context.Context, raft *consensus.Leadership, senders *senders) error {
	ctx, cancel := context.WithCancel(ctx)
	l := &leader{
		Replica: r, ctx: ctx, raft: raft, senders: senders, pace: rate.NewLimiter(rate.Every(roundInterval), roundBurst),
		wake: make(chan struct{}, 1), upkeeps: make(chan upkeepRequest), run: newRun(), began: time.Now(),
	}
	l.restart(r.line.Load().tip(), nil)
	if raft.MayLack() {
		l.certain = l.sealed.size() + 1
		l.wary = r.savedIn.Load().mayHideLeap(r.momentOf(raft.Term()))
		l.awaken()
	}
	if at := r.published.Load().at; !at.IsZero() && time.Since(at) > refreshAfter+stallAfter {
		l.problem = stalled(cosign.ErrNoQuorum) // as the leaders before it must have found
	}
	r.leader.Store(l)
	defer func() {
		r.leader.Store(nil)
		l.refuse(errNotLeading)
		cancel()
		l.asking.Load().close()
	}()
	// The first pass finishes an inherited round. With none, it still proves
	// that the witnesses know of nothing newer, before this leader adds to it.
	for {
		if err := l.saveTip(); err != nil {
			return err
		}
		if l.racing() && l.settleDoubt() {
			return errLineMoved
		}
		if err := l.nextRound(); err != nil {
			return err
		}
	}
}

// racing reports whether this leader's next round may have a lost one for a rival.
func (l *leader) racing() bool { return l.wary && l.line.Load().base().size() < l.certain }

// nextRound waits for changes and commits them as a round. If none come, it
// returns in time for the checkpoint to be cosigned afresh.
func (l *leader) nextRound() error {
	select {
	case <-l.wake:
	case <-time.After(refreshAfter):
		return nil
	case u := <-l.upkeeps:
		return l.openEpoch(u)
	case <-l.ctx.Done():
		return l.ctx.Err()
	}
	// A sealed change can no longer be refused. So after a lull, first see that the quorum is still there.
	if time.Since(l.quorumAt) > roundInterval && l.sealed.size() >= l.certain {
		l.awaken()
		return nil
	}
	if err := l.pace.Wait(l.ctx); err != nil {
		return err
	}
	d, p, err := l.seal()
	if d == nil {
		return err
	}
	err = l.propose(p)
	d.end(err)
	return err
}

// awaken asks for a round.
func (l *leader) awaken() {
	select {
	case l.wake <- struct{}{}:
	default:
	}
}

// propose commits the round that makes p.
func (l *leader) propose(p *point) error {
	defer l.metrics.time("commit_round")()
	l.proposed.Store(p)
	defer l.proposed.Store(nil)
	return l.raft.Propose(p.size(), p.round.command())
}

var errLineMoved = errors.New("a peer or a cosigner showed newer history than this leader's")

// saveTip gets the line's tip fully cosigned, and replicates the cosignatures.
func (l *leader) saveTip() error {
	for {
		l.mu.Lock()
		tip := l.sealed
		l.mu.Unlock()
		if l.line.Load().tip().tree != tip.tree {
			return errLineMoved
		}
		note, u, err := l.collect(tip)
		if u != nil {
			if err := l.openEpoch(*u); err != nil {
				return err
			}
			continue
		}
		if err != nil {
			return err
		}
		done := l.metrics.time("commit_cosignatures")
		if err := l.raft.Propose(tip.size(), cosignedCommand(note)); err != nil {
			return err
		}
		done()
		l.accept(tip)
		l.quorumAt = time.Now()
		return nil
	}
}

// drain refuses new changes, and gives those already admitted time to be saved.
func (l *leader) drain() {
	l.stopping.Store(true)
	ctx, cancel := context.WithTimeout(l.ctx, drainFor)
	defer cancel()
	for l.pending() > 0 && sleep.For(ctx, 10*time.Millisecond) {
	}
}

// pending counts the changes that are admitted and not yet saved.
func (l *leader) pending() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	n := len(l.next.entries)
	if l.sealed.size() > l.line.Load().base().size() {
		n += len(l.sealed.changes)
	}
	return n
}

// stalled turns the reason why a round has no quorum into the reason for refusing writes.
func stalled(err error) error {
	if errors.Is(err, cosign.ErrFenced) {
		return fmt.Errorf("writes have stopped until the next epoch opens: %w", cosign.ErrFenced)
	}
	return fmt.Errorf("writes have stopped until enough witnesses and mirrors answer: %w", err)
}
