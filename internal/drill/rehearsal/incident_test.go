package rehearsal

import (
	"errors"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/internal/drill/link"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/recovery"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/trust"
)

func TestAWholeIncidentEndsRightAndCountsEachPartysBytes(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	h := generate(t, history.Options{Changes: history.MinChanges, Records: 1000, Holders: 20, Attack: history.StolenKeys, Seed: 1, Witnesses: 7})
	near := Means{Computer: Computer{Cores: 2, Memory: 4 << 30}, Link: link.Shape{Mbit: 1000, RoundTrip: time.Millisecond}}
	o := IncidentOptions{Dir: h.Dir, Log: h.Log, Binary: h.Binary, Replicas: 1, PreparedAgo: 50, Operator: near, Member: near, Trustees: [3]Means{near, near, near}}
	o.Trustees[0].Under, o.LinkCopies = t.TempDir(), true
	const late = "cold, with trustees who start after the fence"
	for name, files := range map[string]int64{late: 15, "cold, by files": 15, "prepared, by the mailbox": 0} {
		o.ByFiles, o.Prepared, o.LateTrustees = files > 0, files == 0, name == late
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
		checkSeedNamesOnlyMirrors(t, filepath.Join(o.Dir.Scratch(), "operator", "audit"))
		if r.FilesCarried != files { // the ruling to each trustee, and the fence and the record there and back
			t.Errorf("%s: %d files were carried", name, r.FilesCarried)
		}
		var fenceBytes uint64
		if fence, err := os.Stat(filepath.Join(o.Dir.Scratch(), "trustee-2", fenceFile)); err == nil {
			fenceBytes = uint64(fence.Size())
		}
		for _, p := range r.Parties {
			// Nobody checks a change without its signature, which does not compress.
			least := 64 * r.NewChanges
			const slack = 1024 // is more than the ruling takes
			handedOver := slack + fenceBytes
			if p.Name == "member" { // who is handed no fence
				least, handedOver = 1, slack
			}
			readEarly := p.Name == "operator" || p.Name != "member" && !o.LateTrustees
			early := p.Pulled - p.PulledAfterFence
			if p.Pulled < least || p.PulledAfterFence == 0 || (early > handedOver) != readEarly || early == 0 && p.Name != "member" {
				t.Errorf("%s: %+v", name, p)
			}
		}
	}
}

// The operator names no other node as a source, so its seed must send the new replicas to none.
func checkSeedNamesOnlyMirrors(t *testing.T, dir string) {
	t.Helper()
	copies, err := archive.ReadCopies(filepath.Join(dir, workdir.SeedDir))
	chain, loadErr := durable.Load(filepath.Join(dir, recovery.PublicTrustFile), trust.Parse)
	if err := errors.Join(err, loadErr); err != nil || chain == nil || !slices.ContainsFunc(copies, archive.IsURL) {
		t.Fatalf("the seed lists %q: %v", copies, err)
	}
	for _, location := range copies {
		if archive.IsURL(location) && !slices.ContainsFunc(chain.Current().Config.Mirrors.Members, func(m trust.Cosigner) bool { return m.URL == location }) {
			t.Errorf("the replica was sent to %s for the log, which is no mirror", location)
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
	if r.Cache.Bytes == 0 || r.SittersCache.Bytes == 0 {
		t.Errorf("the mirrors made no dense form of a base: %+v", *r.BoardResult)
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
