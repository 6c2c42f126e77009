package consensus

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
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

// needsBlanking reports whether a rewrite would put a stand-in anywhere in w.
func (w wholeLog) needsBlanking(b Blanker) bool {
	return blank(b, w.snapshot.GetData()) != nil || slices.ContainsFunc(w.entries, func(e *pb.Entry) bool { return blank(b, e.GetData()) != nil })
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
