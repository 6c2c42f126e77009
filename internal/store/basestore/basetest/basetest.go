// Package basetest makes bases whose pieces mean nothing, for the tests of those who keep and send them.
package basetest

import (
	"crypto/sha256"
	"fmt"
	"testing"

	"meridian.example/cadastre/bases"
	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/store/basestore"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/trust"
)

// Make stores a base in a folder. Its state has so many whole pieces, and then a short one.
func Make(t testing.TB, in basestore.Folder, size uint64, whole int) *bases.Base {
	t.Helper()
	b := &bases.Base{Epoch: 1, Tree: checkpoint.Tree{Size: size}}
	add := func(kind bases.Kind, length int) {
		plain := make([]byte, length)
		copy(plain, fmt.Sprint(size, len(b.Pieces), kind))
		p := bases.Piece{Kind: kind, Length: length, Hash: sha256.Sum256(plain)}
		b.Pieces = append(b.Pieces, p)
		if err := in.PutPiece(p, plain); err != nil {
			t.Fatal(err)
		}
	}
	for range whole {
		add(bases.State, bases.MaxPieceBytes)
	}
	for _, kind := range []bases.Kind{bases.State, bases.Carry, bases.Count} {
		add(kind, 100)
	}
	if err := in.PutBase(b); err != nil {
		t.Fatal(err)
	}
	return b
}

// Vouch returns a vouch in the chain's newest epoch, signed by those of trusttest's trustees.
func Vouch(chain *trust.Chain, id trust.BaseID, trustees ...int) *trust.Vouch {
	return Sign(chain.Vouch(chain.Current().Record, id), trustees...)
}

// Sign adds the signatures of those of trusttest's trustees.
func Sign(v *trust.Vouch, trustees ...int) *trust.Vouch {
	for _, i := range trustees {
		v.Sign(trusttest.Key(fmt.Sprint("trustee-", i)))
	}
	return v
}
