package importer

import (
	"fmt"
	"strings"
	"testing"
)

const alpha = "inetnum: 10.0.0.0/16\norg: ALPHA\n"

// registry returns a delegated file of n rows, and an object for each.
func registry(n int) (rows string, objects []string) {
	rows = fmt.Sprintf("2|example|1|%d|20100101|20260101|+0000\n", n)
	for i := range n {
		rows += fmt.Sprintf("example|KE|ipv4|10.%d.0.0|256|20200101|allocated|H%d\n", i, i)
		objects = append(objects, fmt.Sprintf("inetnum: 10.%d.0.0/24\nsource: EXAMPLE\n\n", i))
	}
	return rows, objects
}

func TestPersonalDataNeedsADecision(t *testing.T) {
	// The phone number is in an object that ends up inside another's duplicate-objects.
	const dump = alpha + "e-mail: jo@example.net\n\ninetnum: 10.0.1.0/24\nphone: +1 555 0100\n\ninetnum: 10.0.1.0/24\nnetname: SHOP\n"
	for want, o := range map[string]Options{
		"--omit e-mail or --publish e-mail": {},
		"--omit phone or --publish phone":   {Publish: []string{"e-mail"}},
		`no file has a field "adress"`:      {Omit: []string{"e-mail", "phone", "adress"}},
		"cannot be left out":                {Omit: []string{"org"}},
		"choose one":                        {Omit: []string{"phone"}, Publish: []string{"phone"}},
		"is not one of":                     {AcceptLoss: []string{"all"}},
	} {
		if _, err := loadWith(t, o, dump); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%+v: got %v, want an error with %q", o, err, want)
		}
	}
	items, report := contentsWith(t, Options{Publish: []string{"e-mail"}, Omit: []string{"phone"}}, dump)
	if all := fmt.Sprint(items); strings.Contains(all, "555") || !strings.Contains(all, "jo@example.net") {
		t.Errorf("got %s", all)
	}
	if want := "Public for good: e-mail (1, 1 personal), handle (1), netname (1), org (1)\n"; !strings.Contains(report.String(), want) {
		t.Errorf("got\n%swant %s", report, want)
	}
}

func TestCommentEndsWithItsLine(t *testing.T) {
	items, _ := contents(t, "inetnum: 10.1.0.0 # first address\n  - 10.1.0.255 # last\norg: # see below\n+ BETA\nstatus: ASSIGNED # old\n PI\ndescr: Rua Um #12\n Centro\n")
	expect(t, items, map[string]string{
		"10.1.0.0/24":         "BETA",
		"holding 10.1.0.0/24": `descr="Rua Um #12 Centro", org="BETA # see below", status="ASSIGNED PI # old"`,
	})
}

func TestFileNamesDoNotChooseTheHoldingsOwnRecord(t *testing.T) {
	rows, _ := registry(1)
	const block, customer = "inetnum: 10.0.0.0/24\nnetname: Z\nstatus: ALLOCATED PA\n", "inetnum: 10.0.0.0/24\nnetname: A\nstatus: ASSIGNED PA\n"
	const other = "inetnum: 10.0.0.0/24\nnetname: B\nstatus: ASSIGNED PA\n"
	items, one := contents(t, rows, block, customer, other)
	_, another := contents(t, other, customer, block, rows)
	if one.Manifest != another.Manifest || !strings.Contains(items["holding 10.0.0.0/24"], `netname="Z"`) {
		t.Errorf("got manifests %s and %s, and %v", one.Manifest, another.Manifest, items)
	}
}

func TestARareAddressIsPublishedOnlyIfItsFieldIsNamed(t *testing.T) {
	var dump strings.Builder
	// The first of these two objects ends up inside the other's duplicate-objects.
	dump.WriteString(alpha + "\ninetnum: 10.0.0.0/17\ndescr: jo@example.net\n\ninetnum: 10.0.0.0/17\ndescr: Bakery\ndescr: Jo Doe, jo@example.net\n")
	for i := range 2 * strayShare {
		fmt.Fprintf(&dump, "\ninetnum: 10.0.%d.%d/32\ndescr: Customer\n", i/256, i%256)
	}
	dump.WriteString(otherEndMark + "\n")
	if _, err := loadWith(t, Options{}, dump.String()); err == nil || !strings.Contains(err.Error(), "--accept-loss personal-lines") {
		t.Errorf("with no flag: got %v", err)
	}
	for want, o := range map[int]Options{0: {AcceptLoss: []string{LossPersonalLines}}, 2: {Publish: []string{"descr"}}} {
		items, _ := contentsWith(t, o, dump.String())
		if got := items["assignment 10.0.0.0/17"]; strings.Count(got, "jo@") != want || !strings.Contains(got, "Bakery") {
			t.Errorf("with --publish %q: got %s", o.Publish, got)
		}
	}
}
