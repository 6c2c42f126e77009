package rehearsal

import (
	"math"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/internal/drill/link"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/testenv"
)

func TestAWholeIncidentEndsRightAndCountsEachPartysBytes(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	h := generate(t, history.Options{Changes: history.MinChanges, Records: 1000, Holders: 20, Attack: history.StolenKeys, Seed: 1, Witnesses: 7})
	near := Means{Computer: Computer{Cores: 2, Memory: 4 << 30}, Link: link.Shape{Mbit: 1000, RoundTrip: time.Millisecond}}
	o := IncidentOptions{Dir: h.Dir, Log: h.Log, Binary: h.Binary, Replicas: 1, PreparedAgo: 50, Operator: near, Member: near, Trustees: [3]Means{near, near, near}}
	o.Trustees[0].Under, o.LinkCopies = t.TempDir(), true
	for name, files := range map[string]int64{"cold, by files": 15, "prepared, by the mailbox": 0} {
		o.ByFiles, o.Prepared = files > 0, files == 0
		r, err := RunIncident(t.Context(), o)
		if err != nil {
			t.Fatal(err)
		}
		if r.WrongVerdicts > 0 || r.Quarantined == 0 || len(r.Parties) != 5 {
			t.Fatalf("%s: %d parties, and %d of %d verdicts are wrong:\n%s", name, len(r.Parties), r.WrongVerdicts, r.Quarantined, strings.Join(r.Wrong, "\n"))
		}
		if r.NewBytes == 0 || (r.NewBytes < r.LogBytes) != o.Prepared {
			t.Errorf("%s: %d of the log's %d bytes count as new", name, r.NewBytes, r.LogBytes)
		}
		if f, err := findings.Read(filepath.Join(o.Dir.Scratch(), "operator", "audit")); err != nil || f.Documents.Checked == 0 || f.DocumentsUnread > 0 {
			t.Errorf("%s: the final report leaves documents unread, now that the mirrors refuse the old operator's key (%v)", name, err)
		}
		if r.FilesCarried != files { // the ruling to each trustee, and the fence and the record there and back
			t.Errorf("%s: %d files were carried", name, r.FilesCarried)
		}
		for _, p := range r.Parties {
			// Nobody checks a change without its signature, which does not compress.
			least := 64 * r.NewChanges
			if p.Name == "member" {
				least = 1
			}
			const handedOver = 1024 // is more than the ruling and the fence take
			early := p.Pulled - p.PulledAfterFence
			if p.Pulled < least || p.PulledAfterFence == 0 || (early > handedOver) == (p.Name == "member") {
				t.Errorf("%s: %+v", name, p)
			}
		}
	}
}

func TestTheBoardsIncidentEndsRightThroughItsFaultsAndUpdates(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	h := generate(t, history.Options{Changes: 20_000, Records: 1000, Holders: 20, Attack: history.Board, Seed: 1, Witnesses: 7})
	near := Means{Computer: Computer{Cores: 2, Memory: 4 << 30}, Link: link.Shape{Mbit: 1000, RoundTrip: time.Millisecond}}
	r, err := RunIncident(t.Context(), IncidentOptions{
		Dir: h.Dir, Log: h.Log, Binary: h.Binary, Replicas: 1, Operator: near, Member: near, Trustees: [3]Means{near, near, near},
		Board: &BoardOptions{Sittings: 2, Sitter: near, Updates: 20, Spare: &near}, Crowd: CrowdOptions{Members: 4, Updates: 20},
	})
	if err != nil {
		t.Fatal(err)
	}
	if r.WrongVerdicts > 0 || r.Quarantined == 0 || r.FilesCarried > 0 {
		t.Fatalf("%d files were carried, and %d of %d verdicts are wrong:\n%s", r.FilesCarried, r.WrongVerdicts, r.Quarantined, strings.Join(r.Wrong, "\n"))
	}
	if r.Updates.Saved+r.Updates.Failed == 0 || r.MirrorDied == 0 || r.CheckKilled < r.MirrorDied {
		t.Errorf("no update was answered, or a fault is missing: %+v", *r.BoardResult)
	}
	// The newcomer too, so the upkeep has carried the bases on. The newer base is within the ruling's reach.
	if r.Base == 0 || !slices.Equal(r.StartedAt, []uint64{r.Base, r.Base, r.Base}) || r.Sitting == 0 || r.Sitter.Pulled == 0 {
		t.Errorf("a check did not start at the base, or no sitting was timed: %+v", *r.BoardResult)
	}
	if spare := r.Parties[len(r.Parties)-2]; spare.Name != "spare" || spare.Pulled == 0 || spare.PulledAfterFence != spare.Pulled {
		t.Errorf("the spare did not start empty after the fence: %+v", spare)
	}
	if len(r.HistoryEvents) != 2 || slices.Min(r.HistoryEvents) < 2 {
		t.Errorf("the members' histories had %v events", r.HistoryEvents)
	}
	if c := r.Crowd; c.Members != 4 || c.Unfinished > 0 || c.Typical.Changes == 0 || c.Typical.Pulled == 0 {
		t.Errorf("the members did not all list their changes: %+v", *c)
	}
	for _, row := range r.Timesheet {
		sum := row.Computing + row.Transferring + row.OnDisk
		for _, seconds := range row.Waiting {
			sum += seconds
		}
		if math.Abs(sum-row.Seconds) > 1e-6 || row.Phase == gettingReady && row.Machine != "spare" && (row.CPU == 0 || row.Pulled == 0 || row.Finished == 0) {
			t.Errorf("a party's time does not add up, or it did nothing to get ready: %+v", row)
		}
	}
}
