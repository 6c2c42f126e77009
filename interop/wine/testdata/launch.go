// Command launch runs a Windows program, and writes its exit status to a file. The status that Linux sees will not
// do: Wine kills a process that is slow to go once it has exited, which happens on a busy machine.
//
//	launch STATUS-FILE PROGRAM ARGUMENT...
package main

import (
	"fmt"
	"log"
	"os"
	"os/exec"
)

func main() {
	cmd := exec.Command(os.Args[2], os.Args[3:]...)
	cmd.Stdin, cmd.Stdout, cmd.Stderr = os.Stdin, os.Stdout, os.Stderr
	if err := cmd.Run(); cmd.ProcessState == nil {
		log.Fatal(err)
	}
	if err := os.WriteFile(os.Args[1], fmt.Append(nil, cmd.ProcessState.ExitCode()), 0o644); err != nil {
		log.Fatal(err)
	}
}
