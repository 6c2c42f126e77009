package backup

import (
	"path/filepath"
	"strings"
	"testing"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/logstore"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
)

func TestCheckRefusesAHoleThatNobodyGaveUp(t *testing.T) {
	t.Parallel()
	a, chain := live(t)
	dir := filepath.Join(t.TempDir(), "backup")
	_, err := Make(t.Context(), a.Dir, dir, chain, registrar)
	must(t, err)
	hash, err := a.Log.Hash(8, 0)
	must(t, err)
	hollow, err := logstore.SkeletonOf(a.Log, saved, merkle.Holes{{Level: 8, Hash: hash}})
	must(t, err)
	must(t, hollow.Write(archive.LogDir(dir)))
	_, err = Sign(t.Context(), dir, registrar)
	must(t, err)
	if _, err := Check(t.Context(), dir, chain, nil); err == nil || !strings.Contains(err.Error(), "no recovery gave them up") {
		t.Fatalf("got %v", err)
	}
}

func TestCheckDoubtsARegistrarThatALaterRecoveryReplaced(t *testing.T) {
	t.Parallel()
	a, chain := live(t)
	dir := filepath.Join(t.TempDir(), "backup")
	_, err := Make(t.Context(), a.Dir, dir, chain, registrar)
	must(t, err)
	root, err := a.Log.Root(saved)
	must(t, err)
	for want, stolen := range map[string][]rules.Theft{"ruled stolen": {{Key: registrar.Public(), From: 5}}, "not a known registrar key": nil} {
		record := trusttest.Recovery(chain.Current(), checkpoint.Tree{Size: saved, Root: root})
		record.Ruling.Stolen = stolen
		record.Pool.Contacts = []entry.Contact{{Key: trusttest.Key("next registrar").Public(), Roles: entry.AllRoles}}
		later := trusttest.Extend(t, chain, record)
		if s, err := Check(t.Context(), dir, later, nil); err != nil || !s.BeforeRecovery || !strings.Contains(s.SignerDoubt, want) {
			t.Errorf("got %+v, %v, want %q", s, err, want)
		}
		if s, err := Check(t.Context(), dir, later, []sig.PublicKey{registrar.Public()}); err != nil || s.SignerDoubt != "" {
			t.Errorf("with the signer named: %+v, %v", s, err)
		}
	}
}
