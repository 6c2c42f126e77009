package replay

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/rules"
)

const swellingHolders = "registrar add 10/8\na+registrar enrol alpha a\nb+registrar enrol beta b\n"

var largestFields = fmt.Sprintf("a=%[1]s b=%[1]s c=%[1]s d=%[1]s", strings.Repeat("x", 8000))

// cutting is a log in which so many allocations cut the pool's record of 8 KB.
func cutting(t *testing.T, record string, cuts int) *script {
	var text strings.Builder
	fmt.Fprintf(&text, "%sregistrar create pool %s remarks=%s\n", swellingHolders, record, strings.Repeat("x", 8000))
	for n := range cuts {
		fmt.Fprintf(&text, "cut%d: registrar+a transfer pool alpha 10.%d.%d.0/25\n", n, 200+n/256, n%256)
	}
	return parseScript(t, text.String())
}

// swelling is the remarks on the entries with these labels.
func swelling(label string, first, end int) map[string]string {
	want := map[string]string{}
	for n := first; n < end; n++ {
		want[fmt.Sprint(label, n)] = "swells-answers"
	}
	return want
}

// The leader refuses the 130th of these allocations, as TestSparseAllocationsCannotGrowRecordsWithoutBound shows.
func TestTransfersThatSplitARecordPastItsLimitAreIrregular(t *testing.T) {
	testenv.Slow(t)
	for _, record := range []string{"own:10.128/9", "10.128/9"} {
		cutting(t, record, 129).checkEveryWay(rules.Ruling{}, nil)
		s := cutting(t, record, 200)
		s.checkEveryWay(rules.Ruling{}, swelling("cut", 129, 200))
		// What a stretch voids is certified, so it takes only what every replay finds as it goes.
		s.checkEveryWay(rules.Ruling{VoidIrregular: &rules.Stretch{End: s.size()}}, swelling("cut", 129, 200))
	}
}

func TestOneTransferOfScatteredHoldingsCannotSplitAnAssignmentUnlisted(t *testing.T) {
	var text strings.Builder
	fmt.Fprintf(&text, "%sregistrar+a transfer pool alpha 10.1/16\na create alpha 10.1.0.0-10.1.255.254 %s\n", swellingHolders, largestFields)
	for n := range 100 {
		fmt.Fprintf(&text, "registrar+a+b transfer alpha beta 10.1.%d/24 keep\n", 1+2*n)
	}
	text.WriteString("cut0: registrar+a+b transfer beta alpha 10.1/16\n")
	s := parseScript(t, text.String())
	if got := s.remarksOf(s.run(s.job(s.size()))); len(got) != 1 || got["cut0"] != "swells-answers" {
		t.Errorf("the remarks are %v", got)
	}
}

func TestRecordsThatPassTheLimitOfTheirPathTogetherAreIrregular(t *testing.T) {
	// 81 fit the path, and the last bucket has room of its own for four.
	want := swelling("new", 81, 120)
	for label := range swelling("new", 90, 94) {
		delete(want, label)
	}
	parseScript(t, heavyPath(120)).checkEveryWay(rules.Ruling{}, want)
}

// heavyPath has so many records of 32 KB around 10.1.0.0, 30 to a bucket. Each is within every limit of its own.
func heavyPath(records int) string {
	var text strings.Builder
	text.WriteString(swellingHolders + "registrar+a transfer pool alpha 10.1/16\n")
	for n := range records {
		middle := 128 >> (n / 30)
		fmt.Fprintf(&text, "new%d: a create alpha 10.1.%d.%d-10.1.%d.0 %s\n", n, middle-1, n%30, middle, largestFields)
	}
	return text.String()
}

func TestOneSaleThatCutsManyRecordsIsWeighedAsAWhole(t *testing.T) {
	var text strings.Builder
	text.WriteString(heavyPath(0))
	for n := range 60 {
		fmt.Fprintf(&text, "a create alpha 10.1.0.%d-10.1.%d.0 %s\n", n, 128>>(n/30), largestFields)
	}
	text.WriteString("cut0: registrar+a+b transfer alpha beta 10.1.1.1\n")
	parseScript(t, text.String()).checkEveryWay(rules.Ruling{}, swelling("cut", 0, 1))
}

func TestProgressOfAnEarlierReleaseHidesNoSwelling(t *testing.T) {
	for _, records := range []int{10, 90} {
		s := parseScript(t, heavyPath(records))
		job := s.job(s.size())
		job.IgnoreExpiries = true // so that it has no remark on swelling
		var saved bytes.Buffer
		if err := s.run(job).Save(&saved); err != nil {
			t.Fatal(err)
		}
		job = s.job(s.size())
		job.From = must(Load(bytes.NewReader(asVersion4(t, saved.Bytes()))))
		job.From.review = s.run(s.job(s.size())).review
		if got := s.remarksOf(s.run(job)); !maps.Equal(got, swelling("new", 81, records)) {
			t.Errorf("of %d records, the remarks are %v", records, got)
		}
		if must(job.newRun()).fits(job.From) {
			t.Errorf("of %d records, the progress is used", records)
		}
	}
}

// asVersion4 rewrites a saved result as release 0.5.0 had it, but with no changes to review.
func asVersion4(t *testing.T, saved []byte) []byte {
	r := must(Load(bytes.NewReader(saved)))
	var review, snapshot bytes.Buffer
	if err := cmp.Or(r.review.save(&review), r.State.WriteSnapshot(&snapshot)); err != nil {
		t.Fatal(err)
	}
	saved = saved[bytes.Index(saved, []byte(savedHeader)):] // past the preface
	lists := saved[len(savedHeader) : len(saved)-review.Len()-snapshot.Len()]
	return slices.Concat([]byte(savedHeaderV4), lists, snapshot.Bytes())
}

func TestASwollenStateIsNotKeptAsAWaypoint(t *testing.T) {
	testenv.Slow(t)
	for records, want := range map[int]bool{10: true, 90: false} {
		s := parseScript(t, fmt.Sprintf("%stimes %d a set alpha name=x\n", heavyPath(records), 9*ChunkSize/8))
		job, kept := s.job(s.size()), false
		job.KeepWaypoint = func(*Result) { kept = true }
		s.run(job)
		if kept != want {
			t.Errorf("with %d records, whether a waypoint is kept is %t", records, kept)
		}
	}
}

// overManyRecords has a wide record over a heavy path and 1,000 bulky records, and then so many small edits of it.
func overManyRecords(t *testing.T, heavy, edits int) *script {
	var text strings.Builder
	fmt.Fprintf(&text, "%sa create alpha 10.1.0.0-10.1.255.254 a=%s y=0\n", heavyPath(heavy), strings.Repeat("x", 8000))
	for n := range 1000 {
		fmt.Fprintf(&text, "a create alpha 10.1.%d.%d remarks=%s\n", 124+n/256, n%256, strings.Repeat("x", 4200))
	}
	for n := range edits {
		fmt.Fprintf(&text, "a edit alpha 10.1.0.0-10.1.255.254 y=%s\n", strings.Repeat("y", 1+n%20))
	}
	return parseScript(t, text.String())
}

func TestASmallEditOverManyBulkyRecordsCostsTheSecondPassLittle(t *testing.T) {
	testenv.Slow(t)
	defer func(was int64) { fixedEffort = was }(fixedEffort)
	fixedEffort = 1 << 28
	for _, heavy := range []int{40, 90} { // within the limit of the path, and over it
		cost := func(edits int) int64 {
			s := overManyRecords(t, heavy, edits)
			return int64(allocatedBy(func() { s.run(s.job(s.size())) }))
		}
		if each := (cost(4000) - cost(1000)) / 3000; each > 32<<10 {
			t.Errorf("with %d large records, each further edit allocates %d bytes", heavy, each)
		}
	}
}

func TestUsingUpTheSecondPassHidesNoSwelling(t *testing.T) {
	defer func(was int64) { fixedEffort = was }(fixedEffort)
	fixedEffort = 0
	s := parseScript(t, heavyPath(90)+`
		b create alpha 10.1.127.99-10.1.128.0 a=forged
		a delete alpha 10.1.127.0-10.1.128.0
		a create alpha 10.1.200.0/24 a=elsewhere
		registrar+a+b transfer alpha beta 10.1.250.0/24
		cut0: registrar+a+b transfer alpha beta 10.1.127.200`)
	got, want := s.remarksOf(s.run(s.job(s.size()))), swelling("new", 81, 90)
	want["cut0"] = "swells-answers"
	for label := range got {
		if strings.HasPrefix(label, "new") && want[label] == "" {
			delete(got, label) // it can no longer tell which of them fitted
		}
	}
	if !maps.Equal(got, want) {
		t.Errorf("the remarks are %v", got)
	}
	parseScript(t, heavyPath(80)).checkEveryWay(rules.Ruling{}, nil)
}

// The decoy's path is heavier than the victim's, and has very many records.
func TestAKeptDecoyHidesNoLaterSwelling(t *testing.T) {
	testenv.Slow(t)
	var text strings.Builder
	text.WriteString(swellingHolders + "registrar+a transfer pool alpha 10.2/16\n")
	for n := range 120 {
		middle := 128 >> (n / 30)
		fmt.Fprintf(&text, "a create alpha 10.2.%d.%d-10.2.%d.0 %s\n", middle-1, n%30, middle, largestFields)
	}
	for n := range 4096 {
		fmt.Fprintf(&text, "a create alpha 10.2.%d.%d-10.2.128.0 a=x\n", n/256, n%256)
	}
	s := parseScript(t, text.String()+"recover registrar\n"+strings.TrimPrefix(heavyPath(90), swellingHolders))
	if got := s.remarksOf(s.run(s.job(s.size())))["new89"]; got != "swells-answers" {
		t.Errorf("the last record on the victim's path has the remark %q", got)
	}
}

func TestProgressThatSkippedAPathHidesNoSwellingFromAResumedReplay(t *testing.T) {
	s := parseScript(t, heavyPath(90)+"pass 1")
	fresh := s.remarksOf(s.run(s.job(s.size())))
	// This is what release 0.6.0 saved if a decoy kept it from examining the path.
	masked := s.run(s.job(s.size() - 1))
	masked.remarks = nil
	for _, checksSeals := range []bool{false, true} {
		job := s.job(s.size())
		job.From, job.CheckSeals = s.ofRelease11(masked), checksSeals
		resumed := s.run(job)
		if got := s.remarksOf(resumed); !maps.Equal(got, fresh) {
			t.Errorf("there are %d remarks, and %q on the last record", len(got), got["new89"])
		}
		if !must(job.newRun()).fits(resumed) {
			t.Error("the next replay starts again too")
		}
	}
}
