package demo

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/drill/voice"
	"meridian.example/cadastre/internal/incident/findings"
)

// A meeting is the operator and the trustees, on one call. It ends for all as soon as one of them fails.
type meeting struct {
	ctx      context.Context
	fail     context.CancelCauseFunc
	binary   string
	call     *voice.Call
	trustees sync.WaitGroup
	dirs     []string
}

// callTrustees starts each one's command. They have kept nothing from their sittings.
func (s *story) callTrustees() (_ *meeting, err error) {
	m := &meeting{call: voice.NewCall()}
	if m.binary, err = s.cluster.Binary(s.ctx); err != nil {
		return nil, err
	}
	m.ctx, m.fail = context.WithCancelCause(s.ctx)
	m.call.AskFor(voice.Fence)
	m.call.AskFor(voice.Record)
	for i, key := range s.cluster.Keys.Trustees[:len(s.trustees)] {
		dir := s.path(fmt.Sprint("trustee-", i+1))
		m.dirs = append(m.dirs, dir)
		m.trustees.Go(func() {
			if err := m.attend(s.cluster.Trust, key, dir); err != nil {
				m.fail(err)
			}
		})
	}
	return m, nil
}

func (m *meeting) attend(trust, key, dir string) error {
	own := dir + ".trust" // attend brings it up to date
	if err := durable.Copy(trust, own); err != nil {
		return err
	}
	cmd := exec.CommandContext(m.ctx, m.binary, "trustee", "attend", "--trust", own, "--key", key, "--dir", dir)
	keyboard, err := cmd.StdinPipe()
	if err != nil {
		return err
	}
	person := voice.Trustee{Call: m.call, Keyboard: keyboard}
	return runReading(cmd, func(line string) {
		if err := person.See(m.ctx, line); err != nil {
			m.fail(err)
		}
	})
}

// command runs the operator's, and returns its result.
func (m *meeting) command(args ...string) (string, error) {
	var out bytes.Buffer
	cmd := exec.CommandContext(m.ctx, m.binary, args...)
	cmd.Stdout = &out
	err := runReading(cmd, m.call.Commander)
	return out.String(), cmp.Or(context.Cause(m.ctx), err)
}

func (m *meeting) hangUp() {
	m.fail(nil)
	m.trustees.Wait()
}

// runReading runs a command, and has its progress read line by line.
func runReading(cmd *exec.Cmd, read func(line string)) error {
	progress, err := cmd.StderrPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		return err
	}
	var all bytes.Buffer
	for lines := bufio.NewScanner(io.TeeReader(progress, &all)); lines.Scan(); {
		read(lines.Text())
	}
	if err := cmd.Wait(); err != nil {
		return fmt.Errorf("%s %s: %w:\n%s", filepath.Base(cmd.Path), cmd.Args[1], err, &all)
	}
	return nil
}

// awaitTrustees needs the new replicas to serve, since the last trustee may stay to send the mirrors a base.
func (s *story) awaitTrustees(m *meeting) error {
	if m.trustees.Wait(); m.ctx.Err() != nil {
		return context.Cause(m.ctx)
	}
	var signers []string
	for _, dir := range m.dirs {
		f, err := findings.Read(dir)
		if err != nil {
			return err
		}
		if f.BaseSize() != s.base {
			return fmt.Errorf("a check started from entry %d, and not from the base at entry %d", f.BaseSize(), s.base)
		}
		signers = f.Base.Signers
	}
	s.say("Each trustee had recomputed the record from the base at entry %d, for which %s vouched.", s.base, strings.Join(signers, ", "))
	return nil
}
