package sig

import (
	"fmt"

	"filippo.io/edwards25519"
)

// minusOne is the group's order less one.
var minusOne = func() *edwards25519.Scalar {
	one, _ := edwards25519.NewScalar().SetCanonicalBytes([]byte{1, 31: 0}) // 1 is canonical
	return one.Negate(one)
}()

// CheckUsable refuses a key that RFC 8032's key generation cannot have made, and
// so 15 of every 16 mistyped ones. It is for keys that are about to be given a
// role. Verify accepts more, and validity must never depend on this.
func (k PublicKey) CheckUsable() error {
	identity := edwards25519.NewIdentityPoint()
	p, err := new(edwards25519.Point).SetBytes(k[:])
	if err == nil && p.Equal(identity) == 0 {
		// A generated key is a multiple of the base point, so the group's order annihilates it.
		q := new(edwards25519.Point).ScalarMult(minusOne, p)
		if q.Add(q, p).Equal(identity) == 1 {
			return nil
		}
	}
	return fmt.Errorf("%s is not a usable Ed25519 key, so nobody can sign for it: copy it again from \"cadastre key show\"", k)
}
