package memory

import (
	"fmt"
	"os"
	"runtime"
	"strings"
	"sync"
	"testing"

	"golang.org/x/sys/unix"
)

var garbage []byte

// A second Expect would meet the pages of the first, which count as used.
var expectAfterGarbage = sync.OnceFunc(func() {
	for _, size := range []int{8 << 20, 32 << 20} { // the first leaves room for the collector's own needs
		garbage = make([]byte, size)
		runtime.GC()
	}
	garbage = nil
	runtime.GC()
	Expect(1 << 30)
})

func TestExpectTouchesNoMemoryWhenTheHeapEndsInFreedPages(t *testing.T) {
	expectAfterGarbage()
	var usage unix.Rusage
	if err := unix.Getrusage(unix.RUSAGE_SELF, &usage); err != nil || usage.Maxrss>>10 > 256 {
		t.Errorf("the process took %d MiB (%v)", usage.Maxrss>>10, err)
	}
}

func TestExpectFilesGrowsTheTableOfDescriptors(t *testing.T) {
	ExpectFiles(1000)
	status, err := os.ReadFile("/proc/self/status")
	if err != nil {
		t.Fatal(err)
	}
	_, rest, _ := strings.Cut(string(status), "FDSize:")
	var size int
	if _, err := fmt.Sscan(rest, &size); err != nil || size < 1000 {
		t.Errorf("the table has room for %d files (%v)", size, err)
	}
}
