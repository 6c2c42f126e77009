// Command cadastre runs, uses, audits and recovers a registry.
package main

import (
	"os"

	"meridian.example/cadastre/internal/cli"
)

func main() { os.Exit(cli.Main()) }
