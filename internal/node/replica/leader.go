package replica

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/node/replica/consensus"
	"meridian.example/cadastre/internal/node/replica/health"
	"meridian.example/cadastre/internal/node/replica/holds"
	"meridian.example/cadastre/internal/node/replica/lead"
	"meridian.example/cadastre/internal/node/witness/cosign"
)

const (
	// After a lull, the first roundBurst rounds start as soon as there is a change to seal.
	roundBurst = 16
	// drainFor is how long a stopping leader gives the changes that it has admitted.
	// By then each has had its answer, if only "unknown".
	drainFor = submitTimeout
)

// A leader is the work of one Raft leadership. It takes each round that its admitter seals through Raft and the cosigners.
type leader struct {
	*admitter
	replica *Replica
	pace    *rate.Limiter
	upkeeps chan upkeepRequest
	// upkeepsWaiting counts the senders on upkeeps, which is not read while rounds overlap.
	upkeepsWaiting atomic.Int32
	asking         atomic.Pointer[asker]
	keeper         atomic.Pointer[holds.Keeper]
	began          time.Time
	// resentBy is when the changes that the last leader had not sealed will have come here, or zero.
	resentBy   time.Time
	firstEpoch uint64      // of the tip that it inherited
	watch      *lead.Watch // belongs to the goroutine that runs the rounds
}

// lead runs rounds until the leadership ends, or until the line moves under it.
func (r *Replica) lead(ctx context.Context, raft *consensus.Leadership, senders *senders) error {
	ctx, cancel := context.WithCancel(ctx)
	l := &leader{
		admitter: newAdmitter(ctx, r, raft, senders), replica: r, pace: rate.NewLimiter(rate.Every(lead.RoundInterval), roundBurst),
		upkeeps: make(chan upkeepRequest), began: time.Now(), firstEpoch: r.line.Load().tip().epoch().Number,
	}
	l.watch = lead.NewWatch(r.quiet())
	if l.watch.StartsStalled() {
		l.problem = stalled(cosign.ErrNoQuorum)
	}
	if r.published.Load().Quiet(time.Now()) == health.Never { // turns must grow before the first checkpoint too
		l.watch = lead.NewWatch(time.Since(r.started))
	}
	r.leader.Store(l)
	defer func() {
		r.leader.Store(nil)
		l.refuse(errNotLeading)
		cancel()
		l.asking.Load().close()
		l.keeper.Load().Close()
	}()
	// The first pass finishes an inherited round. With none, it still proves
	// that the witnesses know of nothing newer, before this leader adds to it.
	for {
		if err := l.saveTip(); err != nil {
			return err
		}
		if l.outlook.Racing(l.savedSize()) && l.settleDoubt() {
			return errLineMoved
		}
		if err := l.nextRound(); err != nil {
			return err
		}
	}
}

// age is the time as package lead counts it.
func (l *leader) age() time.Duration { return time.Since(l.began) }

// nextRound waits for changes and commits them as a round. If none come, it
// returns in time for the checkpoint to be cosigned afresh.
func (l *leader) nextRound() error {
	select {
	case <-l.wake:
	case <-time.After(l.watch.RefreshIn()):
		return nil
	case u := <-l.upkeeps:
		return l.openEpoch(u)
	case <-l.ctx.Done():
		return l.ctx.Err()
	}
	if l.watch.QuorumIsStale(l.age()) && !l.outlook.OwesRound(l.sealed.size()) {
		l.awaken()
		return nil
	}
	if err := l.pace.Wait(l.ctx); err != nil {
		return err
	}
	l.awaitHeld()
	_, err := l.sealAndPropose()
	return err
}

// sealAndPropose commits the draft as a round, unless it is empty.
func (l *leader) sealAndPropose() (sealed bool, _ error) {
	d, p, err := l.seal()
	if d == nil {
		return false, err
	}
	err = l.propose(p)
	d.end(err)
	return true, err
}

// propose commits the round that makes p.
func (l *leader) propose(p *sealedState) error {
	defer l.metrics.time("commit_round")()
	l.replica.advancer.proposed.Store(p)
	defer l.replica.advancer.proposed.Store(nil)
	return l.commit(p.size(), p.round.command())
}

var errNoMajority = errors.New("writes have stopped until a majority of the replicas can store them: check the replicas' disks and links")

// commit proposes a command, and refuses writes if that takes too long. Followers
// whose disks hang still answer heartbeats, so Raft itself notices nothing.
func (l *leader) commit(size uint64, command []byte) error {
	began := time.Now()
	waiting, stop := context.WithCancel(l.ctx)
	var wg sync.WaitGroup
	wg.Go(func() {
		// The patience grows if this very command shows that the disk has become slow.
		left := func() time.Duration {
			return l.watch.CommitPatience(l.replica.group.RoundTrip(), l.replica.node.Load().Disk()) - time.Since(began)
		}
		for wait := left(); wait > 0; wait = left() {
			if !sleep.For(waiting, wait) {
				return
			}
		}
		l.refuse(errNoMajority)
	})
	err := l.raft.Propose(size, command)
	stop()
	wg.Wait() // or a refusal could undo the accept that follows
	l.watch.Committed(time.Since(began))
	return err
}

var errLineMoved = errors.New("a peer or a cosigner showed newer history than this leader's")

// saveTip gets the line's tip fully cosigned, and replicates the cosignatures.
func (l *leader) saveTip() error {
	for {
		tip, _ := l.standing()
		if l.line.Load().tip().tree != tip.tree {
			return errLineMoved
		}
		asked := time.Now()
		note, u, err := l.collect(tip)
		took := time.Since(asked)
		if u != nil {
			if err := l.openEpoch(*u); err != nil {
				return err
			}
			continue
		}
		if err != nil {
			return err
		}
		if note == nil { // the next round has begun, and saves this one on its way
			continue
		}
		l.metrics.observe("cosign", took)
		unheard := l.awaitHolds(holdsPatience)
		if unheard == nil { // nothing is admitted before the clocks are read
			l.readClocks(note)
		}
		if err := l.commitNote(note); err != nil {
			return err
		}
		if unheard != nil {
			l.refuse(stalled(unheard))
			continue
		}
		l.accept(tip)
		l.watch.Saved(l.age(), took)
		return nil
	}
}

func (l *leader) commitNote(note *checkpoint.Signed) error {
	defer l.metrics.time("commit_cosignatures")()
	return l.commit(note.Size, cosignedCommand(note))
}

// stalled turns the reason why a round has no quorum into the reason for refusing writes.
func stalled(err error) error {
	if errors.Is(err, cosign.ErrFenced) {
		return health.ErrFenced
	}
	return fmt.Errorf("writes have stopped until enough witnesses and mirrors answer: %w", err)
}
