package consensus

import (
	"errors"
	"os"
	"path/filepath"

	"meridian.example/cadastre/internal/durable"
)

const walName = "wal"

// DiscardLogIf deletes the log's file if it holds erased data. It is for a disk that has no room for a compaction.
// The node then starts over, as if that disk were lost, so call it only while the others go on without this one.
func (n *Node) DiscardLogIf(holdsErased func(file []byte) bool) error {
	path := filepath.Join(n.cfg.Dir, walName)
	file, err := os.ReadFile(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	if err != nil || !holdsErased(file) {
		return err
	}
	err = durable.Remove(path)
	if s := n.current.Load(); s != nil {
		s.end(errors.New("its Raft log held an erased document, and was deleted since the disk is full"))
	}
	return err
}
