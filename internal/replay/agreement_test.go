package replay_test

import (
	"bytes"
	"flag"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/verdict"
)

var histories = flag.Uint64("histories", 24, "how many random histories to replay")

func TestTheFastReplayAgreesWithThePlainRules(t *testing.T) {
	for seed := range *histories {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			h := newHistory(seed)
			h.run(3000)
			h.episode(0, 2000)
			// A record's later changes can hide a wrong one, so the history is compared midway too.
			midway := h.job()
			midway.Shards = 1
			saved := compare(t, "midway", midway, replayPlainly(h.log, midway))
			h.firstLost = math.MaxUint64

			h.episode(0, 2000)
			if seed%2 == 1 { // until the first stamps and tombstones expire
				h.episode(rules.Window/replay.ChunkSize-4, 1500)
				h.episode(0, 1500)
			}
			h.episode(h.IntN(2), pick(h.dice, 10, 1500))
			job := h.job()
			if h.oneIn(2) {
				job.Pending = h.ruling()
			}
			want := replayPlainly(h.log, job)
			t.Logf("%+v: %d changes, %d verdicts, %d remarks, %d epochs", h.temper, want.changes, len(want.verdicts), len(want.remarks), len(h.epochs))
			compareEveryWay(t, h, job, want)
			if h.firstLost >= midway.Size {
				job.From, want.documents = saved, nil
				compare(t, "from the replay midway", job, want)
			}
		})
	}
}

func compareEveryWay(t *testing.T, h *history, job replay.Job, want outcome) {
	job.Workers, job.Shards = 1+h.IntN(4), pick(h.dice, 0, 1, 2, 3, 7, 64)
	compare(t, "from entries", job, want)

	job.Workers, job.Shards, job.Stored = 1+h.IntN(4), pick(h.dice, 1, 1, 2, 5), h.log.store(t)
	compare(t, "from stored segments", job, want)

	if job.Earlier != nil && !h.holed {
		// Only the quarantine voids what an earlier recovery found irregular, which shows in the remarks.
		job.Earlier, want.remarks, want.documents = nil, nil, nil
		compare(t, "without the earlier quarantine", job, want)
	}
}

// compare runs the job. It leaves out the remarks and documents if want has no map of them.
func compare(t *testing.T, how string, job replay.Job, want outcome) *replay.Result {
	t.Helper()
	how = fmt.Sprintf("%s, on %d cores and %d shards", how, job.Workers, job.Shards)
	var mu sync.Mutex
	documents := map[replay.Document]bool{}
	job.Scratch = t.TempDir()
	job.Documents = func(_ uint64, needed []replay.Document) {
		mu.Lock()
		defer mu.Unlock()
		for _, d := range needed {
			documents[d] = true
		}
	}
	got, err := replay.Run(t.Context(), job)
	if err != nil {
		t.Fatalf("%s: %v", how, err)
	}
	if wrong := firstDifference(got.Quarantine, want.verdicts); wrong != "" {
		t.Fatalf("%s: %s", how, wrong)
	}
	if entry.Hash(got.State.Root()) != want.root {
		t.Fatalf("%s: the state differs", how)
	}
	if got.Changes != want.changes || !slices.Equal(got.Erasures, want.erasures) {
		t.Fatalf("%s: %d changes and %d erasures differ from %d and %d", how, got.Changes, len(got.Erasures), want.changes, len(want.erasures))
	}
	if want.documents != nil && !maps.Equal(documents, want.documents) {
		t.Fatalf("%s: %d documents are named, which differ from the %d expected", how, len(documents), len(want.documents))
	}
	if want.remarks != nil {
		compareRemarks(t, how, got, want.remarks)
	}
	return got
}

func compareRemarks(t *testing.T, how string, got *replay.Result, want map[uint64]replay.Reasons) {
	t.Helper()
	left := maps.Clone(want)
	for remark := range got.Remarks(0) {
		remark.Rival = entry.HolderID{} // the plain replay does not look for it
		if remark.Reasons != left[remark.Index] {
			t.Fatalf("%s: entry %d has the remark %+v, not %+v", how, remark.Index, remark.Reasons, left[remark.Index])
		}
		delete(left, remark.Index)
	}
	for index, why := range left {
		t.Fatalf("%s: entry %d lacks the remark %+v", how, index, why)
	}
}

func firstDifference(got, want verdict.List) string {
	for i := range min(len(got), len(want)) {
		if !bytes.Equal(got[i].Append(nil), want[i].Append(nil)) {
			return fmt.Sprintf("verdict %d is %+v, not %+v", i, got[i], want[i])
		}
	}
	if len(got) != len(want) {
		return fmt.Sprintf("there are %d verdicts, not %d", len(got), len(want))
	}
	return ""
}
