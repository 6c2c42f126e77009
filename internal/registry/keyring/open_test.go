package keyring

import (
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
)

func TestRetiredTrusteesBindNoKeyAtTheFirstEntryOfAnEpoch(t *testing.T) {
	holder, key, retired, successor := entry.HolderID{1}, sig.PublicKey{3}, sig.PublicKey{8}, sig.PublicKey{9}
	epochOf := func(index uint64, trustee sig.PublicKey) rules.Epoch {
		return rules.Epoch{Index: index, Version: rules.Version, Trustees: entry.Trustees{Keys: []sig.PublicKey{trustee}, Threshold: 1}}
	}
	bind := &entry.Change{Stamp: entry.Stamp{Seen: 5}, Op: &entry.BindKeys{Bindings: []entry.Binding{{Holder: holder, Key: key}}}}
	for signer, binds := range map[sig.PublicKey]bool{retired: false, successor: true} {
		steps := []Step{{Index: 5, Change: bind, Signers: []sig.PublicKey{signer}}}
		if got := Before(6, holder, []rules.Epoch{epochOf(0, retired), epochOf(5, successor)}, steps).Has([]sig.PublicKey{key}); got != binds {
			t.Errorf("the order of trustee %.2s binds the key: %t", signer, got)
		}
	}
}
