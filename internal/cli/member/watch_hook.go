package member

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"time"

	"meridian.example/cadastre/client/watch"
	"meridian.example/cadastre/internal/base/retry"
)

const (
	// hookLimit ends a program that hangs, since every later event waits for it.
	hookLimit        = time.Minute
	longestHookPause = time.Minute
	// childPatience is the wait for a child that the program left running with its streams.
	childPatience = time.Second
)

// A watchHook is the program that is told of flagged events. Their text is other people's,
// so it goes on standard input, and never into an argument or a shell.
type watchHook struct {
	// command is empty if there is none.
	command string
	args    []string
	// output takes what the program prints, which must not pass for an event.
	output io.Writer
	// retries says that a failure is warned of and tried again, and does not end the watch.
	retries bool
	warn    func(error)
}

// check refuses now what would otherwise fail only at the first alarm.
func (h *watchHook) check() error {
	if h.command == "" && len(h.args) > 0 {
		return errors.New("--exec-arg needs --exec")
	}
	if h.command == "" {
		return nil
	}
	if _, err := exec.LookPath(h.command); err != nil {
		return fmt.Errorf("--exec takes one program, and its arguments go in --exec-arg: %w", err)
	}
	return nil
}

// deliver returns nil only once the program has taken the event, and has exited with status 0.
// It calls afterTry each time that the program has run, whether or not that failed.
func (h *watchHook) deliver(ctx context.Context, e watch.Event, afterTry func()) error {
	line, err := json.Marshal(e)
	if err != nil {
		return err
	}
	for pauses := retry.Doubling(time.Second, longestHookPause); ; {
		err := h.runOnce(ctx, append(line, '\n'))
		if afterTry(); err == nil {
			return nil
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
		err = fmt.Errorf("%s did not take the event of entry %d, so the watch stays before that: %w", h.command, e.Index, err)
		if !h.retries {
			return err
		}
		h.warn(err)
		pauses.Wait(ctx)
	}
}

func (h *watchHook) runOnce(ctx context.Context, input []byte) error {
	ctx, cancel := context.WithTimeout(ctx, hookLimit)
	defer cancel()
	output, drain, err := shield(h.output)
	if err != nil {
		return err
	}
	defer drain()
	program := exec.CommandContext(ctx, h.command, h.args...)
	program.Stdin, program.Stdout, program.Stderr = bytes.NewReader(input), output, output
	program.WaitDelay = childPatience
	if err := program.Run(); !errors.Is(err, exec.ErrWaitDelay) {
		return err
	}
	return nil
}

// shield returns a pipe to w that takes everything even if w is full or closed. A program would fail on
// such an output, and so be given the same event for ever. Drain closes the pipe, and waits for what it holds.
func shield(w io.Writer) (pipe *os.File, drain func(), _ error) {
	printed, pipe, err := os.Pipe()
	if err != nil {
		return nil, nil, err
	}
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		defer printed.Close()
		_, _ = io.Copy(w, printed)
		_, _ = io.Copy(io.Discard, printed)
	}()
	return pipe, func() {
		pipe.Close()
		select {
		case <-ended:
		case <-time.After(childPatience):
		}
	}, nil
}
