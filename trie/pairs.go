package trie

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"slices"
)

// Where a snapshot's blocks end depends on how its tree was built. Their pairs alone do not.

// WritePairs writes those of a snapshot of t, and nothing else, so that equal trees give equal bytes.
func (t Tree) WritePairs(w io.Writer) error {
	const lengthBytes = 4
	return writeBlocks(w, slices.Values([]Tree{t}), lengthBytes)
}

// ReadPairs reads what WritePairs writes, to the end of r. It computes every hash, on all cores.
func ReadPairs(r io.Reader) (Tree, error) {
	in := bufio.NewReaderSize(r, blockSize)
	runs, err := new(Loader).readRuns(func(block *[]byte) error { return gatherBlock(in, block) })
	if err != nil {
		return Tree{}, err
	}
	return joinRuns(runs)
}

// gatherBlock reads whole pairs, until they fill a block or end.
func gatherBlock(in *bufio.Reader, b *[]byte) error {
	for *b = (*b)[:0]; len(*b) < blockSize; {
		ahead, err := in.Peek(pairOverhead + maxKeyBytes)
		if err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		if len(ahead) == 0 {
			break
		}
		if len(ahead) < pairOverhead {
			return errBlock
		}
		head := pairOverhead + byteLen(int(binary.BigEndian.Uint16(ahead)))
		if head > len(ahead) || binary.BigEndian.Uint32(ahead[head-4:]) > maxBlockSize {
			return errBlock
		}
		if err := readMore(in, b, head+int(binary.BigEndian.Uint32(ahead[head-4:]))); err != nil {
			return err
		}
	}
	return nil
}
