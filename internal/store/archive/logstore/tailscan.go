package logstore

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"math"
	"os"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/store/archive/segment"
)

// tailBytes are those of a tail file.
type tailBytes interface {
	io.ReaderAt
	// nextData returns the end of the hole at offset, or offset if there is none.
	nextData(offset int64) int64
}

// onDisk is the start of a file, up to a limit.
type onDisk struct {
	*io.SectionReader
	file *os.File
}

func upTo(f *os.File, limit int64) onDisk { return onDisk{io.NewSectionReader(f, 0, limit), f} }

func (d onDisk) nextData(offset int64) int64 { return durable.NextData(d.file, offset) }

// A frame is one entry found in a tail file.
type frame struct {
	position int
	offset   int64 // of its head
	entry    []byte
	sum      uint32 // of the entry, as the head has it
	intact   bool
}

func (f frame) end() int64 { return f.offset + frameLen + int64(len(f.entry)) }

// maxDoubted bounds the bytes of the frames that a scan holds back.
const maxDoubted = 1 << 20

// A tailScan takes frames in rising position.
//
// After damage, the next head may lie inside an entry, where a member can put any bytes.
// So frames are doubted, and give way to a later one that claims their position, until
// they have run on for longer than an entry can.
type tailScan struct {
	visit func(frame)
	// next is the least position that has not been visited.
	next         int
	doubted      []frame
	doubtedBytes int
	// The frames so far ran without a break from runStart to runEnd.
	runStart, runEnd int64
}

// scanTail visits each frame that it can find, in rising position, up to the end of the
// file however long the damage. An entry is valid only during its visit.
func scanTail(f tailBytes, chunk uint64, visit func(frame)) error {
	from := func(offset int64) io.Reader { return io.NewSectionReader(f, offset, math.MaxInt64-offset) }
	offset := int64(tailHeaderLen)
	r := bufio.NewReaderSize(from(offset), 1<<18)
	s := &tailScan{visit: visit, runStart: -segment.MaxEntry, runEnd: offset} // the first run lies in no entry
	defer s.believe()
	for {
		step, err := s.step(r, chunk, offset)
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return err
		}
		_, _ = r.Discard(step) // Peek had these bytes.
		offset += int64(step)
		// Only zeros run to the end of the buffer in a step this long. They may be a hole in a sparse
		// file, which costs an intruder no disk, and so must cost the reader no time.
		if step > frameLen+segment.MaxEntry {
			if next := f.nextData(offset) - 7; next > offset {
				offset = next
				r.Reset(from(offset))
			}
		}
	}
}

// step takes any frame at offset, and returns how many bytes to pass.
func (s *tailScan) step(r *bufio.Reader, chunk uint64, offset int64) (int, error) {
	b, err := r.Peek(frameLen)
	if err != nil {
		return 0, err
	}
	position := int(binary.BigEndian.Uint16(b))
	if binary.BigEndian.Uint64(b) == 0 { // no head is eight zeros, though one may begin with seven
		b, _ = r.Peek(r.Buffered())
		return leadingZeros(b) - 7, nil
	}
	if position < s.next || headSum(chunk, b[:4]) != binary.BigEndian.Uint32(b[4:]) {
		return 1, nil
	}
	if offset != s.runEnd {
		s.runStart = offset
	}
	sure := offset-s.runStart >= segment.MaxEntry
	b, err = r.Peek(frameLen + int(binary.BigEndian.Uint16(b[2:])))
	if errors.Is(err, io.EOF) && !sure {
		return 1, nil
	}
	if err != nil {
		return 0, err
	}
	f := frame{position: position, offset: offset, entry: b[frameLen:], sum: binary.BigEndian.Uint32(b[8:])}
	f.intact = crc32.Checksum(f.entry, castagnoli) == f.sum
	s.take(f, sure)
	if !sure && !f.intact {
		return frameLen, nil // its length may be made up, to swallow true frames
	}
	return len(b), nil
}

func (s *tailScan) take(f frame, sure bool) {
	s.runEnd = f.end()
	for last := len(s.doubted) - 1; last >= 0 && s.doubted[last].position >= f.position; last-- {
		s.doubted = s.doubted[:last]
	}
	s.doubtedBytes += frameLen + len(f.entry)
	if sure || s.doubtedBytes > maxDoubted {
		s.doubted = append(s.doubted, f)
		s.believe()
		return
	}
	f.entry = bytes.Clone(f.entry)
	s.doubted = append(s.doubted, f)
}

// believe visits the frames that were held back.
func (s *tailScan) believe() {
	for _, f := range s.doubted {
		s.visit(f)
		s.next = f.position + 1
	}
	s.doubted, s.doubtedBytes = s.doubted[:0], 0
}

func leadingZeros(b []byte) (n int) {
	for n+8 <= len(b) && binary.LittleEndian.Uint64(b[n:]) == 0 {
		n += 8
	}
	return n
}
