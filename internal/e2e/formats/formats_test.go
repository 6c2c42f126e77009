package formats

import (
	"bytes"
	"encoding/json"
	"io/fs"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"golang.org/x/mod/semver"

	"meridian.example/cadastre/certificate"
	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/drill/cluster/clustertest"
	"meridian.example/cadastre/internal/incident/dispute"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/incident/workdir/saved"
	"meridian.example/cadastre/internal/node/witness"
	"meridian.example/cadastre/internal/registry/exporter"
	"meridian.example/cadastre/internal/registry/importer"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/internal/store/archive/logstore"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trust"
)

// What TestWrite puts in a set. Each change is followed by a seal.
const (
	enrolled, allocated, voided = 3, 5, 11
	contract                    = "a contract"
	customersRange              = "198.51.100.64/26"
)

var check = logtest.Must

var binary string

func TestMain(m *testing.M) { clustertest.Main(m, &binary) }

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// Nothing here may use the network: a set's addresses were those of its day. The
// Raft log and the fence's answers are opened by their own packages' tests.
func TestEveryFormatOfEveryReleaseStillOpens(t *testing.T) {
	t.Run("watch positions", resumeEveryWatch)
	for _, set := range must(fs.Glob(os.DirFS("testdata"), "v*")) {
		t.Run(set, func(t *testing.T) {
			dir := t.TempDir()
			check(t, os.CopyFS(dir, os.DirFS(filepath.Join("testdata", set))))
			t.Chdir(dir)
			founded := must(trust.Parse(must(os.ReadFile("trust"))))
			chain := must(founded.Extend(must(trust.ParseRecord(must(os.ReadFile("audit/record"))))))
			t.Run("commands", openByCommand)
			t.Run("archive", func(t *testing.T) { openArchive(t, chain) })
			t.Run("progress", func(t *testing.T) { openProgress(t, chain) })
			t.Run("witness", func(t *testing.T) { openWitness(t, founded) })
			t.Run("member", openMember)
			t.Run("stripped certificate", refuseStrippedCertificate)
			if semver.Compare(set, "v0.4.0") >= 0 {
				t.Run("files since 0.4.0", openNewerFiles)
			}
			if semver.Compare(set, "v0.9.0") >= 0 {
				t.Run("files since 0.9.0", openRoutesAndStatements)
			}
			if semver.Compare(set, "v0.12.0") >= 0 {
				t.Run("AS sets", openASSets)
			}
			if semver.Compare(set, "v0.15.0") >= 0 {
				t.Run("key with a range", openKeyWithARange)
			}
			if semver.Compare(set, "v0.16.0") >= 0 {
				t.Run("bases", func(t *testing.T) { openBases(t, founded, chain) })
			}
		})
	}
}

// Each check waits a second for the registry, so all run at once, however few the cores.
func TestTheBackupOfEveryReleaseIsStillChecked(t *testing.T) {
	var checks sync.WaitGroup
	for _, set := range must(fs.Glob(os.DirFS("testdata"), "v*")) {
		checks.Go(func() { t.Run(set, func(t *testing.T) { checkBackup(t, set) }) })
	}
	checks.Wait()
}

func checkBackup(t *testing.T, set string) {
	dir := t.TempDir()
	check(t, os.CopyFS(dir, os.DirFS(filepath.Join("testdata", set))))
	down := httptest.NewServer(http.NotFoundHandler()) // in place of the registry, which the check asks
	defer down.Close()
	cmd := exec.CommandContext(t.Context(), binary, "backup", "check", "backup", "--trust", "trust", "--replica", down.URL, "--timeout", "1s")
	cmd.Dir = dir
	out, _ := cmd.CombinedOutput()
	status, want := 0, "Every entry is in checkpoint 2:"
	if set == "v0.1.0" { // which put no verdicts in a backup
		status = 4
	}
	if cmd.ProcessState.ExitCode() != status || !strings.Contains(string(out), want) {
		t.Errorf("%v, and wanted status %d and %q in\n%s", cmd.ProcessState, status, want, out)
	}
}

func openByCommand(t *testing.T) {
	for line, want := range map[string]string{
		"verify receipt":                         "transfer 198.51.100.0/25",
		"verify answer":                          "198.51.100.1",
		"verify history":                         "198.51.100.128/25",
		"verify audit/certificate --log replica": "Recomputed",
		"trustee show audit/fence --trust trust": "FENCE ORDER",
	} {
		cmd := exec.CommandContext(t.Context(), binary, strings.Fields(line)...)
		cmd.Env = append(os.Environ(), "CADASTRE_TRUST=trust")
		if out, err := cmd.CombinedOutput(); err != nil || !strings.Contains(string(out), want) {
			t.Errorf("%s: %v, and no %q in\n%s", line, err, want, out)
		}
	}
}

func openNewerFiles(t *testing.T) {
	notice := must(filepath.Glob("notices/MEMBER-*.notice"))[0]
	out, err := exec.CommandContext(t.Context(), binary, "verify", "--trust", "trust", notice).CombinedOutput()
	if err != nil || !strings.Contains(string(out), "198.51.100.128/25") {
		t.Errorf("the notice does not name what was undone: %v\n%s", err, out)
	}
	// A node keeps a certificate's verdicts apart, as its quarantine.
	kept, whole := must(certificate.Parse(must(os.ReadFile("replica/certificate-2")))), must(certificate.Parse(must(os.ReadFile("audit/certificate"))))
	if kept.Checkpoint.Checkpoint != whole.Checkpoint.Checkpoint || kept.Unlisted != 2 {
		t.Errorf("the replica's certificate is of %v, with %d verdicts", kept.Checkpoint.Checkpoint, kept.Unlisted)
	}
	var seals findings.Seals
	check(t, json.Unmarshal(must(os.ReadFile(filepath.Join("audit", workdir.SealsFile))), &seals))
	if head := must(saved.ReadReplay("audit")).Size; seals.Checked.Size != head {
		t.Errorf("the seals of %d entries were checked, of %d", seals.Checked.Size, head)
	}
	if hints := segment.ReadHints("sealed", 0)[0]; len(hints.Bytes) == 0 {
		t.Error("the sealed chunk has no hints")
	}
}

func openRoutesAndStatements(t *testing.T) {
	out, err := exec.CommandContext(t.Context(), binary, "export", "--trust", "trust", "--source", "replica", "--format", "vrp").CombinedOutput()
	if err != nil || !strings.Contains(string(out), "198.51.100.0/25") {
		t.Errorf("the route is not exported: %v\n%s", err, out)
	}
	bundle, change := must(client.ParseBundle(must(os.ReadFile("bundle")))), must(client.ParseChange(must(os.ReadFile("change"))))
	if len(bundle) != 1 || !bytes.Equal(bundle[0].Bytes(), change.Bytes()) {
		t.Error("the bundle does not hold the change")
	}
	d := must(dispute.Parse(must(os.ReadFile("dispute"))))
	if s := d.Signatures[0]; s.Key != change.Signatures[0].Key || !sig.Verify(s.Key, d.Digest(), s.Value) {
		t.Error("the dispute is not signed by the member")
	}
}

func openASSets(t *testing.T) {
	out, err := exec.CommandContext(t.Context(), binary, "export", "--trust", "trust", "--source", "replica", "--format", "rpsl").CombinedOutput()
	if text := string(out); err != nil || !strings.Contains(text, " AS-IMPORTED") || strings.Count(text, "AS-0") != 300 || strings.Contains(text, "AS64501") {
		t.Errorf("the sets are not exported: %v\n%.2000s", err, out)
	}
	stored := must(state.ReadSnapshot(bytes.NewReader(must(os.ReadFile(archive.StatePath("replica"))))))
	if members, err := stored.ShowSet("AS64497:AS-PAGED").Members(); len(members) != 300 {
		t.Errorf("the stored set has %d members: %v", len(members), err)
	}
}

func openKeyWithARange(t *testing.T) {
	out, err := exec.CommandContext(t.Context(), binary, "export", "--trust", "trust", "--source", "replica", "--format", "rpsl").CombinedOutput()
	if err != nil || !strings.Contains(string(out), "CUSTOMER") {
		t.Errorf("the customer's record is not exported: %v\n%.2000s", err, out)
	}
	a := must(archive.Open("replica", archive.Options{}))
	defer a.Close()
	member := must(entry.ParseChange(must(a.Log.Entry(enrolled)))).ID()
	stored := must(state.ReadSnapshot(bytes.NewReader(must(os.ReadFile(archive.StatePath("replica"))))))
	contacts := stored.ShowHolder(member).Contacts
	if !slices.ContainsFunc(contacts, func(c state.Contact) bool { return c.Range == must(number.Parse(customersRange)) }) {
		t.Errorf("no stored contact has the range: %v", contacts)
	}
}

func refuseStrippedCertificate(t *testing.T) {
	c, path := must(certificate.Parse(must(os.ReadFile("audit/certificate")))), filepath.Join(t.TempDir(), "stripped")
	c.Quarantine, c.Unlisted = nil, 1
	if err := os.WriteFile(path, must(c.Marshal()), 0o644); err != nil {
		t.Fatal(err)
	}
	out, err := exec.CommandContext(t.Context(), binary, "verify", "--trust", "trust", path).CombinedOutput()
	if err == nil || !strings.Contains(string(out), "stripped.verdicts") {
		t.Errorf("a certificate whose verdicts were taken out: %v\n%s", err, out)
	}
}

func openArchive(t *testing.T, chain *trust.Chain) {
	a := must(archive.Open("replica", archive.Options{}))
	defer a.Close()
	saved := must(chain.Verify(must(checkpoint.Parse(a.Checkpoint())))).Tree
	if a.Log.Size() != saved.Size || must(a.Log.Root(saved.Size)) != saved.Root {
		t.Fatalf("the tail does not hold the %d entries of its checkpoint", saved.Size)
	}
	entries := must(a.Log.Read(0, int(saved.Size), new(segment.Buffer)))
	snapshot := must(state.ReadSnapshot(bytes.NewReader(must(os.ReadFile(archive.StatePath(a.Dir))))))
	if !bytes.Equal(entry.Seal(snapshot.Root()), entries[saved.Size-1]) {
		t.Error("the state is not the one sealed")
	}
	if list := archive.ReadQuarantine(a.Dir); list.Len() != 2 || list.Root() != chain.Current().Record.QuarantineRoot {
		t.Errorf("the quarantine is %v", list)
	}
	documentOf := func(index uint64) document.Key {
		return document.Key{Index: index, Hash: must(entry.ParseChange(entries[index])).Documents()[0].Hash}
	}
	if data, err := a.Documents.Get(documentOf(allocated)); err != nil || !bytes.HasSuffix(data, []byte(contract)) {
		t.Errorf("the evidence is %q: %v", data, err)
	}
	if !a.Documents.Erased(documentOf(enrolled)) {
		t.Error("an erasure was forgotten")
	}

	must(os.Stat(filepath.Join("sealed", segment.Name(0))))
	sealed, want := must(logstore.Open("sealed", logstore.Options{})), fillChunk(entries)
	defer sealed.Close()
	if sealed.Size() != uint64(len(want)) || !slices.EqualFunc(must(sealed.Read(0, len(want), new(segment.Buffer))), want, bytes.Equal) {
		t.Error("the segment does not give back its entries")
	}
}

func openProgress(t *testing.T, chain *trust.Chain) {
	findings, replayed := must(findings.Read("audit")), must(saved.ReadReplay("audit"))
	if want := chain.Current().Record.QuarantineRoot; findings.Verdicts().Root() != want || replayed.Quarantine.Root() != want {
		t.Errorf("the findings have %v, and the progress %v", findings.Verdicts(), replayed.Quarantine)
	}
	if replayed.State.Root() != findings.HeadStateRoot {
		t.Error("the progress is not of the findings' state")
	}
	log := must(exporter.Open(t.Context(), chain, []string{"replica"}, progress.New(t.Output())))
	check(t, log.Resume("export"))
	if manifest := must(importer.Options{}.Load("manifest")); manifest.First != chain.Epoch(1).Record.Import {
		t.Error("the manifest is not the one that was imported")
	}
}

func openWitness(t *testing.T, founded *trust.Chain) {
	store := must(witness.Open("witness", must(sig.ReadKeyFile("witness.key")), founded, slog.New(slog.DiscardHandler)))
	defer store.Close()
	retained := must(store.Retained(0, checkpoint.MaxSize, 2, 100))
	least := 9
	if founded.Current().Escrows() { // such a witness retains one checkpoint a second, and not each one
		least = 4
	}
	if store.Chain().Current().Number != 2 || len(retained) < least || store.Latest().Checkpoint != retained[len(retained)-1].Checkpoint {
		t.Errorf("it is in epoch %d, with %d checkpoints", store.Chain().Current().Number, len(retained))
	}
}

func openMember(t *testing.T) {
	c := must(client.Open("trust", client.Options{Dir: "memory"}))
	defer c.Close()
	if head := c.Head(); head == nil || head.Number.Epoch != 2 {
		t.Errorf("the client remembers %v", head)
	}
	change, key := must(client.ParseChange(must(os.ReadFile("change")))), must(sig.ReadKeyFile("member.key"))
	if s := change.Signatures[0]; s.Key != key.Public() || !sig.Verify(s.Key, change.ID(), s.Value) {
		t.Error("the change is not signed by the member")
	}
}
