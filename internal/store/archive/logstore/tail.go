package logstore

import (
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"path/filepath"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/store/archive/segment"
)

// A tail is an open tail file. Its hashes are in memory and its entries are not.
type tail struct {
	file  *os.File
	first uint64
	ends  []int64 // ends[i] is where entry i's frame starts, and the last is the file's length
	nodes *merkle.Pyramid
	// unsynced says that file was written since its last sync. The log's write lock guards it.
	unsynced bool
	// uncut says that file goes on past its end, with damaged frames that have no copy yet. The same lock guards it.
	uncut bool
}

func (t *tail) count() int { return len(t.ends) - 1 }
func (t *tail) full() bool { return t.count() == segment.ChunkSize }
func (t *tail) end() int64 { return t.ends[t.count()] }

func (t *tail) add(leaf merkle.Hash, length int, holes merkle.Holes) {
	t.ends = append(t.ends, t.end()+int64(length))
	t.nodes.Append(leaf, holes)
}

func (t *tail) skipHoles(holes merkle.Holes) {
	for !t.full() && givenUp(holes, 0, t.first+uint64(t.count())) {
		t.add(merkle.Hash{}, 0, holes)
	}
}

// openTail opens the tail that follows the tree with root before, and cuts it
// at the first frame that is torn or damaged. It returns errDamaged if the
// file follows another tree.
func openTail(dir string, chunk uint64, before merkle.Hash, holes merkle.Holes, logger *slog.Logger) (*tail, error) {
	path := filepath.Join(dir, tailName(chunk))
	if err := durable.Unshare(path); err != nil {
		return nil, err
	}
	f, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	t := &tail{file: f, first: chunk * segment.ChunkSize, ends: []int64{int64(tailHeaderLen)}}
	t.nodes = merkle.NewPyramid(0, t.first, nil, nil)
	if err := t.load(before, holes, logger); err != nil {
		return nil, errors.Join(fmt.Errorf("%s %w", path, err), f.Close())
	}
	return t, nil
}

func (t *tail) load(before merkle.Hash, holes merkle.Holes, logger *slog.Logger) error {
	named, err := readTailHeader(t.file)
	if err != nil {
		return err
	}
	if named != before {
		return errDamaged
	}
	t.skipHoles(holes)
	stranded := 0
	err = scanTail(upTo(t.file, math.MaxInt64), t.first/segment.ChunkSize, func(f frame) {
		if !f.intact || f.position != t.count() || f.offset != t.end() {
			stranded++
			return
		}
		t.add(merkle.Leaf(f.entry), frameLen+len(f.entry), holes)
		t.skipHoles(holes)
	})
	if err != nil {
		return err
	}
	if stranded > 0 {
		logger.Warn("the log's tail is damaged; later entries must come from a peer",
			"file", t.file.Name(), "index", t.first+uint64(t.count()), "dropped", stranded)
		t.uncut = true
		if err := t.cutDamage(); err != nil { // A full disk must not keep the rest from being read.
			logger.Warn("the log takes no entries until its damaged tail can be copied: make room on the disk", "error", err)
		}
	} else if err := t.file.Truncate(t.end()); err != nil {
		return err
	}
	durable.Sync(t.file) // The last process may have died before its own fsync.
	return nil
}

// cutDamage must succeed before anything is appended. It keeps a copy, since no other node may have the frames after the damage.
func (t *tail) cutDamage() error {
	if !t.uncut {
		return nil
	}
	if err := setTailAside(filepath.Dir(t.file.Name()), t.first/segment.ChunkSize, durable.Copy); err != nil {
		return err
	}
	if err := t.file.Truncate(t.end()); err != nil {
		return err
	}
	durable.Sync(t.file)
	t.uncut = false
	return nil
}

// read fills out with the entries from index first on, unchecked, unless they take more than buf may.
func (t *tail) read(first uint64, out [][]byte, buf *segment.Buffer) error {
	ends := t.ends[first-t.first:][:len(out)+1]
	length := int(ends[len(out)] - ends[0])
	if buf.Limit > 0 && length > buf.Limit {
		return segment.ErrLimit
	}
	data := buf.Alloc(length)
	_, _ = t.file.ReadAt(data, ends[0]) // What cannot be read fails the caller's check.
	for i := range out {
		if from, to := ends[i]-ends[0], ends[i+1]-ends[0]; to > from {
			out[i] = data[from+frameLen : to : to]
		}
	}
	return nil
}
