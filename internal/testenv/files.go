package testenv

import (
	"flag"
	"os"
	"os/exec"
	"testing"
)

// RanApart runs a top-level test in a process of its own, and reports true, if "go test" has this one
// list the files that it opens. That list is a file too, and a write to it under LimitFiles fails the package.
func RanApart(t *testing.T) bool {
	t.Helper()
	if list := flag.Lookup("test.testlogfile"); list == nil || list.Value.String() == "" {
		return false
	}
	if out, err := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$").CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, out)
	}
	return true
}
