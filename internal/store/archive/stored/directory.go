package stored

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/base/uncached"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/store/archive/segment"
)

// A directory is the path of some segments and hints.
type directory string

// Directory returns the source of the segments in a log's directory.
func Directory(path string) *Source {
	s := newSource(directory(path), false)
	if info, err := os.Stat(path); err == nil {
		s.device = durable.Device(info)
	}
	return s
}

// Growing is Directory for one that gains chunks while it is read. It is asked only for those that it claims.
func Growing(path string, claims func(chunk uint64, root merkle.Hash) bool) *Source {
	s := Directory(path)
	s.claims = claims
	return s
}

func (d directory) index(_ context.Context, n uint64) (*segment.Index, error) {
	index, _, file, err := segment.OpenIndex(string(d), n)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return segment.ReadIndex(index)
}

// read goes around the page cache. A replay reads each byte once, and filling the
// cache can take a sixth as long as all its other work.
func (d directory) read(_ context.Context, name string, at segment.Extent, buf []byte) ([]byte, error) {
	f, _, err := segment.OpenRegular(filepath.Join(string(d), name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, segment.ErrAbsent
	}
	if err != nil {
		return nil, err
	}
	defer f.Close()
	return readDirect(f, at, buf)
}

// readDirect returns part of buf, which has room to align the read.
func readDirect(f *os.File, at segment.Extent, buf []byte) ([]byte, error) {
	skip := int(at.Offset % align)
	end := skip + at.Length
	uncached.Set(f, true)
	n, err := f.ReadAt(buf[:(end+align-1)/align*align], at.Offset-int64(skip))
	if n < end && !errors.Is(err, io.EOF) { // this disk may want a larger alignment
		uncached.Set(f, false)
		n, err = f.ReadAt(buf[:end], at.Offset-int64(skip))
	}
	if n < end {
		return nil, err
	}
	return buf[skip:end:end], nil
}
