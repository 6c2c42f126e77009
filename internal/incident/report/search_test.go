package report

import (
	"encoding/json"
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/explain"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/verdict"
)

// searchPage is as much of a browser as the script needs.
const searchPage = `const data = %s, ignore = () => {};
const element = () => ({ value: "", add: ignore, replaceChildren: ignore, insertRow: element, insertCell: element });
const elements = Object.fromEntries(["words", "outcome", "op", "from", "to", "count"].map((name) => [name, element()]));
const document = {
  getElementById: () => ({ ...element(), textContent: JSON.stringify(data), elements, addEventListener: ignore, parentElement: {} }),
  querySelectorAll: () => [],
};
class Option {}
%s
for (elements.words.value of %s) console.log(matching().map((c) => c.index).join(" "));
`

func TestTheSearchFindsEachWayToWriteNumbersAndHolders(t *testing.T) {
	if _, err := exec.LookPath("node"); err != nil {
		testenv.Lacks(t, "the script needs Node 20 or later")
	}
	alpha, buyer := entry.HolderID{0xa1}, entry.HolderID{0xb2}
	f := &findings.Findings{Holders: map[entry.HolderID]findings.Holder{alpha: {Handle: "ALPHA"}, buyer: {Handle: "BUYER"}}}
	add := func(numbers, says string, party entry.HolderID) {
		r, _ := number.Parse(numbers)
		f.Quarantine = append(f.Quarantine, findings.Change{
			Index: uint64(len(f.Quarantine) + 1), Class: verdict.Dependent, Range: &r, Says: says + " " + party.Short(), Parties: []entry.HolderID{party},
		})
	}
	add("10.0.2.0/24", "transfer from", alpha)
	add("10.0.2.0/25", "transfer to", buyer)
	add("10.0.9.0/24", "route AS666 for", buyer)
	add("AS65546", "edit AS6660 for", buyer)
	f.Quarantine = append(f.Quarantine, findings.Change{Index: 5, Class: verdict.Dependent, Op: entry.CodeEnrol.String(), Says: "enrol", ID: buyer})
	cases := [][2]string{
		{"10.0.2.0-10.0.2.255", "2 1"}, {"10.0.2.0 - 10.0.2.255", "2 1"}, {"buyer 10.0.2.0 – 10.0.2.255 transfer", "2"}, {"10.0.2/24", "2 1"},
		{"AS666", "3"}, {"AS1.10", "4"}, {"AS600 - AS700", "3"}, {"ALPHA", "1"}, {"holder:ALPHA", "1"}, {alpha.String(), "1"},
		{"holder:" + buyer.Short(), "5 4 3 2"}, {alpha.String()[:32], "1"}, {"b2", ""},
	}
	var queries []string
	for _, c := range cases {
		queries = append(queries, c[0])
	}
	data, _ := json.Marshal(newSearch(explain.Case{Findings: f}).Data)
	asked, _ := json.Marshal(queries)
	node := exec.CommandContext(t.Context(), "node")
	node.Stdin = strings.NewReader(fmt.Sprintf(searchPage, data, searchScript, asked))
	out, err := node.CombinedOutput()
	if err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	for i, got := range strings.Split(string(out), "\n")[:len(cases)] {
		if got != cases[i][1] {
			t.Errorf("%q finds %q, want %q", cases[i][0], got, cases[i][1])
		}
	}
}
