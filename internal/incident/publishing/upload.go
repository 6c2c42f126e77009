package publishing

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"meridian.example/cadastre/bases"
	"meridian.example/cadastre/internal/base/fetch"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/store/basestore"
)

// The sender's link may be slow, and mirrors copy pieces from each other. So a piece is sent to one mirror, whichever
// is free first, and to another only if that still lacks it after a while. A mirror that throws pieces away then costs
// its share of them, and mirrors that cannot reach each other cost one wait.

const (
	// copyTime is how long a mirror gets to copy a piece that another was sent.
	copyTime = 15 * time.Second
	// smallBytes is the length of a piece that is not worth waiting for.
	smallBytes = 256 << 10
	// atOnce is how many pieces are on their way to one mirror, so that a round trip leaves the link busy.
	atOnce = 2
	// batch is how many are sent between two questions about what it lacks.
	batch = 8
	// maxSetbacks is how often in a row a mirror may fail, or keep nothing of what it takes.
	maxSetbacks = 5
	askEvery    = 500 * time.Millisecond
)

// A receiver is a basestore.Remote.
type receiver interface {
	PutBase(context.Context, *bases.Base) error
	Lacks(context.Context, *bases.Base) ([]bases.Piece, error)
	PutPacked(context.Context, bases.Piece, []byte) error
}

// An upload is that of one base, to all mirrors.
type upload struct {
	base *bases.Base
	read func(bases.Piece) (packed []byte, _ error)

	mu sync.Mutex
	// awaited is until when each piece that was sent is left to the mirrors to copy.
	awaited map[bases.Piece]time.Time
}

// upload sends a vouched base from a folder, until a quorum of mirrors has it whole or has thinned it out.
func (m Mirrors) upload(ctx context.Context, from basestore.Folder, b *bases.Base) error {
	u := &upload{base: b, read: from.Packed, awaited: map[bases.Piece]time.Time{}}
	if _, err := ask(ctx, m, func(ctx context.Context, r basestore.Remote) (struct{}, error) { return struct{}{}, u.fill(ctx, r) }); err != nil {
		return fmt.Errorf("asking the mirrors to take the base at %d: %w", b.Tree.Size, err)
	}
	return nil
}

// fill returns nil once one mirror wants nothing more.
func (u *upload) fill(ctx context.Context, to receiver) error {
	fewest, setbacks := len(u.base.Pieces)+1, 0
	for sent := false; ctx.Err() == nil; {
		lacking, err := to.Lacks(ctx, u.base)
		if fetch.IsAbsent(err) {
			if err = to.PutBase(ctx, u.base); err == nil {
				lacking, err = to.Lacks(ctx, u.base)
			}
		}
		switch {
		case err != nil:
		case len(lacking) == 0:
			return nil
		case len(lacking) < fewest:
			fewest, setbacks = len(lacking), 0
		case sent:
			if setbacks++; setbacks >= maxSetbacks {
				return errors.New("it takes pieces, and still lacks them")
			}
		}
		if sent = false; err == nil {
			sent, err = u.sendSome(ctx, to, lacking)
		}
		if fetch.StatusOf(err) == http.StatusGone {
			return nil
		}
		if err != nil {
			if setbacks++; setbacks >= maxSetbacks || !mayPass(err) {
				return err
			}
			sent = false
		}
		if !sent {
			sleep.For(ctx, askEvery<<setbacks)
		}
	}
	return ctx.Err()
}

// mayPass reports whether a failure is worth another try.
func mayPass(err error) bool {
	if _, ofFolder := errors.AsType[*fs.PathError](err); ofFolder || errors.Is(err, basestore.ErrFalse) {
		return false
	}
	status := fetch.StatusOf(err)
	return status == 0 || status == http.StatusTooManyRequests || status >= 500 && status != http.StatusInsufficientStorage
}

// sendSome sends a batch of those pieces that no other mirror has just been sent, and reports whether there were any.
func (u *upload) sendSome(ctx context.Context, to receiver, lacking []bases.Piece) (sent bool, _ error) {
	senders, ctx := errgroup.WithContext(ctx)
	free := make(chan struct{}, atOnce)
	slices.Reverse(lacking) // The count and the carry go first, since a member needs no more.
	for range batch {
		free <- struct{}{} // A piece is claimed only once it can go.
		i := slices.IndexFunc(lacking, u.claim)
		if i < 0 {
			break
		}
		p := lacking[i]
		lacking, sent = lacking[i+1:], true
		senders.Go(func() error {
			defer func() { <-free }()
			packed, err := u.read(p)
			if err == nil {
				err = to.PutPacked(ctx, p, packed)
			}
			u.release(p, err == nil)
			return err
		})
	}
	return sent, senders.Wait()
}

// claim reports whether the caller is to send a piece.
func (u *upload) claim(p bases.Piece) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	if p.Length > smallBytes && time.Now().Before(u.awaited[p]) {
		return false
	}
	// The claim runs out, or a mirror that reads slowly could keep a piece from the others.
	u.awaited[p] = time.Now().Add(4 * copyTime)
	return true
}

func (u *upload) release(p bases.Piece, arrived bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if delete(u.awaited, p); arrived {
		u.awaited[p] = time.Now().Add(copyTime)
	}
}
