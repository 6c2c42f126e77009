package node

import (
	"log/slog"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/internal/base/logqueue"
	"meridian.example/cadastre/internal/cli/output"
)

// nodeLogger returns a server's logger, which writes one JSON object a line to cmd's standard error. Call flush before exiting.
func nodeLogger(cmd *cobra.Command) (log *slog.Logger, flush func()) {
	output.SurviveClosedOutput() // or a log shipper that restarts would take the node with it
	q := logqueue.New(cmd.ErrOrStderr())
	cmd.SetErr(q.LastWords())
	cmd.Root().SetOut(logqueue.New(cmd.OutOrStdout()).LastWords()) // under --json, the last error goes there too
	return slog.New(slog.NewJSONHandler(q, nil)), q.Flush
}
