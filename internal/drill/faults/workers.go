package faults

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/internal/drill/promises"
	"meridian.example/cadastre/sig"
)

// fates are the signals that the workers get as their replay begins. Signal 0 does nothing.
var fates = []syscall.Signal{syscall.SIGKILL, syscall.SIGSTOP, 0, 0}

func (r *run) recoveryOnWorkers() (activeFault, error) {
	return r.intrudeAndRecover(r.onFailingWorkers)
}

// onFailingWorkers runs recover on workers of which one dies and one
// freezes, while the suspects sign a false history with the stolen log key.
func (r *run) onFailingWorkers(dir string, args []string) (began int64, _ activeFault, _ error) {
	_, auditorFile, auditor, errAuditor := r.newKey("auditor")
	stolen, errStolen := cluster.ReadKeys(r.cluster.Keys.Log)
	addresses, errPorts := cluster.FreePorts(len(fates))
	if err := errors.Join(errAuditor, errStolen, errPorts); err != nil {
		return 0, activeFault{}, err
	}
	ctx, cancel := context.WithCancel(r.ctx)
	started := new(workers)
	defer started.running.Wait()
	defer cancel()
	args = append(slices.Clone(args), "--auditor-key", auditorFile)
	for i, fate := range fates {
		member, err := r.startWorker(ctx, started, addresses[i], auditor.Public(), fate)
		if err != nil {
			return 0, activeFault{}, err
		}
		args = append(args, "--worker", member)
	}
	lies, err := r.falseHistories(stolen[0])
	if err != nil {
		return 0, activeFault{}, err
	}
	began = r.recorder.Now()
	if err := r.must(args...); err != nil {
		return 0, activeFault{}, errors.Join(err, lies.lift())
	}
	if used := int(started.used.Load()); used < len(fates) {
		r.recorder.Saw(promises.Progress, "the recovery gave work to only %d of %d workers", used, len(fates))
	}
	took := time.Duration(r.recorder.Now() - began).Round(time.Millisecond)
	return began, activeFault{fmt.Sprintf("in %v on failing workers; %s", took, lies.detail), lies.lift}, nil
}

// workers are the processes of one recovery.
type workers struct {
	running sync.WaitGroup
	used    atomic.Int32 // how many have begun a replay
}

// startWorker returns KEY@HOST:PORT once the worker listens. It ends with ctx.
func (r *run) startWorker(ctx context.Context, started *workers, address string, auditor sig.PublicKey, fate syscall.Signal) (string, error) {
	binary, errBinary := r.cluster.Binary(ctx)
	_, keyFile, key, errKey := r.newKey("worker." + address[strings.LastIndex(address, ":")+1:])
	if err := errors.Join(errBinary, errKey); err != nil {
		return "", err
	}
	cmd := exec.CommandContext(ctx, binary, "worker", "--key", keyFile, "--listen", address, "--auditor", auditor.String(), "--dir", r.scratch)
	output, err := cmd.StderrPipe()
	if err != nil {
		return "", err
	}
	if err := cmd.Start(); err != nil {
		return "", err
	}
	lines := bufio.NewScanner(output)
	await := func(text string) bool {
		for lines.Scan() {
			if strings.Contains(lines.Text(), text) {
				return true
			}
		}
		return false
	}
	if !await("listening") {
		return "", errors.Join(fmt.Errorf("the worker for %s did not start", address), cmd.Wait())
	}
	started.running.Go(func() {
		if await("a replay begins") {
			started.used.Add(1)
			_ = cmd.Process.Signal(fate) // It may have been ended meanwhile.
		}
		for lines.Scan() { // A full pipe would stop the worker.
		}
		_ = cmd.Wait() // It is always killed.
	})
	return key.Public().String() + "@" + address, nil
}
