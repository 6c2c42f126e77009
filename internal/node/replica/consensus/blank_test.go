package consensus

import (
	"bytes"
	"os"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"
)

type starring string

func (s starring) Command(command []byte) []byte {
	if !bytes.Contains(command, []byte(s)) {
		return nil
	}
	return bytes.ReplaceAll(command, []byte(s), bytes.Repeat([]byte("*"), len(s)))
}

func (s starring) Snapshot(snapshot []byte) []byte { return s.Command(snapshot) }

func TestBlankingChangesOnlyTheErasedDataOfACopy(t *testing.T) {
	logWith := func(word string) wholeLog {
		one := new(uint64(1))
		snapshot := envelope(kindSnapshot, 1, append(appendBlock(nil, []byte("[]")), "open: "+word...))
		whole := wholeLog{snapshot: &pb.Snapshot{Data: snapshot, Metadata: &pb.SnapshotMetadata{Index: one, Term: one}}}
		for i, command := range []string{"before", "a " + word, "after"} {
			whole.entries = append(whole.entries, &pb.Entry{Term: one, Index: new(uint64(i + 2)), Data: envelope(kindCommand, 2, []byte(command))})
		}
		return whole
	}
	given, b := logWith("secret"), starring("secret")
	blanked := wholeLog{blankSnapshot(b, given.snapshot), blankEntries(b, given.entries)}
	for word, whole := range map[string]wholeLog{"secret": given, "******": blanked} {
		if got := whole.encode([32]byte{}, 1); !bytes.Equal(got, logWith(word).encode([32]byte{}, 1)) {
			t.Errorf("the log that should say %s is %q", word, got)
		}
	}
}

// No compaction comes without a leader.
func TestErasedDataLeavesTheLogOfANodeWhosePeersAreDown(t *testing.T) {
	g := newTestGroup(t, 3)
	g.save(1)
	g.agree()
	for i := range 3 {
		g.stop(i)
	}
	hasText := func() bool {
		file, _ := os.ReadFile(g.wal(0))
		return bytes.Contains(file, []byte(`"Text"`))
	}
	if !hasText() {
		t.Fatal("the log lacks the command")
	}
	g.blanker = starring(`"Text"`)
	g.start(0)
	g.eventually("the data leaves the file", func() bool { return !hasText() })
}
