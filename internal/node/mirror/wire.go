package mirror

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"strings"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/store/archive/segment"
)

const maxProofHashes = 63

// An upload is the head of an add-entries request.
type upload struct {
	origin     string
	start, end uint64
}

// append writes the head as tlog-mirror v0.1.0 has it.
func (u upload) append(b []byte) []byte {
	b = append(append(b, byte(len(u.origin))), u.origin...)
	b = binary.BigEndian.AppendUint64(b, u.start)
	return appendSized(binary.BigEndian.AppendUint64(b, u.end), nil) // no ticket
}

func readUpload(r *bufio.Reader) (upload, error) {
	var buf segment.Buffer
	var bounds [16]byte
	size, err := r.ReadByte()
	if err == nil && size == 0 { // In an epoch that does not escrow, a leader of 0.14.0 gives the origin's size in two bytes.
		size, err = r.ReadByte()
	}
	origin := make([]byte, size)
	if err == nil {
		_, err = io.ReadFull(r, origin)
	}
	if err == nil {
		_, err = io.ReadFull(r, bounds[:])
	}
	if err == nil {
		_, err = readSized(r, &buf) // This mirror issues only empty tickets.
	}
	u := upload{string(origin), binary.BigEndian.Uint64(bounds[:]), binary.BigEndian.Uint64(bounds[8:])}
	if err == nil && u.start > u.end {
		err = errors.New("upload_start is beyond upload_end")
	}
	return u, err
}

// An entryPackage is, as in tlog-mirror, the entries [start, end) of one tile, and the
// proof for that tile up to end. Entries in holes are nil, and take no bytes. A
// hole of whole tiles is a package of its own, which takes no bytes at all.
type entryPackage struct {
	start, end uint64
	lost       bool
	entries    [][]byte
	proof      []merkle.Hash
}

// next returns the empty package that begins at start.
func (u upload) next(start uint64, holes merkle.Holes) entryPackage {
	if hole, ok := holes.Covering(start); ok && hole.Level >= segment.TileLevel {
		return entryPackage{start: start, end: hole.End(), lost: true}
	}
	return entryPackage{start: start, end: min(u.end, start-start%segment.TileSize+segment.TileSize)}
}

func (p *entryPackage) tileStart() uint64 { return p.start - p.start%segment.TileSize }

func (p *entryPackage) append(b []byte, holes merkle.Holes) []byte {
	if p.lost {
		return b
	}
	for i, e := range p.entries {
		if _, lost := holes.Covering(p.start + uint64(i)); !lost {
			b = appendSized(b, e)
		}
	}
	b = append(b, byte(len(p.proof)))
	for _, h := range p.proof {
		b = append(b, h[:]...)
	}
	return b
}

func (p *entryPackage) read(r *bufio.Reader, holes merkle.Holes, buf *segment.Buffer) (err error) {
	if p.lost {
		return nil
	}
	p.entries = buf.Reset(int(p.end - p.start))
	for i := range p.entries {
		if _, lost := holes.Covering(p.start + uint64(i)); !lost {
			if p.entries[i], err = readSized(r, buf); err != nil {
				return err
			}
		}
	}
	count, err := r.ReadByte()
	if count > maxProofHashes {
		return fmt.Errorf("a proof has %d hashes; the limit is %d", count, maxProofHashes)
	}
	p.proof = make([]merkle.Hash, count)
	for i := 0; i < len(p.proof) && err == nil; i++ {
		_, err = io.ReadFull(r, p.proof[i][:])
	}
	return err
}

func appendSized(b, value []byte) []byte {
	return append(binary.BigEndian.AppendUint16(b, uint16(len(value))), value...)
}

func readSized(r *bufio.Reader, buf *segment.Buffer) ([]byte, error) {
	var size [2]byte
	if _, err := io.ReadFull(r, size[:]); err != nil {
		return nil, err
	}
	value := buf.Alloc(int(binary.BigEndian.Uint16(size[:])))
	_, err := io.ReadFull(r, value)
	return value, err
}

// progress is the body of a 202 or 409 reply to add-entries. As an error, it is
// that reply.
type progress struct {
	status        int
	pending, next uint64
}

func (p *progress) Error() string { return fmt.Sprintf("%d\n%d\n\n", p.pending, p.next) }

func parseProgress(body []byte) (p progress, err error) {
	lines := strings.Split(string(body), "\n")
	if len(lines) != 4 {
		return p, fmt.Errorf("the reply %.80q is not three lines", body)
	}
	p.pending, err = checkpoint.ParseSize(lines[0])
	if err != nil {
		return p, err
	}
	p.next, err = checkpoint.ParseSize(lines[1])
	return p, err
}
