package trust_test

import (
	"testing"

	tt "meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/trust"
)

func TestAnAddressGivesWayToAURLThatALaterRecordChanges(t *testing.T) {
	founding := tt.Founding(4, 3, 3)
	founding.Config.Mirrors.Members[0].URL = "https://first.example"
	founding.Config.Mirrors.Members[1].URL = "https://first.example"
	addresses := trust.Addresses{Replicas: []string{"https://proxy.example"}, Cosigners: map[string]string{
		"mirror-0": "https://moved.example", "mirror-1": "https://moved.example", "newcomer": "https://moved.example",
	}}
	file := tt.Found(t, founding).WithAddresses(addresses)
	r := tt.Recovery(file.Current(), log.Tree(10))
	r.Config.Replicas = []string{"https://signed.example"}
	r.Config.Mirrors.Members[0].URL = "https://signed.example"
	r.Config.Mirrors.Members[2] = trust.Cosigner{Name: "newcomer", Key: tt.Key("newcomer").Public(), URL: "https://signed.example"}
	followed := tt.Extend(t, file, r)
	reread := func(c *trust.Chain) *trust.Chain {
		c, err := trust.Parse(c.Marshal())
		if err != nil {
			t.Fatal(err)
		}
		return c
	}
	for name, c := range map[string]struct {
		chain          *trust.Chain
		cosigner, want string
	}{
		"changed":                   {followed, "mirror-0", "https://signed.example"},
		"changed, and saved":        {reread(followed), "mirror-0", "https://signed.example"},
		"unchanged":                 {followed, "mirror-1", "https://moved.example"},
		"written for a later epoch": {followed, "newcomer", "https://moved.example"},
		"before the record":         {reread(followed.UpTo(1)), "mirror-0", "https://moved.example"},
		"written after that record": {reread(followed.WithAddresses(addresses)), "mirror-0", "https://moved.example"},
	} {
		if got, _ := c.chain.Current().Cosigner(c.cosigner); got.URL != c.want {
			t.Errorf("%s: %s is called at %s, want %s", name, c.cosigner, got.URL, c.want)
		}
	}
	if got := followed.Current().Config.Replicas; len(got) != 2 {
		t.Errorf("replicas are tried at %v, want the address and the signed URL", got)
	}
}
