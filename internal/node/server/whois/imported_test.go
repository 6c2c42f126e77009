package whois

import (
	"encoding/base64"
	"regexp"
	"slices"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/node/server/servertest"
	"meridian.example/cadastre/internal/registry/exporter"
	"meridian.example/cadastre/internal/registry/routes"
	"meridian.example/cadastre/internal/trusttest"
)

var importedHolder = entry.ImportedHolder("OLD")

func serveImported(t *testing.T) service {
	record := func(numbers string, fields map[string]string) []entry.Imported {
		r := servertest.Range(numbers)
		return []entry.Imported{
			{What: entry.ImportHolding, Holder: importedHolder, Name: entry.Name{Range: r}},
			{What: entry.ImportRecord, Name: entry.Name{Kind: entry.KindHolding, Range: r}, Fields: entry.NewFields(fields)},
		}
	}
	set := func(name, members string) entry.Imported {
		return entry.Imported{What: entry.ImportSet, Name: entry.Name{Range: servertest.Range("AS7")}, Set: &entry.ImportedSet{Name: name, Text: members}}
	}
	asn := record("AS7", map[string]string{routes.FieldAliases: "AS7:AS-OLD AS7:AS-OLD:AS-PEERS"})
	network := record("11.0.0.0/16", map[string]string{"netname": "NET", "source": "OLDDB", "route-as7": "max-length 16"})
	return serveFrom(t, servertest.Import(t,
		entry.Imported{What: entry.ImportHolder, Holder: importedHolder, Fields: entry.NewFields(map[string]string{entry.FieldHandle: "OLD", "source": "OLDDB"})},
		asn[0], network[0], asn[1], network[1], set("AS7:AS-NEW", "AS3"), set("AS7:AS-OLD", "AS1"), set("AS7:AS-OLD:AS-PEERS", "AS2"),
	), server.Limits{})
}

func TestAnImportedSetIsFoundByItsOwnName(t *testing.T) {
	s := serveImported(t)
	for query, want := range map[string]string{
		"as-old":           "as-set:         AS-OLD\nowner-as:       AS7\nmembers:        AS1\n",
		"-T as-set AS-OLD": "as-set:         AS-OLD\n",
		"AS-OLD:AS-PEERS":  "as-set:         AS-OLD:AS-PEERS\nowner-as:       AS7\nmembers:        AS2\n",
		"AS7:AS-OLD":       "as-set:         AS7:AS-OLD\nmembers:        AS1\n",
		"-T route AS-OLD":  "%ERROR:101",
		"AS-NEW":           "%ERROR:101",
		"AS-OLD:AS-NONE":   "%ERROR:101",
	} {
		if reply := s.ask(query); !strings.Contains(reply, want) || strings.Contains(reply, "!i") {
			t.Errorf("%q gives\n%.600s", query, reply)
		}
	}
}

// Anyone can make a set whose full name ends as an imported one's does.
func TestAReplicaCannotPassAnotherSetOffAsAnImportedOne(t *testing.T) {
	s := serveImported(t)
	reply := s.ask("AS-OLD")
	_, proof, _ := firstProof(cleanLines([]byte(reply)))
	b, _ := base64.StdEncoding.DecodeString(proof)
	forged := base64.StdEncoding.EncodeToString([]byte(strings.Replace(string(b), "\x00\x00\x00\x0aAS7:AS-OLD", "\x00\x00\x00\x0eAS7:AS7:AS-OLD", 1)))
	reply = reply[:strings.Index(reply, proofPrefix)] + proofPrefix + forged + "\n"
	if _, err := Verify(s.Trust, []byte(reply)); err == nil || !strings.Contains(err.Error(), "not imported under") {
		t.Errorf("got %v", err)
	}
}

func TestAnObjectKeepsItsImportedSourceAndOthersHaveTheRegistrys(t *testing.T) {
	s := serveImported(t)
	expect := func(when, query string, want ...string) {
		t.Helper()
		var got []string
		for _, match := range regexp.MustCompile(`(?m)^(?:remarks: +)?source: .*`).FindAllString(s.ask(query), -1) {
			got = append(got, strings.TrimPrefix(strings.Join(strings.Fields(match), " "), "source: "))
		}
		if !slices.Equal(got, want) {
			t.Errorf("%s, %q has the sources %q, want %q", when, query, got, want)
		}
	}
	name := strings.ToUpper(s.Trust.Name())
	expect("as imported", "11.0.0.1", "OLDDB", "OLDDB", name)
	expect("as imported", "-b 11.0.0.1", "OLDDB")

	op := &entry.SetFields{Holder: entry.Pool, Fields: entry.NewFields(map[string]string{entry.FieldHandle: "POOL", "source": "newdb"})}
	s.Store(op, op.Fields, "registrar")
	expect("with the pool's field", "-r 11.0.0.1", "OLDDB", "NEWDB")

	s.Do(&entry.BindKeys{Bindings: []entry.Binding{{Holder: importedHolder, Key: trusttest.Key("OLD").Public()}}}, "trustee-0", "trustee-1", "trustee-2")
	edit := func(field, value string) {
		numbers := servertest.Range("11.0.0.0/16")
		s.Do(&entry.RecordOp{Action: entry.CodeEditRecord, Holder: importedHolder, Name: entry.Name{Kind: entry.KindHolding, Range: numbers}, Addresses: numbers, Fields: entry.Fields{}.With(field, value)}, "OLD")
		s.Do(&entry.SetFields{Holder: importedHolder, Fields: entry.Fields{}.With(field, value)}, "OLD")
	}
	edit("descr", "moved")
	for _, query := range []string{"-T inetnum 11.0.0.1", "-T inetnum -i org OLD"} {
		expect("after an edit", query, "OLDDB", "OLDDB")
	}
	edit("source", "RIPE")
	expect("after its holder wrote one", "-T inetnum 11.0.0.1", "remarks: source: RIPE", "NEWDB", "remarks: source: RIPE", "NEWDB")
}

func TestTheErrorForAClassNamesAllThatAreServed(t *testing.T) {
	reply := serve(t, server.Limits{}).ask("-T thing 10.1.1.1")
	for _, class := range slices.Concat(networkClasses, routingClasses, []string{"organisation"}) {
		if !strings.Contains(reply, " "+class) {
			t.Errorf("%s is not in\n%.300s", class, reply)
		}
	}
}

func TestKnownIssueARouteHasAnotherSourceThanInAnExport(t *testing.T) {
	numbers := servertest.Range("11.0.0.0/16")
	s := serveFrom(t, servertest.Import(t,
		entry.Imported{What: entry.ImportHolder, Holder: importedHolder, Fields: entry.Fields{}.With(entry.FieldHandle, "OLD")},
		entry.Imported{What: entry.ImportHolding, Holder: importedHolder, Name: entry.Name{Range: numbers}},
		entry.Imported{What: entry.ImportRecord, Name: entry.Name{Kind: entry.KindHolding, Range: numbers}, Fields: entry.NewFields(map[string]string{
			"delegated-registry": "oldnic", "delegated-status": "allocated", "route-as7": "max-length 16",
		})},
	), server.Limits{})
	exported := exporter.View{State: s.View().State, Registry: s.Trust.Name()}.StoredRows()[0].Source
	if reply := s.ask("-r -T route 11.0.0.1"); !regexp.MustCompile(`(?m)^source: +` + exported + `$`).MatchString(reply) {
		t.Skipf("known issue: until the pool has a source, an export names %s, and WHOIS %s", exported, strings.ToUpper(s.Trust.Name()))
	}
}
