package rehearsal

import (
	"context"
	"io"
	"log/slog"
	"net"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/internal/node/peer"
	"meridian.example/cadastre/internal/replay/worker"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/sig"
)

// failing is a listener whose connections all break, by calling fail, once they
// have read 100 KB between them: in the middle of the first chunk or hand.
type failing struct {
	net.Listener
	read atomic.Int64
	fail func(net.Conn)
}

type failingConn struct {
	net.Conn
	*failing
}

func (l *failing) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return failingConn{conn, l}, err
}

func (c failingConn) Close() error { return c.Conn.Close() }

func (c failingConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if c.read.Add(int64(n)) > 100_000 && c.fail != nil {
		c.fail(c.Conn)
	}
	return n, err
}

func startWorker(t *testing.T, auditor sig.PublicKey, fail func(net.Conn)) peer.Member {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	key := sig.GenerateKey()
	go func() {
		server := &worker.Server{Key: key, Auditors: []sig.PublicKey{auditor}, Cores: 2, Log: slog.New(slog.DiscardHandler)}
		_ = server.Serve(t.Context(), &failing{Listener: l, fail: fail})
	}()
	return peer.Member{Key: key.Public(), Addr: l.Addr().String()}
}

func TestWorkersThatDieOrStallChangeNoVerdict(t *testing.T) {
	for _, attack := range []string{"bad-signatures-thin", "no-good-copy"} {
		t.Run(attack, func(t *testing.T) {
			t.Parallel()
			o := generate(t, history.Options{Changes: 300_000, Attack: attack, Seed: 5})
			auditor, keyFile := sig.GenerateKey(), filepath.Join(t.TempDir(), "auditor.key")
			if err := sig.WriteKeyFile(keyFile, auditor); err != nil {
				t.Fatal(err)
			}
			dies := startWorker(t, auditor.Public(), func(c net.Conn) { _ = c.Close() })
			stalls := startWorker(t, auditor.Public(), func(net.Conn) { <-t.Context().Done() })
			sound := startWorker(t, auditor.Public(), nil)
			other := startWorker(t, auditor.Public(), nil)
			var log strings.Builder
			o.Log = progress.New(io.MultiWriter(t.Output(), &log))
			o.RecoverFlags = append(repeated("--worker", dies.String(), stalls.String(), sound.String(), other.String()), "--auditor-key", keyFile)
			expectRight(t, rehearse(t, o))
			for _, want := range []string{dies.Addr + " failed", stalls.Addr + " failed", "on 2 workers"} {
				if !strings.Contains(log.String(), want) {
					t.Errorf("the recovery never said %q", want)
				}
			}
			if strings.Contains(log.String(), "alone") {
				t.Error("the sound workers were not used")
			}
		})
	}
}

func TestAWorkerAndItsAuditorMustKnowEachOther(t *testing.T) {
	auditor, stranger := sig.GenerateKey(), sig.GenerateKey()
	w := startWorker(t, auditor.Public(), nil)
	dial := func(key *sig.PrivateKey, workerKey sig.PublicKey) error {
		_, err := worker.Dial(context.Background(), key, []peer.Member{{Key: workerKey, Addr: w.Addr}}, nil)
		return err
	}
	if err := dial(auditor, w.Key); err != nil {
		t.Fatal(err)
	}
	if dial(stranger, w.Key) == nil || dial(auditor, stranger.Public()) == nil {
		t.Fatal("a stranger was served, or believed")
	}
}

func TestAScanOnWorkersFindsThePlantedSealsAndDamage(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	o := generate(t, history.Options{Changes: 500_000, Seed: 3})
	o.Scan, o.Workers, o.WorkerCores = true, 2, 1
	for _, o.RulingReach = range []float64{0, 90} {
		var log strings.Builder
		o.Log = progress.New(io.MultiWriter(t.Output(), &log))
		expectRight(t, rehearse(t, o))
		if text := log.String(); strings.Count(text, " of writes") == strings.Count(text, " 0.0 of writes") || strings.Contains(text, "machine alone") {
			t.Errorf("under a ruling that reaches back %v%%, no seals were checked on the workers", o.RulingReach)
		}
	}
}
