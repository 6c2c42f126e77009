package spill

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Save writes the list for Load: the number of records; each one's key, length
// and bytes; and the CRC-32C of the keys and records. Numbers are varints.
func (t *List) Save(w io.Writer) error { return SaveJoined(w, t) }

// SaveJoined is Save for one list that is made of several, each after the last.
func SaveJoined(w io.Writer, parts ...*List) (err error) {
	count := 0
	for _, t := range parts {
		count += t.Len()
		err = errors.Join(err, t.Err())
	}
	out, sum := bufio.NewWriter(w), uint32(0)
	b := binary.AppendUvarint(nil, uint64(count))
	_, _ = out.Write(b) // Flush reports errors
	for _, t := range parts {
		for c := t.At(0); !c.Done(); c.Next() {
			b = append(binary.AppendUvarint(binary.AppendUvarint(b[:0], c.Key), uint64(len(c.Record))), c.Record...)
			sum = crc32.Update(sum, castagnoli, b)
			_, _ = out.Write(b)
		}
	}
	_, _ = out.Write(binary.BigEndian.AppendUint32(nil, sum))
	return errors.Join(err, out.Flush())
}

// Load reads what Save wrote, and no further. It notices damage, but trusts the writer.
func Load(in *bufio.Reader, dir string) (*List, error) {
	t, sum := New(dir), uint32(0)
	var record bytes.Buffer
	var head []byte
	count, err := binary.ReadUvarint(in)
	for limited := (&io.LimitedReader{R: in}); count > 0 && err == nil; count-- {
		key, errKey := binary.ReadUvarint(in)
		size, errSize := binary.ReadUvarint(in)
		record.Reset()
		limited.N = int64(size & (1<<62 - 1))
		_, err = record.ReadFrom(limited) // which grows only as bytes arrive
		head = binary.AppendUvarint(binary.AppendUvarint(head[:0], key), size)
		sum = crc32.Update(crc32.Update(sum, castagnoli, head), castagnoli, record.Bytes())
		t.Add(key, record.Bytes())
		err = errors.Join(errKey, errSize, err, t.err)
	}
	var stored uint32
	if err == nil {
		err = binary.Read(in, binary.BigEndian, &stored)
	}
	if err == nil && stored != sum {
		err = errors.New("a list's checksum is wrong")
	}
	if err != nil {
		t.Discard()
		return nil, err
	}
	return t, nil
}
