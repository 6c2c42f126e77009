package ceremony

import (
	"math/big"
	"strings"

	"github.com/sethvargo/go-diceware/diceware"

	"meridian.example/cadastre/entry"
)

// wordCount words of a list of 6^5 carry 129 bits.
const wordCount = 10

// Words spells a digest for people who compare it by voice, with the EFF's long list of words.
// Trustees may run different releases, so the spelling must never change.
func Words(digest entry.Hash) string {
	list := diceware.WordListEffLarge()
	rest, face, sides := new(big.Int).SetBytes(digest[:]), new(big.Int), big.NewInt(6)
	words := make([]string, wordCount)
	for i := range words {
		roll := 0 // the list is indexed by the faces of dice, as decimal digits
		for range list.Digits() {
			rest.DivMod(rest, sides, face)
			roll = 10*roll + int(face.Int64()) + 1
		}
		words[i] = list.WordAt(roll)
	}
	return strings.Join(words, " ")
}
