package keyring

import (
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/sig"
)

func TestTrusteesAddNoContactToAHolderThatRefusedThem(t *testing.T) {
	holder, key := entry.HolderID{1}, sig.PublicKey{3}
	for _, lastResort := range []bool{true, false} {
		k := foundedKeyring(holder)
		k.Take(&Step{Index: 2, ID: holder, Change: &entry.Change{Op: &entry.Enrol{LastResort: lastResort}}})
		add := &entry.AddContact{Holder: holder, Contact: entry.Contact{Key: key, Roles: entry.AllRoles}}
		k.Take(&Step{Index: 5, Signers: []sig.PublicKey{{9}}, Change: &entry.Change{Stamp: entry.Stamp{Seen: 5}, Op: add}})
		if own := k.Has([]sig.PublicKey{key}); own != lastResort {
			t.Errorf("with last resort %t, the key is the holder's own: %t", lastResort, own)
		}
	}
}
