package testenv

import (
	"bytes"
	"os"
	"os/exec"
	"testing"
)

const apartVariable = "CADASTRE_TEST_APART"

// RanApart runs a top-level test in a process of its own, and reports true, unless this is that process. Two kinds of test need it:
//
//   - One that calls LimitFiles. "go test" lists the files that a test opens in a file, and a failed write to that fails the package.
//   - One that compresses or decompresses inside a synctest bubble. The coders are pooled, and have channels. One that
//     was made in a bubble ends the process when another test takes it.
func RanApart(t *testing.T) bool {
	t.Helper()
	if os.Getenv(apartVariable) == t.Name() {
		return false
	}
	cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
	cmd.Env = append(os.Environ(), apartVariable+"="+t.Name())
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, out)
	} else if bytes.Contains(out, []byte("--- SKIP: "+t.Name()+" ")) {
		t.Skipf("%s", out)
	}
	return true
}
