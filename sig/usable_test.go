package sig_test

import (
	"testing"

	"meridian.example/cadastre/sig"
)

func TestMostMistypedKeysAreUnusableAndNoGeneratedOneIs(t *testing.T) {
	const keys = 320
	passed := 0
	for i := range keys {
		key := sig.KeyFromSeed([32]byte{byte(i), byte(i >> 8)}).Public()
		if err := key.CheckUsable(); err != nil {
			t.Fatal(err)
		}
		key[i%31] ^= 0x10
		if key.CheckUsable() == nil {
			passed++
		}
	}
	if passed > keys/8 {
		t.Errorf("%d of %d mistyped keys passed, and about one in 16 should", passed, keys)
	}
	for _, smallOrder := range []sig.PublicKey{{}, {1}} {
		if smallOrder.CheckUsable() == nil {
			t.Errorf("%s passed", smallOrder)
		}
	}
}
