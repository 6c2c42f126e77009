package replay

import (
	"fmt"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/rules"
)

// tooFewKeys has, after a "?", the kind of each change that is irregular under the newest rules.
const tooFewKeys = `
	registrar add 10/8
	registrar add AS1-AS9
	a+registrar enrol alpha a
	b+registrar enrol beta b
	registrar+a transfer pool alpha 10.0/13
	registrar+a transfer pool alpha AS1-AS9

	a set alpha name=Bank                                 ? unapproved-fact
	a set alpha country=US                                ? false-claim
	b set beta country=US
	c+registrar enrol gamma c
	draft early registrar+c transfer pool gamma 10.10/16
	c set gamma country=US                                ? false-claim
	send early
	a+registrar set alpha country=KE
	a set alpha country=KE
	a create alpha own:10.4/16 status=LEGACY              ? unapproved-fact
	a+registrar create alpha own:10.5/16 country=KE
	a edit alpha own:10.5/16 descr=ours country=KE
	a edit alpha own:10.5/16 country=US                   ? unapproved-fact
	a delete alpha own:10.5/16                            ? unapproved-fact
	t1+t2 create alpha own:10.6/16 status=LEGACY
	a create alpha own:10.6/16 descr=blank                ? unapproved-fact

	a+registrar create alpha own:10.1/16 status=LEGACY
	a+registrar create alpha own:10.2/16 status=LEGACY
	a create alpha 10.1.0/17 status=LEGACY
	a edit alpha 10.1.0/17 country=UG
	a create alpha 10.1.128/24 status=legacy
	a create alpha 10.2.0/24 status=LEGACY
	a create alpha AS2 country=KE
	a create alpha AS3 created=1985-01-01                 ? false-claim
	a create alpha 10.3/16 status=LEGACY                  ? false-claim
	a+registrar create alpha 10.7.0/24 status=LEGACY
	t1+t2 create alpha 10.7.1/24 status=LEGACY
	a edit alpha 10.7.1/24 created=1985-01-01             ? false-claim
	# None of these makes an honest claim look false, or hides a false one.
	a+b+registrar transfer alpha beta 10.1.128/17 keep
	a+b+registrar transfer alpha beta 10.3.255/24 keep
	a+registrar edit alpha own:10.2/16 status=ALLOCATED
	a+registrar set alpha country=UG

	a contact alpha early manage
	a set alpha routing-threshold=3                       ? too-few-keys
	t1+t2 set alpha routing-threshold=
	a create alpha own:10.0.0/24 route-as1=x
	a+early set alpha routing-threshold=2
	a+early contact alpha late transfer
	a+early create alpha own:10.0.1/24 route-as1=x
	a+late edit alpha own:10.0.1/24 route-as2=x
	a edit alpha own:10.0.1/24 descr=ours
	a+b edit alpha own:10.0.1/24 route-as3=x              ? too-few-keys
	a delete alpha own:10.0.0/24                          ? too-few-keys
	a remove alpha late
	a+late edit alpha own:10.0.1/24 route-as1=            ? too-few-keys
	a contact alpha thief edit                            ? too-few-keys
	a grant alpha early edit                              ? too-few-keys
	a+b+registrar transfer alpha beta 10.0.1/24           ? too-few-keys
	a+early+b+registrar transfer alpha beta 10.0.2/24
	b+a+registrar transfer beta alpha 10.0.2/24
	a+b+registrar transfer alpha beta 10.0.2/24           ? too-few-keys

	registrar contact pool second transfer
	b+second set beta name=Beta
	b+second create beta own:10.3.255/24 country=KE
	registrar threshold pool transfer 2
	registrar+second+b transfer pool beta 10.9/16
	b+a+registrar transfer beta alpha 10.9/16             ? breaks-policy
	b+registrar set beta handle=OTHER-REGISTRY-X          ? breaks-policy
	registrar remove pool second
	b+second edit beta own:10.3.255/24 country=US         ? unapproved-fact
	a create alpha own:10.0.3/24 route-as1=x              ? too-few-keys
	a set alpha routing-threshold=                        ? too-few-keys
`

// isForReview reports whether a line of tooFewKeys has a remark, though it is regular, under rules that count no keys.
// A replay does not know there whether a holder that sets its own country has received numbers.
func isForReview(line, kind string) bool {
	return kind == "unapproved-fact" || kind == "too-few-keys" || strings.Contains(line, " set ") && strings.Contains(line, "country=US")
}

func TestAChangeWithTooFewKeysIsIrregularOnlyUnderTheNewestRules(t *testing.T) {
	for _, how := range []string{"kept", "voided", "version 4"} {
		for _, spaced := range []bool{false, true} {
			t.Run(fmt.Sprint(how, " ", spaced), func(t *testing.T) {
				var text strings.Builder
				if how == "version 4" {
					text.WriteString("upkeep 4\n")
				}
				want := map[string]string{}
				for n, line := range strings.Split(tooFewKeys, "\n") {
					line, kind, _ := strings.Cut(line, "? ")
					if label := fmt.Sprint("line", n); kind != "" && how != "version 4" {
						line, want[label] = label+": "+line, kind
						if how == "voided" && kind != "false-claim" {
							line, want[label] = line+" => voided voided", kind+" voided"
						}
					} else if how == "version 4" && isForReview(line, kind) {
						line, want[label] = label+": "+line, "regular"
					}
					text.WriteString(line + "\n")
				}
				s := parseSpaced(t, text.String(), spaced)
				var ruling rules.Ruling
				if how == "voided" {
					ruling.VoidIrregular = &rules.Stretch{End: s.size()}
				}
				s.checkEveryWay(ruling, want)
			})
		}
	}
}

func TestAKeyThatIsRuledStolenLaterStillCountsAsASecond(t *testing.T) {
	for _, spaced := range []bool{false, true} {
		s := parseSpaced(t, `
			registrar add 10/8
			a+registrar enrol alpha a other
			b+registrar enrol beta b
			registrar+a transfer pool alpha 10.0/16
			a+other set alpha routing-threshold=2
			route: a+other create alpha own:10.0.0/24 route-as1=x
			sale: other+a+b+registrar transfer alpha beta 10.0.1/24
			stolen other route`, spaced)
		s.checkEveryWay(s.ruling, map[string]string{"route": "regular stolen", "sale": "regular stolen"})
	}
}

func TestAHandleThatIsAnImportedOrganisationsKeyIsTaken(t *testing.T) {
	var manifest entry.Manifest
	if err := manifest.Add(entry.Imported{What: entry.ImportHolder, Holder: entry.ImportedOrganisation("ORG-A"), Fields: entry.Fields{}.With(entry.FieldHandle, "F36B")}); err != nil {
		t.Fatal(err)
	}
	first, chunks := manifest.Finish()
	for _, spaced := range []bool{false, true} {
		s := parseSpaced(t, "import: junk chunk\nb+registrar enrol org-b b\nsquatter: a+registrar enrol org-a a", spaced)
		s.epochs[0].Import, s.log[s.labels["import"]] = first, chunks[0]
		s.checkEveryWay(rules.Ruling{}, map[string]string{"squatter": "taken-handle"})
	}
}
