package spill

import (
	"bufio"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"math"
	"os"
	"slices"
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
	var sum uint32
	var record []byte
	for ; uint64(t.count) < count; t.count++ {
		key, errKey := binary.ReadUvarint(in)
		size, errSize := binary.ReadUvarint(in)
		if errKey != nil || errSize != nil || size > uint64(info.Size()) {
			return nil, errors.New("a list is cut short")
		}
		record = binary.AppendUvarint(binary.AppendUvarint(record[:0], key), size)
		head := len(record)
		record = slices.Grow(record, int(size))[:head+int(size)]
		if _, err := io.ReadFull(in, record[head:]); err != nil {
			return nil, err
		}
		if t.count%blockSize == 0 {
			t.blocks = append(t.blocks, block{key, t.written})
		}
		sum = crc32.Update(sum, castagnoli, record)
		t.written += int64(len(record))
		t.last = key
	}
	var stored uint32
	if err := binary.Read(in, binary.BigEndian, &stored); err != nil || stored != sum {
		return nil, errors.New("a list's checksum is wrong")
	}
	return t, nil
}
