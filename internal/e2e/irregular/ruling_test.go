package irregular

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/cli/command"
	"meridian.example/cadastre/internal/drill/intruder"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/report"
	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/verdict"
)

func (s *scene) explainArgs(question string, more ...string) []string {
	return append([]string{"explain", "--dir", s.AuditDir, question}, more...)
}

// rule has explain add to the ruling in a file, and returns the ruling.
func (s *scene) rule(file, rule, question string, more ...string) ruling.Draft {
	s.Helper()
	if text, status := s.Text(s.explainArgs(question, append(more, "--rule", rule, "--ruling", file)...)...); status != 0 {
		s.Fatalf("--rule %s of %s exits %d:\n%s", rule, question, status, text)
	}
	return site.Must(ruling.ParseDraft(site.Must(os.ReadFile(file))))
}

// plant logs op with a false signature in the name of each of named, and then the signers' true ones.
func (s *scene) plant(op entry.Op, named []sig.PublicKey, signers ...*sig.PrivateKey) (index uint64) {
	s.Forge(s.Disk, true, func(in *intruder.Intruder) {
		index = in.Size()
		c := &entry.Change{Context: s.Founding.Current().Effect().Context, Stamp: entry.Stamp{Seen: index}, Op: op}
		for _, key := range signers {
			c.Sign(key)
		}
		for _, key := range named {
			c.Signatures = slices.Insert(c.Signatures, 0, entry.Signature{Key: key, Value: sig.Signature{1}})
		}
		s.Check(in.Raw(c.Bytes()))
	})
	return index
}

func (s *scene) describe(text string) *entry.SetFields {
	return &entry.SetFields{Holder: s.acme, Fields: entry.Fields{}.With("descr", text)}
}

func TestAFalseSignatureBeforeTheTrueOneHidesNoTheft(t *testing.T) {
	s := found(t)
	s.StopReplicas()
	key := s.acmeKey.Public()
	stolen := s.plant(s.describe("Stolen"), []sig.PublicKey{key}, s.acmeKey)
	s.says(findings.FoundStatus, "Replayed:", s.auditArgs()...)
	ruling := s.rule(filepath.Join(t.TempDir(), "ruling.json"), "stolen", "key:"+key.String(), "--from", fmt.Sprint(stolen))
	if from := *ruling.Stolen[0].From; from != stolen {
		t.Errorf("the key is stolen from entry %d, and the thief signed entry %d", from, stolen)
	}
}

func TestARulingExceptsNoChangeThatOnlyNamesTheKey(t *testing.T) {
	s := found(t)
	s.StopReplicas()
	key := s.buyerKey.Public()
	named := s.plant(s.describe("Named"), []sig.PublicKey{key}, s.acmeKey)
	s.says(1, "signed no change there", s.auditArgs("--ruling", s.Ruling(theft(key, fmt.Sprintf(`"from": 0, "except": [%d]`, named))))...)
}

func TestNoExceptionIsUndoneByAnotherItemOnTheSameKey(t *testing.T) {
	s := found(t)
	s.StopReplicas()
	genuine := s.forge(s.describe("Genuine"), s.acmeKey)
	againFrom := func(index uint64) []string {
		const items = `{"stolen": [{"key": %[1]q, "from": %[2]d, "except": [%[2]d]}, {"key": %[1]q, "from": %[3]d}]}`
		return s.auditArgs("--ruling", s.Ruling(fmt.Sprintf(items, s.acmeKey.Public(), genuine, index)))
	}
	s.says(1, "names that key again", againFrom(genuine)...)
	s.says(0, "0 quarantined", againFrom(genuine+1)...)
}

func TestAHandleStandsInNeitherForAKeysDigitsNorForAResource(t *testing.T) {
	s := found(t)
	s.StopReplicas()
	digits := s.acmeKey.Public().String()[:8]
	for _, handle := range []string{digits, "10.200.0.0/24"} {
		decoy := sig.GenerateKey()
		s.forge(site.Enrolment(handle, decoy, entry.Hash{}, false), decoy, s.Registrar())
	}
	s.says(findings.FoundStatus, "Replayed:", s.auditArgs()...)
	file := filepath.Join(t.TempDir(), "ruling.json")
	s.says(1, "is a holder's handle", s.explainArgs("key:"+digits, "--rule", "stolen", "--ruling", file)...)
	if got := s.rule(file, "stolen", "key:"+s.acmeKey.Public().String()[:9]).Stolen[0].Key; got != s.acmeKey.Public() {
		t.Errorf("the ruling names %s, and not the key that begins with %s", got, digits)
	}
	if text := s.says(0, "signed by", s.explainArgs("key:holder:"+digits)...); strings.Contains(text, s.acmeKey.Public().String()) {
		t.Errorf("the holder with that handle was not asked about:\n%s", text)
	}
	s.says(0, "Chain of title", s.explainArgs("10.200.0.0/24")...)
}

func TestVoidNamesASelectedChangeThatFallsOnlyForNow(t *testing.T) {
	s := found(t)
	s.StopReplicas()
	first := s.forge(&entry.Transfer{From: s.acme, To: s.buyer, Range: site.Block("10.200.0.0/24")}, s.acmeKey, s.buyerKey, s.Registrar())
	block := site.Block("10.200.0.0/25")
	record := &entry.RecordOp{Action: entry.CodeCreateRecord, Holder: s.buyer, Name: entry.Name{Kind: entry.KindAssignment, Range: block}, Addresses: block}
	relying := s.forge(record, s.buyerKey)
	s.forge(&entry.SetFields{Holder: s.buyer, Fields: entry.Fields{}.With("descr", "Buyer")}, s.buyerKey)
	s.says(0, "Replayed:", s.auditArgs()...)

	file := filepath.Join(t.TempDir(), "ruling.json")
	s.rule(file, "stolen", "key:"+s.acmeKey.Public().String(), "--from", fmt.Sprint(first))
	s.rule(file, "void", "key:"+s.buyerKey.Public().String(), "--from", fmt.Sprint(relying))
	s.rule(file, "except", "key:"+s.acmeKey.Public().String(), "--from", fmt.Sprint(first))
	if f := s.findings(); f.Skipped(first) != nil || f.Skipped(relying) == nil {
		t.Errorf("the excepted sale's verdict is %+v, and the voided record's is %+v", f.Skipped(first), f.Skipped(relying))
	}
}

func TestVoidingAllKeepsWhatTheRulingsOwnStretchExcepts(t *testing.T) {
	s := found(t)
	s.StopReplicas()
	var sales []uint64
	for i := range 3 {
		sales = append(sales, s.forge(s.sale(fmt.Sprintf("10.200.%d.0/24", i), time.Now().AddDate(1, 0, 0)), s.acmeKey, s.buyerKey))
	}
	ruling := s.Ruling(fmt.Sprintf(`{"void_irregular": {"first": %d, "end": %d, "except": [%d]}}`, sales[0], sales[1]+1, sales[1]))
	s.Recover(0, "--irregular", "void", "--ruling", ruling)
	s.Serve()
	s.wantHolders(map[string]string{"10.200.0.0/24": "ACME", "10.200.1.0/24": "BUYER", "10.200.2.0/24": "ACME"})
}

func TestASaleThatLapsedLongBeforeTheAuditIsListed(t *testing.T) {
	s := found(t)
	s.StopReplicas()
	inTime := s.sale("10.200.1.0/24", time.Now().Add(time.Hour))
	s.forge(inTime, s.acmeKey, s.buyerKey, s.Registrar())
	// It was still good at the last checkpoint, and lapses while the log is idle.
	sale := s.sale("10.200.0.0/24", time.Now())
	time.Sleep(time.Until(time.Unix(int64(sale.Expires)+1, 0)))
	late := s.forge(sale, s.acmeKey, s.buyerKey, s.Registrar())
	s.Forge(s.Disk, true, func(in *intruder.Intruder) {
		for range 260 { // more than a witness shows in one reply
			site.Must(in.CosignEverywhere(t.Context(), site.Must(in.Seal())))
		}
	})
	s.says(findings.FoundStatus, "IRREGULAR:   1", s.auditArgs()...)
	s.wantIrregular(map[uint64]string{late: "lapsed"})
	s.Refused(findings.UndecidedIrregular, []string{fmt.Sprintf("%d (lapsed)", late), "Nothing has been fenced"}, "--irregular", "void")
}

func TestAMemberWhoReliedOnAFalseSealIsNotAccused(t *testing.T) {
	s := found(t)
	s.StopReplicas()
	block := site.Block("10.200.0.0/25")
	record := &entry.RecordOp{Action: entry.CodeCreateRecord, Holder: s.buyer, Name: entry.Name{Kind: entry.KindAssignment, Range: block}, Addresses: block}
	noExcuse := s.plant(record, nil, s.buyerKey)
	var seal uint64
	s.Forge(s.Disk, true, func(in *intruder.Intruder) {
		seal = in.Size()
		s.Check(in.Raw(entry.Seal(entry.Hash{1})))
	})
	record.Holder, record.Addresses = s.acme, site.Block("10.201.0.0/25")
	record.Name.Range = record.Addresses
	relied := s.plant(record, nil, s.acmeKey)
	s.says(findings.FoundStatus, "Replayed:", s.auditArgs()...)

	doubt := fmt.Sprintf("the false seal at entry %d", seal)
	s.says(0, doubt, s.explainArgs(fmt.Sprint(relied))...)
	if text := s.says(0, verdict.Unexplained(rules.NotHeld, rules.Version).String(), s.explainArgs(fmt.Sprint(noExcuse))...); strings.Contains(text, "false seal") {
		t.Errorf("a later seal excuses a change:\n%s", text)
	}
	for line := range strings.Lines(s.says(0, s.acmeKey.Public().String(), s.explainArgs("key:")...)) {
		accused := strings.Contains(line, "root cause")
		if accused != strings.Contains(line, s.buyerKey.Public().String()) {
			t.Errorf("the list of keys says: %s", line)
		}
	}
	s.says(0, "1 proven forgery", s.explainArgs("holder:")...)
	if text := s.says(0, doubt, s.explainArgs("ACME")...); strings.Contains(text, "Forged") {
		t.Errorf("the member's change is listed as forged:\n%s", text)
	}
	page := string(site.Must(os.ReadFile(filepath.Join(s.AuditDir, report.File))))
	if strings.Contains(page, "forged or voided change: create assignment 10.201.0.0/25") {
		t.Error("the report's timeline calls the member's change forged")
	}
}

func TestVoidingAFailedCopyLeavesTheChangeThatItsPartiesSigned(t *testing.T) {
	s := found(t)
	s.StopReplicas()
	thief := sig.GenerateKey()
	s.Forge(s.Disk, true, func(in *intruder.Intruder) {
		c := entry.Change{Context: s.Founding.Current().Context, Stamp: entry.Stamp{Seen: in.Size()}, Op: s.sale("10.200.0.0/24", time.Now().AddDate(1, 0, 0))}
		failed, honest := c, c
		failed.Sign(thief)
		for _, key := range (site.Keys{s.acmeKey, s.buyerKey, s.Registrar()}) {
			honest.Sign(key)
		}
		s.Check(in.Raw(failed.Bytes(), honest.Bytes()))
	})
	s.says(findings.FoundStatus, "1 quarantined", s.auditArgs()...)
	ruling := s.rule(filepath.Join(t.TempDir(), "ruling.json"), "void", "key:"+thief.Public().String())
	if n := s.findings().Quarantined; n != 1 || len(ruling.Void) > 0 {
		t.Errorf("%d changes fall, by a ruling that voids %d", n, len(ruling.Void))
	}
}

func TestDigitsNameAKeyThatIsNoLongerAContact(t *testing.T) {
	s := found(t)
	s.StopReplicas()
	removed, added := sig.GenerateKey(), sig.GenerateKey()
	addContact := func(key *sig.PrivateKey) uint64 {
		return s.forge(&entry.AddContact{Holder: s.acme, Contact: entry.Contact{Key: key.Public(), Roles: entry.AllRoles}}, s.acmeKey)
	}
	addContact(removed)
	s.forge(&entry.RemoveContact{Holder: s.acme, Key: removed.Public()}, s.acmeKey)
	stolenFrom := addContact(added)
	s.forge(s.describe("By the thief's own key"), added)
	s.Recover(0, "--ruling", s.Ruling(theft(s.acmeKey.Public(), fmt.Sprintf(`"from": %d`, stolenFrom))))
	s.Serve()
	s.says(0, "Replayed:", s.auditArgs()...)
	for _, key := range []*sig.PrivateKey{s.acmeKey, removed, added} {
		digits := key.Public().String()
		s.says(0, digits, s.explainArgs("key:"+digits[:8], "--json")...)
	}
}

func TestARulingIsTriedOnTheEvidenceOfTheAudit(t *testing.T) {
	s := found(t)
	receiptFile := filepath.Join(t.TempDir(), "receipt")
	s.Check(os.WriteFile(receiptFile, s.Allocate(s.Client(), s.buyer, s.buyerKey, "10.201.0.0/24").Marshal(), 0o644))
	s.StopReplicas()
	unapproved := s.forge(s.sale("10.200.1.0/24", time.Now().AddDate(1, 0, 0)), s.acmeKey, s.buyerKey)
	renamed := s.forge(s.describe("Stolen"), s.acmeKey)
	skipped := s.Founding.Current().Config.Mirrors.Members[0]
	s.Text(s.auditArgs("--skip-mirror", skipped.Name, "--receipt", receiptFile, "--irregular", "void")...)
	s.Check(os.Remove(receiptFile))
	for range 2 { // the second step goes by the findings of the first
		s.rule(filepath.Join(t.TempDir(), "ruling.json"), "void", fmt.Sprint(renamed))
		f := s.findings()
		if slices.Contains(f.Locations, skipped.URL) || len(f.Inputs.Receipts) != 1 || f.Skipped(unapproved) == nil {
			t.Fatalf("it read %v with %d receipts, and the irregular sale's verdict is %+v", f.Locations, len(f.Inputs.Receipts), f.Skipped(unapproved))
		}
	}
}

func TestARulingIsDraftedInTheDirectoryOfAnEarlierRecovery(t *testing.T) {
	s := found(t)
	s.StopReplicas()
	renamed := s.forge(s.describe("Stolen"), s.acmeKey)
	s.Recover(0)
	s.says(0, "Replayed:", s.auditArgs()...)
	s.rule(filepath.Join(t.TempDir(), "ruling.json"), "void", fmt.Sprint(renamed))
	if s.findings().Skipped(renamed) == nil {
		t.Error("the voided change stands")
	}
}

func TestOnlyAChangedRulingIsTriedWithoutReadingTheOlderEntries(t *testing.T) {
	testenv.Slow(t)
	s := found(t)
	s.StopReplicas()
	s.says(0, "Replayed:", s.auditArgs()...)
	s.Forge(s.Disk, true, func(in *intruder.Intruder) {
		s.Check(in.Raw(slices.Repeat([][]byte{entry.Seal(s.findings().HeadStateRoot)}, 1<<18)...))
	})
	ruling := s.Ruling(theft(s.buyerKey.Public(), fmt.Sprintf(`"from": %d`, s.forge(s.describe("Later"), s.acmeKey))))
	s.says(0, "Replayed:", s.auditArgs("--scan")...)
	const rehash = "checking that the sources still hold"
	if text := s.says(command.UnfinishedStatus, "Trial:", s.auditArgs("--ruling", ruling)...); strings.Contains(text, rehash) {
		t.Errorf("the trial reads the older entries:\n%s", text)
	}
	tried := s.findings()
	s.says(0, rehash, s.auditArgs("--ruling", ruling)...)
	if f := s.findings(); f.Trial || !tried.Trial || f.QuarantineRoot != tried.QuarantineRoot || f.HeadStateRoot != tried.HeadStateRoot {
		t.Errorf("the trial gave %+v, and the audit %+v", tried.Summary, f.Summary)
	}
	// A ruling that a recovery has made final was not withdrawn.
	s.Recover(0, "--ruling", ruling)
	s.says(0, rehash, s.auditArgs()...)
}
