package spill

import (
	"bufio"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"math"
	"os"
)

// Open is Load without the copy: it checks what Save wrote at an offset in file,
// and then reads it from there. The list owns the file, and cannot be added to.
func Open(file *os.File, offset int64) (*List, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	in := bufio.NewReaderSize(io.NewSectionReader(file, offset, math.MaxInt64-offset), 1<<20)
	count, err := binary.ReadUvarint(in)
	if err != nil {
		return nil, err
	}
	t := &List{file: file, written: offset + int64(len(binary.AppendUvarint(nil, count)))}
	sum := crc32.New(castagnoli)
	buffer := make([]byte, 64<<10)
	for uint64(t.count) < count {
		window, _ := in.Peek(in.Size()) // one that is short fails below, if it matters
		length := t.index(window, count, uint64(info.Size()))
		if length == 0 {
			return nil, errors.New("a list is cut short")
		}
		if _, err := io.CopyBuffer(sum, io.LimitReader(in, length), buffer); err != nil {
			return nil, err
		}
	}
	var stored uint32
	if err := binary.Read(in, binary.BigEndian, &stored); err != nil || stored != sum.Sum32() {
		return nil, errors.New("a list's checksum is wrong")
	}
	return t, nil
}

// index counts the records that begin in a window, up to count in all, and returns their
// length. The last may end beyond the window. None is longer than most.
func (t *List) index(window []byte, count, most uint64) (length int64) {
	for ; uint64(t.count) < count && length < int64(len(window)); t.count++ {
		key, n := binary.Uvarint(window[length:])
		if n <= 0 {
			break
		}
		size, m := binary.Uvarint(window[length+int64(n):])
		if m <= 0 || size > most {
			break
		}
		if t.count%blockSize == 0 {
			t.blocks = append(t.blocks, block{key, t.written + length})
		}
		length, t.last = length+int64(n+m)+int64(size), key
	}
	t.written += length
	return length
}
