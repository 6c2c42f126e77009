package found_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/registry/found"
	"meridian.example/cadastre/internal/store/archive"
	tt "meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trust"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func rosterText(witnesses int) string {
	text := fmt.Sprintf("registry r.example\nlog-key %s\nregistrar %s\nreplica http://127.0.0.1:1/\n", tt.Key("log-1").Public(), tt.Key("registrar").Public())
	for _, m := range tt.Group("trustee", 5, 0).Members {
		text += fmt.Sprintf("trustee %s %s\n", m.Name, m.Key)
	}
	for _, m := range tt.Group("witness", witnesses, 0).Members {
		text += fmt.Sprintf("witness %s %s http://127.0.0.1:2/%[1]s\n", m.Name, m.NoteKey())
	}
	return text + fmt.Sprintf("mirror m %s http://127.0.0.1:3\n", tt.Key("m").Public())
}

func readRoster(t testing.TB, text string) (*found.Roster, error) {
	path := filepath.Join(t.TempDir(), "roster")
	must(t, os.WriteFile(path, []byte(text), 0o644))
	return found.ReadRoster(path)
}

func chunks(t *testing.T, holders int) [][]byte {
	var m entry.Manifest
	for i := range holders {
		name := fmt.Sprint("H-", i)
		must(t, m.Add(entry.Imported{What: entry.ImportHolder, Holder: entry.ImportedHolder(name), Fields: entry.Fields{}.With(entry.FieldHandle, name)}))
	}
	_, all := m.Finish()
	return all
}

func TestRosterMistakesNameTheirLine(t *testing.T) {
	good := rosterText(40)
	r, err := readRoster(t, "\ufeff"+strings.ReplaceAll(good, "\n", " \r\n"))
	if err != nil || r.Config.Witnesses.Quorum != 25 || r.Config.TrusteeQuorum != 3 || r.Config.Mirrors.Quorum != 1 {
		t.Fatal(r, err)
	}
	logKeyAsRegistrar := "registrar-quorum 2\nregistrar " + tt.Key("log-1").Public().String()
	for text, want := range map[string]string{
		good + "witness-quorum 20\n":                                 "half or less",
		good + "witness-quorum 0\n":                                  "half or less",
		"witness w\n" + good:                                         "roster:1: write: witness NAME KEY URL",
		"registry other\n" + good:                                    "roster:2: registry is given twice",
		"replica https://escrow:sesame@r.example\n" + good:           "roster:1: the URL holds a user name or a password",
		"replica https://r.example:73810\n" + good:                   "ports run from",
		"replica https://0.0.0.0:7380\n" + good:                      "address to listen on",
		"registrar 58" + strings.Repeat("6", 61) + "7\n" + good:      "not a usable Ed25519 key",
		good + logKeyAsRegistrar:                                     "a registrar and the log key have the same key",
		good + "registrar " + tt.Key("second").Public().String():     `write "registrar-quorum 2"`,
		"trustee t abc\n" + good:                                     "roster:1: \"abc\" is not a public key",
		strings.ReplaceAll(good, "\n", "\r"):                         "CR alone",
		"\xff\xfer\x00":                                              "not UTF-8",
		good[:strings.Index(good, "mirror")]:                         "no mirror is listed",
		good[:strings.Index(good, "mirror")] + "mirror-quorum 0\n":   "no mirror is listed",
		strings.Replace(good, "witness witness-0 ", "witness w ", 1): "signs as witness-0",
	} {
		r, err := readRoster(t, text)
		if err == nil {
			_, err = found.Draft(r, nil)
		}
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

// checkSeed replays the seed's log, as an audit will.
func checkSeed(t *testing.T, dir string, chain *trust.Chain) {
	t.Helper()
	a, err := archive.Open(filepath.Join(dir, found.SeedDir), archive.Options{})
	must(t, err)
	defer func() { must(t, a.Close()) }()
	txn := state.Empty().Begin()
	rules.OpenEpoch(txn, chain.Current().Effect())
	var record, last []byte
	for i := range a.Log.Size() {
		last, err = a.Log.Entry(i)
		must(t, err)
		if part, _, ok := entry.ParseEpochPart(last); ok {
			record = append(record, part...)
		} else if entry.TypeOf(last) == entry.TypeImport && rules.Import(txn, i, last) != rules.None {
			t.Fatalf("entry %d does not import", i)
		}
	}
	r := chain.Current().Record
	if sealed, _ := entry.ParseSeal(last); sealed != txn.Root() || sealed != r.StateRoot || string(record) != string(r.Marshal()) {
		t.Errorf("sealed %s, replayed %x, signed %s", sealed, txn.Root(), r.StateRoot)
	}
}

func TestNothingIsWrittenBeforeAQuorumSigns(t *testing.T) {
	roster, err := readRoster(t, rosterText(4))
	must(t, err)
	f, err := found.Draft(roster, slices.Values(chunks(t, 3000)))
	must(t, err)
	dir := t.TempDir()
	f.Record.Sign(tt.Key("trustee-0"))
	f.Record.Sign(tt.Key("trustee-1"))
	_, err = f.Finish(dir)
	if files, _ := os.ReadDir(dir); !errors.Is(err, trust.ErrNotApproved) || len(files) > 0 {
		t.Fatal(err, files)
	}
	f.Record.Sign(tt.Key("trustee-4"))
	chain, err := f.Finish(dir)
	must(t, err)
	checkSeed(t, dir, chain)
	if _, err := f.Finish(dir); err == nil {
		t.Error("a second founding overwrote the first")
	}
	must(t, os.Remove(filepath.Join(dir, found.TrustFile))) // as a crash would leave it
	_, err = f.Finish(dir)
	must(t, err)
}

// Spare signatures can push the record into one more entry, and so move the
// import that the signed state root has already placed.
func TestSpareSignaturesDoNotShiftTheImport(t *testing.T) {
	roster, err := readRoster(t, rosterText(4))
	must(t, err)
	f, err := found.Draft(roster, slices.Values(chunks(t, 1)))
	must(t, err)
	roster.Config.Replicas[0] += "/" + strings.Repeat("x", entry.MaxSize-100-len(tt.Approve(f.Record).Marshal()))
	f, err = found.Draft(roster, slices.Values(chunks(t, 1)))
	must(t, err)
	tt.Approve(f.Record).Sign(tt.Key("trustee-3"))
	if len(entry.EpochParts(f.Record.Marshal())) != 2 {
		t.Fatal("the fourth signature should spill over")
	}
	dir := t.TempDir()
	chain, err := f.Finish(dir)
	must(t, err)
	checkSeed(t, dir, chain)
}

func TestPoolThatNobodyCanSignForIsNeverDrafted(t *testing.T) {
	good := rosterText(4)
	for _, text := range []string{good + "registrar-quorum 2\n", strings.Replace(good, "registrar ", "# ", 1), strings.Replace(good, "\nreplica", " edit,transfer\nreplica", 1)} {
		roster, err := readRoster(t, text)
		must(t, err)
		if _, err := found.Draft(roster, nil); err == nil || !strings.Contains(err.Error(), "too few registrars") {
			t.Errorf("with the pool %+v: %v", roster.Pool, err)
		}
	}
}

func TestBrokenImportIsNeverDrafted(t *testing.T) {
	roster, err := readRoster(t, rosterText(4))
	must(t, err)
	all := chunks(t, 3000)
	for _, broken := range [][][]byte{all[:1], {all[0], all[2]}, {{1, 2}}} {
		if _, err := found.Draft(roster, slices.Values(broken)); err == nil {
			t.Errorf("drafted from %d chunks", len(broken))
		}
	}
}

func FuzzReadRoster(f *testing.F) {
	f.Add(rosterText(2))
	f.Fuzz(func(t *testing.T, text string) {
		roster, err := readRoster(t, text)
		if err != nil {
			return
		}
		if founding, err := found.Draft(roster, nil); err == nil {
			_, err = trust.ParseRecord(founding.Record.Marshal())
			must(t, err)
		}
	})
}

func TestASecondRunLeavesTheUnfinishedSeedOfTheFirstAlone(t *testing.T) {
	roster, err := readRoster(t, rosterText(4))
	must(t, err)
	f, err := found.Draft(roster, nil)
	must(t, err)
	tt.Approve(f.Record)
	dir := t.TempDir()
	unfinished := filepath.Join(dir, found.SeedDir+".unfinished")
	must(t, archive.Create(unfinished))
	first, err := durable.Lock(unfinished)
	must(t, err)
	defer first.Close()
	if _, err := f.Finish(dir); err == nil || !archive.Exists(unfinished) {
		t.Fatalf("the second run went ahead: %v", err)
	}
}

func TestALargeImportThatIsPutAwayAsItGoesHasTheRootOfAPlainOne(t *testing.T) {
	var m entry.Manifest
	holder, all := entry.ImportedHolder("H"), number.Prefix(number.IPv4, number.From64(10<<24), 8)
	must(t, m.Add(entry.Imported{What: entry.ImportHolder, Holder: holder}))
	must(t, m.Add(entry.Imported{What: entry.ImportHolding, Holder: holder, Name: entry.Name{Range: all}}))
	for i := range uint64(12_000) {
		name := entry.Name{Kind: entry.KindAssignment, Range: number.Single(number.IPv4, number.From64(10<<24+i*7919%(1<<16)))}
		must(t, m.Add(entry.Imported{What: entry.ImportRecord, Holder: holder, Name: name, Fields: entry.Fields{}.With("descr", fmt.Sprintf("%0800d", i))}))
	}
	_, imported := m.Finish()
	roster, err := readRoster(t, rosterText(7))
	must(t, err)
	f, err := found.Draft(roster, slices.Values(imported))
	must(t, err)
	plain := state.Empty().Begin()
	rules.OpenEpoch(plain, f.Record.Effect())
	for i, chunk := range imported {
		rules.Import(plain, uint64(1+i), chunk)
	}
	if plain.Root() != f.Record.StateRoot {
		t.Error("the roots differ")
	}
}

func TestAnImportThatReadsDifferentlyASecondTimeFoundsNothing(t *testing.T) {
	roster, err := readRoster(t, rosterText(4))
	must(t, err)
	imported := chunks(t, 100)
	f, err := found.Draft(roster, slices.Values(imported))
	must(t, err)
	for _, trustee := range []string{"trustee-0", "trustee-1", "trustee-2"} {
		f.Record.Sign(tt.Key(trustee))
	}
	imported[1][50] ^= 1
	dir := t.TempDir()
	if _, err := f.Finish(dir); err == nil || !strings.Contains(err.Error(), "reads differently") || found.Founded(dir) {
		t.Errorf("it ends with: %v", err)
	}
}
