package trust_test

import (
	"strings"
	"testing"

	"filippo.io/edwards25519"

	"meridian.example/cadastre/entry"
	tt "meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trust"
)

func negative(key sig.PublicKey) sig.PublicKey { key[31] ^= 0x80; return key }

func TestTwoMembersThatAreOneAreRefusedOnlyWhenTheyAreAdmitted(t *testing.T) {
	plusTorsion := func(key sig.PublicKey) sig.PublicKey {
		p, _ := new(edwards25519.Point).SetBytes(key[:])
		ofOrderFour, _ := new(edwards25519.Point).SetBytes(make([]byte, 32))
		return sig.PublicKey(p.Add(p, ofOrderFour).Bytes())
	}
	for name, spoil := range map[string]func(w, m []trust.Cosigner){
		"a key and its negative": func(w, _ []trust.Cosigner) { w[1].Key = negative(w[0].Key) },
		"a key plus torsion":     func(w, m []trust.Cosigner) { m[0].Key = plusTorsion(w[0].Key) },
		"one URL":                func(w, m []trust.Cosigner) { w[0].URL, m[0].URL = "https://a.example", "https://A.example.:443" },
	} {
		sound := tt.Found(t, tt.Founding(7, 5, 3))
		founding := tt.Founding(7, 5, 3)
		spoil(founding.Config.Witnesses.Members, founding.Config.Mirrors.Members)
		for _, err := range []error{founding.Config.CheckMargin(nil), sound.CheckNextConfig(&founding.Config, entry.Setup{}, rules.Ruling{})} {
			if err == nil || !strings.Contains(err.Error(), "witness-0 and") {
				t.Errorf("%s: admitted: %v", name, err)
			}
		}
		if err := tt.Found(t, founding).CheckNextConfig(&founding.Config, entry.Setup{}, rules.Ruling{}); err != nil {
			t.Errorf("%s: a stored roster holds up the next epoch: %v", name, err)
		}
	}
	c := tt.Founding(7, 5, 3).Config
	c.Witnesses.Members[0].URL, c.Witnesses.Members[1].URL = "https://bastion.example/a", "https://bastion.example/b"
	if err := c.CheckMargin(nil); err != nil {
		t.Errorf("two paths of one host: %v", err)
	}
}

func TestOneURLInTwoSpellingsIsRefused(t *testing.T) {
	chain := tt.Found(t, tt.Founding(7, 5, 3))
	for plain, others := range map[string]string{
		"[2001:db8::1]": "[2001:DB8:0::1] [2001:db8::0.0.0.1] [2001:db8::1%25eth0]",
		"192.0.2.1":     "[::ffff:192.0.2.1] [::ffff:c000:201] 192.0.2.1. 192.0.2.01 192.0.513 0xC0.0.2.1 3221225985",
		"w.example":     "w.example/. w.example/a/.. w.example/%2e",
		"w.example/a":   "w.example//a w.example/./a w.example/../a w.example/%61",
	} {
		for other := range strings.FieldsSeq(others + " 1.example") {
			c := tt.Founding(7, 5, 3).Config
			c.Witnesses.Members[0].URL, c.Witnesses.Members[1].URL = "https://"+plain, "https://"+other
			if err := chain.CheckNextConfig(&c, entry.Setup{}, rules.Ruling{}); (err == nil) != (other == "1.example") {
				t.Errorf("%s beside %s: %v", other, plain, err)
			}
		}
	}
}

func registrars(keys ...sig.PublicKey) entry.Setup {
	pool := entry.Setup{TransferThreshold: 1, ManageThreshold: 1}
	for _, key := range keys {
		pool.Contacts = append(pool.Contacts, entry.Contact{Key: key, Roles: entry.AllRoles})
	}
	return pool
}

func TestARegistrarThatSharesASecretIsRefusedOnlyWhenItIsAdmitted(t *testing.T) {
	sound, own := tt.Found(t, tt.Founding(7, 5, 3)), tt.Key("new registrar").Public()
	c := &sound.Current().Record.Config
	for _, other := range []sig.PublicKey{own, c.LogKey, c.Trustees[0].Key, c.Witnesses.Members[0].Key, c.Mirrors.Members[0].Key} {
		founding := tt.Founding(7, 5, 3)
		founding.Pool = registrars(own, negative(other))
		for _, err := range []error{founding.CheckFounding(), sound.CheckNextConfig(c, founding.Pool, rules.Ruling{})} {
			if err == nil || !strings.Contains(err.Error(), c.RoleOf(other)+" have the same key") {
				t.Errorf("the negative of %q: %v", c.RoleOf(other), err)
			}
		}
		if err := tt.Found(t, founding).CheckNextConfig(c, entry.Setup{}, rules.Ruling{}); err != nil {
			t.Errorf("a stored roster holds up an upkeep: %v", err)
		}
	}
}

func TestTheNegativeOfABarredKeyIsBarred(t *testing.T) {
	chain, stolen := tt.Found(t, tt.Founding(7, 5, 3)), tt.Key("stolen").Public()
	registrar := chain.Registrars().Contacts[0].Key
	for want, key := range map[string]sig.PublicKey{"same key": registrar, "retired": chain.Current().Config.LogKey, "stolen": stolen} {
		next := chain.Current().Record.Config.Clone()
		next.LogKey = negative(key)
		if err := chain.CheckNextConfig(&next, entry.Setup{}, rules.Ruling{Stolen: []rules.Theft{{Key: stolen}}}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
	txn := state.Empty().Begin()
	rules.OpenEpoch(txn, chain.Current().Effect())
	if trust.CheckNeverRegistrar(txn, registrars(negative(registrar))) == nil {
		t.Error("the old registrar's negative passes for a new key")
	}
}

func TestANewRosterLeavesARecoveryPossibleWithTwelveOfFortyOffline(t *testing.T) {
	withStock := func(n int) *trust.Record {
		founding := tt.Founding(40, 25, 3)
		for i := range n {
			founding.Config.Witnesses.Members[i].Stock = true
		}
		return founding
	}
	plain, older := tt.Found(t, withStock(0)), tt.Found(t, withStock(5))
	for stock := range 7 {
		next := &withStock(stock).Config
		canAnswer := 40-stock-12 >= 25
		for _, err := range []error{next.CheckMargin(nil), plain.CheckNextConfig(next, entry.Setup{}, rules.Ruling{})} {
			if (err == nil) != canAnswer || err != nil && !strings.Contains(err.Error(), "at most 3 stock") {
				t.Errorf("%d stock witnesses: %v", stock, err)
			}
		}
		if err := older.CheckNextConfig(next, entry.Setup{}, rules.Ruling{}); (err == nil) != (stock <= 5) {
			t.Errorf("%d stock witnesses after 5: %v", stock, err)
		}
	}
}
