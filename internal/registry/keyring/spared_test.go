package keyring

import (
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/sig"
)

func TestAKeyThatAReplacementSparesStaysTheHoldersOwn(t *testing.T) {
	holder, first, second := entry.HolderID{1}, sig.PublicKey{1}, sig.PublicKey{2}
	order := func(index, seen uint64, b entry.Binding) *Step {
		change := &entry.Change{Stamp: entry.Stamp{Seen: seen}, Op: &entry.BindKeys{Bindings: []entry.Binding{b}}}
		return &Step{Index: index, Signers: []sig.PublicKey{{9}}, Change: change}
	}
	// The order that adds the key is logged first. It is spared only if it was drafted last.
	for added, spared := range map[uint64]bool{4: false, 6: true} {
		k := foundedKeyring(holder)
		k.Take(order(10, added, entry.Binding{Holder: holder, Key: second}))
		k.Take(order(11, 5, entry.Binding{Holder: holder}))
		k.Take(order(12, 7, entry.Binding{Holder: holder, Key: first}))
		if k.Has([]sig.PublicKey{second}) != spared || !k.Has([]sig.PublicKey{first}) {
			t.Errorf("a key added as of entry %d, against a replacement as of entry 5: spared should be %t", added, spared)
		}
	}
}
