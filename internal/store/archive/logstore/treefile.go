package logstore

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"path/filepath"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/store/archive/segment"
)

const (
	treeName  = "tree"
	treeMagic = "cadastre tree 1\n"
	holeLen   = 1 + 8 + 32
	maxTree   = 64 << 20
)

var errVersion = errors.New("has an unknown version; use the release that wrote it")

// AppendHoles appends the binary form of holes.
func AppendHoles(b []byte, holes merkle.Holes) []byte {
	for _, h := range holes {
		b = append(binary.BigEndian.AppendUint64(append(b, byte(h.Level)), h.N), h.Hash[:]...)
	}
	return b
}

// ParseHoles is the inverse of AppendHoles.
func ParseHoles(b []byte) (merkle.Holes, error) {
	var holes merkle.Holes
	for ; len(b) >= holeLen; b = b[holeLen:] {
		holes = append(holes, merkle.Subtree{Level: int(b[0]), N: binary.BigEndian.Uint64(b[1:]), Hash: merkle.Hash(b[9:])})
	}
	if len(b) != 0 || !holes.Valid(MaxSize) {
		return nil, errors.New("the list of holes is malformed")
	}
	return holes, nil
}

func writeTree(dir string, chunks []merkle.Hash, holes merkle.Holes) error {
	b := binary.BigEndian.AppendUint64([]byte(treeMagic), uint64(len(chunks)))
	for _, h := range chunks {
		b = append(b, h[:]...)
	}
	return durable.WriteFile(filepath.Join(dir, treeName), appendSum(AppendHoles(b, holes)), 0o644)
}

func appendSum(b []byte) []byte {
	sum := sha256.Sum256(b)
	return append(b, sum[:]...)
}

func readTree(dir string) ([]merkle.Hash, merkle.Holes, error) {
	f, _, err := segment.OpenRegular(filepath.Join(dir, treeName))
	if err != nil {
		return nil, nil, err
	}
	defer f.Close()
	b, err := io.ReadAll(io.LimitReader(f, maxTree))
	if err != nil {
		return nil, nil, err
	}
	chunks, holes, err := parseTree(b)
	if err != nil {
		return nil, nil, fmt.Errorf("%s %w", f.Name(), err)
	}
	return chunks, holes, nil
}

var errDamaged = errors.New("is damaged")

func parseTree(b []byte) ([]merkle.Hash, merkle.Holes, error) {
	end := len(b) - sha256.Size
	if end < len(treeMagic)+8 || sha256.Sum256(b[:end]) != [32]byte(b[end:]) {
		return nil, nil, errDamaged
	}
	b, ok := bytes.CutPrefix(b[:end], []byte(treeMagic))
	if !ok {
		return nil, nil, errVersion
	}
	count := binary.BigEndian.Uint64(b)
	b = b[8:]
	if count > min(uint64(len(b)/32), MaxSize/segment.ChunkSize) {
		return nil, nil, errDamaged
	}
	chunks := make([]merkle.Hash, count)
	for i := range chunks {
		chunks[i], b = merkle.Hash(b), b[32:]
	}
	holes, err := ParseHoles(b)
	if err != nil {
		return nil, nil, errDamaged
	}
	return chunks, holes, nil
}
