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
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/verdict"
)

var histories = flag.Uint64("histories", 24, "how many random histories to replay; at most 3 with -short")

func TestMain(m *testing.M) {
	flag.Parse()
	if testing.Short() {
		*histories = min(*histories, 1)
	}
	m.Run()
}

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

			h.spoilNext = true // on the first entry that a resumed replay has to check
			h.flawlessly(h.recordChange)

			h.episode(0, 1500)
			h.calmChunks(2, 1000)
			if seed%2 == 1 { // until the first stamps and tombstones expire
				h.episode(rules.Window/replay.ChunkSize-8, 1000)
				h.edgeOdds = 4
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
			if seed%3 == 0 {
				compareOnWorkers(t, 1+int(seed/3%3), job, want)
			}
			if h.firstLost >= midway.Size {
				job.From, want.documents = saved, nil
				compare(t, "from the replay midway", job, want)
				if job.Shards = 3; seed%3 == 1 {
					compareOnWorkers(t, 2, job, want)
				}
			}
		})
	}
}

// A log with faults everywhere makes the replay wary, and so never sees it put off a check.
func TestTheFastReplayFindsTheOneBadSignatureInACleanLog(t *testing.T) {
	for seed := range uint64(2) {
		h := newHistory(seed)
		h.flawlessly(func() {
			h.calmChunks(2, 300)
			h.spoilNext = true
			h.calmChunks(2, 300)
			h.log.size = 40 * replay.ChunkSize // a long log is scanned many chunks at a time
			h.log.append(filler)
		})
		job := h.job()
		job.Workers, job.Stored = 1, h.log.store(t)
		compare(t, "from stored segments", job, replayPlainly(h.log, job))
	}
}

// These limits matter only to a record that nothing else has touched for a while.
func TestTheFastReplayKeepsTheLimitsOnQuietRecords(t *testing.T) {
	testenv.Slow(t)
	h := newHistory(1)
	eachName := func(names []entry.Name, do func()) {
		for _, h.focus = range names {
			h.flawlessly(do)
		}
	}
	names := make([]entry.Name, 100)
	for i := range names {
		names[i] = h.name()
	}
	eachName(names[:50], h.overfill)
	eachName(names[50:], func() { h.write(entry.CodeCreateRecord, h.fields(3, false)) })
	h.log.size += rules.Window + 10
	eachName(names[50:], func() {
		h.edgeOdds = 1
		h.write(entry.CodeEditRecord, h.fields(3, false))
	})
	job := h.job()
	job.Pending.VoidIrregular = &rules.Stretch{End: job.Size}
	compareEveryWay(t, h, job, replayPlainly(h.log, job))
}

func TestTheFastReplayImportsOverExpiredTombstonesOnly(t *testing.T) {
	testenv.Slow(t)
	// Only a change prunes, so it matters whether one came first, and in which chunk.
	for _, before := range []string{"no change", "a change in an earlier chunk", "a change in its chunk"} {
		h := newHistory(1)
		for seed := uint64(2); len(h.imports) == 0; seed++ {
			h = newHistory(seed)
		}
		_, items, err := entry.ParseImport(h.imports[0])
		if err != nil {
			t.Fatal(err)
		}
		for _, item := range items[:min(len(items), 40)] {
			h.focus = item.Name
			h.flawlessly(func() { h.write(entry.CodeDeleteRecord, nil) })
		}
		h.log.size += rules.Window + 3*replay.ChunkSize
		if before != "no change" {
			h.flawlessly(h.recordChange)
		}
		if before == "a change in an earlier chunk" {
			h.log.size += replay.ChunkSize
		}
		h.importMore()
		h.flawlessly(h.recordChange)
		t.Run("after "+before, func(t *testing.T) { compareEveryWay(t, h, h.job(), replayPlainly(h.log, h.job())) })
	}
}

func compareEveryWay(t *testing.T, h *history, job replay.Job, want outcome) {
	job.Workers, job.Shards = 1+h.IntN(4), pick(h.dice, 0, 1, 2, 3, 7, 64)
	compare(t, "from entries", job, want)

	job.Workers, job.Shards, job.Stored = 1+h.IntN(4), pick(h.dice, 1, 1, 2, 5), h.log.store(t)
	compare(t, "from stored segments", job, want)

	compare(t, "in pieces, as if every chunk were huge", replay.InPieces(job, 200*job.Workers*job.Workers*job.Workers), want)

	compare(t, "in a gigabyte", replay.InMemory(job, 1<<30), want)
	compare(t, "with the records on disk after every piece", replay.InRoom(replay.InPieces(job, 40_000), 1), want)

	sealing := replay.WithChunkWork(job, 1000<<(job.Size%16))
	sealing.SealsOnTheWay = []rules.Stretch{{End: job.Size}}
	compare(t, "checking seals on its way, until they cost too much", sealing, want)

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
	got, err := job.Replay(t.Context())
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
	sameIndex := func(a replay.Reviewed, index uint64) bool { return a.Index == index }
	if review := slices.Collect(got.Review()); !slices.EqualFunc(review, want.review, sameIndex) {
		t.Fatalf("%s: the %d changes to review differ from the %d expected", how, len(review), len(want.review))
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
