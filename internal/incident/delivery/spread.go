package delivery

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"

	"meridian.example/cadastre/internal/node/peer"
)

// A spread sends one snapshot to some replicas. Each piece goes to the next that has room
// for one, so a slow replica passes on few. One that misses a piece is left out from then on.
type spread struct {
	*caller
	ctx      context.Context
	stop     context.CancelCauseFunc
	snapshot string
	// room has a replica once for each further piece that it may be given.
	room    chan peer.Member
	sending sync.WaitGroup

	// filling is the piece with the number next. Those before first are not sent.
	filling     *buffer
	first, next int

	mu   sync.Mutex
	live []peer.Member
	// faults say why the others were left out.
	faults []error
}

// sendState spreads the snapshot that write produces, from the piece first on. It
// fails if any of the replicas missed some of it.
func (c *caller) sendState(ctx context.Context, to []peer.Member, snapshot string, first int, write func(io.Writer) error) error {
	s := &spread{caller: c, snapshot: snapshot, first: first, filling: newBuffer(), live: slices.Clone(to), room: make(chan peer.Member, piecesAtOnce*len(to))}
	s.ctx, s.stop = context.WithCancelCause(ctx)
	defer s.stop(nil)
	for range piecesAtOnce {
		for _, m := range to {
			s.room <- m
		}
	}
	err := write(s)
	if err == nil && len(s.filling.data) > 0 {
		err = s.flush()
	}
	if err == nil {
		err = s.flush() // the empty piece
	}
	s.sending.Wait()
	if len(s.faults) > 0 {
		return errors.Join(s.faults...)
	}
	return errors.Join(err, ctx.Err())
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
		return nil
	}
	to, err := s.awaitRoom()
	if err != nil {
		return err
	}
	s.sending.Go(func() {
		p := packPiece(s.snapshot, number, plain.data)
		plain.free()
		s.send(p, to)
		p.free()
	})
	return nil
}

// awaitRoom returns a replica that may be given a piece.
func (s *spread) awaitRoom() (peer.Member, error) {
	for {
		select {
		case m := <-s.room:
			if _, live := s.besides(m); live {
				return m, nil
			}
		case <-s.ctx.Done():
			return peer.Member{}, context.Cause(s.ctx)
		}
	}
}

// send tries one replica after another, until one has taken p and passed it on.
func (s *spread) send(p *piece, to peer.Member) {
	for {
		others, _ := s.besides(to)
		patience := directPatience
		if len(others) > 0 {
			patience = 2 * hopPatience // it must be able to outwait one of those
		}
		missed, err := s.postPiece(s.ctx, p, to, others, patience)
		if err == nil {
			for _, m := range others {
				if strings.Contains(missed, m.String()+"\n") {
					s.leaveOut(m, fmt.Errorf("the replica at %s could not pass a piece to it", to.Addr))
				}
			}
			s.room <- to
			return
		}
		p.inUse = true
		s.leaveOut(to, err)
		if to, err = s.awaitRoom(); err != nil {
			return
		}
	}
}

// besides returns the live replicas other than m, and whether m is one too.
func (s *spread) besides(m peer.Member) (others []peer.Member, live bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	others = slices.DeleteFunc(slices.Clone(s.live), func(other peer.Member) bool { return other == m })
	return others, len(others) < len(s.live)
}

func (s *spread) leaveOut(m peer.Member, why error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if i := slices.Index(s.live, m); i >= 0 {
		s.live = slices.Delete(s.live, i, i+1)
		s.faults = append(s.faults, fmt.Errorf("%s: %w", m.Addr, why))
	}
	if len(s.live) == 0 {
		s.stop(errors.New("no replica is left"))
	}
}
