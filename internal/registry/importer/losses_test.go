package importer

import (
	"slices"
	"strings"
	"testing"

	"meridian.example/cadastre/internal/registry/rpsl"
)

const route = "\nroute: 10.0.0.0/16\norigin: AS1\n"

func TestNothingIsLostUnlessThatLossIsNamed(t *testing.T) {
	rows, objects := registry(20)
	for loss, files := range map[string][]string{
		LossLongFields:        {alpha + strings.Repeat("remarks: a long story\n", 1000)},
		LossOrphans:           {alpha + "\ninetnum: 192.0.2.0/24\n"},
		LossIncomplete:        {rows, strings.Join(objects[:19], "")},
		LossAbuseContacts:     {alpha + "abuse-c: DESK1\n"},
		LossBadCharacters:     {alpha + "descr: \x1b$BF|K\\\x1b(B\n"},
		LossBadValues:         {alpha + "country: UK\n"},
		LossDeleted:           {"*xxte: 10.0.8.0/24\ndescr: ended long ago\norigin: AS2\n\n" + alpha},
		LossInvalidRoutes:     {alpha + route + "rpki-ov-state: invalid # says the ROA\n"},
		LossOtherSource:       {alpha + "source: EXAMPLE\n" + route + "source: EXAMPLE-NONAUTH\n"},
		LossRoutingAttributes: {alpha + route + "holes: 10.0.9.0/24\n"},
	} {
		for accepted := range losses {
			result, err := loadWith(t, Options{AcceptLoss: []string{accepted}}, files...)
			if refused := err != nil && strings.Contains(err.Error(), "--accept-loss "+loss); refused != (accepted != loss) || !refused && err != nil {
				t.Errorf("%s, with %s accepted: got %v", loss, accepted, err)
			}
			if err == nil && (len(result.Report.Lost) != 1 || result.Report.Lost[0].Count != 1 || !strings.Contains(result.Report.String(), "Loss "+loss+": ")) {
				t.Errorf("%s is counted as %+v", loss, result.Report.Lost)
			}
		}
	}
}

func TestADumpOfAnyLengthNeedsItsEndMark(t *testing.T) {
	for _, count := range []int{1, 50, 150} {
		rows, objects := registry(count)
		dump := strings.Join(objects, "")
		if _, err := loadAsGiven(t, Options{}, rows, dump); err == nil || !strings.Contains(err.Error(), "--accept-loss "+LossUnmarkedEnd) {
			t.Errorf("%d objects with no mark: got %v", count, err)
		}
		if result, err := loadAsGiven(t, Options{AcceptLoss: []string{LossUnmarkedEnd}}, rows, dump); err != nil || len(result.Report.Lost) != 1 {
			t.Errorf("%d objects, with consent: got %v", count, err)
		}
		if result, err := loadAsGiven(t, Options{}, rows, dump+otherEndMark+"\n"); err != nil || len(result.Report.Lost) > 0 {
			t.Errorf("%d objects and the mark: got %v", count, err)
		}
	}
}

func TestEachAttributeThatARoutingObjectLosesIsCounted(t *testing.T) {
	dump := routed + route + "notify: al@alpha.example\ndescr: one\ndescr: two\nremarks:\n"
	_, report := contentsWith(t, Options{AcceptLoss: []string{LossRoutingAttributes}, Omit: []string{"notify"}}, dump)
	const want = "Loss omitted: notify (2)\nLoss routing-attributes: as-set mbrs-by-ref (1), as-set mnt-by (1), domain glue address (1), route descr (2)\n"
	if !strings.Contains(report.String(), want) {
		t.Errorf("got\n%swant\n%s", report, want)
	}
}

func TestNoRouteCountsThatItsHolderMayNeverHaveSeen(t *testing.T) {
	rows, _ := registry(1)
	dump := "inetnum: 10.0.0.0/24\nsource: OWN\n\ninetnum: 192.0.2.0/24\nsource: OPEN\n"
	for origin, more := range map[string]string{"1": "source: own", "2": "source: EXAMPLE", "3": "source: OPEN", "4": "rpki-ov-state: invalid\nsource: OWN"} {
		dump += "\nroute: 10.0.0.0/24\norigin: AS" + origin + "\n" + more + "\n"
	}
	dump += "\n*xxte: 10.0.0.0/24\norigin: AS5\nsource: OWN\n"
	for want, own := range map[string][]string{"12": nil, "123": {"open"}} {
		result, report := contentsWith(t, Options{AcceptLoss: []string{LossOrphans, LossOtherSource, LossInvalidRoutes, LossDeleted}, OwnSources: own}, rows, dump)
		got := slices.DeleteFunc(strings.Split("12345", ""), func(origin string) bool { return !strings.Contains(result["holding 10.0.0.0/24"], "route-as"+origin) })
		if strings.Join(got, "") != want || report.Objects.Routing != len(want) || report.Objects.LeftOut != 6-len(want) {
			t.Errorf("with --own-source %q: got the origins %q, and %+v", own, got, report.Objects)
		}
	}
}

func TestAValueThatBreaksItsStandardIsKeptWithConsent(t *testing.T) {
	items, report := contentsWith(t, Options{AcceptLoss: []string{LossBadValues}}, alpha+"country: UK\n")
	if items["holding 10.0.0.0/16"] != `country="UK", org="ALPHA"` || report.Count(Note) != 1 {
		t.Errorf("got %v and %v", items, report.Findings)
	}
}

func TestASetOfAnotherSourceIsLeftOut(t *testing.T) {
	const dump = "aut-num: AS1\norg: ALPHA\nsource: OWN\n\nas-set: AS1:AS-ALL\nmembers: AS2\nsource: OPEN\n"
	for isKept, o := range map[bool]Options{false: {AcceptLoss: []string{LossOtherSource}}, true: {OwnSources: []string{"OPEN"}}} {
		if items, _ := contentsWith(t, o, dump); strings.Contains(items["holding AS1"], "AS1:AS-ALL") != isKept {
			t.Errorf("with %+v: got %v", o, items)
		}
	}
}

func TestADeletedObjectHidesNoLiveOneThatLacksItsEmptyLine(t *testing.T) {
	_, err := loadWith(t, Options{AcceptLoss: []string{LossDeleted}}, alpha+"\n*xxte: 10.0.8.0/24\norigin: AS2"+route)
	if err == nil || !strings.Contains(err.Error(), "second key") {
		t.Errorf("got %v", err)
	}
}

func TestOfTwoListsOfProvidersNeitherIsDroppedInSilence(t *testing.T) {
	const dump = "aut-num: AS1\norg: ALPHA\n\n" + rpsl.ProvidersOf + "AS1: AS2\n" + rpsl.ProvidersOf + "AS1: AS3\n"
	if _, err := loadWith(t, Options{}, dump); err == nil || !strings.Contains(err.Error(), "two lists of providers") {
		t.Errorf("got %v", err)
	}
}

func TestAWideFreeRowKeepsItsRecordIfAnExportCouldNotWriteItWithout(t *testing.T) {
	const header, wide, held = "2|example|1|2|||+0000\n", "example||ipv4|10.0.0.0|16777216||available|\n", "example|KE|asn|1|1||allocated|A\n"
	for name, c := range map[string]struct {
		files     []string
		hasRecord bool
	}{
		"plain":              {[]string{header + wide + held}, false},
		"two registries":     {[]string{header + wide + strings.Replace(held, "example", "other", 1)}, true},
		"no other record":    {[]string{header + wide + strings.Replace(wide, "10.", "11.", 1)}, true},
		"its range's object": {[]string{header + wide + held, "inetnum: 10.0.0.0/8\nnetname: STOCK\n"}, true},
	} {
		if items, _ := contentsWith(t, Options{}, c.files...); (items["holding 10.0.0.0/8"] != "") != c.hasRecord {
			t.Errorf("%s: got %v", name, items)
		}
	}
}

func TestOneNetworkOfAnotherSourceDoesNotMakeItsRoutesCount(t *testing.T) {
	rows, _ := registry(1)
	const dump = "inetnum: 10.0.0.0/24\nsource: OWN\n\ninetnum: 10.0.0.0/25\nsource: OPEN\n\n" +
		"route: 10.0.0.0/24\norigin: AS1\nsource: OWN\n\nroute: 10.0.0.0/24\norigin: AS2\nsource: OPEN\n"
	options := Options{AcceptLoss: []string{LossOtherSource}}
	// A name that is mistyped, or was given for a source with only routes, does not say whose the networks are.
	for _, options.OwnSources = range [][]string{nil, {"ONW"}} {
		if _, err := loadWith(t, options, rows, dump); err == nil || !strings.Contains(err.Error(), "--own-source") {
			t.Errorf("with networks of two sources, and the names %q: got %v", options.OwnSources, err)
		}
	}
	options.OwnSources = []string{"OWN"}
	result, _ := contentsWith(t, options, rows, dump)
	if record := result["holding 10.0.0.0/24"]; !strings.Contains(record, "route-as1") || strings.Contains(record, "route-as2") {
		t.Errorf("with one source named: got %s", record)
	}
}
