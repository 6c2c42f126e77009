package cosign

import (
	"slices"
	"testing"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/trusttest"
)

func TestAGoodLogSignatureExcusesNoOtherNote(t *testing.T) {
	e := trusttest.Found(t, trusttest.Founding(4, 3, 0)).Current()
	log := trusttest.NewLog(20, 20)
	good, other := trusttest.Sign(e, log.Tree(10)), trusttest.Sign(e, log.Tree(11))
	withLines := func(s *checkpoint.Signed, lines ...[]checkpoint.Signature) *checkpoint.Signed {
		return &checkpoint.Signed{Checkpoint: s.Checkpoint, Signatures: slices.Concat(lines...)}
	}
	var checked logSignatures
	if err := checked.check(e, good); err != nil {
		t.Fatal(err)
	}
	for name, s := range map[string]*checkpoint.Signed{
		"no signature":             withLines(good),
		"another note's signature": withLines(good, other.Signatures),
		"a false line after it":    withLines(good, good.Signatures, other.Signatures),
		"the line on another note": withLines(other, good.Signatures),
	} {
		if checked.check(e, s) == nil {
			t.Errorf("it passed with %s", name)
		}
	}
}
