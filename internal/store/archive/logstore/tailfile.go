package logstore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/store/archive/segment"
)

// A tail file holds one chunk that is not in a segment yet: a header that
// names the tree before it, then one frame per entry. A frame's head has its
// own checksum, so that a reader can find the next frame after damage.
const (
	tailMagic     = "cadastre tail 1\n"
	tailHeaderLen = len(tailMagic) + 32 + 4
	frameLen      = 2 + 2 + 4 + 4 // position, length, their checksum, the entry's checksum
	maxTail       = int64(tailHeaderLen) + segment.ChunkSize*(frameLen+segment.MaxEntry)
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func tailName(chunk uint64) string { return fmt.Sprintf("%07d.tail", chunk) }

func tailNumber(name string) (chunk uint64, ok bool) {
	chunk, err := strconv.ParseUint(strings.TrimSuffix(name, ".tail"), 10, 64)
	return chunk, err == nil && tailName(chunk) == name && chunk < MaxSize/segment.ChunkSize
}

// listTails returns the numbers of the tail files in dir, in order.
func listTails(dir string) ([]uint64, error) {
	files, err := os.ReadDir(dir)
	var chunks []uint64
	for _, f := range files {
		if c, ok := tailNumber(f.Name()); ok {
			chunks = append(chunks, c)
		}
	}
	return chunks, err
}

func removeTails(dir string, doomed func(chunk uint64) bool) error {
	chunks, err := listTails(dir)
	for i := len(chunks) - 1; i >= 0 && err == nil; i-- {
		if doomed(chunks[i]) {
			err = durable.Remove(filepath.Join(dir, tailName(chunks[i])))
		}
	}
	return err
}

func checkLengths(entries [][]byte, first uint64) error {
	for i, e := range entries {
		if len(e) > segment.MaxEntry {
			return fmt.Errorf("entry %d has %d bytes; the limit is %d", first+uint64(i), len(e), segment.MaxEntry)
		}
	}
	return nil
}

func appendFrame(b []byte, index uint64, entry []byte) []byte {
	b = binary.BigEndian.AppendUint16(b, uint16(index))
	b = binary.BigEndian.AppendUint16(b, uint16(len(entry)))
	b = binary.BigEndian.AppendUint32(b, headSum(index/segment.ChunkSize, b[len(b)-4:]))
	b = binary.BigEndian.AppendUint32(b, crc32.Checksum(entry, castagnoli))
	return append(b, entry...)
}

func headSum(chunk uint64, head []byte) uint32 { return crc32.Update(uint32(chunk), castagnoli, head) }

// writeTail writes the tail of s as that of a chunk.
func writeTail(dir string, chunk uint64, before merkle.Hash, s Skeleton) error {
	return durable.Stream(filepath.Join(dir, tailName(chunk)), 0o644, func(w io.Writer) error {
		b := append([]byte(tailMagic), before[:]...)
		if _, err := w.Write(binary.BigEndian.AppendUint32(b, crc32.Checksum(b, castagnoli))); err != nil {
			return err
		}
		return s.Unheld.Each(s.Tail, chunk*segment.ChunkSize, func(first uint64, entries [][]byte) (err error) {
			for i := 0; i < len(entries) && err == nil; i++ {
				if index := first + uint64(i); entries[i] != nil && !givenUp(s.Holes, 0, index) {
					b = appendFrame(b[:0], index, entries[i])
					_, err = w.Write(b)
				}
			}
			return err
		})
	})
}

// AppendToTail adds entries of one chunk to its tail in dir, which no Log may have open. It does not sync.
func AppendToTail(dir string, first uint64, entries [][]byte) error {
	if err := checkLengths(entries, first); err != nil {
		return err
	}
	f, err := os.OpenFile(filepath.Join(dir, tailName(first/segment.ChunkSize)), os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	var frames []byte
	for i, e := range entries {
		frames = appendFrame(frames, first+uint64(i), e)
	}
	_, err = f.Write(frames)
	return errors.Join(err, f.Close())
}

// readTailHeader returns the root of the tree that the tail extends.
func readTailHeader(f io.ReaderAt) (merkle.Hash, error) {
	var b [tailHeaderLen]byte
	if _, err := f.ReadAt(b[:], 0); err != nil && !errors.Is(err, io.EOF) {
		return merkle.Hash{}, err
	}
	if crc32.Checksum(b[:tailHeaderLen-4], castagnoli) != binary.BigEndian.Uint32(b[tailHeaderLen-4:]) {
		return merkle.Hash{}, errDamaged
	}
	if string(b[:len(tailMagic)]) != tailMagic {
		return merkle.Hash{}, errVersion
	}
	return merkle.Hash(b[len(tailMagic):]), nil
}

// Tails lists the chunks that have a tail in dir, set aside or not, as far as that can be read.
func Tails(dir string) []uint64 {
	chunks, _ := listTails(dir)
	aside, _ := listSetAside(dir)
	for _, s := range aside {
		chunks = append(chunks, s.chunk)
	}
	return chunks
}
