package delivery

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/url"
	"strconv"
	"sync"
	"time"

	"github.com/klauspost/compress/s2"

	"meridian.example/cadastre/internal/peer"
)

// A buffer has room for a piece, plain or packed. They are reused, since new memory costs
// more than the network.
type buffer struct{ data []byte }

var (
	mostPacked = s2.MaxEncodedLen(pieceSize)
	buffers    = sync.Pool{New: func() any { return &buffer{make([]byte, 0, mostPacked)} }}
)

func newBuffer() *buffer {
	b := buffers.Get().(*buffer)
	b.data = b.data[:0]
	return b
}

func (b *buffer) free() { buffers.Put(b) }

// A piece is a compressed part of the snapshot of the state with some root.
type piece struct {
	root   string
	number int
	packed *buffer
	// inUse is set once a call has failed, since net/http may then still be reading packed.
	inUse bool
}

func packPiece(root string, number int, plain []byte) *piece {
	p := &piece{root: root, number: number, packed: newBuffer()}
	p.packed.data = s2.Encode(p.packed.data[:mostPacked], plain)
	return p
}

// readPiece takes a piece from a call, whose body has this length.
func readPiece(query url.Values, body io.Reader, length int64) (*piece, error) {
	number, err := strconv.Atoi(query.Get("number"))
	if err != nil || number < 0 || length < 0 || length > int64(mostPacked) {
		return nil, fmt.Errorf("a piece needs a number, and a stated length of at most %d bytes", mostPacked)
	}
	p := &piece{root: query.Get("root"), number: number, packed: newBuffer()}
	p.packed.data = p.packed.data[:length]
	_, err = io.ReadFull(body, p.packed.data)
	return p, err
}

func (p *piece) unpack() (*buffer, error) {
	size, err := s2.DecodedLen(p.packed.data)
	if err != nil || size > pieceSize {
		return nil, fmt.Errorf("piece %d does not hold up to %d bytes", p.number, pieceSize)
	}
	plain := newBuffer()
	plain.data, err = s2.Decode(plain.data[:size], p.packed.data)
	return plain, err
}

func (p *piece) free() {
	if !p.inUse {
		p.packed.free()
	}
}

// postPiece gives p to a replica, for itself and some others. The reply names those who missed it.
func (c *caller) postPiece(ctx context.Context, p *piece, to peer.Member, others []peer.Member, patience time.Duration) (string, error) {
	query := url.Values{"root": {p.root}, "number": {strconv.Itoa(p.number)}}
	for _, m := range others {
		query.Add("to", m.String())
	}
	return c.post(ctx, to, piecePath, query, bytes.NewReader(p.packed.data), patience)
}
