package consensus

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"meridian.example/cadastre/internal/durable"
)

// A Blanker takes erased data out of a machine's commands and snapshots. Each method returns nil if there is
// none, or else a stand-in of the same length, after which any machine still reaches the same state.
// They may be called at any time, and must not wait for a disk.
type Blanker interface {
	Command(command []byte) []byte
	Snapshot(snapshot []byte) []byte
}

// blank returns an envelope with a stand-in for its command or snapshot, or nil if it needs none. The Blanker may be nil.
func blank(b Blanker, data []byte) []byte {
	var standIn []byte
	switch kind, _, body := openEnvelope(data); {
	case b == nil:
	case kind == kindCommand:
		standIn = b.Command(body)
	case kind == kindSnapshot:
		if _, machine, ok := cutBlock(body); ok {
			standIn = b.Snapshot(machine)
		}
	}
	if standIn == nil {
		return nil
	}
	return slices.Concat(data[:len(data)-len(standIn)], standIn)
}

// blankEntries and blankSnapshot change nothing that they are given, which the library may share.
func blankEntries(b Blanker, entries []*pb.Entry) []*pb.Entry {
	entries = slices.Clone(entries)
	for i, e := range entries {
		if data := blank(b, e.GetData()); data != nil {
			entries[i] = &pb.Entry{Term: e.Term, Index: e.Index, Type: e.Type, Data: data}
		}
	}
	return entries
}

func blankSnapshot(b Blanker, snapshot *pb.Snapshot) *pb.Snapshot {
	if data := blank(b, snapshot.GetData()); data != nil {
		return &pb.Snapshot{Data: data, Metadata: snapshot.Metadata}
	}
	return snapshot
}

// Entries is what the library sends to a follower that is behind, and what a rewrite stores.
func (s *store) Entries(low, high, maxSize uint64) ([]*pb.Entry, error) {
	entries, err := s.MemoryStorage.Entries(low, high, maxSize)
	return blankEntries(s.blanker, entries), err
}

// Snapshot is likewise.
func (s *store) Snapshot() (*pb.Snapshot, error) {
	snapshot, err := s.MemoryStorage.Snapshot()
	return blankSnapshot(s.blanker, snapshot), err
}

// BlankLog overwrites the erased data in the log's file where it lies. It is for a disk that has no room for
// a compaction. A crash meanwhile can spoil a block, which leaves the log as it was at an earlier time.
func (n *Node) BlankLog() error {
	n.reading.Lock()
	defer n.reading.Unlock()
	file, err := os.OpenFile(filepath.Join(n.cfg.Dir, walName), os.O_RDWR, 0)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	defer file.Close()
	var contents bytes.Buffer
	if _, err := contents.ReadFrom(file); err != nil {
		return err
	}
	_, rest, _ := cutBlock(contents.Bytes())
	for {
		body, after, ok := cutBlock(rest)
		if !ok {
			return nil
		}
		if blanked := slices.Clone(body); blankRecord(n.cfg.Blanker, blanked) {
			if err := overwrite(file, int64(contents.Len()-len(rest)), rest[:len(rest)-len(after)], appendBlock(nil, blanked)); err != nil {
				return err
			}
			durable.Sync(file)
		}
		rest = after
	}
}

// overwrite first writes the old block over itself. A file system that copies on write then runs out of
// room where that does no harm, and not in the middle of the new block, which would end the log there.
func overwrite(file io.WriterAt, at int64, old, block []byte) error {
	if _, err := file.WriteAt(old, at); err != nil {
		return err
	}
	_, err := file.WriteAt(block, at)
	return err
}

// blankRecord edits one block of the file, and reports whether it had erased data.
func blankRecord(b Blanker, body []byte) (changed bool) {
	m := &pb.Message{}
	if proto.Unmarshal(body, m) != nil {
		return false
	}
	envelopes := [][]byte{m.GetSnapshot().GetData()}
	for _, e := range m.GetEntries() {
		envelopes = append(envelopes, e.GetData())
	}
	for _, data := range envelopes {
		if blanked := blank(b, data); blanked != nil {
			copy(body[bytes.Index(body, data):], blanked)
			changed = true
		}
	}
	return changed
}
