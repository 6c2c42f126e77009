// Command cadastre runs, uses, audits and recovers a registry.
package main

import (
	"os"

	"meridian.example/cadastre/internal/base/crash"
	"meridian.example/cadastre/internal/cli"
)

func main() { os.Exit(crash.Apart(cli.Main)) }
