//go:build goexperiment.simd && amd64

package multihash

import (
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"meridian.example/cadastre/internal/testenv"
)

var (
	wideRegister = regexp.MustCompile(`\)\tV\w+\t.*\b[YZ]\d+\b`)
	// The names of AVX instructions begin with V, and the destination comes last.
	sseWrite = regexp.MustCompile(`\)\t[A-UW-Z]\w*\t.*\bX\d+$`)
)

// While the upper part of any vector register is in use, an SSE instruction that writes one stalls Intel's cores for hundreds
// of cycles. The compiler picks such instructions by itself, and no test of results, nor a benchmark on AMD's, would notice.
func TestNoSSEInstructionWritesARegisterAmongWideVectors(t *testing.T) {
	testenv.Slow(t)
	const internal = "meridian.example/cadastre/internal/"
	listing, err := exec.CommandContext(t.Context(), "go", "build", "-gcflags=-S",
		internal+"crypto/multihash", internal+"crypto/batch/curve", internal+"store/archive/segment").CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %.2000s", err, listing)
	}
	wide := 0
	for _, function := range strings.Split("\n"+string(listing), "\n"+internal) {
		name, _, _ := strings.Cut(function, " ")
		runsOnce := strings.HasSuffix(name, ".prepare") || strings.HasSuffix(name, ".newWideConstants")
		if runsOnce || !wideRegister.MatchString(function) {
			continue
		}
		wide++
		for line := range strings.SplitSeq(function, "\n") {
			if sseWrite.MatchString(line) {
				t.Errorf("%s has %s", name, line)
			}
		}
	}
	if wide < 20 {
		t.Errorf("only %d functions seem to use wide vectors: the listing's format may have changed", wide)
	}
}
