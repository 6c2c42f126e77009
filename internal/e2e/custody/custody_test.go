package custody

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/internal/drill/intruder"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/internal/registry/fields"
	"meridian.example/cadastre/internal/testenv"
)

func TestMain(m *testing.M) { site.Main(m) }

const (
	rows = `2|afrinic|1|4|20200101|20240101|+0000
afrinic|KE|ipv4|10.1.0.0|1024|20200101|allocated|ALPHA
afrinic|ZA|ipv4|10.2.0.0|1024|20200202|allocated|BETA
afrinic|NG|ipv4|10.3.0.0|1024|20200303|allocated|GAMMA
afrinic|ZZ|ipv4|10.4.0.0|1024||available|
`
	custodian = " --key keys/custodian.key"
	registrar = " --key keys/registrar-1.key"
	trustees  = " --key keys/trustee-1.key --key keys/trustee-2.key --key keys/trustee-3.key"
)

// A scene is a registry of three custodial holders. Its commands run in the cluster's directory.
type scene struct{ *site.Site }

func newScene(t *testing.T) scene {
	testenv.Slow(t)
	t.Parallel()
	first := filepath.Join(t.TempDir(), "first")
	if err := os.WriteFile(first, []byte(rows), 0o600); err != nil {
		t.Fatal(err)
	}
	s := scene{site.FoundWith(t, cluster.Options{Replicas: 1, Witnesses: 7, Quorum: 5, Custodian: true, Imports: []string{first}})}
	s.run(0, "key new member.key")
	return s
}

func (s scene) write(name, text string) {
	s.Check(os.WriteFile(filepath.Join(s.Dir, name), []byte(text), 0o600))
}

// dump writes the file "later": the first rows, with some texts replaced.
func (s scene) dump(oldNew ...string) { s.write("later", strings.NewReplacer(oldNew...).Replace(rows)) }

// answer has a command write its questions to the file "answers", and gives one answer to all of a kind.
func (s scene) answer(line, kind, word string) {
	s.Helper()
	s.run(1, line+" --answers answers", "QUESTION "+kind, "Answer them in answers")
	asked := string(site.Must(os.ReadFile(filepath.Join(s.Dir, "answers"))))
	s.write("answers", strings.Replace(asked, "? "+kind+" all", word+" "+kind+" all", 1))
}

func (s scene) run(status int, line string, patterns ...string) string {
	s.Helper()
	cmd := s.Command(strings.Fields(line)...)
	cmd.Dir, cmd.Env = s.Dir, append(cmd.Environ(), "CADASTRE_TRUST="+s.Trust)
	out, err := cmd.CombinedOutput()
	if cmd.ProcessState.ExitCode() != status {
		s.Fatalf("cadastre %s: %v, want status %d\n%s", line, err, status, out)
	}
	s.Expect(string(out), patterns...)
	return string(out)
}

// verified requires that a saved answer is proven, and matches the patterns.
func (s scene) verified(answer io.Reader, patterns ...string) {
	s.Helper()
	text := string(site.Must(io.ReadAll(answer)))
	s.Expect(text, patterns...)
	s.write("answer", text)
	s.run(0, "verify answer")
}

// rdap follows no redirect.
func (s scene) rdap(path string, status int, patterns ...string) http.Header {
	s.Helper()
	response, err := http.DefaultTransport.RoundTrip(site.Must(http.NewRequestWithContext(s.Context(), http.MethodGet, s.Replicas[0].RDAP+path, nil)))
	s.Check(err)
	defer response.Body.Close()
	if response.StatusCode != status {
		s.Errorf("%s gives %s, want %d", path, response.Status, status)
	}
	s.verified(response.Body, patterns...)
	return response.Header
}

func (s scene) whois(query string, patterns ...string) {
	s.Helper()
	conn := site.Must(new(net.Dialer).DialContext(s.Context(), "tcp", s.Replicas[0].WHOIS))
	defer conn.Close()
	fmt.Fprintf(conn, "%s\r\n", query)
	s.verified(conn, patterns...)
}

func TestAMemberClaimsItsHolderAndTheOldDatabaseLosesItsSay(t *testing.T) {
	s := newScene(t)
	answers := func(not string) {
		s.run(0, "lookup 10.1.0.1", not+"custodial: ")
		s.run(0, "lookup 10.1.0.1 --json", not+`"custodial":true`)
		s.rdap("/ip/10.1.0.1", http.StatusOK, not+`"title":"Custodial"`)
		s.whois("-r 10.1.0.1", not+"% This holder is custodial")
		s.whois("ALPHA", not+"% This holder is custodial")
	}
	answers("")
	s.run(0, "holder claim ALPHA --key member.key --out claim")
	s.run(2, "custodian submit claim"+registrar)
	s.run(2, "custodian submit claim"+custodian, "registrar")
	s.run(0, "custodian submit claim"+custodian+registrar, `gives holder "ALPHA"`, "Saved 3 of")
	s.run(0, "custodian submit claim"+custodian+registrar)
	answers("!")
	s.run(2, "holder set ALPHA remarks=mine"+custodian+registrar)
	s.run(0, "record create 10.1.0.0/28 netname=OURS --key member.key")
	s.dump()
	s.run(0, "reconcile later"+custodian, "calls for 0 changes")

	s.dump("ALPHA", "BETA", "NG|", "GH|")
	s.run(1, "reconcile later"+custodian, "nothing was sent")
	s.run(4, "reconcile later --dry-run"+custodian+registrar, "planned .*GH", "0 were saved")
	s.run(4, "reconcile later"+custodian+registrar, `ALARM +the dump gives 10.1.0.0/22 to "BETA"`, "1 were saved")
	s.run(0, "export", `10.1.0.0.*ALPHA`, `GH.*GAMMA`)

	// A key that the trustees give ends the custody too, and finishes the claim alone.
	s.run(0, "contact add BETA member.key --roles edit,transfer,manage"+trustees)
	s.run(2, "holder set BETA remarks=mine"+custodian)
	s.run(0, "holder claim BETA --key member.key", "Saved 2 of")
	s.run(0, "audit --dir audit")
}

func TestAPartialDumpChangesNothing(t *testing.T) {
	s := newScene(t)
	s.write("later", rows[:strings.Index(rows, "afrinic|NG")])
	s.run(1, "reconcile later --accept-loss large"+custodian+registrar, "truncated", "!WARNING")
	s.dump("BETA", "ALPHA", "GAMMA", "ALPHA")
	s.answer("reconcile later"+custodian+registrar, "kept-date", "sold")
	s.run(1, "reconcile later --answers answers"+custodian+registrar, "2 of 3 custodial holdings", "0 were saved")
	s.run(0, "reconcile later --answers answers --accept-loss large"+custodian+registrar, "2 transfer")

	s.dump("BETA", "ALPHA", "GAMMA", "ALPHA", "20240101", "20240102", "ZZ", "KE", "|available|", "20240102|allocated|DELTA")
	s.run(0, "reconcile later"+custodian+registrar, "1 transfer")
	s.dump("BETA", "ALPHA", "GAMMA", "ALPHA")
	s.run(1, "reconcile later"+custodian+registrar, "would undo a row of 20240102", "0 were saved")
	s.run(0, "reconcile later --accept-loss newer-rows"+custodian+registrar, "1 transfer")
}

func TestAPauseOfTransfersLeavesTheSellersRecordsAlone(t *testing.T) {
	s := newScene(t)
	replica := site.Must(cluster.ReadKeys(s.Replicas[0].Key))[0].Public()
	operator := fmt.Sprintf(" --key keys/operator.key --replica %s@%s", replica, s.Replicas[0].Peer)
	s.run(0, "operator pause"+operator)
	s.dump("|4|", "|5|", "NG|", "GH|", "1024|20200101|allocated|ALPHA", "512|20200101|allocated|ALPHA\nafrinic|ZA|ipv4|10.1.2.0|512|20230101|allocated|BETA")
	s.run(2, "reconcile later"+custodian+registrar, "REFUSED transfer", "1 were saved")
	s.run(0, "export", `KE\|ipv4\|10.1.0.0\|1024\|20200101`, `GH.*GAMMA`)
	s.run(0, "operator resume"+operator)
	s.run(0, "reconcile later"+custodian+registrar)
	s.run(0, "export", `KE\|ipv4\|10.1.0.0\|512\|20200101`, `ZA\|ipv4\|10.1.2.0\|512\|20230101`)
}

func TestNumbersLeaveForAnotherRegistry(t *testing.T) {
	s := newScene(t)
	s.run(0, "enrol OTHER-REGISTRY-RIPE other-registry=ripencc other-registry-rdap=https://rdap.other.example/v1/ --key member.key"+registrar)
	s.run(0, "transfer 10.2.0.0/22 --to OTHER-REGISTRY-RIPE --key member.key"+custodian+registrar)
	if to := s.rdap("/ip/10.2.0.0/24", http.StatusFound).Get("Location"); to != "https://rdap.other.example/v1/ip/10.2.0.0/24" {
		t.Errorf("the redirect leads to %q", to)
	}
	if to := s.rdap("/domain/0.2.10.in-addr.arpa", http.StatusFound).Get("Location"); to != "https://rdap.other.example/v1/domain/0.2.10.in-addr.arpa" {
		t.Errorf("the zone's redirect leads to %q", to)
	}
	s.whois("10.2.0.1", "left for another registry: ripencc")
	s.whois("0.2.10.in-addr.arpa", "left for another registry: ripencc")
	s.dump("|4|", "|2|", "afrinic|ZA", "#", "afrinic|NG", "#")
	s.run(0, "reconcile later"+custodian+registrar, "1 transfer")
	s.rdap("/ip/10.3.0.1", http.StatusNotFound)
	s.run(0, "export", `10\.1\.0`, `!10\.[23]\.0`)
	s.run(0, "export --format rpsl", `10\.1\.0`, `!10\.[23]\.0`, "!custod")
	s.run(0, "export --format transfers", "Exported 1 transfers", `"stats_version": "4.0"`, `"source_rir": "AFRINIC"`, `"recipient_rir": "RIPE NCC"`,
		`"name": "BETA"`, `"end_address": "10.2.3.255"`, `"transfer_date": "20`, "1 transfers are left out")
}

func TestTheRegistryRecoversFromAStolenCustodianKey(t *testing.T) {
	s := newScene(t)
	first := regexp.MustCompile(`entry (\d+)`).FindStringSubmatch(s.run(0, "record create 10.2.0.0/24 netname=THIEF"+custodian))[1]
	s.run(0, "transfer 10.3.0.0/22 --to BETA"+custodian+registrar)
	s.run(0, "holder claim ALPHA --key member.key --out claim")
	s.run(0, "change submit claim"+custodian+registrar)
	genuine := regexp.MustCompile(`\ncontact .*entry (\d+)`).FindStringSubmatch(s.run(0, "lookup ALPHA"))[1]
	s.run(0, "key new thief.key")
	s.run(0, "holder claim BETA --key thief.key"+custodian+registrar)
	s.dump()
	s.answer("reconcile later --dry-run"+custodian+registrar, "reused-id", "same") // the thief has left GAMMA no numbers
	s.run(4, "reconcile later --dry-run --answers answers"+custodian+registrar, `ALARM +the dump gives 10.3.0.0/22 to "GAMMA"`)

	s.StopReplicas()
	stolen := site.Must(cluster.ReadKeys(s.Keys.Custodian))
	s.Forge(s.Disk, true, func(in *intruder.Intruder) {
		site.Must(in.Log(&entry.SetFields{Holder: entry.ImportedHolder("GAMMA"), Fields: entry.Fields{}.With(fields.Custody, "")}, stolen))
	})
	s.run(4, "audit --dir audit")
	s.Expect(string(site.Must(os.ReadFile(filepath.Join(s.Dir, "audit", "findings.json")))), "breaks-custody")
	s.run(0, "explain --dir audit key:"+stolen[0].Public().String(), "THIEF")
	s.run(0, fmt.Sprintf("rule --dir audit --ruling ruling.json --stolen %s@%s --except %[1]s@%[3]s", stolen[0].Public(), first, genuine))
	s.Recover(0, "--ruling", filepath.Join(s.Dir, "ruling.json"))
	s.Serve()
	s.run(0, "lookup 10.2.0.1", "custodial: ", "!THIEF")
	s.run(0, "lookup 10.3.0.1", "custodial: ", "held by GAMMA")
	s.run(0, "export --format transfers", "Exported 0 transfers")
	s.run(1, "custodian bind"+trustees, "was stolen")

	s.run(0, "key new second.key")
	s.run(0, "custodian bind second.key --out appointment", "3 holder") // with the one that stands for the old database
	for n := 1; n <= 3; n++ {
		s.run(2, "custodian submit appointment")
		s.run(0, fmt.Sprintf("custodian sign appointment --yes --key keys/trustee-%d.key", n))
	}
	s.run(0, "custodian submit appointment")
	s.dump("NG|", "GH|")
	s.run(0, "reconcile later --accept-loss newer-rows --key second.key --key "+s.NewPoolKey, "1 edit-record") // Serve has added numbers since the dump
	s.run(2, "holder set ALPHA remarks=mine --key second.key")

	// A planned change of custodian needs no recovery.
	s.run(0, "key new third.key")
	s.run(0, "custodian bind third.key"+trustees)
	s.run(2, "holder set BETA remarks=mine --key second.key")
	s.run(0, "holder set BETA remarks=mine --key third.key")
}

func TestAMemberThatClaimedDuringTheTheftKeepsItsRecords(t *testing.T) {
	s := newScene(t)
	first := regexp.MustCompile(`entry (\d+)`).FindStringSubmatch(s.run(0, "route add 10.2.0.0/22 AS64666"+custodian))[1]
	s.dump("ZZ", "KE", "|available|", "20230101|assigned|DELTA")
	s.write("db", "inetnum: 10.4.1.0 - 10.4.1.255\nnetname: CUSTOMER\nstatus: ASSIGNED PA\nsource: AFRINIC\n\nroute: 10.4.0.0/22\norigin: AS64502\nsource: AFRINIC\n\n% end of dump\n")
	s.run(0, "reconcile later db"+custodian+registrar)
	s.run(0, "holder claim DELTA --key member.key"+custodian+registrar)

	s.StopReplicas()
	stolen := site.Must(cluster.ReadKeys(s.Keys.Custodian))[0].Public().String()
	s.run(0, "audit --dir audit")
	rule := "rule --dir audit --ruling ruling.json --stolen " + stolen + "@" + first
	for _, genuine := range regexp.MustCompile(`(?m)^entry (\d+),.*stands: (enrol|transfer|add contact) `).FindAllStringSubmatch(s.run(0, "explain --dir audit --all key:"+stolen), -1) {
		rule += " --except " + stolen + "@" + genuine[1]
	}
	told := s.run(0, rule, `CLAIMED SINCE: "DELTA" loses 2 changes`, `!"BETA" loses \d+ changes? that`)
	s.run(0, regexp.MustCompile(`explain .* --holder \w+`).FindString(told)+" --ruling ruling.json --rule except")
	s.run(0, rule, "!CLAIMED SINCE")
	s.Recover(0, "--ruling", filepath.Join(s.Dir, "ruling.json"))
	s.Serve()
	s.run(0, "lookup 10.4.1.1", "CUSTOMER", "AS64502", "!custodial: ")
	s.run(0, "export", `KE\|ipv4\|10.4.0.0\|1024\|20230101\|assigned`)
	s.run(0, "lookup 10.2.0.1", "!AS64666")
}

// The appointment passes over a holder that is claimed, so voiding the claim brings the former key back as its contact.
func TestARecoveryGivesAFormerCustodianNoPower(t *testing.T) {
	s := newScene(t)
	s.run(0, "holder claim ALPHA --key member.key"+custodian+registrar)
	claim := regexp.MustCompile(`\ncontact .*entry (\d+)`).FindStringSubmatch(s.run(0, "lookup ALPHA"))[1]
	s.run(0, "key new second.key")
	s.run(0, "custodian bind second.key"+trustees)
	s.StopReplicas()
	recovery := s.RecoverArgs("--ruling", s.Ruling(`{"void": [{"index": `+claim+`}]}`))
	told := s.run(0, strings.Join(recovery, " "))
	s.Serve()
	s.run(2, "holder set ALPHA remarks=mine"+custodian, "no longer the custodian")
	s.Expect(told, "Custody: +1 holder", "cadastre custodian bind --out")
	s.run(0, "custodian bind"+trustees)
	s.run(0, "holder set ALPHA remarks=mine --key second.key")
}

func TestAFormerCustodianReadsNoDocumentOfAHolderThatTheAppointmentMissed(t *testing.T) {
	s := newScene(t)
	s.run(0, "key new second.key")
	s.run(0, "custodian bind second.key --out appointment"+trustees)
	s.dump("ZZ", "KE", "|available|", "20230101|allocated|DELTA")
	s.run(0, "reconcile later"+custodian+registrar, "1 enrol")
	s.write("order", "a court order")
	index := regexp.MustCompile(`entry (\d+)`).FindStringSubmatch(s.run(0, "document add 10.4.0.0/22 order"+trustees))[1]
	s.run(0, "document get "+index+" --out before"+custodian)
	s.run(0, "custodian submit appointment")
	s.run(1, "document get "+index+" --out after"+custodian, "not a contact")
}

func TestCustodialHoldersAreAskedForNeitherAKeyNorADispute(t *testing.T) {
	s := newScene(t)
	first := regexp.MustCompile(`entry (\d+)`).FindStringSubmatch(s.run(0, "transfer 10.3.0.0/22 --to BETA"+custodian+registrar))[1]
	s.run(0, "transfer 10.1.0.0/22 --to BETA"+custodian+registrar)
	s.StopReplicas()
	s.run(0, "audit --dir audit")
	s.run(0, "rule --dir audit --ruling ruling.json --questions questions.txt --void "+first)
	s.Expect(string(site.Must(os.ReadFile(filepath.Join(s.Dir, "questions.txt")))), `"ALPHA" \(it cannot dispute what the CUSTODIAN signed`)
	stolen := site.Must(cluster.ReadKeys(s.Keys.Custodian))[0].Public().String()
	s.run(0, "rule --dir audit --ruling stolen.json --stolen "+stolen+"@"+first, `"GAMMA".*cadastre custodian bind`, "!needs a new key")
}
