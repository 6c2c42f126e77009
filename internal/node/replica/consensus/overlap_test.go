package consensus

import (
	"slices"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"
)

// logOf returns a log with a snapshot at base, of the first term, and an entry of each other.
func logOf(base uint64, terms ...uint64) wholeLog {
	voters := &pb.ConfState{Voters: []uint64{1, 2, 3}}
	w := wholeLog{snapshot: &pb.Snapshot{Metadata: &pb.SnapshotMetadata{Index: &base, Term: &terms[0], ConfState: voters}}}
	for i, term := range terms[1:] {
		w.entries = append(w.entries, &pb.Entry{Index: new(base + 1 + uint64(i)), Term: &term})
	}
	return w
}

func TestCopyFollowsTheLastEntryThatBothLogsHave(t *testing.T) {
	holder := logOf(5, 2, 2, 2, 4, 4) // up to index 9
	for name, c := range map[string]struct {
		own, want wholeLog
		sent      int
	}{
		"one entry behind":            {logOf(5, 2, 2, 2, 4), holder, 1},
		"an earlier snapshot":         {logOf(3, 1, 2, 2, 2), logOf(3, 1, 2, 2, 2, 2, 4, 4), 3},
		"a later snapshot":            {logOf(8, 4), logOf(8, 4, 4), 1},
		"more entries of one term":    {logOf(5, 2, 2, 2, 2, 2, 2), holder, 2},
		"entries of a rival":          {logOf(5, 2, 2, 3, 3, 3, 3), holder, 3},
		"behind the other's snapshot": {logOf(1, 1, 2, 2), holder, 4},
		"a snapshot that differs":     {logOf(8, 2, 2), holder, 4},
	} {
		t.Run(name, func(t *testing.T) {
			theirs, err := parseSpans(c.own.spans().query())
			check(t, err)
			rest, err := decodeLog(holder.beyond(theirs).encode([32]byte{}, 4), [32]byte{})
			check(t, err)
			got, err := c.own.join(rest)
			check(t, err)
			if !slices.Equal(got.outline(), c.want.outline()) || len(rest.entries) != c.sent {
				t.Errorf("%d entries were sent, and made %v; want %d, and %v", len(rest.entries), got.outline(), c.sent, c.want.outline())
			}
		})
	}
	if _, err := logOf(5, 2, 3).join(holder.beyond(logOf(5, 2, 2).spans())); err == nil {
		t.Error("entries were joined to a log that they do not follow")
	}
}
