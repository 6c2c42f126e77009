// Package output is what commands give back: results, text that is safe to print, and exit statuses.
package output

import (
	"io"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/internal/cli/command"
)

// Program is the running program. It is here because it must know whether a command
// has printed its result: under --json, a failure prints an object only if none has.
var Program = &command.Program{
	Name:  "cadastre",
	Short: "A registry of Internet numbers that can be rebuilt, with proof, after its keys are stolen",
}

// Print prints a command's result, as text or under --json as one object.
func Print(cmd *cobra.Command, value any, text func(w io.Writer)) error {
	return Program.Print(cmd, value, text)
}

// SurviveClosedOutput makes a write to a closed pipe fail, where it would end the
// process before its exit status could tell the outcome.
func SurviveClosedOutput() { signal.Ignore(syscall.SIGPIPE) }
