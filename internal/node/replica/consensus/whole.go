package consensus

import (
	"errors"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// A wholeLog is a snapshot and all the entries after it. A copy of the value never changes.
type wholeLog struct {
	snapshot *pb.Snapshot
	entries  []*pb.Entry
}

func (w wholeLog) base() uint64 { return w.snapshot.GetMetadata().GetIndex() }

func (w wholeLog) outline() (o outline) {
	o.record(w.snapshot, w.entries)
	return o
}

func (w wholeLog) last() position { return w.outline().last() }

// record carries out one of the library's writes.
func (w *wholeLog) record(snapshot *pb.Snapshot, entries []*pb.Entry) {
	if !raft.IsEmptySnap(snapshot) {
		*w = wholeLog{snapshot: snapshot}
	}
	if len(entries) == 0 {
		return
	}
	if kept := int(entries[0].GetIndex() - w.base() - 1); kept < len(w.entries) {
		w.entries = slices.Clone(w.entries[:kept])
	}
	w.entries = append(w.entries, entries...)
}

// compact puts a snapshot in place of the entries that it covers, unless it is an old one.
func (w *wholeLog) compact(snapshot *pb.Snapshot) {
	if index := snapshot.GetMetadata().GetIndex(); index > w.base() {
		*w = wholeLog{snapshot, slices.Clone(w.entries[index-w.base():])}
	}
}

// encode returns the log as a write-ahead log.
func (w wholeLog) encode(cluster [32]byte, term uint64) []byte {
	data := appendRecord(walHeader(cluster), &pb.Message{Term: &term, Snapshot: w.snapshot})
	for _, e := range w.entries {
		data = appendRecord(data, &pb.Message{Entries: []*pb.Entry{e}})
	}
	return data
}

func decodeLog(data []byte, cluster [32]byte) (w wholeLog, err error) {
	records, ignored, err := decodeWAL(data, cluster)
	if err != nil {
		return w, err
	}
	if ignored > 0 || len(records) == 0 {
		return w, errors.New("the log is cut short or damaged")
	}
	for _, m := range records {
		w.record(m.GetSnapshot(), m.GetEntries())
	}
	return w, nil
}
