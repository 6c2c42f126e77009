package assign

import (
	"reflect"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/server/servertest"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/number"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

const clean = "range,net-name,descr\n10.1.0.0/24,CAFÉ,\"two\nlines; one cell\"\n10.1.1.0-10.1.1.9,,plain\n"

func TestFileAsPeopleSaveItReadsTheSame(t *testing.T) {
	want := must(Parse([]byte(clean)))
	if want[0].Fields["net-name"] != "CAFÉ" || want[0].Fields["descr"] != "two\nlines; one cell" || want[1].Line != 4 {
		t.Fatalf("read %+v", want)
	}
	for name, file := range map[string]string{
		"BOM and CRLF": "\ufeff" + strings.ReplaceAll(clean, "\n", "\r\n"),
		"UTF-16 tabs":  must(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(strings.ReplaceAll(clean, ",", "\t"))),
		"semicolons":   strings.ReplaceAll(clean, ",", ";"),
		"blanks":       strings.ReplaceAll(clean, ",", " , ") + "\n,,\n  \n",
		"headings":     strings.Replace(clean, "range,net-name,descr", "Range,Net Name,DESCR,,", 1),
	} {
		if got, err := Parse([]byte(file)); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%s: got %+v, %v", name, got, err)
		}
	}
}

func TestExcelsSeparatorLineIsSkipped(t *testing.T) {
	for _, separator := range []string{",", ";", "\t"} {
		rows, err := Parse([]byte(strings.ReplaceAll("sep=,\r\nrange,a\r\nAS1,x\r\n", ",", separator)))
		if err != nil || len(rows) != 1 || rows[0].Fields["a"] != "x" || rows[0].Line != 3 {
			t.Errorf("with %q: got %+v, %v", separator, rows, err)
		}
	}
}

func TestDittoMarksSwallowNoRow(t *testing.T) {
	for _, file := range []string{
		"range,netname,descr\nAS1,A,text\nAS2,B,\"\nAS3,C,\"\n",
		"descr,range\ntext,AS1\n\",AS2\n\",AS3\n",
	} {
		if rows, err := Parse([]byte(file)); err == nil || !strings.Contains(err.Error(), "the row of") {
			t.Errorf("%q: got %+v, %v", file, rows, err)
		}
	}
}

func TestDoubtfulFileIsRefusedWithItsLine(t *testing.T) {
	for file, want := range map[string]string{
		"":                                            "first row",
		"Assignments\nrange,a\n":                      `it is "Assignments"`,
		"range,a,A\n":                                 "two columns",
		"range,a?\n":                                  "column 2",
		"range,a\nAS1\n":                              `line 2: it ends before column "a"`,
		"range,a\nAS1,x,y\n":                          "line 2: cell 3",
		"range,a\nAS1,caf\xe9\n":                      "line 2: column \"a\" is not UTF-8",
		"\ufeffrange,a\nAS1,caf\xe9\n":                "line 2: column \"a\" is not UTF-8",
		"range,a\n10.1.0.1/24,x\n":                    "line 2",
		"range,a\nAS1,x\n\nas1,y\n":                   "line 4: AS1 is also on line 2",
		"range,a\nAS1,\"never closed\n":               "line 2",
		"range,a\nAS1,\"open\nAS2,x\nAS3,19\"\n":      "the row of AS2",
		"a,range\n\"open,AS1\n19\",AS2\n":             "the row of AS1",
		"range,a\nAS1,19\" rack\n":                    "double those inside",
		"range,a\nAS1,\x1b[2Jvanished\n":              "control character",
		"range,mask\n10.1.0.0,26\n":                   `line 2: its range is the one number 10.1.0.0, and column "mask"`,
		"range;Netzmaske\n10.1.0.0;255.255.255.192\n": "may be its mask",
		"range,a\n2001:db8::,/48\n":                   "may be its mask",
		"end,range\n2001:db8::ff,2001:db8::\n":        "or 2001:db8::-2001:db8:: if one number is meant",
		"range,assignment-size\n10.1.0.0,26\n":        "may be its mask",
		"range,to\nAS1,AS9\n":                         "may be its mask",
	} {
		if _, err := Parse([]byte(file)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %q", file, err, want)
		}
	}
}

func TestSyncSendsOnlyTheDifference(t *testing.T) {
	r := servertest.New(t)
	alice := r.Member("ALICE", "10.1.0.0/16")
	c := must(client.New(r.Trust, client.Options{Dir: t.TempDir(), Replicas: []string{r.URL()}}))
	defer c.Close()
	plan := func(file string, prune bool) (*Plan, error) {
		return Compare(t.Context(), c, "alice", must(Parse([]byte(file))), Options{Prune: prune, EmptyCells: RemoveFields, Publish: []string{"a", "b"}})
	}
	sync := func(file string, prune bool, want ...string) {
		t.Helper()
		p := must(plan(file, prune))
		var got []string
		for i, result := range p.Apply(t.Context(), c, trusttest.Key("ALICE")) {
			if got = append(got, strings.Replace(p.Steps[i].Op.String(), " for "+alice.Short(), "", 1)); result.Err != nil {
				t.Errorf("%s: %v", got[i], result.Err)
			}
		}
		if !slices.Equal(got, want) {
			t.Errorf("sent %q, want %q", got, want)
		}
		if again := must(plan(file, prune)); len(again.Steps) > 0 {
			t.Errorf("a second run would send %s", again.Steps[0].Op)
		}
	}
	const keeps = " (keeps any other field, from rules version 5 on)"
	sync("range,a,b\n10.1.0.0/16,whole,\n10.1.0.0/24,1,2\n10.1.1.0/24,3,4\n", false,
		`create assignment 10.1.0.0/16: a="whole", b=""`+keeps, `create assignment 10.1.0.0/24: a="1", b="2"`+keeps, `create assignment 10.1.1.0/24: a="3", b="4"`+keeps)
	sync("range,a\n10.1.0.0/24,\n10.1.1.0/24,3\n", false, `edit assignment 10.1.0.0/24: a=""`)

	for file, want := range map[string]string{
		"range\n10.2.0.0/24\n":                               "line 2: the holder does not hold",
		"range\n10.1.0.128-10.1.1.3\n":                       "partly overlaps 10.1.0.0/24 (in the registry)",
		"range\n10.1.5.0-10.1.5.9\n10.1.5.5-10.1.5.20\n":     "(line 3) partly overlaps",
		"range\n10.1.255.0-10.2.0.5\nAS1\n2001:db8::/32\n\n": "line 4",
	} {
		if _, err := plan(file, false); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v", file, err)
		}
	}
	if _, err := plan("range,a\n10.1.1.0,x\n", true); err == nil || !strings.Contains(err.Error(), "pruning would delete 10.1.1.0/24") {
		t.Errorf("with the lengths left out: got %v", err)
	}
	must(plan("range,a,descr\n10.1.1.0/32,26,x\n10.1.0.0-10.1.0.0,26,x\n10.1.7.7,x,26\n", true))
	if _, err := plan("range,PhoneNumber\n10.1.1.0/24,+1 555 0100\n", false); err == nil || !strings.Contains(err.Error(), "--omit phonenumber") {
		t.Errorf("with a column that is not known to be public: got %v", err)
	}
	if _, err := plan("range,a\n", true); err == nil {
		t.Error("an empty export would delete everything")
	}
	sync("range,b\n10.1.0.0/16,\n10.1.0.0/23,5\n", true, "delete assignment 10.1.0.0/24", "delete assignment 10.1.1.0/24", `create assignment 10.1.0.0/23: b="5"`+keeps)

	// A colleague's edit between the plan and its application is not overwritten.
	p := must(plan("range,b\n10.1.0.0/16,mine\n", false))
	r.Do(&entry.AddContact{Holder: alice, Contact: entry.Contact{Key: trusttest.Key("colleague").Public(), Roles: entry.RoleEdit}}, "ALICE")
	theirs := *p.Steps[0].Op
	theirs.Fields = entry.Fields{}.With("b", "theirs")
	r.Do(&theirs, "colleague")
	if err := p.Apply(t.Context(), c, trusttest.Key("ALICE"))[0].Err; err == nil {
		t.Error("the colleague's edit was lost")
	}
}

func TestALongSyncGivesEachStepItsOwnReceipt(t *testing.T) {
	testenv.Slow(t)
	r := servertest.New(t)
	r.Member("ALICE", "10.1.0.0/16")
	c := must(client.New(r.Trust, client.Options{Dir: t.TempDir(), Replicas: []string{r.URL()}}))
	defer c.Close()
	const count = api.MaxBulkChanges + 100
	for _, offset := range []uint64{0, 2} { // each of the second rows replaces one of the first
		var rows []Row
		for i := range uint64(count) {
			first := 10<<24 + 1<<16 + 4*(count-i) + offset
			rows = append(rows, Row{Line: int(i) + 2, Range: number.Range{Family: number.IPv4, First: number.From64(first), Last: number.From64(first + 3 - offset)}})
		}
		p := must(NewPlan(t.Context(), c, "alice", rows, true))
		for i, result := range p.Apply(t.Context(), c, trusttest.Key("ALICE")) {
			if result.Err != nil || must(entry.ParseChange(result.Receipt.Entry)).Op.String() != p.Steps[i].Op.String() {
				t.Fatalf("%s failed, or got another's receipt: %v", p.Steps[i].Op, result.Err)
			}
		}
		if again := must(NewPlan(t.Context(), c, "alice", rows, true)); len(again.Steps) > 0 || again.Unchanged != count {
			t.Errorf("%d rows match, and a second run would send %d changes", again.Unchanged, len(again.Steps))
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(clean))
	f.Fuzz(func(t *testing.T, file []byte) {
		rows, _ := Parse(file)
		for _, row := range rows {
			if err := entry.NewFields(row.Fields).Check(); err != nil || !row.Range.Valid() {
				t.Errorf("accepted %+v: %v", row, err)
			}
		}
	})
}
