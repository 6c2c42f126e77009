package rehearsal

import (
	"context"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/sig"
)

// onLine calls do, once, when a line of progress contains text.
func onLine(t *testing.T, text string, do func()) *progress.Log {
	return progress.New(io.MultiWriter(t.Output(), &trigger{text: text, do: sync.OnceFunc(do)}))
}

type trigger struct {
	text string
	do   func()
}

func (w *trigger) Write(line []byte) (int, error) {
	if strings.Contains(string(line), w.text) {
		w.do()
	}
	return len(line), nil
}

func newKeyFile(t *testing.T) (string, sig.PublicKey) {
	key, file := sig.GenerateKey(), filepath.Join(t.TempDir(), "key")
	if err := sig.WriteKeyFile(file, key); err != nil {
		t.Fatal(err)
	}
	return file, key.Public()
}

// ownReplicas names five replicas in o, and returns a function that starts them, as an operator would.
func ownReplicas(t *testing.T, o *Options) (start func()) {
	ports, err := cluster.FreePorts(2 * history.Replicas)
	if err != nil {
		t.Fatal(err)
	}
	m := &o.Machines
	m.LogKey, _ = newKeyFile(t)
	var commands [][]string
	for pair := range slices.Chunk(ports, 2) {
		file, key := newKeyFile(t)
		dir := t.TempDir()
		m.Replicas = append(m.Replicas, "http://"+pair[0])
		m.Deliver = append(m.Deliver, key.String()+"@"+pair[1])
		commands = append(commands, []string{
			"replica", "--trust", filepath.Join(o.Dir.Scratch(), "trust"), "--key", file, "--log-key", m.LogKey, "--await-seed",
			"--dir", filepath.Join(dir, "data"), "--seed", filepath.Join(dir, "seed"), "--listen", pair[0], "--peer-listen", pair[1],
		})
	}
	return func() {
		for _, args := range commands {
			cmd := exec.CommandContext(t.Context(), binary, append(args, repeated("--peer", m.Deliver...)...)...)
			if err := cmd.Start(); err != nil {
				t.Error(err)
				return
			}
			t.Cleanup(func() { _ = cmd.Wait() }) // It is always killed.
		}
	}
}

func TestAnInterruptedRehearsalResumesWithReplicasThatItDidNotStart(t *testing.T) {
	t.Parallel()
	o := generate(t, history.Options{Changes: 4000, Seed: 3})
	start := ownReplicas(t, &o)
	o.Machines.StartAt = time.Now().Add(time.Hour)
	ctx, interrupt := context.WithCancel(t.Context())
	o.Log = onLine(t, "waiting for the replicas", func() {
		start()
		interrupt()
	})
	if _, err := Run(ctx, o); err == nil {
		t.Fatal("an interrupted rehearsal gave a result")
	}

	o.Machines.StartAt, o.Machines.Resume = time.Time{}, true
	expectRight(t, rehearse(t, o))
	if _, err := os.Stat(filepath.Join(o.Dir.Scratch(), "logs", "replica-1.log")); err == nil {
		t.Error("the rehearsal started a replica of its own")
	}
}

func TestAWorkersFaultStrikesAndChangesNoVerdict(t *testing.T) {
	t.Parallel()
	o := generate(t, history.Options{Changes: 60_000, Seed: 4})
	o.Workers, o.WorkerCores = 3, 1
	for _, o.WorkerFault = range []string{FaultKill, FaultFreeze, FaultSlow} {
		struck := false
		o.Log = onLine(t, "fault: "+o.WorkerFault, func() { struck = true })
		expectRight(t, rehearse(t, o))
		if !struck {
			t.Errorf("no worker got the fault %q", o.WorkerFault)
		}
	}
}
