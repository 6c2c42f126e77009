package importer

import (
	"strings"
	"testing"

	"meridian.example/cadastre/internal/registry/routes"
)

const routed = alpha + `
aut-num: AS1
org: ALPHA
mnt-by: A-MNT
member-of: AS-A

route: 10.0.0.0/16
origin: as2 # second
notify: jo@alpha.example

route: 10.0.0.0/16
origin: AS1

route: 10.0.1.0/24
origin: AS1
max-length: 25

domain: 1.0.10.IN-ADDR.ARPA.
nserver: NS.Alpha.Example. 192.0.2.1

as-set: AS-A
members: AS3, # a customer
  AS1:AS-A
mbrs-by-ref: a-mnt
mnt-by: A-MNT

as-set: AS1:AS-A
members: AS4
`

func TestRoutesDomainsAndSetsJoinTheRecordsOfTheirNumbers(t *testing.T) {
	items, _ := contentsWith(t, Options{AcceptLoss: []string{LossRoutingAttributes}}, routed)
	expect(t, items, map[string]string{
		"holding 10.0.0.0/16": `org="ALPHA", route-as1="max-length 16", route-as2="max-length 16"`,
		"holding 10.0.1.0/24": `reverse-ns="ns.alpha.example", route-as1="max-length 25"`,
	})
	for _, want := range []string{routes.FieldAliases + `="AS1:AS1:AS-A"`, `"AS1:AS1:AS-A\nAS1 AS1:AS-A AS3"`, `"AS1:AS-A\nAS4"`} {
		if !strings.Contains(items["holding AS1"], want) {
			t.Errorf("want %s in %s", want, items["holding AS1"])
		}
	}
	items, _ = contentsWith(t, Options{AcceptLoss: []string{"route", LossRoutingAttributes}}, routed)
	expect(t, items, map[string]string{"holding 10.0.0.0/16": `org="ALPHA"`})
}

func TestARoutingObjectIsLostOnlyWithConsent(t *testing.T) {
	for object, why := range map[string]string{
		"route: 10.0.0.0/15\norigin: AS1": "reaches outside", "route: 10.0.0.0/16\norigin: banana": "not one AS number", "as-set: AS-STRAY": "owner-as",
		"domain: 0-9.0.0.10.in-addr.arpa\nnserver: ns.example.net": "not a reverse zone", "domain: 0.10.in-addr.arpa\nnserver: ns.example.net\nds-rdata: 1 8 2 AB": "not a DS record",
	} {
		dump := alpha + "\n" + object + "\n"
		if _, err := loadWith(t, Options{}, dump); err == nil || !strings.Contains(err.Error(), why) || !strings.Contains(err.Error(), "--accept-loss routing") {
			t.Errorf("%q: got %v, want %q", object, err, why)
		}
		if result, err := loadWith(t, Options{AcceptLoss: []string{LossRouting}}, dump); err != nil || result.Report.Objects.LeftOut != 1 || result.Report.Objects.Routing != 0 {
			t.Errorf("%q with consent: %v", object, err)
		}
	}
}
