package explain

import (
	"testing"

	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/sig"
)

func TestAnEmptySelectionDoesNotMoveATheftToTheHead(t *testing.T) {
	key, from := sig.PublicKey{1}, uint64(10)
	ruling := ruling.Draft{Stolen: []ruling.DraftTheft{{Key: key, From: &from, Except: []uint64{12}}}}
	_, err := (&Drafter{rule: Stolen, ruling: &ruling, size: 100}).Amend(key)
	if theft := ruling.Stolen[0]; err == nil || *theft.From != 10 || len(theft.Except) != 1 {
		t.Errorf("the theft is from %d, except %v: %v", *theft.From, theft.Except, err)
	}
}
