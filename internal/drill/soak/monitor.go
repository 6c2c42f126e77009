package soak

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/internal/drill/faults/traffic"
)

const (
	roleMonitor cluster.Role = "monitor"
	// statusAlarm is what the monitor exits with at a forgery.
	statusAlarm = 4
)

// A monitor is one run of "cadastre audit --follow".
type monitor struct {
	node    *cluster.Node
	cmd     *exec.Cmd
	exited  chan struct{}
	stopped bool
}

func startMonitor(ctx context.Context, c *cluster.Cluster, servers *servers) (*monitor, error) {
	binary, err := c.Binary(ctx)
	if err != nil {
		return nil, err
	}
	name := string(roleMonitor)
	n := &cluster.Node{Name: name, Role: roleMonitor, Dir: filepath.Join(c.Dir, "data", name), Log: filepath.Join(c.Dir, "logs", name+".log")}
	log, err := os.OpenFile(n.Log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer func() { _ = log.Close() }()
	cmd := exec.CommandContext(ctx, binary, "audit", "--follow", "--trust", c.Trust, "--dir", n.Dir, "--document-key", c.Keys.Trustees[0])
	cmd.Stdout, cmd.Stderr = log, log
	servers.expose(n, cmd)
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	m := &monitor{node: n, cmd: cmd, exited: make(chan struct{})}
	go func() {
		_ = cmd.Wait() // The status is read from cmd.
		close(m.exited)
	}()
	return m, nil
}

func (m *monitor) awaitAlarm(ctx context.Context) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(traffic.Patience):
		return fmt.Errorf("the monitor raised no alarm within %s of the forgery", traffic.Patience)
	case <-m.exited:
	}
	if m.cmd.ProcessState.ExitCode() != statusAlarm {
		return fmt.Errorf("the monitor exited, and not with an alarm: %s", m.lastWords())
	}
	return nil
}

func (m *monitor) exitedByItself() bool {
	select {
	case <-m.exited:
		return !m.stopped
	default:
		return false
	}
}

// lastWords is for a monitor that has exited.
func (m *monitor) lastWords() string {
	return fmt.Sprintf("%s. The end of %s:\n%s", m.cmd.ProcessState, m.node.Log, m.node.LogTail())
}

func (m *monitor) stop() {
	m.stopped = true
	_ = m.cmd.Process.Kill() // It may have exited.
	<-m.exited
}
