package document

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"os"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/durable"
)

const (
	// maxSkip is how far a stream, which may have no end, is searched for the next frame.
	maxSkip = 2 * entry.MaxDocument
	// After damage, the bytes hashed in vain may reach freeWaste, and wastePerByte for each byte read.
	freeWaste    = 16 * entry.MaxDocument
	wastePerByte = 4
)

var errFalseFrames = errors.New("it is damaged, and has too many false frames to try them all; move it away, and its documents are fetched again")

// ReadPack visits the documents in a stream that match their keys, passing over
// damage. The data is valid only during its visit.
func ReadPack(r io.Reader, visit func(Key, []byte)) error {
	return scanWithin(r, maxSkip, func(k Key, _ int64, data []byte) {
		if k.Matches(data) {
			visit(k, data)
		}
	})
}

// scan visits each whole frame of a file with the offset of its data. A torn last frame
// is no error, since a crash leaves one. Any error means that not all was read.
func scan(in io.Reader, visit func(k Key, offset int64, data []byte)) error {
	return scanWithin(in, math.MaxInt64, visit)
}

// scanWithin is scan, but gives up after maxGap bytes with no frame.
//
// Up to the first damage, each head says where the next one is. After it, a head may be
// one that a member wrote inside a document, with a length that covers other members'
// frames. So from there on a frame counts only if it matches its hash.
func scanWithin(in io.Reader, maxGap int64, visit func(k Key, offset int64, data []byte)) (unread error) {
	w := &window{r: in}
	header := w.peek(len(packHeader))
	if durable.OtherStamp(header, packHeader) {
		return errors.New("the documents have an unknown version; use the release that wrote them")
	}
	damaged := string(header) != packHeader
	if !damaged {
		w.skip(len(packHeader))
	}
	var wasted int64
	for lastEnd := w.offset; w.offset-lastEnd < maxGap; {
		head := w.peek(headLen)
		if len(head) < headLen {
			return errors.Join(w.failure(), unread)
		}
		length := binary.BigEndian.Uint32(head[keyLen:])
		if length > entry.MaxDocument || !sumHolds(head) { // the next frame may start at any byte
			damaged = true
			w.skipDamage()
			continue
		}
		key := parseKey(head)
		data := w.peek(headLen + int(length))[headLen:]
		counts := len(data) == int(length)
		switch {
		case !counts && !damaged:
			return w.failure()
		case !counts || !damaged:
		case wasted > freeWaste+wastePerByte*w.offset:
			counts, unread = false, errFalseFrames
		case !key.Matches(data):
			counts = false
			wasted += int64(length)
		}
		if !counts {
			w.skip(1)
			continue
		}
		visit(key, w.offset+headLen, data)
		w.skip(headLen + len(data))
		lastEnd = w.offset
	}
	return fmt.Errorf("no document came in %d bytes", maxGap)
}

// A window reads ahead by as much as it is asked to.
type window struct {
	r      io.Reader
	buf    []byte
	ahead  []byte // the part of buf that was read and not yet skipped
	offset int64  // of ahead in r
	err    error
}

// peek returns the next n bytes, or fewer if r ends or fails.
func (w *window) peek(n int) []byte {
	if len(w.ahead) < n && cap(w.ahead) < n {
		if len(w.buf) < 2*n { // With room to spare, bytes are seldom moved.
			w.buf = make([]byte, max(2*n, 1<<18))
		}
		w.ahead = w.buf[:copy(w.buf, w.ahead)]
	}
	for len(w.ahead) < n && w.err == nil {
		var read int
		read, w.err = w.r.Read(w.ahead[len(w.ahead):cap(w.ahead)])
		w.ahead = w.ahead[:len(w.ahead)+read]
	}
	return w.ahead[:min(n, len(w.ahead))]
}

// skip passes over bytes that peek has read.
func (w *window) skip(n int) {
	w.ahead = w.ahead[n:]
	w.offset += int64(n)
}

// skipDamage moves on by a byte, or to the end of a run of zeros, since no head is all zeros.
func (w *window) skipDamage() {
	zeros := len(w.ahead) - len(bytes.TrimLeft(w.ahead, "\x00"))
	f, isFile := w.r.(*os.File)
	if isFile && zeros == len(w.ahead) && w.err == nil {
		// A sparse file of any size costs an intruder nothing, so its holes are not read.
		read := w.offset + int64(zeros)
		w.offset = max(w.offset+1, durable.NextData(f, read)-headLen+1)
		w.ahead = nil
		_, w.err = f.Seek(w.offset, io.SeekStart)
		return
	}
	w.skip(max(1, zeros-headLen+1))
}

// failure returns why r ended, unless it came to its end.
func (w *window) failure() error {
	if w.err == io.EOF { //nolint:errorlint // A reader's end is io.EOF itself. One that wraps it was cut off.
		return nil
	}
	return w.err
}
