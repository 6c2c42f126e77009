package routes

import (
	"encoding/json"
	"os"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/notice"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
)

func TestANoticeDraftsTheRolesThatAddingAHiddenContactWiped(t *testing.T) {
	s := newSceneUnder(t, rules.SetsVersion) // from version 8, the command wipes nothing
	keyOf := func(name string) sig.PublicKey { return site.Must(sig.ReadKeyFile(s.path(name + ".key"))).Public() }
	s.run("key new manager.key")
	s.run("contact add VICTIM manager.key --roles manage --key victim.key")
	// These happen before and after the thief's change, and the holder's new addition.
	cases := map[string]struct {
		before, theft, after string
		want                 entry.Roles
	}{
		"removed":     {theft: "remove VICTIM KEY", want: entry.AllRoles},
		"revoked":     {theft: "revoke VICTIM KEY manage", before: "revoke VICTIM KEY transfer", want: entry.RoleEdit | entry.RoleManage},
		"demoted":     {theft: "remove VICTIM KEY", before: "revoke VICTIM KEY manage", want: entry.RoleEdit | entry.RoleTransfer},
		"thenrevoked": {theft: "remove VICTIM KEY", after: "revoke VICTIM KEY manage", want: entry.RoleEdit | entry.RoleTransfer},
	}
	contact := func(name, line, signer string) {
		if line != "" {
			s.run("contact " + strings.Replace(line, "KEY", name+".key", 1) + " --key " + signer)
		}
	}
	for name, c := range cases {
		s.run("key new " + name + ".key")
		contact(name, "add VICTIM KEY --roles edit,transfer,manage", "victim.key")
		contact(name, c.before, "victim.key")
	}
	s.run("contact details VICTIM removed.key --key victim.key", s.write("details", "a name"))
	ruling := s.stolenFromNow(keyOf("manager"))
	for name, c := range cases {
		contact(name, c.theft, "manager.key")
		contact(name, "add VICTIM KEY", "victim.key")
		contact(name, c.after, "victim.key")
	}
	s.recoverAndSignDrafts(ruling)
	roles := map[sig.PublicKey]entry.Roles{}
	for _, c := range site.Must(s.Client().Holder(t.Context(), "VICTIM")).Contacts {
		roles[c.Key] = c.Roles
	}
	for name, c := range cases {
		if got := roles[keyOf(name)]; got != c.want {
			t.Errorf("the key that was %s has %s, want %s", name, got, c.want)
		}
	}
	s.Expect(s.victimsNotice(), "NOT RESTORED: the details .* "+keyOf("removed").String())

	for _, alter := range []func(*notice.Wipe){
		func(w *notice.Wipe) { w.Key = keyOf("other") },
		func(w *notice.Wipe) { w.Role = entry.AllRoles },
		func(w *notice.Wipe) { w.Hidden = w.Given.Index },
	} {
		var f notice.File
		site.Must(0, json.Unmarshal(site.Must(os.ReadFile(s.noticeOf("VICTIM"))), &f))
		alter(&f.Wipes[0])
		s.refused("verify "+s.write("false.notice", string(site.Must(f.Marshal()))), "not proven to have given")
	}
}
