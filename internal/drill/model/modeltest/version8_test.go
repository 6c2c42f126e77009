package modeltest

import (
	"testing"

	"meridian.example/cadastre/internal/testenv"
)

func TestPutContactsAndRangesDoNotDiffer(t *testing.T) {
	testenv.Slow(t)
	compareTangles(t, 32, TangledWithRanges, []string{
		"an upkeep from version 7 to 8", "applied put-contact", "link to put-contact", "irregular, too-few-keys",
		"class 6, no-contact", "class 6, not-held", "class 6, no-record", "class 6, limited-key", "partly applied, class 6", "link to class 6",
	})
}
