package exporter

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/importer"
	"meridian.example/cadastre/internal/registry/rpsl"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/rules"
)

var everything checkpoint.Number

func saved(t testing.TB, texts ...string) (paths []string) {
	for _, text := range texts {
		paths = append(paths, filepath.Join(t.TempDir(), "file"))
		must(0, os.WriteFile(paths[len(paths)-1], []byte(text), 0o600))
	}
	return paths
}

func dataRows(text string) []string {
	return slices.Sorted(slices.Values(slices.DeleteFunc(strings.Split(text, "\n"), func(line string) bool { return !strings.HasPrefix(line, "example|") })))
}

func TestFilesSurviveTheRoundTrip(t *testing.T) {
	r := newRegistry(t, samples...)
	rows, dump := r.export("delegated", everything), r.export("rpsl", everything)
	if got, want := dataRows(rows), dataRows(string(must(os.ReadFile(samples[0])))); !slices.Equal(got, want) {
		t.Errorf("got rows %q, want %q", got, want)
	}
	for _, want := range []string{
		"organisation:   ORG-AC1-EX\norg-name:       Açaí Redes\naddress:        Rua Um #12\naddress:        São Paulo\nsource:         EXAMPLE\n\n",
		"remarks:        first\nremarks:\nremarks:        third\n",
		"inetnum:        10.0.2.0 - 10.0.2.255\nstatus:         reallocated\nsource:         EXAMPLE\n\ninetnum:        10.0.2.0 - 10.0.2.255\nstatus:         reassigned\n",
	} {
		if !strings.Contains(dump, want) {
			t.Errorf("the dump lacks %q:\n%s", want, dump)
		}
	}
	again := newRegistry(t, saved(t, rows, dump)...)
	// The two logs need not be as long, so each header names its own checkpoint.
	renumber := strings.NewReplacer(
		fmt.Sprintf("2|example|%d|", r.tree.Size), fmt.Sprintf("2|example|%d|", again.tree.Size),
		fmt.Sprintf(" checkpoint %s\n", r.number()), fmt.Sprintf(" checkpoint %s\n", again.number()))
	if again.export("delegated", everything) != renumber.Replace(rows) || again.export("rpsl", everything) != renumber.Replace(dump) {
		t.Errorf("the second export differs from the first:\n%s%s\nwas\n%s%s", again.export("delegated", everything), again.export("rpsl", everything), rows, dump)
	}
}

func TestTransferredNumbersAreExportedUnderTheirNewHolder(t *testing.T) {
	r := newRegistry(t, samples...)
	r.do(&entry.Transfer{From: r.alice, To: r.bob, Range: parse("10.0.128.0/17")}, "alice", "bob")
	r.do(&entry.Transfer{From: r.alice, To: r.bob, Range: parse("2001:db8::-2001:db8::2")}, "alice", "bob")
	rows, dump := r.export("delegated", everything), r.export("rpsl", everything)
	for _, want := range []string{
		"example|BR|ipv4|10.0.0.0|32768|20010203|allocated|310248\n",
		"example|PE|ipv4|10.0.128.0|32768|00000000|allocated|F36B9F4B\n",
		"example|PE|ipv6|2001:db8::2|128|00000000|allocated|F36B9F4B\n",
		"inetnum:        10.0.128.0 - 10.0.255.255\norg:            F36B9F4B\n",
	} {
		if !strings.Contains(rows+dump, want) {
			t.Errorf("the export lacks %q", want)
		}
	}
	must(importer.Options{Publish: sampleLosses.Publish}.Load(saved(t, rows, dump)...))
}

func TestAHoldersFieldsCannotForgeRowsOrObjects(t *testing.T) {
	r := newRegistry(t, samples...)
	const row, object = "example|PE|ipv4|203.0.113.0|256||allocated|F36B9F4B", "\n\ninetnum: 203.0.113.0/24"
	r.do(write(entry.CodeEditRecord, r.bob, entry.KindHolding, "192.0.2.0/24", map[string]string{
		rpsl.FieldCountry: "PE\n" + row, rpsl.FieldDate: "|", rpsl.FieldRegistry: "a|b", rpsl.FieldStatus: "reserved",
		rpsl.FieldTail: "|310248|x\n" + row, "org": "ORG-AC1-EX", "descr": object, "inetnum": "203.0.113.0/24",
	}), "bob")
	r.do(write(entry.CodeCreateRecord, r.bob, entry.KindAssignment, "192.0.2.0/25", map[string]string{rpsl.FieldDuplicates: "x" + object}), "bob")
	r.do(&entry.SetFields{Holder: r.bob, Fields: entry.NewFields(map[string]string{rpsl.FieldOrganisation: "310248"})}, "bob")
	rows, dump := r.export("delegated", everything), r.export("rpsl", everything)
	if strings.Contains(rows, "203.0.113") || !strings.Contains(rows, "example|ZZ|ipv4|192.0.2.0|256|00000000|allocated|F36B9F4B\n") {
		t.Errorf("got rows\n%s", rows)
	}
	const owned = "192.0.2.0 - 192.0.2.255\ndescr:\ndescr:\ndescr:          inetnum: 203.0.113.0/24\nstatus:         allocated\norg:            F36B9F4B\n"
	if strings.Contains(dump, "\ninetnum:        203.0.113") || strings.Contains(dump, object[1:]) || !strings.Contains(dump, owned) {
		t.Errorf("got objects\n%s", dump)
	}
	must(importer.Options{Publish: sampleLosses.Publish}.Load(saved(t, rows, dump)...))
}

func TestAHoldersFieldIsNeverTheRegistrysWord(t *testing.T) {
	r := newRegistry(t, samples...)
	own := map[string]string{"org": "310248", "status": "assigned", "source": "billing", "descr": "a\u2028org: 310248"}
	r.do(write(entry.CodeCreateRecord, r.bob, entry.KindAssignment, "10.1.1.0/24", own), "bob")
	r.do(write(entry.CodeCreateRecord, r.bob, entry.KindAssignment, "10.1.2.0/24", map[string]string{rpsl.FieldDuplicates: "org: 310248\nsource: billing"}), "bob")
	r.do(write(entry.CodeEditRecord, r.alice, entry.KindAssignment, "10.0.2.0/24", map[string]string{"source": "billing"}), "alice")
	r.do(write(entry.CodeEditRecord, r.bob, entry.KindHolding, "192.0.2.0/24", map[string]string{rpsl.FieldRegistry: "other", "source": "billing"}), "bob")
	r.do(&entry.SetFields{Holder: r.bob, Fields: entry.NewFields(own)}, "bob")
	rows, dump := r.export("delegated", everything), r.export("rpsl", everything)
	if !strings.Contains(rows, "\nexample|PE|ipv4|192.0.2.0|") {
		t.Errorf("got rows\n%s", rows)
	}
	if strings.Contains(dump, "\u2028") || strings.Contains(dump, "\nsource:         billing") || strings.Contains(dump, "\norg:            310248") || !strings.Contains(dump, "remarks:        source: billing\n") {
		t.Errorf("got objects\n%s", dump)
	}
	must(importer.Options{Publish: sampleLosses.Publish}.Load(saved(t, rows, dump)...))
	must(sampleLosses.Load(saved(t, dump)...)) // alone, it has no row for the pool's assignment
}

func TestExportThatWasCutBetweenObjectsDoesNotImport(t *testing.T) {
	dump := newRegistry(t, samples...).export("rpsl", everything)
	cut := dump[:strings.LastIndex(dump, "inet6num:")]
	if _, err := sampleLosses.Load(saved(t, cut)...); err == nil || !strings.Contains(err.Error(), "truncated") {
		t.Errorf("got %v", err)
	}
}

func TestNoHolderCanTakeTheNameThatAnotherIsExportedUnder(t *testing.T) {
	r := newRegistry(t, samples...)
	byID := r.alice.String()[:32]
	r.do(&entry.SetFields{Holder: r.alice, Fields: entry.NewFields(map[string]string{entry.FieldHandle: "unfit|for a column"})}, "alice")
	r.do(&entry.SetFields{Holder: r.bob, Fields: entry.NewFields(map[string]string{entry.FieldHandle: byID})}, "bob")
	for _, row := range dataRows(r.export("delegated", everything)) {
		if strings.Contains(row, "|192.0.2.0|") && strings.Contains(row, byID) || strings.Contains(row, "|10.0.0.0|") && !strings.Contains(row, byID) {
			t.Errorf("%s has the wrong holder", row)
		}
	}
}

func TestDifferencesBringACopyUpToDate(t *testing.T) {
	r := newRegistry(t, samples...)
	d, since := r.copyOf(), r.number()
	if lines := r.catchUp(d, since); len(lines) != 2 {
		t.Errorf("nothing changed, but got %+v", lines)
	}
	r.do(write(entry.CodeDeleteRecord, r.alice, entry.KindAssignment, "10.0.2.0/24", nil), "alice")
	r.do(write(entry.CodeCreateRecord, r.alice, entry.KindAssignment, "10.0.3.0/24", map[string]string{"descr": "new"}), "alice")
	r.do(&entry.Transfer{From: r.alice, To: r.bob, Range: parse("10.0.1.0/24")}, "alice", "bob")
	r.do(&entry.SetFields{Holder: r.bob, Fields: entry.NewFields(map[string]string{"handle": "BOB"})}, "bob")
	r.catchUp(d, since)

	for _, bad := range []checkpoint.Number{{Epoch: 1, Size: since.Size + 1}, {Epoch: 1, Size: 9999}, {Epoch: 2, Size: since.Size}, {Size: since.Size}} {
		if _, _, err := r.open().Export(t.Context(), bad); err == nil {
			t.Errorf("exported since %s, which is no checkpoint", bad)
		}
	}
}

func TestDifferencesIncludeWhatARecoveryUndid(t *testing.T) {
	r := newRegistry(t, samples...)
	before, beforeAt := r.copyOf(), r.number()

	// First a stolen key signs validly. Only a ruling undoes that.
	stolenFrom := r.tree.Size
	r.do(write(entry.CodeCreateRecord, r.bob, entry.KindAssignment, "192.0.2.0/25", nil), "bob")
	stolen, stolenAt := r.copyOf(), r.number()

	// Then the replicas apply a change that nobody entitled had signed.
	r.forge(&entry.AddContact{Holder: r.alice, Contact: entry.Contact{Key: key("thief"), Roles: entry.AllRoles}}, []string{"alice"}, "thief")
	r.do(&entry.Transfer{From: r.alice, To: r.bob, Range: parse("10.0.2.0/23")}, "thief", "bob")
	r.do(write(entry.CodeCreateRecord, r.alice, entry.KindAssignment, "10.0.9.0/24", nil), "thief")
	r.do(write(entry.CodeEditRecord, r.alice, entry.KindAssignment, "10.0.1.0-10.0.1.99", map[string]string{"descr": "honest"}), "alice")
	forged, forgedAt := r.copyOf(), r.number()
	if _, _, err := r.open().Export(t.Context(), everything); err == nil || !strings.Contains(err.Error(), "cadastre audit") {
		t.Fatalf("a forged state was exported: %v", err)
	}

	r.recover(rules.Ruling{Stolen: []rules.Theft{{Key: key("bob"), From: stolenFrom}}})
	r.catchUp(before, beforeAt)
	for d, since := range map[*downstream]checkpoint.Number{stolen: stolenAt, forged: forgedAt} {
		lines := r.catchUp(d, since)
		if lines[0].Forged != (d == forged) || !slices.ContainsFunc(lines, func(l Line) bool { return l.Undone }) {
			t.Errorf("since %s, the lines do not say what was undone: %+v", since, lines)
		}
	}
}

func TestSavedProgressGivesTheSameExportAndNeverGoesBack(t *testing.T) {
	r, dir := newRegistry(t, samples...), t.TempDir()
	old, since := r.open(), r.number()
	for _, numbers := range []string{"10.0.3.0/24", "10.0.4.0/24"} {
		r.do(write(entry.CodeCreateRecord, r.alice, entry.KindAssignment, numbers, nil), "alice")
		log := r.open()
		r.check(log.Resume(dir))
		past, view, err := log.Export(t.Context(), since)
		r.check(err, log.Save(dir))
		if view.State.Root() != r.txn.Root() || past.Forged {
			t.Error("the resumed export is of another state")
		}
		since = view.Checkpoint
	}
	if old.Resume(dir) == nil {
		t.Error("an older copy was accepted after a newer one")
	}
}

func TestAgeIsThatOfTheFreshestCopy(t *testing.T) {
	r := newRegistry(t, samples...)
	fresh, e, now := filepath.Join(t.TempDir(), "fresh"), r.chain.Current(), time.Unix(1767225600, 0).Add(72*time.Hour)
	r.check(os.CopyFS(fresh, os.DirFS(r.archive.Dir)))
	r.check(archive.PutCheckpoint(fresh, trusttest.Cosign(trusttest.Sign(e, r.tree), now, e.Config.Cosigners()...).Bytes()))
	for _, copies := range [][]string{{r.archive.Dir, fresh}, {fresh, r.archive.Dir}} {
		if _, view, err := must(Open(t.Context(), r.founding, copies, nil)).Export(t.Context(), everything); err != nil || !view.Time.Equal(now) {
			t.Errorf("from %q the export is of %s, not %s: %v", copies, view.Time, now, err)
		}
	}
}

func TestSerialRisesAcrossARecoveryThatGaveUpEntries(t *testing.T) {
	before, after := serial(checkpoint.Number{Epoch: 1, Size: 900}), serial(checkpoint.Number{Epoch: 2, Size: 800})
	if before != 900 || after <= before {
		t.Errorf("got %d and then %d", before, after)
	}
}

func TestDifferencesRestoreTheHoldingsUnderAForgedHandle(t *testing.T) {
	r := newRegistry(t, samples...)
	r.forge(&entry.SetFields{Holder: r.alice, Fields: entry.Fields{}.With(entry.FieldHandle, "THIEF")}, []string{"alice"}, "thief")
	d, since := r.copyOf(), r.number()
	r.recover(rules.Ruling{})
	r.catchUp(d, since)
}
