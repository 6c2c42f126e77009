package node

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/internal/base/logqueue"
	"meridian.example/cadastre/internal/cli/command"
	"meridian.example/cadastre/internal/testenv"
)

// A hungFile takes no write until it is thawed.
type hungFile struct {
	thawed chan struct{}
	text   bytes.Buffer
}

func (f *hungFile) Write(p []byte) (int, error) {
	<-f.thawed
	return f.text.Write(p)
}

func TestALogOnAHungDiskDoesNotStopItsNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lines = 3000
		file := &hungFile{thawed: make(chan struct{})}
		cmd := new(cobra.Command)
		cmd.SetErr(file)
		log, flush := nodeLogger(cmd)
		began := time.Now()
		for i := range lines {
			log.Warn(strings.Repeat("x", 1000), "number", i)
		}
		if took := time.Since(began); took > logqueue.LinePatience { // the clock is simulated
			t.Errorf("logging took %v", took)
		}
		flush() // a node can stop too
		close(file.thawed)
		flush()

		written, dropped := 0, 0
		for line := range strings.Lines(file.text.String()) {
			var got struct{ Number, Lines int }
			if err := json.Unmarshal([]byte(line), &got); err != nil || got.Lines == 0 && got.Number != written {
				t.Fatalf("after %d lines: %+v, %v", written, got, err)
			}
			dropped += got.Lines
			if got.Lines == 0 {
				written++
			}
		}
		if dropped == 0 || written+dropped != lines {
			t.Errorf("of %d lines, %d were written and %d reported as dropped", lines, written, dropped)
		}

		log.Info("the last words")
		if !strings.Contains(file.text.String(), "the last words") {
			t.Error("a crash would lose a line, though the log is well again")
		}
	})
}

func TestANodeOutlivesTheReaderOfItsLog(t *testing.T) {
	const asNode = "CADASTRE_TEST_AS_NODE"
	if os.Getenv(asNode) != "" {
		log, flush := nodeLogger(new(cobra.Command))
		log.Info("nobody reads this")
		flush()
		return
	}
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer writer.Close()
	_ = reader.Close()
	node := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	node.Env, node.Stderr = append(os.Environ(), asNode+"=1"), writer
	if err := node.Run(); err != nil {
		t.Errorf("the node ended with %v", err)
	}
}

func TestANodeThatFailsExitsThoughNobodyReadsItsLog(t *testing.T) {
	testenv.Slow(t)
	const asNode = "CADASTRE_TEST_AS_NODE"
	if os.Getenv(asNode) != "" {
		failing := command.Program{Name: "test"}
		failing.Register(func() *cobra.Command {
			return &cobra.Command{Use: "node", RunE: func(cmd *cobra.Command, _ []string) error {
				nodeLogger(cmd)
				return errors.New(strings.Repeat("more than a pipe holds ", 100_000))
			}}
		})
		os.Args = []string{"test", "node"}
		os.Exit(failing.Main())
	}
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	defer writer.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	node := exec.CommandContext(ctx, os.Args[0], "-test.run=^"+t.Name()+"$")
	node.Env, node.Stderr = append(os.Environ(), asNode+"=1"), writer
	if err := node.Run(); node.ProcessState.ExitCode() != 1 {
		t.Errorf("the node ended with %v", err)
	}
}

func TestANodeThatFailsExitsThoughNobodyReadsItsJSON(t *testing.T) {
	testenv.Slow(t)
	const asNode = "CADASTRE_TEST_AS_NODE"
	if os.Getenv(asNode) != "" {
		failing := command.Program{Name: "test"}
		failing.Register(func() *cobra.Command {
			return &cobra.Command{Use: "node", RunE: func(cmd *cobra.Command, _ []string) error {
				nodeLogger(cmd)
				return errors.New(strings.Repeat("more than a pipe holds ", 100_000))
			}}
		})
		os.Args = []string{"test", "node", "--json"}
		os.Exit(failing.Main())
	}
	t.Parallel()
	ctx, kill := context.WithCancel(t.Context())
	defer kill()
	node := exec.CommandContext(ctx, os.Args[0], "-test.run=^"+t.Name()+"$")
	node.Env = append(os.Environ(), asNode+"=1")
	output, err := node.StdoutPipe()
	if err != nil {
		t.Fatal(err)
	}
	if err := node.Start(); err != nil {
		t.Fatal(err)
	}
	first := make([]byte, 1)
	if _, err := output.Read(first); err != nil || first[0] != '{' {
		t.Fatalf("the node's output begins with %q: %v", first, err)
	}
	defer time.AfterFunc(time.Minute, kill).Stop()
	if err := node.Wait(); node.ProcessState.ExitCode() != 1 {
		t.Errorf("the node ended with %v", err)
	}
}
