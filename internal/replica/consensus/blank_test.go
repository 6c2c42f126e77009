package consensus

import (
	"bytes"
	"os"
	"path/filepath"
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

func TestALogThatIsBlankedInPlaceStaysWhole(t *testing.T) {
	logWith := func(word string) []byte {
		one := new(uint64(1))
		snapshot := envelope(kindSnapshot, 1, append(appendBlock(nil, []byte("[]")), "open: "+word...))
		whole := wholeLog{snapshot: &pb.Snapshot{Data: snapshot, Metadata: &pb.SnapshotMetadata{Index: one, Term: one}}}
		for i, command := range []string{"before", "a " + word, "after"} {
			whole.entries = append(whole.entries, &pb.Entry{Term: one, Index: new(uint64(i + 2)), Data: envelope(kindCommand, 2, []byte(command))})
		}
		return whole.encode([32]byte{}, 1)
	}
	n := &Node{cfg: Config{Dir: t.TempDir(), Blanker: starring("secret")}}
	path := filepath.Join(n.cfg.Dir, walName)
	check(t, os.WriteFile(path, logWith("secret"), 0o600))
	check(t, n.BlankLog())
	if got, _ := os.ReadFile(path); !bytes.Equal(got, logWith("******")) {
		t.Errorf("the file has %q", got)
	}
}
