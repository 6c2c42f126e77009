package replay

import (
	"fmt"
	"strings"
	"testing"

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
	var text strings.Builder
	text.WriteString(swellingHolders + "registrar+a transfer pool alpha 10.1/16\n")
	// Each is within every limit of its own. There are 30 to a bucket, in four buckets around 10.1.0.0.
	for n := range 120 {
		middle := 128 >> (n / 30)
		fmt.Fprintf(&text, "new%d: a create alpha 10.1.%d.%d-10.1.%d.0 %s\n", n, middle-1, n%30, middle, largestFields)
	}
	// 81 fit the path, and the last bucket has room of its own for four.
	want := swelling("new", 81, 120)
	for label := range swelling("new", 90, 94) {
		delete(want, label)
	}
	parseScript(t, text.String()).checkEveryWay(rules.Ruling{}, want)
}
