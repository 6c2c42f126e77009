package backup

import (
	"errors"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
	"meridian.example/cadastre/verdict"
)

const saved = 2*segment.ChunkSize - 9

var (
	must      = logtest.Must
	registrar = trusttest.Key("registrar")
)

// live returns an open archive whose log has run on past its checkpoint.
func live(t *testing.T) (*archive.Archive, *trust.Chain) {
	t.Helper()
	return liveFrom(t, trusttest.Founding(4, 3, 1))
}

func liveFrom(t *testing.T, founding *trust.Record) (*archive.Archive, *trust.Chain) {
	t.Helper()
	chain := trusttest.Found(t, founding)
	a, err := archive.Open(t.TempDir(), archive.Options{})
	must(t, err)
	t.Cleanup(func() { must(t, a.Close()) })
	entries := logtest.Tiny(0, 0, saved+100)
	change, data := logtest.Evidence(1)
	entries[5] = change
	e := chain.Current()
	note := trusttest.Cosign(trusttest.Sign(e, checkpoint.Tree{Size: saved, Root: logtest.Root(entries[:saved])}), time.Unix(1e9, 0), e.Config.Cosigners()...)
	must(t, errors.Join(a.Log.Append(entries), a.Log.Seal(), a.PutRecord(1, e.Record.Marshal()), a.PutCheckpoint(note.Bytes()),
		a.Documents.Put(document.Document{Key: document.Key{Index: 5, Hash: data.Hash()}, Data: data})))
	return a, chain
}

func TestBackupStandsWithoutItsOriginal(t *testing.T) {
	t.Parallel()
	a, chain := live(t)
	server := httptest.NewServer(a.Handler(func(key sig.PublicKey) bool { return key == registrar.Public() }))
	defer server.Close()
	for _, from := range []string{a.Dir, server.URL} {
		dir := filepath.Join(t.TempDir(), "backup")
		made, err := Make(t.Context(), from, dir, chain, registrar)
		must(t, err)
		checked, err := Check(t.Context(), dir, chain, nil)
		must(t, err)
		ours, _ := os.Stat(filepath.Join(archive.LogDir(dir), segment.Name(0)))
		theirs, _ := os.Stat(filepath.Join(archive.LogDir(a.Dir), segment.Name(0)))
		if *made != *checked || made.Checkpoint.Size != saved || made.MissingDocuments != 0 || os.SameFile(ours, theirs) {
			t.Fatalf("from %s: made %+v, checked %+v", from, made, checked)
		}
		if _, err := Make(t.Context(), from, dir, chain, registrar); err == nil {
			t.Fatal("a backup was overwritten")
		}
	}
}

func TestABackupKeepsTheLatestRecoverysVerdicts(t *testing.T) {
	t.Parallel()
	a, chain := live(t)
	verdicts := verdict.List{{Index: 5, Class: verdict.Unauthorized, Fault: rules.NoAuthority}}
	root, err := a.Log.Root(saved)
	must(t, err)
	record := trusttest.Recovery(chain.Current(), checkpoint.Tree{Size: saved, Root: root})
	record.QuarantineRoot = verdicts.Root()
	chain = trusttest.Extend(t, chain, record)
	root, err = a.Log.Root(a.Log.Size())
	must(t, err)
	e := chain.Current()
	note := trusttest.Cosign(trusttest.Sign(e, checkpoint.Tree{Size: a.Log.Size(), Root: root}), time.Unix(1e9, 0), e.Config.Cosigners()...)
	must(t, errors.Join(a.PutRecords(chain.Files()), a.PutCheckpoint(note.Bytes()), archive.PutQuarantine(a.Dir, verdicts)))
	server := httptest.NewServer(a.Handler(func(key sig.PublicKey) bool { return key == registrar.Public() }))
	defer server.Close()

	for _, from := range []string{a.Dir, server.URL} {
		dir := t.TempDir()
		_, err := Make(t.Context(), from, dir, chain, registrar)
		must(t, err)
		checked, err := Check(t.Context(), dir, chain, []sig.PublicKey{registrar.Public()})
		must(t, err)
		restored, err := archive.Open(t.TempDir(), archive.Options{Trust: chain, Seed: dir})
		must(t, err)
		if checked.MissingVerdicts || archive.ReadQuarantine(restored.Dir).Root() != verdicts.Root() {
			t.Errorf("a node that starts from the backup of %s lacks the verdicts", from)
		}
		must(t, restored.Close())
	}
}

func TestABackupWithoutDocumentsFailsAndLeavesNothingInTheWay(t *testing.T) {
	t.Parallel()
	a, chain := live(t)
	server := httptest.NewServer(a.Handler(func(sig.PublicKey) bool { return false }))
	defer server.Close()
	dir := filepath.Join(t.TempDir(), "backup")
	if _, err := Make(t.Context(), server.URL, dir, chain, registrar); err == nil || !strings.Contains(err.Error(), "--operator") {
		t.Fatalf("a node that serves no documents gave %v", err)
	}
	if _, err := Make(t.Context(), a.Dir, dir, trusttest.Found(t, trusttest.Founding(5, 3, 1)), registrar); err == nil {
		t.Fatal("another registry's trust file was accepted")
	}
	_, err := Make(t.Context(), a.Dir, dir, chain, registrar)
	must(t, err)
}

func TestSigningAgainHidesNoRewrite(t *testing.T) {
	t.Parallel()
	a, chain := live(t)
	good := filepath.Join(t.TempDir(), "backup")
	_, err := Make(t.Context(), a.Dir, good, chain, registrar)
	must(t, err)
	flip := func(name string) func(string) {
		return func(dir string) { logtest.Flip(t, filepath.Join(dir, name), 0.9) }
	}
	for _, c := range []struct {
		change func(dir string)
		signer *sig.PrivateKey
		want   string
	}{
		{flip("log/000000.seg"), nil, "has changed since it was signed"},
		{func(dir string) { must(t, os.WriteFile(filepath.Join(dir, "extra"), nil, 0o600)) }, nil, "not in the manifest"},
		{flip(manifestName), nil, "signature"},
		{flip("log/000000.seg"), registrar, "not those that the witnesses cosigned"},
		{flip("log/0000001.tail"), registrar, "tail is damaged"},
		{func(dir string) { flip("log/0000001.tail")(dir); flip("log/0000001.tail.spare")(dir) }, registrar, "does not hold the log"},
	} {
		dir := t.TempDir()
		must(t, os.CopyFS(dir, os.DirFS(good)))
		if c.change(dir); c.signer != nil {
			_, err := Sign(t.Context(), dir, c.signer)
			must(t, err)
		}
		if _, err := Check(t.Context(), dir, chain, nil); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("got %v, want %q", err, c.want)
		}
	}
	if _, err := Check(t.Context(), good, trusttest.Found(t, trusttest.Founding(5, 4, 1)), nil); err == nil {
		t.Error("another registry's trust file accepted the backup")
	}
}

func TestDamagedOriginalMakesNoBackup(t *testing.T) {
	t.Parallel()
	a, chain := live(t)
	logtest.Flip(t, filepath.Join(archive.LogDir(a.Dir), segment.Name(0)), 0.3)
	dir := t.TempDir()
	_, err := Make(t.Context(), a.Dir, dir, chain, registrar)
	if _, missing := os.Stat(filepath.Join(dir, manifestName)); err == nil || missing == nil {
		t.Fatalf("it was signed: %v", err)
	}
}

func FuzzManifest(f *testing.F) {
	dir := f.TempDir()
	_, err := Sign(f.Context(), dir, registrar)
	file, _ := os.ReadFile(filepath.Join(dir, manifestName))
	must(f, err)
	f.Add(file)
	f.Fuzz(func(t *testing.T, file []byte) {
		if body, signer, err := parseManifest(file); err == nil && (body != manifestHeader || signer != registrar.Public()) {
			t.Fatalf("%q passed as signed by %s", body, signer)
		}
	})
}

func TestNoBackupLeavesOutTheDocumentsOfUnknownRules(t *testing.T) {
	t.Parallel()
	founding := trusttest.Founding(4, 3, 1)
	founding.Config.Rules = rules.Version + 1
	a, chain := liveFrom(t, founding)
	if _, err := Make(t.Context(), a.Dir, t.TempDir(), chain, registrar); !errors.Is(err, rules.UnknownVersionError(rules.Version+1)) {
		t.Errorf("making it: %v", err)
	}
}
