package trust_test

import (
	"strings"
	"testing"

	"filippo.io/edwards25519"

	"meridian.example/cadastre/entry"
	tt "meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

func TestTwoMembersThatAreOneAreRefusedOnlyWhenTheyAreAdmitted(t *testing.T) {
	negative := func(key sig.PublicKey) sig.PublicKey { key[31] ^= 0x80; return key }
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
