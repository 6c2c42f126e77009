package recovery_test

import (
	"context"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/internal/incident/delivery"
	"meridian.example/cadastre/internal/incident/recovery"
	"meridian.example/cadastre/internal/node/peer"
	"meridian.example/cadastre/internal/store/archive"
)

// awaitingReplica starts one that the recovery is to deliver to.
func (s *scene) awaitingReplica() *delivery.Receiver {
	l := must(net.Listen("tcp", "127.0.0.1:0"))
	replica := &delivery.Receiver{Seed: filepath.Join(s.TempDir(), "seed"), Key: s.Key("new replica"), LogKey: s.options.LogKey, Logger: slog.New(slog.DiscardHandler)}
	var waiting sync.WaitGroup
	s.Cleanup(waiting.Wait)
	waiting.Go(func() { _, _ = replica.Await(s.Context(), l) }) // it ends with the test
	s.options.Deliver = []peer.Member{{Key: replica.Key.Public(), Addr: l.Addr().String()}}
	return replica
}

func TestAWaitingReplicaLoadsTheSuspectsStateDuringTheReplayBeforeTheFence(t *testing.T) {
	s := start(t, history.Standard)
	s.signFenceInPlace()
	s.options.Signatures.AtHand = nil
	replica := s.awaitingReplica()

	patience, cancel := context.WithTimeout(s.Context(), 2*time.Minute)
	defer cancel()
	holdsAState := func() bool {
		_, err := os.Stat(archive.StatePath(replica.Seed + ".incoming"))
		return err == nil
	}
	var said string
	s.onLog(func(line string) {
		said += line
		for strings.Contains(line, "replayed ") && !holdsAState() && sleep.For(patience, 5*time.Millisecond) {
		}
	})
	s.waiting(recovery.RecordFile, 0)
	if before, _, _ := strings.Cut(said, "writes stop now"); !strings.Contains(before, "fetched what differs") || strings.Contains(said, "sent the state to") {
		t.Errorf("the replica got the whole state after the replay:\n%s", said)
	}
}

func TestAWaitingReplicaHasTheSeedsTailAndVerdictsBeforeTheFence(t *testing.T) {
	const blockSize = 64 << 10
	s := start(t, history.Standard)
	replica := s.awaitingReplica()
	var held []os.DirEntry
	s.onLog(func(line string) {
		if strings.Contains(line, "writes stop now") {
			held, _ = os.ReadDir(filepath.Join(replica.Seed+".incoming", "blocks")) // or else it holds none
		}
	})
	if undelivered := s.recover().Undelivered; undelivered != nil {
		t.Fatal("undelivered:", undelivered)
	}
	tails := must(filepath.Glob(filepath.Join(archive.LogDir(s.seed()), "*.tail")))
	var early, late int
	for _, path := range append(tails, archive.QuarantinePath(s.seed())) {
		for block := range slices.Chunk(must(os.ReadFile(path)), blockSize) {
			name := fmt.Sprintf("%x", sha256.Sum256(append(block, make([]byte, blockSize-len(block))...)))
			if slices.ContainsFunc(held, func(f os.DirEntry) bool { return f.Name() == name }) {
				early++
			} else {
				late++
			}
		}
	}
	if early < 3 || late > 2 { // the record follows in the tail
		t.Errorf("%d blocks crossed before the fence, and %d after it", early, late)
	}
}
