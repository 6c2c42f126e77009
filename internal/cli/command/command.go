// Package command is what the two programs' command lines share: the root
// command, --json, the version, and how a failure is reported.
package command

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"slices"

	"github.com/spf13/cobra"
)

// Program collects commands and runs one.
type Program struct {
	Name, Short string

	builders []func() *cobra.Command
	printed  bool
}

// Register adds a command.
func (p *Program) Register(build func() *cobra.Command) { p.builders = append(p.builders, build) }

// Print writes a command's one result: value as a JSON object under --json,
// and otherwise whatever text writes.
func (p *Program) Print(cmd *cobra.Command, value any, text func(w io.Writer)) error {
	p.printed = true
	if WantsJSON(cmd) {
		return json.NewEncoder(cmd.OutOrStdout()).Encode(value)
	}
	w := bufio.NewWriterSize(cmd.OutOrStdout(), 1<<16)
	text(w)
	return w.Flush()
}

// WantsJSON reports whether --json was given. Standard output then holds one
// JSON object, so progress belongs on standard error.
func WantsJSON(cmd *cobra.Command) bool {
	asJSON, _ := cmd.Flags().GetBool("json")
	return asJSON
}

// Main runs the command line and returns the exit status. The command's
// context ends on an interrupt. An error with an ExitCode method picks the status.
func (p *Program) Main() int {
	version := thisVersion()
	root := &cobra.Command{Use: p.Name, Short: p.Short, Version: version.String(), SilenceUsage: true, SilenceErrors: true}
	root.PersistentFlags().Bool("json", false, "print the result as one JSON object")
	for _, build := range p.builders {
		root.AddCommand(build())
	}
	root.AddCommand(&cobra.Command{
		Use: "version", Short: "Print the version", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return p.Print(cmd, version, func(w io.Writer) { fmt.Fprintln(w, p.Name, "version", version) })
		},
	})
	readAsDecimal(root)
	ctx, stop := untilSignal()
	defer stop()
	stdout := &checkedOutput{to: os.Stdout}
	root.SetOut(stdout)
	cmd, err := root.ExecuteContextC(ctx)
	if err == nil {
		err = stdout.err()
	}
	if err == nil {
		return 0
	}
	fmt.Fprintf(cmd.ErrOrStderr(), "%s: %v\n", p.Name, err)
	if !p.printed {
		// A bad flag or command stops the parsing before it reaches --json.
		if slices.Contains(os.Args[1:], "--json") {
			_ = root.PersistentFlags().Set("json", "true")
			cmd = root
			root.Flags().AddFlagSet(root.PersistentFlags())
		}
		_ = p.Print(cmd, map[string]string{"error": err.Error()}, func(io.Writer) {})
	}
	var coded interface{ ExitCode() int }
	if errors.As(err, &coded) && coded.ExitCode() > 0 {
		return coded.ExitCode()
	}
	return 1
}

// Require marks flags that cmd already has as required.
func Require(cmd *cobra.Command, names ...string) {
	for _, name := range names {
		cobra.CheckErr(cmd.MarkFlagRequired(name))
	}
}

// OnlyOnLinux has cmd refuse on other systems. It is for those that write a node's data, which only there is tested against crashes and full disks.
func OnlyOnLinux(cmd *cobra.Command) *cobra.Command {
	if runtime.GOOS != "linux" {
		cmd.Hidden, cmd.DisableFlagParsing = true, true
		cmd.Args = func(cmd *cobra.Command, _ []string) error {
			return fmt.Errorf("%s runs only on Linux: this build is for trustees and members", cmd.Name())
		}
	}
	return cmd
}

// Group returns a command that only holds others.
func Group(name, short string, commands ...*cobra.Command) *cobra.Command {
	// Unless it can run, cobra answers a mistyped subcommand with help and success.
	group := &cobra.Command{Use: name, Short: short, Args: cobra.NoArgs, RunE: func(cmd *cobra.Command, _ []string) error {
		if WantsJSON(cmd) {
			return fmt.Errorf("name a subcommand: %s --help lists them", cmd.CommandPath())
		}
		return cmd.Help()
	}}
	group.AddCommand(commands...)
	return group
}

// UnfinishedStatus is the exit status of a command that found nothing wrong, and left part of its work undone.
const UnfinishedStatus = 6

// Unfinished is the error of such a command. It says what is left, and how to finish that.
type Unfinished string

func (u Unfinished) Error() string { return "NOT FINISHED: " + string(u) }

// ExitCode is UnfinishedStatus.
func (Unfinished) ExitCode() int { return UnfinishedStatus }
