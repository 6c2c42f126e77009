package incidents

import (
	"fmt"
	"os/exec"
	"runtime"
	"strings"
	"testing"

	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/internal/drill/machine"
	"meridian.example/cadastre/internal/drill/rehearsal"
	"meridian.example/cadastre/internal/e2e/site"
)

// An audit of 500,000 imported records and as many changes, on all cores, under limits from the least that it accepts.
func BenchmarkPeakMemoryOfAnAudit(b *testing.B) {
	const records = 500_000
	options := rehearsal.Options{Dir: history.Dir(b.TempDir()), Log: progress.New(b.Output()), Binary: site.Program}
	robbed := history.Options{Changes: records, Records: records, Witnesses: 7, Attack: history.Standard, RecordFactor: 1}
	site.Must(history.Generate(b.Context(), options.Dir, robbed, options.Log))
	cores, _ := machine.Divide([]int{runtime.GOMAXPROCS(0)})
	if err := rehearsal.ByHand(b.Context(), options, func(scene rehearsal.Scene) error {
		for _, limit := range []uint64{512 << 20, 768 << 20, 1 << 30} {
			b.Run(fmt.Sprint(limit>>20, "MiB"), func(b *testing.B) {
				var highest uint64
				for b.Loop() {
					highest = max(highest, peakOfAudit(b, scene, machine.Share{Cores: cores[0], Memory: limit}))
				}
				b.ReportMetric(float64(highest>>20), "peak-MiB")
			})
		}
		return nil
	}); err != nil {
		b.Fatal(err)
	}
}

func peakOfAudit(b *testing.B, scene rehearsal.Scene, share machine.Share) uint64 {
	var printed strings.Builder
	audit := exec.CommandContext(b.Context(), site.Program, "audit", "--trust", scene.Trust, "--dir", b.TempDir(), "--source", scene.Sources[0])
	audit.Stdout, audit.Stderr = &printed, &printed
	const foundForgeries = 4
	peak, err := share.Run(audit)
	if audit.ProcessState.ExitCode() != foundForgeries {
		b.Fatalf("the audit ends with %v:\n%s", err, &printed)
	}
	return peak
}
