package logindex

import (
	"slices"
	"testing"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/verdict"
)

func TestSetAsideEnrolmentsAreFoundWithoutReadingAFloodOfEdits(t *testing.T) {
	testenv.Slow(t)
	const size, kept = 2*segment.ChunkSize + 500, 40_000
	want := []uint64{size - 1, segment.ChunkSize + 1, segment.ChunkSize, 0}
	log := make([][]byte, size)
	var verdicts verdict.List
	for i := range uint64(size) {
		log[i] = edit(int(i))
		if slices.Contains(want, i) || i == kept {
			enrol := &entry.Enrol{Fields: entry.Fields{}.With(entry.FieldHandle, "Shell"), Setup: entry.Setup{TransferThreshold: 1, ManageThreshold: 1}}
			log[i] = (&entry.Change{Stamp: entry.Stamp{Seen: i}, Op: enrol}).Bytes()
		}
		if slices.Contains(want, i) || i%100 == 7 {
			change, err := entry.ParseChange(log[i])
			logtest.Must(t, err)
			verdicts = append(verdicts, verdict.Verdict{Index: i, ID: change.ID(), Class: verdict.Voided, Fault: rules.Voided})
		}
	}
	a, err := archive.Open(t.TempDir(), archive.Options{})
	logtest.Must(t, err)
	defer a.Close()
	logtest.Must(t, a.Log.Append(log))
	logtest.Must(t, a.Log.Seal())
	x := New(a.Dir, a.Log)
	logtest.Must(t, x.PutVerdicts(verdicts.Store()))
	chain := trusttest.Found(t, trusttest.Founding(4, 3, 0))
	record := trusttest.Recovery(chain.Current(), checkpoint.Tree{Size: size, Root: logtest.Root(log)})
	record.QuarantineRoot = verdicts.Root()
	chain = trusttest.Extend(t, chain, record)

	search := func(limit int) (read int) {
		var got []uint64
		for q := (Request{Subject: history.Subject{Handle: "SHELL"}, Before: history.Newest, Limit: limit}); q.Before > 0; {
			page, n, err := x.Search(chain, checkpoint.Number{Epoch: 2, Size: size}, q)
			logtest.Must(t, err)
			for _, l := range page.Entries {
				got = append(got, l.Index)
			}
			q.Before = page.Next
			read += n
		}
		if !slices.Equal(got, want) {
			t.Errorf("%d at a time: found %v, want %v", limit, got, want)
		}
		return read
	}
	search(1)
	logtest.Must(t, x.Build(size, func(time.Duration) bool { return true }))
	if read := search(10); read > 3*segment.BlockSize {
		t.Errorf("%d entries were read, though the index rules out all but three blocks", read)
	}
}
