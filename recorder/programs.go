package main

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"sync/atomic"
	"syscall"
)

// A program is a command that is left running, and started again whenever the recorder has killed it.
type program struct {
	name    string
	process atomic.Pointer[os.Process]
	killed  atomic.Bool
	ended   chan struct{}
	status  int // these two are set once it has ended
	out     string
}

// leaveRunning gives see each line that the command prints, and its keyboard. It ends with ctx at the latest.
func (l *load) leaveRunning(ctx context.Context, name string, see func(line string, keyboard io.Writer), args ...string) *program {
	p := &program{name: name, ended: make(chan struct{})}
	log, err := os.OpenFile(l.c.path("logs", name), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
	must(err)
	go func() {
		defer close(p.ended)
		defer log.Close()
		for again := true; again; again = p.status < 0 && p.killed.Swap(false) && ctx.Err() == nil {
			cmd := exec.CommandContext(ctx, l.c.program, args...)
			cmd.Env = append(os.Environ(), "CADASTRE_MEMORY="+l.c.path("memory", name))
			cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Pdeathsig: syscall.SIGKILL}
			keyboard, err := cmd.StdinPipe()
			must(err)
			screen, err := cmd.StdoutPipe()
			must(err)
			cmd.Stderr = cmd.Stdout
			must(startChild(cmd))
			p.process.Store(cmd.Process)
			for lines := bufio.NewScanner(screen); lines.Scan(); {
				fmt.Fprintln(log, clock(now()), lines.Text())
				p.out = tail(p.out+" "+lines.Text(), 900)
				see(lines.Text(), keyboard)
			}
			fmt.Fprintln(log, "EXIT", clock(now()), cmd.Wait())
			p.status = cmd.ProcessState.ExitCode()
		}
	}()
	return p
}

func (p *program) signal(s syscall.Signal) {
	if process := p.process.Load(); process != nil {
		_ = process.Signal(s) // It may have ended.
	}
}

func (p *program) hasEnded() bool {
	select {
	case <-p.ended:
		return true
	default:
		return false
	}
}

// strike kills it, or freezes it for some seconds.
func (p *program) strike(how string) {
	say("  %s %s", how, p.name)
	if how == "kill" {
		p.killed.Store(true)
		p.signal(syscall.SIGKILL)
		return
	}
	p.signal(syscall.SIGSTOP)
	go func() { waitAbout(2, 4); p.signal(syscall.SIGCONT) }()
}

func init() {
	// Every server and the monitor get SIGHUPs, which must stop nothing and slow no write. With -tls, each brings another certificate.
	episodes["hangups"] = func(l *load, c *cluster) {
		ctx, stop := context.WithCancel(context.Background())
		defer stop()
		monitor := l.leaveRunning(ctx, "hung-up-monitor", func(string, io.Writer) {}, "audit", "--follow", "--trust", c.trust, "--dir", c.path("hung-up-monitor"))
		wait(3) // No program can handle a signal before it has started.
		w := window{Start: now(), Allows: quickWrites, Name: "hangups"}
		var good []byte
		for i := range 10 {
			if c.mirrors[0].tls && i%3 == 1 { // The key is not the certificate's, so the nodes must keep what they have.
				c.putCertificate(i%2, 1-i%2)
			} else if c.mirrors[0].tls {
				good = c.putCertificate(i%2, i%2)
			}
			monitor.signal(syscall.SIGHUP)
			for _, n := range c.every() {
				if n.mu.Lock(); n.cmd != nil {
					_ = n.cmd.Process.Signal(syscall.SIGHUP) // An exit is reported as unasked.
				}
				n.mu.Unlock()
			}
			wait(.5)
			l.shakeHands(good)
		}
		w.End = now()
		add(l.record, &l.Windows, w)
		if monitor.hasEnded() {
			l.found("SIGHUP", "monitor-exits", "status %d: %s", monitor.status, monitor.out)
		}
	}
}
