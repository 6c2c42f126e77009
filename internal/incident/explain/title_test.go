package explain

import (
	"bytes"
	"encoding/json"
	"runtime"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/mentions"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/state"
)

func liveHeap() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// titleAfter explains a block that has been transferred so many times.
func titleAfter(t *testing.T, transfers int) (Case, *Title) {
	t.Helper()
	sale, log := (&entry.Change{Op: &entry.Transfer{To: entry.HolderID{1}, Range: *block("10.0.0.0/24")}}).Bytes(), make([][]byte, transfers)
	for i := range log {
		log[i] = sale
	}
	c, newReader := caseOf(log)
	title, err := c.Title(t.Context(), state.Empty(), Log{NewReader: newReader, RuledOut: func(func(mentions.Note) bool) []bool { return nil }}, *block("10.0.0.0/16"))
	if err != nil {
		t.Fatal(err)
	}
	return c, title
}

// It is not parallel, since it measures the heap.
func TestMoreTransfersOfAResourceTakeNoMoreMemoryToExplain(t *testing.T) {
	testenv.Slow(t)
	t.Setenv("TMPDIR", t.TempDir())
	const transfers = 150_000
	held := func(count int) int {
		before := liveHeap()
		_, title := titleAfter(t, count)
		defer runtime.KeepAlive(title)
		return liveHeap() - before
	}
	if each := (held(2*transfers) - held(transfers)) / transfers; each > 100 {
		t.Errorf("each further transfer keeps %d bytes in memory", each)
	}
}

func TestAChainOfTitleIsWrittenWholeAndPrintedByItsEnds(t *testing.T) {
	for _, transfers := range []int{0, 1, 300} {
		c, title := titleAfter(t, transfers)
		for _, more := range []bool{false, true} {
			var out bytes.Buffer
			var got struct {
				More     bool
				Resource struct{ Chain []Link }
			}
			if err := (&Answer{Title: title, More: more}).WriteJSON(&out); err != nil {
				t.Fatal(err)
			}
			if err := json.Unmarshal(out.Bytes(), &got); err != nil || got.More != more || len(got.Resource.Chain) != transfers {
				t.Fatalf("%d transfers gave %.200s: %v", transfers, &out, err)
			}
			for i, link := range got.Resource.Chain {
				if link.Index != uint64(i) || len(link.Stands) != 1 || link.To.Holder != (entry.HolderID{1}) {
					t.Fatalf("link %d is %+v", i, link)
				}
			}
		}
		var text strings.Builder
		Printer{Case: c, W: &text, Most: 20}.Title(title)
		if shown := strings.Count(text.String(), "  entry "); shown != min(transfers, 20) ||
			transfers == 300 && !strings.Contains(text.String(), "280 more; --all shows them\n  entry 290:") {
			t.Errorf("%d transfers are printed as:\n%s", transfers, &text)
		}
	}
}
