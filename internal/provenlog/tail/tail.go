// Package tail keeps the last entries of a head: those that witnesses have
// cosigned and mirrors may lack. An upkeep leaves them in its directory, which
// then serves an audit or a recovery as one more source.
package tail

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/store/archive/segment"
)

const (
	file    = "tail.json"
	version = 1
	// maxEntries is many times the rounds that can be open at once.
	maxEntries = 1 << 20
	// maxBytes bounds the file that is read.
	maxBytes = 256 << 20
	// maxFraming bounds what the file holds besides its entries.
	maxFraming = 1 << 18
)

// A Tail is consecutive entries of the log. In one that a recovery of a release up to 0.7.0 kept, some may be nil.
type Tail struct {
	Version int      `json:"version"`
	First   uint64   `json:"first"`
	Entries [][]byte `json:"entries"`
	// Witnessed and Saved, if set, are the newest checkpoints that came with the entries: one with
	// a quorum of witnesses, and one fully cosigned. The witnesses may have forgotten them.
	Witnessed string `json:"witnessed,omitempty"`
	Saved     string `json:"saved,omitempty"`
}

// Of reads the entries of a tree from index first on. It fails if any is in no source,
// or if they are too large to be read back.
func Of(tree *stitch.Tree, first uint64) (*Tail, error) {
	reader, end := tree.NewReader(), tree.Size()
	if end > first+maxEntries {
		return nil, fmt.Errorf("the witnesses are at size %d, and no source shows a fully cosigned checkpoint beyond size %d", end, first)
	}
	t, size := &Tail{Version: version, First: first}, maxFraming
	for index := first; index < end; index++ {
		entry := reader.Entry(index)
		if entry == nil {
			return nil, fmt.Errorf("entry %d was witnessed, and is in no source", index)
		}
		size += base64.StdEncoding.EncodedLen(len(entry)) + len(`"",`)
		if size > maxBytes {
			return nil, fmt.Errorf("the entries from %d on take over %d MiB in a file, far more than a leader leaves unsaved: run an audit", first, maxBytes>>20)
		}
		t.Entries = append(t.Entries, entry)
	}
	return t, nil
}

// Write saves t in a directory.
func (t *Tail) Write(dir string) error {
	data, err := json.Marshal(t)
	if err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(dir, file), data, 0o644)
}

// ErrUnread marks a tail that may be sound, though this release does not read it.
var ErrUnread = errors.New("if no upkeep left this file, remove it from a copy of the directory")

// Read returns the tail in a directory, or nil if it has none. The directory may be
// a suspect's. Like any source, a tail is believed only where it hashes into a head.
func Read(dir string) (*Tail, error) {
	path := filepath.Join(dir, file)
	f, info, err := segment.OpenRegular(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	defer f.Close()
	if info.Size() > maxBytes {
		return nil, fmt.Errorf("%s has %d bytes, and the limit is %d: %w", path, info.Size(), maxBytes, ErrUnread)
	}
	data := make([]byte, info.Size())
	if _, err := io.ReadFull(f, data); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	// An empty entry takes three bytes here, and many times that once it is decoded.
	if bytes.Count(data, []byte(",")) > maxEntries+3 {
		return nil, fmt.Errorf("%s has more than the %d entries that an upkeep keeps", path, maxEntries)
	}
	t := new(Tail)
	if err := json.Unmarshal(data, t); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if t.Version > version {
		return nil, fmt.Errorf("%s is of version %d, and this release reads %d: %w", path, t.Version, version, ErrUnread)
	}
	if t.Version != version || t.First > checkpoint.MaxSize {
		return nil, fmt.Errorf("%s is not the tail of an upkeep", path)
	}
	return t, nil
}

// New returns the tail that has these entries from index first on.
func New(first uint64, entries [][]byte) *Tail {
	return &Tail{Version: version, First: first, Entries: entries}
}

// Exists reports whether a directory has a tail.
func Exists(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, file))
	return err == nil
}
