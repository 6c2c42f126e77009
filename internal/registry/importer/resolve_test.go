package importer

import (
	"strings"
	"testing"
)

func TestAClassIsDroppedOnlyIfItIsNamed(t *testing.T) {
	const dump = alpha + "\nroute-set: RS-A\nmembers: AS1\n\nmntner: A-MNT\n"
	for accepted, want := range map[string]string{
		"orphans": "a:7: the registry does not keep some classes, so 1 mntner, 1 route-set object(s) would be lost", "route-set": "--accept-loss mntner",
		"route-set,mntner": "", "other-classes": "",
	} {
		_, err := loadWith(t, Options{AcceptLoss: strings.Split(accepted, ",")}, dump)
		if (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("with %s accepted: got %v, want %q", accepted, err, want)
		}
	}
}

func TestAbuseMailboxesReachTheObjectsThatNameThem(t *testing.T) {
	const contacts = "role: Desk\nnic-hdl: DESK1\nabuse-mailbox: abuse@alpha.example\nphone: +1 555 0100\n\n" +
		"person: Jo\nnic-hdl: JO1\nabuse-mailbox: abuse@shop.example\n\nirt: IRT-A\nabuse-mailbox: irt@alpha.example\n"
	const dump = "organisation: ALPHA\nabuse-c: desk1 # ours\n\norganisation: SHOP\nabuse-c: JO1\n\n" + alpha +
		"\ninetnum: 10.0.1.0/24\norg: SHOP\n\ninetnum: 10.0.2.0/24\nmnt-irt: IRT-A\n\ninetnum: 10.0.3.0/24\nabuse-c: JO1\nabuse-mailbox: own@alpha.example\n"
	items, _ := contentsWith(t, Options{AcceptLoss: []string{LossOtherClasses}}, dump, contacts)
	expect(t, items, map[string]string{
		"holder ALPHA":           `abuse-c="desk1 # ours", abuse-mailbox="abuse@alpha.example", handle="ALPHA", organisation="ALPHA"`,
		"holding 10.0.0.0/16":    `org="ALPHA"`,
		"assignment 10.0.1.0/24": `abuse-mailbox="abuse@shop.example", org="SHOP"`,
		"assignment 10.0.2.0/24": `abuse-mailbox="irt@alpha.example", mnt-irt="IRT-A"`,
		"assignment 10.0.3.0/24": `abuse-c="JO1", abuse-mailbox="own@alpha.example"`,
	})
	if _, err := loadWith(t, Options{}, dump); err == nil || !strings.Contains(err.Error(), "--accept-loss abuse-contacts (findings of this kind: 3)") {
		t.Errorf("without the contacts: got %v", err)
	}
}

func TestOmittingTheLinkToAnAbuseContactLosesNoMailbox(t *testing.T) {
	const contacts = "role: Desk\nnic-hdl: DESK1\nabuse-mailbox: abuse@alpha.example\n\nirt: IRT-A\nabuse-mailbox: irt@alpha.example\n"
	const dump = "organisation: ALPHA\nabuse-c: DESK1\n\n" + alpha + "mnt-irt: IRT-A\n\ninetnum: 10.0.3.0/24\nabuse-c: DESK1\nabuse-mailbox: own@alpha.example\n"
	options := Options{AcceptLoss: []string{LossOtherClasses}, Omit: contactLinks}
	items, _ := contentsWith(t, options, dump, contacts)
	expect(t, items, map[string]string{
		"holder ALPHA":           `abuse-mailbox="abuse@alpha.example", handle="ALPHA", organisation="ALPHA"`,
		"holding 10.0.0.0/16":    `abuse-mailbox="irt@alpha.example", org="ALPHA"`,
		"assignment 10.0.3.0/24": `abuse-mailbox="own@alpha.example"`,
	})
	if _, err := loadWith(t, options, dump); err == nil || !strings.Contains(err.Error(), "--accept-loss abuse-contacts") {
		t.Errorf("without the contacts: got %v", err)
	}
}

func TestAFieldThatIsNotKnownToBePublicNeedsADecision(t *testing.T) {
	for _, line := range []string{"OrgTechPhone: +1 555 0100", "owner: Jo Bloggs", "address: 1 High St", "name: Jo Bloggs", "admin-c: Jo Bloggs"} {
		name, _, _ := strings.Cut(strings.ToLower(line), ":")
		if _, err := loadWith(t, Options{}, alpha+line+"\n"); err == nil || !strings.Contains(err.Error(), "--omit "+name) {
			t.Errorf("%s: got %v", line, err)
		}
	}
}

func TestAnObjectOverSeveralRowsIsNotHiddenByThem(t *testing.T) {
	const rows = "2|example|1|2|20100101|20260101|+0000\nexample|KE|ipv4|10.0.0.0|128|20200101|allocated|H1\nexample|KE|ipv4|10.0.0.128|64|20200101|allocated|H1\n"
	const dump, row = "inetnum: 10.0.0.0 - 10.0.0.191\nnetname: WHOLE\norg: ORG-A\n\norganisation: ORG-A\n",
		`delegated-country="KE", delegated-date="20200101", delegated-registry="example", delegated-status="allocated", `
	items, _ := contents(t, rows, dump)
	expect(t, items, map[string]string{
		"holding 10.0.0.0-10.0.0.191": row + `netname="WHOLE", org="ORG-A"`,
		"holder H1":                   `handle="H1", organisation="ORG-A"`,
		"10.0.0.128/26":               "H1", "holding 10.0.0.0/25": "", "assignment 10.0.0.0-10.0.0.191": "",
	})
	// Rows that differ keep their own records.
	items, _ = contents(t, strings.Replace(rows, "64|20200101", "64|20210101", 1), dump)
	expect(t, items, map[string]string{
		"holding 10.0.0.0/25":            `country="KE", ` + row + `netname="WHOLE", org="ORG-A", status="allocated"`,
		"assignment 10.0.0.0-10.0.0.191": `netname="WHOLE", org="ORG-A"`,
	})
}
