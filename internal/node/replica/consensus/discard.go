package consensus

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"time"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/base/sleep"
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
	n.discarded.Store(uint64(len(file)))
	err = durable.Remove(path)
	if s := n.current.Load(); s != nil {
		s.end(errors.New("its Raft log held an erased document, and was deleted since the disk is full"))
	}
	return err
}

// LacksRoom reports whether the node is out of the group since its log did not fit. Smaller files may still fit.
func (n *Node) LacksRoom() bool { return n.endedFull.Load() && n.Status().Role == roleJoining }

// stayOutAfterDiscard keeps the leader from filling the room that DiscardLogIf freed with the same erased data, which it has in memory for
// two compactions. It waits for that long, or until there is room to compact such a log. It returns false if ctx ends.
func (n *Node) stayOutAfterDiscard(ctx context.Context) bool {
	length := n.discarded.Swap(0)
	for began := time.Now(); length > 0 && time.Since(began) < 2*n.cfg.CompactEvery; {
		const growth = 1 << 20
		if free, err := durable.Free(n.cfg.Dir); err != nil || free > 2*(length+growth) {
			break
		}
		if !sleep.For(ctx, time.Second) {
			return false
		}
	}
	return true
}
