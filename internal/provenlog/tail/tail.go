// Package tail keeps the last entries of a head: those that witnesses have
// cosigned and mirrors may lack. An upkeep leaves them in its directory, which
// then serves an audit or a recovery as one more source.
package tail

import (
	"encoding/json"
	"fmt"
	"path/filepath"

	"meridian.example/cadastre/internal/durable"
	"meridian.example/cadastre/internal/provenlog/stitch"
)

const (
	file    = "tail.json"
	version = 1
	// maxEntries is many times the rounds that can be open at once.
	maxEntries = 1 << 20
)

// A Tail is consecutive entries of the log.
type Tail struct {
	Version int      `json:"version"`
	First   uint64   `json:"first"`
	Entries [][]byte `json:"entries"`
}

// Of reads the entries of a tree from index first on. It fails if any is in no source.
func Of(tree *stitch.Tree, first uint64) (*Tail, error) {
	if tree.Size() > first+maxEntries {
		return nil, fmt.Errorf("the witnesses are at size %d, and no source shows a fully cosigned checkpoint beyond size %d", tree.Size(), first)
	}
	t := &Tail{Version: version, First: first}
	reader := tree.NewReader()
	for index := first; index < tree.Size(); index++ {
		entry := reader.Entry(index)
		if entry == nil {
			return nil, fmt.Errorf("entry %d was witnessed, and is in no source", index)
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

// Read returns the tail in a directory, or nil if it has none. Like any source,
// it is believed only where it hashes into a head.
func Read(dir string) (*Tail, error) {
	return durable.Load(filepath.Join(dir, file), func(data []byte) (*Tail, error) {
		t := new(Tail)
		if err := json.Unmarshal(data, t); err != nil {
			return nil, err
		}
		if t.Version != version {
			return nil, fmt.Errorf("it is of version %d, and this release reads %d", t.Version, version)
		}
		return t, nil
	})
}
