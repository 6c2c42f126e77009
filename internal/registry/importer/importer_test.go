package importer

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"meridian.example/cadastre/entry"
)

func fixture(t testing.TB, name string) string {
	b, err := os.ReadFile(filepath.Join("testdata", name))
	if err != nil {
		t.Fatal(err)
	}
	return string(b)
}

// load writes the texts to files named a, b and so on, and loads them.
func load(t *testing.T, texts ...string) (*Result, error) {
	return loadWith(t, sampleLosses, texts...)
}

// sampleLosses accepts the orphan, the maintainer and the address in testdata/dump.db.
var sampleLosses = Options{AcceptLoss: []string{LossOrphans, "mntner"}, Publish: []string{"address"}}

// loadWith gives each plain dump that ends with a whole line its end mark.
func loadWith(t *testing.T, o Options, texts ...string) (*Result, error) {
	texts = slices.Clone(texts)
	for i, text := range texts {
		if strings.HasSuffix(text, "\n") && strings.Contains(text, ": ") && !strings.Contains(text, "|example|") && !strings.Contains(text, "|ipv4|") {
			texts[i] += otherEndMark + "\n"
		}
	}
	return loadAsGiven(t, o, texts...)
}

func loadAsGiven(t *testing.T, o Options, texts ...string) (*Result, error) {
	t.Chdir(t.TempDir())
	var paths []string
	for i, text := range texts {
		paths = append(paths, string(rune('a'+i)))
		if err := os.WriteFile(paths[i], []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return o.Load(paths...)
}

// contents describes each item of an import, by what it is.
func contents(t *testing.T, texts ...string) (map[string]string, *Report) {
	t.Helper()
	return contentsWith(t, sampleLosses, texts...)
}

func contentsWith(t *testing.T, o Options, texts ...string) (map[string]string, *Report) {
	t.Helper()
	result, err := loadWith(t, o, texts...)
	if err != nil {
		t.Fatal(err)
	}
	items, handles := map[string]string{}, map[entry.HolderID]string{entry.Pool: "pool"}
	for chunk := range result.Chunks {
		_, list, _ := entry.ParseImport(chunk)
		for _, item := range list {
			switch item.What {
			case entry.ImportHolder:
				handles[item.Holder] = item.Fields.Map()["handle"]
				items["holder "+handles[item.Holder]] = item.Fields.String()
			case entry.ImportHolding:
				items[item.Name.Range.String()] = handles[item.Holder]
			case entry.ImportRecord:
				items[item.Name.String()] = item.Fields.String()
			case entry.ImportSet: // shown as the value of its field under older rules
				items[item.Name.String()] += fmt.Sprintf(", %q", item.Set.Name+"\n"+item.Set.Text)
			}
		}
	}
	return items, result.Report
}

func expect(t *testing.T, got, want map[string]string) {
	t.Helper()
	for key, value := range want {
		if got[key] != value {
			t.Errorf("%s:\n got %s\nwant %s", key, got[key], value)
		}
	}
}

func zipped(text string) string {
	var b bytes.Buffer
	w := gzip.NewWriter(&b)
	_, _ = w.Write([]byte(text))
	_ = w.Close()
	return b.String()
}

func TestEveryObjectIsLoadedOrAccountedFor(t *testing.T) {
	items, report := contents(t, fixture(t, "delegated"), fixture(t, "dump.db"))
	expect(t, items, map[string]string{
		"holder 310248":       `address="Rua Um #12\nSão Paulo", handle="310248", org-name="Açaí Redes", organisation="ORG-AC1-EX", source="EXAMPLE"`,
		"10.0.0.0/16":         "310248",
		"10.1.0.0-10.1.2.255": "F36B9F4B",
		"AS64497-AS64501":     "pool",
		"holding 10.0.0.0/16": `city="São Paulo", delegated-country="BR", delegated-date="20010203", delegated-registry="example", ` +
			`delegated-status="allocated", org="ORG-AC1-EX", source="EXAMPLE", status="allocated"`,
		"assignment 10.0.1.0-10.0.1.99": `city="Ia&#351;i", descr="one line that goes on", remarks="first\n\nthird", source="EXAMPLE"`,
		"assignment 10.0.2.0/24":        `duplicate-objects="source: EXAMPLE\nstatus: reallocated", source="EXAMPLE", status="reassigned"`,
		"assignment 10.2.0.0/25":        `source="EXAMPLE"`,
		"assignment 198.51.100.0/24":    "",
	})
	if want := (Objects{Read: 10, Holdings: 2, Assignments: 4, Organisations: 1, Duplicates: 1, LeftOut: 1, OtherClasses: 1}); report.Objects != want {
		t.Errorf("got %+v, want %+v", report.Objects, want)
	}
	if report.NotImported["mntner"] != 1 {
		t.Errorf("not imported: %v", report.NotImported)
	}
	var found []string
	for _, f := range report.Findings {
		found = append(found, f.Place.String()+" "+f.Kind)
	}
	if want := []string{"b:41 orphan", "b:44 orphan", "b:33 duplicate", "a:9 note"}; !reflect.DeepEqual(found, want) {
		t.Errorf("got findings %q, want %q", found, want)
	}
}

func TestHowAFileWasSavedChangesNothing(t *testing.T) {
	rows, dump := fixture(t, "delegated"), fixture(t, "dump.db")
	want, _ := contents(t, rows, dump)
	for name, save := range map[string]func(string) string{
		"gzip":            zipped,
		"CRLF":            func(s string) string { return strings.ReplaceAll(s, "\n", "\r\n") },
		"trailing blanks": func(s string) string { return strings.ReplaceAll(s, "\n", " \t\n") + "\n\n" },
		"no last newline": func(s string) string { return strings.TrimSuffix(s, "\n") },
		"BOM":             func(s string) string { return "\ufeff" + s },
		"UTF-16": func(s string) string {
			s, _ = unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(s)
			return s
		},
	} {
		if got, _ := contents(t, save(dump), save(rows)); !reflect.DeepEqual(got, want) {
			t.Errorf("%s: got %v", name, got)
		}
	}
}

func TestSummaryLineMayEndWithASeparator(t *testing.T) {
	rows := fixture(t, "delegated")
	want, _ := contents(t, rows)
	if got, _ := contents(t, strings.ReplaceAll(rows, "summary", "summary|")); !reflect.DeepEqual(got, want) {
		t.Errorf("got %v", got)
	}
}

func TestBadFilesAreRefusedWithTheCause(t *testing.T) {
	rows := fixture(t, "delegated")
	edit := func(old, with string) string { return strings.Replace(rows, old, with, 1) }
	const held = "inetnum: 10.0.0.0/16\norg: ORG-A\nstatus: ALLOCATED PA\n\n"
	for _, c := range []struct{ text, want string }{
		{edit("192.0.2.0", "10.0.9.0"), "a:11: 10.0.9.0/24 has two holders: F36B9F4B (allocated) here, and 310248 (allocated) at a:8"},
		{edit("|64497|", "|64496|"), "AS64496 has two holders: 310248 (allocated) here, and the pool (available)"},
		{edit("|20010203|allocated|310248", "|20010203|allocated"), "delegated-extended"},
		{edit("|20010203|", "|2001-02-03|"), "a:8: the date"},
		{edit("|65536|", "|4294967296|"), "a:8: \"4294967296\" is not a possible count"},
		{edit("|65536|", "|0|"), "not a possible count"},
		{edit("2001:db8::|33", "2001:db8::|16"), "host bits"},
		{edit("|assigned|", "|lent|"), "the status \"lent\""},
		{edit("example|PE|ipv4|192", "other|PE|ipv4|192"), "ids mean nothing between registries"},
		{rows[strings.Index(rows, "example|BR"):], "lost its header"},
		{zipped(rows)[:100], "truncated"},
		{"inetnum: 10.0.0.0/8\n", "delegated-extended file together"},
		{held + "inetnum: 10.0.1.0/24\norg: ORG-B\nstatus: ALLOCATED PA\n", "a:5: 10.0.1.0/24 has two holders"},
		{held + "inetnum: 10.0.255.0 - 10.1.0.9\norg: ORG-B\n", "10.0.255.0/24 has two holders"},
		{"aut-num: AS1\norg: A\n\naut-num: AS1\norg: B\n", "AS1 has two holders"},
		{held + "inetnum: 10.0.1.0/24\ninetnum: 10.0.2.0/24\n", "empty line missing"},
		{held + "inetnum: 2001:db8::/32\n", "not the key of an inetnum"},
		{held + "country: BR\n", "a:5: \"country\" is not a class"},
		{strings.ReplaceAll(rows, "\n", "\r"), "CR alone"},
		{edit("|20010203|", "|31012020|"), "a:8: the date"},
		{edit("|BR|ipv4", "|Brazil|ipv4"), "a:8: the country"},
		{edit("example|BR|ipv4", `"example|BR|ipv4`), "a:8: the registry"},
		{edit("|20010203|allocated|310248", "|20010203|allocated|310248,,"), "a:8: the id"},
		{edit("|20010203|allocated|310248", "|20010203|allocated|Pool"), "free pool"},
		{edit("|20010203|allocated|310248", "|20010203|allocated"), "end each allocated and assigned row with |ID"},
		{held + "route: 10.0.0.0/16\ninetnum: 10.2.0.0/24\norg: ORG-B\n", "a:5: the route object has a second key"},
		{held + "inetnum: 10.0.1.0/24\nsource: X\nrole: Helpdesk\nsource: X\n\n", "a:5: the inetnum object has a second key"},
		{held + "%ERROR:201: query limit reached\n", "a:5: the program that wrote this file reported"},
		{"inetnum: 10.0.0.0/16\norg: A\nremarks: one\n  \n  two\n", "a:5: this line continues a value, but the line before has only blanks"},
		{"<html>404</html>", "neither"},
		{"name: a YAML file\n", "no inetnum"},
		{strings.Repeat("x", 2*maxLine), "longer than"},
		{"", "no data"},
	} {
		if result, err := load(t, c.text); result != nil || err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("got %v, want an error with %q", err, c.want)
		}
	}
}

func TestTruncatedDownloadIsRefused(t *testing.T) {
	rows, dump := fixture(t, "delegated"), fixture(t, "dump.db")
	parse := func(texts ...string) error {
		options := sampleLosses
		options.AcceptLoss = append([]string{LossUnmarkedEnd}, options.AcceptLoss...) // so that the other signs must show a cut
		l := newLoader(options)
		for _, text := range texts {
			if err := l.read(newLines("a", strings.NewReader(text))); err != nil {
				return err
			}
		}
		_, err := l.finish()
		return err
	}
	for end := range len(rows) - 1 {
		if parse(rows[:end]) == nil {
			t.Errorf("accepted a delegated file that ends %q", rows[max(0, end-30):end])
		}
	}
	const unended = "2|example|1|3|||+0000\nexample|KE|asn|1|1||allocated|29\nexample|KE|asn|2|1||allocated|299\nexample|KE|asn|3|1||allocated|29"
	if cut, whole := parse(unended), parse(unended+"9"); cut == nil || whole != nil {
		t.Errorf("an id that is cut to another holder's gives %v, and the whole one %v", cut, whole)
	}
	// Only its end mark shows a cut between two objects of a plain dump.
	dump = strings.TrimSuffix(dump, "\n"+otherEndMark+"\n")
	for end := strings.Index(dump, "mntner"); end < len(dump); end++ {
		if text := dump[:end]; !strings.HasSuffix(strings.TrimSpace(text), "source: EXAMPLE") && parse(rows, text) == nil {
			t.Errorf("accepted a dump that ends %q", text[end-30:])
		}
	}
}

func TestDumpAloneGivesNumbersToTheRightOrganisation(t *testing.T) {
	var dump string
	for _, o := range [][3]string{
		{"0.0.0.0 - 255.255.255.255", "ORG-IANA", "ALLOCATED UNSPECIFIED"},
		{"10.0.0.0/8", "ORG-RIR", "ALLOCATED UNSPECIFIED"},
		{"10.1.0.0/16", "ORG-A", "ALLOCATED PA"},
		{"10.1.1.0/24", "ORG-CUSTOMER", "ASSIGNED PA"},
		{"10.2.0.0/16", "org-a # again", "ALLOCATED PA"},
		{"11.0.0.0/8", "ORG-B", "LEGACY"},
	} {
		dump += fmt.Sprintf("inetnum: %s\norg: %s\nstatus: %s\n\n", o[0], o[1], o[2])
	}
	items, report := contents(t, dump)
	expect(t, items, map[string]string{"10.0.0.0/8": "", "10.1.0.0/16": "ORG-A", "10.1.1.0/24": "", "10.2.0.0/16": "ORG-A", "11.0.0.0/8": "ORG-B"})
	if report.Holders != 2 || report.Objects.LeftOut != 2 || report.Objects.Assignments != 1 {
		t.Errorf("got %+v", report)
	}
}

func TestHugeRoutingPolicyIsCutAndReported(t *testing.T) {
	items, report := contentsWith(t, Options{AcceptLoss: []string{LossLongFields}}, "aut-num: AS1\norg: A\n"+strings.Repeat("import: from AS2 accept ANY\n", 10000))
	if got := items["holding AS1"]; !strings.HasSuffix(got, `ANY", org="A"`) || report.Count(Note) != 1 {
		t.Errorf("got %.80s... and %v", got, report.Findings)
	}
}

func TestSavedManifestIsTheSameImportOrIsRefused(t *testing.T) {
	result, err := load(t, fixture(t, "delegated"))
	if err := errors.Join(err, result.Save("m"), result.Save("m")); err != nil {
		t.Fatal(err)
	}
	if result.Save("a") == nil {
		t.Error("the manifest replaced its own source")
	}
	saved, _ := os.ReadFile("m")
	if again, err := (Options{}).Load("m"); err != nil || !reflect.DeepEqual(slices.Collect(again.Chunks), slices.Collect(result.Chunks)) || again.Report.Holdings != 8 {
		t.Fatalf("got %v", err)
	}
	good := string(saved)
	for _, bad := range []string{good[:len(good)-1], good + "x", strings.Replace(good, "310248", "310249", 1), strings.Replace(good, "v1", "v2", 1)} {
		if _, err := load(t, bad); err == nil {
			t.Error("a damaged manifest was accepted")
		}
	}
}

func FuzzRead(f *testing.F) {
	f.Add(fixture(f, "delegated"), fixture(f, "dump.db"), "")
	f.Add(routed+"\n% as-providers of AS1: AS2 AS3\n", "*xxte: 10.0.0.0/24\ndescr: \xe3\x1b\n\nroute: 10.0.0.0/24\norigin: AS1\nsource: X\n", "utf-8,gbk")
	f.Fuzz(func(t *testing.T, a, b, charset string) {
		l := newLoader(Options{AcceptLoss: slices.Collect(maps.Keys(losses)), Publish: []string{"address"}})
		l.charset, _ = parseCharset(charset)
		if l.read(newLines("a", strings.NewReader(a))) != nil || l.read(newLines("b", strings.NewReader(b))) != nil {
			return
		}
		if result, err := l.finish(); err == nil {
			if o := result.Report.Objects; o.Read != o.Holdings+o.Assignments+o.Organisations+o.Routing+o.Duplicates+o.LeftOut+o.OtherClasses {
				t.Fatalf("objects went missing: %+v", o)
			}
		}
	})
}
