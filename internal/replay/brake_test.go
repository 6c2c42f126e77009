package replay

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"meridian.example/cadastre/internal/memory"
)

const scattered = 1000

// wideChanges are lines that each cut across all the scattered holdings.
var wideChanges = map[string]string{
	"sales":   strings.Repeat("a+b transfer alpha beta 10.0.0.0/16\na+b transfer beta alpha 10.0.0.0/16\n", 500),
	"records": "times 2000 a create alpha 10.0.0.0/16 descr=wide",
}

func scatteredThen(t *testing.T, line string) *script {
	return parseScript(t, twoHolders+eachAddress("registrar+a transfer pool alpha", scattered, 2)+line)
}

func TestWideChangesStopAReplayAtItsAllowance(t *testing.T) {
	for name, line := range wideChanges {
		for _, shards := range []int{0, 2} {
			s := scatteredThen(t, line)
			job := s.job(s.size())
			job.Shards = shards
			var err error
			cost := allocatedBy(func() { _, err = RunWithin(t.Context(), job, 10*scattered) })
			if !errors.Is(err, ErrTooWide) || cost > 64<<20 {
				t.Errorf("%s in %d shards: it allocates %d MiB, and ends with %v", name, shards, cost>>20, err)
			}
		}
	}
}

func TestNarrowChangesSpendNoAllowance(t *testing.T) {
	s := scatteredThen(t, "times 100 a+b transfer alpha beta 10.0.0.0/30")
	if _, err := RunWithin(t.Context(), s.job(s.size()), 1); err != nil {
		t.Error(err)
	}
}

func TestACancelledReplayStopsWithinAChunk(t *testing.T) {
	for name, line := range wideChanges {
		s := scatteredThen(t, line)
		ctx, cancel := context.WithCancel(t.Context())
		job := s.job(s.size())
		job.Progress = func(done uint64) {
			if done > 0 {
				cancel()
			}
		}
		var err error
		cost := allocatedBy(func() { _, err = Run(ctx, job) })
		cancel()
		if !errors.Is(err, context.Canceled) || cost > 64<<20 {
			t.Errorf("%s: it allocates %d MiB, and ends with %v", name, cost>>20, err)
		}
	}
}

var largeFields = " remarks=" + strings.Repeat("x", 7900)

// Each piece of a record has its own copy of the fields.
func TestOneRecordOfManyLargePiecesStopsAReplayBeforeItIsMade(t *testing.T) {
	const pieces = 10000
	create := "a create alpha 10.0.0.0/16" + largeFields + "\n"
	for name, lines := range map[string]string{
		"cut":     "registrar+a transfer pool alpha 10.0.0.0/16\n" + create + eachAddress("a+b transfer alpha beta", pieces, 2),
		"written": eachAddress("registrar+a transfer pool alpha", pieces, 2) + create,
	} {
		s := parseScript(t, twoHolders+lines)
		job := s.job(s.size())
		job.Shards = 2
		if _, err := RunWithin(t.Context(), job, 1<<30); !errors.Is(err, ErrTooWide) {
			t.Errorf("%s: it ends with %v", name, err)
		}
	}
}

func TestAReplayStopsWhileItCutsRecordsOnceItsMemoryIsUsed(t *testing.T) {
	lines := "registrar+a transfer pool alpha 10.0.0.0/16\n"
	for i := range 200 {
		lines += fmt.Sprintf("a create alpha 10.0.0.0-10.0.255.%d%s\n", i, largeFields)
	}
	s := parseScript(t, twoHolders+lines+eachAddress("a+b transfer alpha beta", 500, 2))
	job := s.job(s.size())
	job.Shards, job.Workers = 1, 1
	full := errors.New("full")
	ctx, stop := memory.Within(t.Context(), memory.InUse()+64<<20, full)
	defer stop()
	if _, err := RunWithin(ctx, job, 1<<30); !errors.Is(err, full) {
		t.Errorf("it ends with %v", err)
	}
}
