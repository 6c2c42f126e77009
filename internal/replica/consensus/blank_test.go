package consensus

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"meridian.example/cadastre/internal/peer"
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

// A copyingFile takes new room for each byte, the first time that it is overwritten.
type copyingFile struct {
	data         []byte
	room, copied int
}

func (f *copyingFile) WriteAt(p []byte, at int64) (int, error) {
	n := copy(f.data[at:], p[:min(len(p), f.copied+f.room)])
	f.room, f.copied = f.room-max(0, n-f.copied), max(f.copied, n)
	if n < len(p) {
		return n, syscall.ENOSPC
	}
	return n, nil
}

// Half a block would end the log there, and the rest may be the last copy of a saved round.
func TestAFileSystemThatCopiesOnWriteGetsNoHalfBlock(t *testing.T) {
	for room, want := range map[int]string{0: "secret", 3: "secret", 6: "******"} {
		file := &copyingFile{data: []byte("secret"), room: room}
		err := overwrite(file, 0, []byte("secret"), []byte("******"))
		if string(file.data) != want || (err == nil) != (room == 6) {
			t.Errorf("with room for %d bytes, it leaves %q: %v", room, file.data, err)
		}
	}
}

// Nothing blanks what follows a bad block, and a full disk has no room for the rewrite that would drop it.
func TestAStartDropsWhatFollowsABadBlock(t *testing.T) {
	cfg := Config{Dir: t.TempDir(), Logger: slog.New(slog.DiscardHandler), Group: new(peer.Group)}
	path, header := filepath.Join(cfg.Dir, walName), walHeader(cfg.Cluster)
	for _, own := range []bool{true, false} {
		file := slices.Concat(header, []byte("half a block, and a secret"))
		check(t, os.WriteFile(path, file, 0o600))
		want := header
		if !own {
			cfg.Cluster[0], want = 1, file
		}
		_, err := openStore(cfg)
		check(t, err)
		if got, _ := os.ReadFile(path); !bytes.Equal(got, want) {
			t.Errorf("the file has %q", got)
		}
	}
}
