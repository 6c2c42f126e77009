package bases

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
)

// MaxPieceBytes is the length of each piece of a stream but its last.
const MaxPieceBytes = 4 << 20

// A Kind says which stream a piece belongs to.
type Kind string

// The kinds.
const (
	State Kind = "state"
	Carry Kind = "carry"
	Count Kind = "count"
)

var kinds = []Kind{State, Carry, Count}

// A Piece names some bytes of a stream. Its Length and SHA-256 are those before any compression.
type Piece struct {
	Kind   Kind
	Length int
	Hash   entry.Hash
}

// Check refuses bytes that are not the piece.
func (p Piece) Check(plain []byte) error {
	if len(plain) != p.Length || sha256.Sum256(plain) != p.Hash {
		return fmt.Errorf("these %d bytes are not piece %s of the base's %s", len(plain), p.Hash, p.Kind)
	}
	return nil
}

func parsePiece(text string) (Piece, error) {
	kind, rest, _ := strings.Cut(text, " ")
	length, hash, _ := strings.Cut(rest, " ")
	n, err := checkpoint.ParseSize(length)
	if err != nil || n == 0 || n > MaxPieceBytes {
		return Piece{}, fmt.Errorf("a piece has from 1 to %d bytes", MaxPieceBytes)
	}
	p := Piece{Kind: Kind(kind), Length: int(n)}
	p.Hash, err = entry.ParseHash(hash)
	return p, err
}

// checkPieces leaves one way to list each three streams, none of which is empty.
func checkPieces(pieces []Piece) error {
	var order []Kind
	for i, p := range pieces {
		if i+1 == len(pieces) || pieces[i+1].Kind != p.Kind {
			order = append(order, p.Kind)
		} else if p.Length != MaxPieceBytes {
			return fmt.Errorf("piece %s is short, and not the last of its kind", p.Hash)
		}
	}
	if !slices.Equal(order, kinds) {
		return errors.New("it must list the pieces of the state, then of the carry, then of the count")
	}
	return nil
}

// A Keep is given each piece that is made, on several goroutines at once. The bytes last only during the call.
type Keep func(p Piece, plain []byte) error

// A Fetch returns a piece's bytes, which need not be checked. Several goroutines call it at once.
type Fetch func(ctx context.Context, p Piece) (plain []byte, err error)

// atOnce is how many pieces are in hand at most.
func atOnce() int { return min(runtime.GOMAXPROCS(0)+1, 32) }

// A cutter cuts a stream into pieces, and hashes and hands them over on all cores.
type cutter struct {
	kind   Kind
	keep   Keep
	pieces []*Piece
	next   *[]byte
	group  *errgroup.Group
	failed context.Context
}

var spare = sync.Pool{New: func() any { return new([]byte) }}

// cut returns the pieces of the stream that write gives. keep may be nil.
func cut(ctx context.Context, kind Kind, keep Keep, write func(io.Writer) error) ([]Piece, error) {
	c := &cutter{kind: kind, keep: keep, next: new([]byte)}
	c.group, c.failed = errgroup.WithContext(ctx)
	c.group.SetLimit(atOnce())
	err := write(c)
	if err == nil && len(*c.next) > 0 {
		c.handOver()
	}
	if kept := c.group.Wait(); kept != nil {
		return nil, kept
	}
	pieces := make([]Piece, len(c.pieces))
	for i, p := range c.pieces {
		pieces[i] = *p
	}
	return pieces, err
}

func (c *cutter) Write(b []byte) (int, error) {
	for rest := b; len(rest) > 0; {
		n := min(len(rest), MaxPieceBytes-len(*c.next))
		*c.next, rest = append(*c.next, rest[:n]...), rest[n:]
		if len(*c.next) == MaxPieceBytes {
			c.handOver()
		}
	}
	return len(b), context.Cause(c.failed)
}

func (c *cutter) handOver() {
	p, plain := &Piece{Kind: c.kind, Length: len(*c.next)}, c.next
	c.pieces, c.next = append(c.pieces, p), spare.Get().(*[]byte)
	*c.next = (*c.next)[:0]
	c.group.Go(func() error {
		defer spare.Put(plain)
		if p.Hash = sha256.Sum256(*plain); c.keep == nil {
			return nil
		}
		return c.keep(*p, *plain)
	})
}

// A joiner is the stream of some pieces. It fetches and checks them ahead, on all cores.
type joiner struct {
	ctx      context.Context
	fetch    Fetch
	unasked  []Piece
	asked    []chan fetched
	fetching sync.WaitGroup
	inHand   fetched
}

type fetched struct {
	plain []byte
	err   error
}

// join has read take the stream of one kind.
func (b *Base) join(ctx context.Context, kind Kind, fetch Fetch, read func(io.Reader) error) error {
	ctx, stop := context.WithCancel(ctx)
	j := &joiner{ctx: ctx, fetch: fetch, unasked: b.PiecesOf(kind)}
	defer j.fetching.Wait()
	defer stop()
	err := read(j)
	if j.inHand.err != nil { // which the reader may have taken for damage
		err = j.inHand.err
	}
	if err != nil {
		return fmt.Errorf("reading the %s of the base of %d entries: %w", kind, b.Tree.Size, err)
	}
	return nil
}

func (j *joiner) Read(b []byte) (int, error) {
	for len(j.inHand.plain) == 0 && j.inHand.err == nil {
		j.askAhead()
		if len(j.asked) == 0 {
			return 0, io.EOF
		}
		j.inHand, j.asked = <-j.asked[0], j.asked[1:]
	}
	if j.inHand.err != nil {
		return 0, j.inHand.err
	}
	n := copy(b, j.inHand.plain)
	j.inHand.plain = j.inHand.plain[n:]
	return n, nil
}

func (j *joiner) askAhead() {
	for ; len(j.unasked) > 0 && len(j.asked) < atOnce(); j.unasked = j.unasked[1:] {
		p, answer := j.unasked[0], make(chan fetched, 1)
		j.asked = append(j.asked, answer)
		j.fetching.Go(func() {
			plain, err := j.fetch(j.ctx, p)
			if err == nil {
				err = p.Check(plain)
			}
			if err == nil {
				err = context.Cause(j.ctx)
			}
			answer <- fetched{plain, err}
		})
	}
}

// write adds the pieces of one stream to b.
func (b *Base) write(ctx context.Context, kind Kind, keep Keep, stream func(io.Writer) error) error {
	pieces, err := cut(ctx, kind, keep, stream)
	if err != nil {
		return fmt.Errorf("writing the %s of the base of %d entries: %w", kind, b.Tree.Size, err)
	}
	b.Pieces = append(b.Pieces, pieces...)
	return nil
}
