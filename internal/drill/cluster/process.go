package cluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"time"
)

// stopPatience is how long a node may take over a clean shutdown.
const stopPatience = 30 * time.Second

// crowd is the most nodes that Start lets run as it goes. More are held until the
// last has started, or they would take the processors from it as they look for each other.
const crowd = 100

// Start starts those of this machine's nodes that are not running, and does not wait for them.
func (c *Cluster) Start(ctx context.Context, nodes ...*Node) error {
	var err error
	var held []*Node
	for _, n := range nodes {
		if err = ctx.Err(); err == nil && !n.Remote && !c.Running(n) {
			if err = c.start(ctx, n); err == nil && len(nodes) > crowd {
				held, err = append(held, n), c.Pause(n)
			}
		}
		if err != nil {
			err = fmt.Errorf("starting %s: %w", n.Name, err)
			break
		}
	}
	err = errors.Join(err, c.Resume(held...))
	c.mu.Lock()
	defer c.mu.Unlock()
	return errors.Join(err, c.save())
}

func (c *Cluster) start(ctx context.Context, n *Node) error {
	args, err := c.arguments(n)
	if err != nil {
		return err
	}
	return c.launch(ctx, n, args)
}

func (c *Cluster) launch(ctx context.Context, n *Node, args []string) error {
	binary, err := c.Binary(ctx)
	if err != nil {
		return err
	}
	log, err := os.OpenFile(n.Log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer func() { _ = log.Close() }()
	cmd := exec.Command(binary, args...)
	cmd.Stdout = log
	cmd.Stderr = log
	cmd.SysProcAttr = attributes(c.options.Detach)
	if n.Role == Witness && len(c.Witnesses) > crowd { // With a thread for each core, they would pass the usual limit on threads.
		cmd.Env = append(cmd.Environ(), "GOMAXPROCS=1")
	}
	if c.options.Prepare != nil {
		c.options.Prepare(n, cmd)
	}
	started := make(chan error)
	spawner() <- func() { started <- cmd.Start() }
	if err := <-started; err != nil {
		return err
	}
	exited := make(chan struct{})
	go func() {
		_ = cmd.Wait()
		close(exited)
	}()
	c.mu.Lock()
	defer c.mu.Unlock()
	n.PID, n.exited = cmd.Process.Pid, exited
	return nil
}

// spawner runs functions on a thread that lasts as long as the process, because
// Linux kills a child when the thread that started it ends.
var spawner = sync.OnceValue(func() chan<- func() {
	work := make(chan func())
	go func() {
		runtime.LockOSThread()
		for f := range work {
			f()
		}
	}()
	return work
})

// Running reports whether n's process exists. It may be paused.
func (c *Cluster) Running(n *Node) bool { return c.livePID(n) != 0 }

func (c *Cluster) livePID(n *Node) int {
	c.mu.Lock()
	pid, exited, dir := n.PID, n.exited, n.Dir
	c.mu.Unlock()
	if exited == nil {
		// The number may have passed to a stranger, who must never be signalled.
		if pid > 0 && hasArgument(pid, dir) {
			return pid
		}
		return 0
	}
	select {
	case <-exited:
		return 0
	default:
		return pid
	}
}

func (c *Cluster) signal(signal syscall.Signal, nodes []*Node) (err error) {
	for _, n := range nodes {
		if pid := c.livePID(n); pid != 0 {
			if failure := syscall.Kill(pid, signal); failure != nil && !errors.Is(failure, syscall.ESRCH) {
				err = errors.Join(err, fmt.Errorf("signalling %s: %w", n.Name, failure))
			}
		}
	}
	return err
}

// Pause freezes nodes. Their sockets stay open.
func (c *Cluster) Pause(nodes ...*Node) error { return c.signal(syscall.SIGSTOP, nodes) }

// Resume wakes paused nodes.
func (c *Cluster) Resume(nodes ...*Node) error { return c.signal(syscall.SIGCONT, nodes) }

// Kill ends nodes at once, as a crash would, and waits until they are gone.
func (c *Cluster) Kill(nodes ...*Node) error {
	nodes = c.running(nodes)
	if err := c.signal(syscall.SIGKILL, nodes); err != nil {
		return err
	}
	if left := c.awaitExit(nodes); len(left) > 0 {
		return fmt.Errorf("%s is still running after SIGKILL", left[0].Name)
	}
	return nil
}

// Stop shuts nodes down cleanly, and kills any that take too long.
func (c *Cluster) Stop(nodes ...*Node) error {
	nodes = c.running(nodes)
	err := errors.Join(c.signal(syscall.SIGTERM, nodes), c.Resume(nodes...))
	return errors.Join(err, c.Kill(c.awaitExit(nodes)...))
}

func (c *Cluster) running(nodes []*Node) []*Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *Node) bool { return !c.Running(n) })
}

// awaitExit returns the nodes that outlast stopPatience.
func (c *Cluster) awaitExit(nodes []*Node) []*Node {
	left := c.running(nodes)
	for deadline := time.Now().Add(stopPatience); len(left) > 0 && time.Now().Before(deadline); left = c.running(left) {
		time.Sleep(2 * time.Millisecond)
	}
	// A dying process loses its arguments a moment before its sockets and locks.
	for _, n := range nodes {
		for tries := 0; len(left) == 0 && tries < 500 && !portFree(n.Address()); tries++ {
			time.Sleep(2 * time.Millisecond)
		}
	}
	return left
}

// settle waits for nodes that somebody else has just signalled, so that none is
// taken for running as it dies, or started while its port is still held.
func (c *Cluster) settle(ctx context.Context) {
	time.Sleep(50 * time.Millisecond)
	deadline := time.Now().Add(5 * time.Second)
	for _, n := range c.Nodes() {
		for ctx.Err() == nil && time.Now().Before(deadline) && c.Running(n) != listening(n.Address()) {
			time.Sleep(5 * time.Millisecond)
		}
	}
}
