package cli

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/trie"
)

// A failingDisk takes everything, and gives nothing back.
type failingDisk struct{}

func (failingDisk) Append([]byte) (int64, error)      { return 0, nil }
func (failingDisk) ReadAt([]byte, int64) (int, error) { return 0, syscall.EIO }

func TestAStateThatCannotBeReadEndsTheProgramWithItsCause(t *testing.T) {
	const inChild = "CADASTRE_TEST_FAILING_DISK"
	if os.Getenv(inChild) != "" {
		os.Args = []string{"cadastre", "--help"}
		Main()
		txn := trie.Tree{}.Begin()
		for i := range 5000 {
			txn.Put(trie.Whole(fmt.Append(nil, i)), make([]byte, 200))
		}
		tree, err := txn.Commit().Stored(failingDisk{})
		if err != nil {
			t.Fatal(err)
		}
		tree.Begin().Delete(trie.Whole([]byte("1234")))
		return
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), inChild+"=1")
	out, err := child.CombinedOutput()
	if child.ProcessState.ExitCode() != durable.ExitStatus || !bytes.Contains(out, []byte("check the disk")) ||
		!bytes.Contains(out, []byte(syscall.EIO.Error())) || bytes.Contains(out, []byte("goroutine")) {
		t.Errorf("it ends with %v, after:\n%.3000s", err, out)
	}
}
