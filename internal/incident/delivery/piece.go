package delivery

import (
	"bytes"
	"fmt"
	"io"
	"net/url"
	"strconv"
	"sync"
	"time"

	"meridian.example/cadastre/internal/base/packing"
	"meridian.example/cadastre/internal/node/peer"
)

// A buffer has room for a piece, plain or packed. They are reused, since new memory costs
// more than the network.
type buffer struct{ data []byte }

// mostPacked leaves room for a piece that does not compress.
const mostPacked = pieceSize + 4<<10

var buffers = sync.Pool{New: func() any { return &buffer{make([]byte, 0, mostPacked)} }}

func newBuffer() *buffer {
	b := buffers.Get().(*buffer)
	b.data = b.data[:0]
	return b
}

func (b *buffer) free() { buffers.Put(b) }

// A piece is a compressed part of a snapshot.
type piece struct {
	snapshot string
	number   int
	packed   *buffer
	// inUse is set once a call has failed, since net/http may then still be reading packed.
	inUse bool
}

func packPiece(snapshot string, number int, plain []byte) *piece {
	p := &piece{snapshot: snapshot, number: number, packed: newBuffer()}
	p.packed.data = packing.Pack(p.packed.data, plain)
	return p
}

// readPiece takes a piece from a call, whose body has this length.
func readPiece(query url.Values, body io.Reader, length int64) (*piece, error) {
	number, err := strconv.Atoi(query.Get("number"))
	if err != nil || number < 0 || length < 0 || length > mostPacked {
		return nil, fmt.Errorf("a piece needs a number, and a stated length of at most %d bytes", mostPacked)
	}
	p := &piece{snapshot: query.Get("snapshot"), number: number, packed: newBuffer()}
	p.packed.data = p.packed.data[:length]
	_, err = io.ReadFull(body, p.packed.data)
	return p, err
}

func (p *piece) unpack() (plain *buffer, err error) {
	plain = newBuffer()
	plain.data, err = packing.Unpack(plain.data, p.packed.data, pieceSize)
	return plain, err
}

func (p *piece) free() {
	if !p.inUse {
		p.packed.free()
	}
}

// call returns the one that gives p to a replica, for itself and some others.
func (p *piece) call(others []peer.Member, patience time.Duration) call {
	query := url.Values{"snapshot": {p.snapshot}, "number": {strconv.Itoa(p.number)}}
	for _, m := range others {
		query.Add("to", m.String())
	}
	return call{path: piecePath, query: query, body: bytes.NewReader(p.packed.data), patience: patience}
}
