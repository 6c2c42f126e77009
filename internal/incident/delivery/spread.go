package delivery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"meridian.example/cadastre/internal/node/peer"
)

// A replica is given more pieces at once while each takes under quickPiece, and fewer if one takes over
// slowPiece. On a narrow link many connections would starve each other, and a wide one needs them.
const quickPiece, slowPiece = 2 * time.Second, 5 * time.Second

// A spread sends one cargo to some replicas. Each piece goes to the next that has room
// for one, so a slow replica passes on few. One that misses a piece is left out from then on.
type spread struct {
	*caller
	ctx      context.Context
	stop     context.CancelCauseFunc
	snapshot string
	leftOut  func(peer.Member, missed)
	// room has a replica once for each further piece that it may be given.
	room    chan *hop
	sending sync.WaitGroup

	// filling is the piece with the number next. Those before first are not sent.
	filling     *buffer
	first, next int

	mu   sync.Mutex
	live []*hop
	// unsent has the numbers of the pieces that are under way, and of the next.
	unsent map[int]bool
}

// A hop is a replica in a spread. The spread's lock guards its numbers.
type hop struct {
	peer.Member
	// ctx ends once it is left out.
	ctx    context.Context
	cancel context.CancelFunc
	// window is how many pieces it may be given at once.
	window int
	// calls are those that may be bringing it a piece.
	calls sync.WaitGroup
}

// missed is what a replica lacks of a cargo.
type missed struct {
	// why is nil if it lacks nothing, and otherwise it may lack any piece from first on.
	why   error
	first int
	// isFinal says that it would fare no better by itself.
	isFinal bool
}

var errLeftBehind = errors.New("another replica could not pass a piece to it in good time")

// spread sends a cargo from the piece first on, and returns the replicas that got all of it. It tells
// leftOut of each other one, as soon as no piece is on its way there.
func (c *caller) spread(ctx context.Context, to []peer.Member, load cargo, first int, leftOut func(peer.Member, missed)) (arrived []peer.Member) {
	s := &spread{caller: c, snapshot: load.snapshot, first: first, filling: newBuffer(), room: make(chan *hop, piecesAtOnce*len(to)), unsent: map[int]bool{first: true}}
	s.leftOut = func(m peer.Member, left missed) {
		left.isFinal = len(to) == 1
		leftOut(m, left)
	}
	s.ctx, s.stop = context.WithCancelCause(ctx)
	defer s.stop(nil)
	for _, m := range to {
		h := &hop{Member: m, window: 1}
		h.ctx, h.cancel = context.WithCancel(s.ctx)
		s.live = append(s.live, h)
		s.room <- h
	}
	err := ctx.Err()
	if err == nil {
		err = load.write(s)
	}
	if err == nil && len(s.filling.data) > 0 {
		err = s.flush()
	}
	if err == nil && load.snapshot != blocksSnapshot {
		err = s.flush() // the empty piece
	}
	s.sending.Wait()
	for _, h := range s.live {
		if err = cmp.Or(err, ctx.Err()); err != nil {
			leftOut(h.Member, missed{why: err, isFinal: true})
		} else {
			arrived = append(arrived, h.Member)
		}
	}
	return arrived
}

func (s *spread) Write(b []byte) (n int, err error) {
	for n < len(b) && err == nil {
		taken := min(len(b)-n, pieceSize-len(s.filling.data))
		s.filling.data = append(s.filling.data, b[n:n+taken]...)
		n += taken
		if len(s.filling.data) == pieceSize {
			err = s.flush()
		}
	}
	return n, err
}

func (s *spread) flush() error {
	plain, number := s.filling, s.next
	s.filling, s.next = newBuffer(), number+1
	if number < s.first {
		plain.free()
		return s.ctx.Err()
	}
	to, err := s.awaitRoom()
	if err != nil {
		return err
	}
	s.mu.Lock()
	s.unsent[number+1] = true
	s.mu.Unlock()
	s.sending.Go(func() {
		p := packPiece(s.snapshot, number, plain.data)
		plain.free()
		s.send(p, to)
		p.free()
	})
	return nil
}

// awaitRoom returns a replica that may be given a piece.
func (s *spread) awaitRoom() (*hop, error) {
	for {
		select {
		case h := <-s.room:
			if h.ctx.Err() == nil {
				return h, nil
			}
		case <-s.ctx.Done():
			return nil, context.Cause(s.ctx)
		}
	}
}

// send tries one replica after another, until one has taken p and passed it on.
func (s *spread) send(p *piece, to *hop) {
	for err := s.sendBy(p, to); err != nil; err = s.sendBy(p, to) {
		p.inUse = true
		if to, err = s.awaitRoom(); err != nil {
			return
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.unsent, p.number)
}

func (s *spread) sendBy(p *piece, to *hop) error {
	s.mu.Lock()
	all := slices.Clone(s.live)
	var others []peer.Member
	for _, h := range all {
		h.calls.Add(1)
		defer h.calls.Done()
		if h != to {
			others = append(others, h.Member)
		}
	}
	s.mu.Unlock()
	patience := directPatience
	if len(others) > 0 {
		patience = 2 * hopPatience // it must be able to outwait one of those
	}
	began := time.Now()
	missing, err := s.post(to.ctx, to.Member, p.call(others, patience))
	behind := slices.DeleteFunc(slices.Clone(all), func(h *hop) bool { return h == to || !strings.Contains(missing, h.String()+"\n") })
	if err == nil && len(behind) >= majority(len(all)) {
		err = errors.New("it cannot pass pieces on to most of the others")
	}
	if err != nil {
		s.leaveOut(to, err)
		return err
	}
	for _, h := range behind {
		s.leaveOut(h, fmt.Errorf("%w: that at %s", errLeftBehind, to.Addr))
	}
	s.makeRoom(to, time.Since(began))
	return nil
}

// makeRoom follows a piece that a replica has taken in this time.
func (s *spread) makeRoom(h *hop, took time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case took > slowPiece && h.window > 1:
		h.window--
		return
	case took < quickPiece && h.window < piecesAtOnce:
		h.window++
		s.room <- h
	}
	s.room <- h
}

func (s *spread) leaveOut(h *hop, why error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	i := slices.Index(s.live, h)
	if i < 0 {
		return
	}
	s.live = slices.Delete(s.live, i, i+1)
	h.cancel()
	left := missed{why: why, first: slices.Min(slices.Collect(maps.Keys(s.unsent)))}
	// A late piece would take the place of whatever the replica is sent next.
	s.sending.Go(func() {
		h.calls.Wait()
		s.leftOut(h.Member, left)
	})
	if len(s.live) == 0 {
		s.stop(errors.New("no replica is left"))
	}
}
