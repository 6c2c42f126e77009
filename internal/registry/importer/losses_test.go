package importer

import (
	"slices"
	"strings"
	"testing"
)

const route = "\nroute: 10.0.0.0/16\norigin: AS1\n"

func TestNothingIsLostUnlessThatLossIsNamed(t *testing.T) {
	rows, objects := registry(20)
	manyRows, many := registry(shortDump + 1)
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
		LossUnmarkedEnd:       {manyRows, strings.Join(many, "")},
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
	for _, files := range [][]string{{rows, strings.Join(objects, "")}, {manyRows, strings.Join(many, "") + otherEndMark + "\n"}} {
		if result, err := loadWith(t, Options{}, files...); err != nil || len(result.Report.Lost) > 0 {
			t.Errorf("a whole dump: %v", err)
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
