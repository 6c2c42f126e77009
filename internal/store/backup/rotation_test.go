package backup

import (
	"errors"
	"net/http/httptest"
	"net/http/httputil"
	"path/filepath"
	"testing"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

func TestCheckFollowsTheRegistrarsOwnChangesOfKey(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	chain := trusttest.Found(t, trusttest.Founding(4, 3, 1))
	e, next, intruder := chain.Current(), trusttest.Key("next registrar"), trusttest.Key("intruder")
	entries := logtest.Tiny(0, 0, saved)
	put := func(index uint64, signer *sig.PrivateKey, op entry.Op) {
		change := &entry.Change{Context: e.Context, Stamp: entry.Stamp{Seen: index, Seq: 1}, Op: op}
		change.Sign(signer)
		entries[index] = change.Bytes()
	}
	add := func(key *sig.PrivateKey) entry.Op {
		return &entry.AddContact{Holder: entry.Pool, Contact: entry.Contact{Key: key.Public(), Roles: entry.AllRoles}}
	}
	put(5, registrar, add(next))
	put(6, next, &entry.RemoveContact{Holder: entry.Pool, Key: registrar.Public()})
	put(7, registrar, add(intruder))
	editor := trusttest.Key("editor")
	put(8, next, &entry.AddContact{Holder: entry.Pool, Contact: entry.Contact{Key: editor.Public(), Roles: entry.RoleEdit}})
	a, err := archive.Open(t.TempDir(), archive.Options{})
	must(t, err)
	defer a.Close()
	note := trusttest.Cosign(trusttest.Sign(e, checkpoint.Tree{Size: saved, Root: logtest.Root(entries)}), time.Unix(1e9, 0), e.Config.Cosigners()...)
	must(t, errors.Join(a.Log.Append(entries), a.Log.Seal(), a.PutRecord(1, e.Record.Marshal()), a.PutCheckpoint(note.Bytes())))
	for key, passes := range map[*sig.PrivateKey]bool{registrar: false, next: true, intruder: false, editor: false} {
		dir := filepath.Join(t.TempDir(), "backup")
		made, err := Make(t.Context(), a.Dir, dir, chain, key)
		must(t, err)
		checked, err := Check(t.Context(), dir, chain, nil)
		must(t, err)
		if *made != *checked || (checked.SignerDoubt == "") != passes {
			t.Errorf("the backup by %s should pass: %t; got %+v and %+v", key.Public(), passes, made, checked)
		}
	}
}

func TestAnOldTrustFileBacksUpANodeThatProvesALaterLogKey(t *testing.T) {
	t.Parallel()
	old, entries := trusttest.Found(t, trusttest.Founding(4, 3, 1)), logtest.Tiny(0, 0, 3)
	e, tree := old.Current(), checkpoint.Tree{Size: 3, Root: logtest.Root(entries)}
	upkeep := trusttest.Recovery(e, tree)
	upkeep.Kind, upkeep.Pool, upkeep.StateRoot = trust.Upkeep, entry.Setup{}, trust.Hash{}
	var node *httptest.Server
	front := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
		r.Out.URL.Scheme, r.Out.URL.Host = "http", node.Listener.Addr().String()
	}})
	defer front.Close()
	upkeep.Config.Replicas = []string{front.URL}
	newest := trusttest.Extend(t, old, upkeep)
	a, err := archive.Open(t.TempDir(), archive.Options{Trust: newest, Key: trusttest.Key("log-2")})
	must(t, err)
	defer a.Close()
	note := trusttest.Cosign(trusttest.Sign(e, tree), time.Unix(1e9, 0), e.Config.Cosigners()...)
	must(t, errors.Join(a.Log.Append(entries), a.PutRecords(newest.Files()), a.PutCheckpoint(note.Bytes())))
	node = httptest.NewServer(a.Handler(func(sig.PublicKey) bool { return true }))
	defer node.Close()
	_, err = Make(t.Context(), front.URL, filepath.Join(t.TempDir(), "backup"), old, registrar)
	must(t, err)
}
