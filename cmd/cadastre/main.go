// Command cadastre runs, uses, audits and recovers a registry.
package main

import (
	"os"
	"runtime/pprof"

	"meridian.example/cadastre/internal/cli"
)

func main() {
	if path := os.Getenv("TRIAL_PROFILE"); path != "" && len(os.Args) > 1 && os.Args[1] == "recover" {
		f, _ := os.Create(path)
		_ = pprof.StartCPUProfile(f)
	}
	status := cli.Main()
	pprof.StopCPUProfile()
	os.Exit(status)
}
