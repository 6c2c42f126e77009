package recovery_test

import (
	"context"
	"log/slog"
	"net"
	"os"
	"path/filepath"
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

func TestAWaitingReplicaLoadsTheSuspectsStateDuringTheReplayBeforeTheFence(t *testing.T) {
	s := start(t, history.Standard)
	s.signFenceInPlace()
	s.options.Signatures.AtHand = nil
	l := must(net.Listen("tcp", "127.0.0.1:0"))
	replica := delivery.Receiver{Seed: filepath.Join(s.TempDir(), "seed"), Key: s.Key("new replica"), LogKey: s.options.LogKey, Logger: slog.New(slog.DiscardHandler)}
	var waiting sync.WaitGroup
	s.Cleanup(waiting.Wait)
	waiting.Go(func() { _, _ = replica.Await(s.Context(), l) }) // it ends with the test
	s.options.Deliver = []peer.Member{{Key: replica.Key.Public(), Addr: l.Addr().String()}}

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
