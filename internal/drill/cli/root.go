// Package cli is the command line of cadastre-drill: one file for each command.
package cli

import "meridian.example/cadastre/internal/cli/command"

var program = &command.Program{Name: "cadastre-drill", Short: "Local clusters, simulated intrusions, load and fault runs for Cadastre"}

var (
	// register adds a command, from a file's init function.
	register = program.Register
	// output prints a command's result, as text or under --json as one object.
	output = program.Print
)

// Main runs the command line and returns the exit status.
func Main() int { return program.Main() }
