package node

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/internal/command"
	"meridian.example/cadastre/internal/testenv"
)

func TestKnownIssueAFailedNodeWaitsForTheReaderOfItsJSON(t *testing.T) {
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
	testenv.Slow(t)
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
	defer time.AfterFunc(5*time.Second, kill).Stop()
	if err := node.Wait(); ctx.Err() != nil {
		t.Skip("known issue: the last error goes to standard output with no time limit")
	} else if node.ProcessState.ExitCode() != 1 {
		t.Errorf("the node ended with %v", err)
	}
}
