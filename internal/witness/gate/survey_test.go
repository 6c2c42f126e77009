package gate_test

import (
	"testing"

	"meridian.example/cadastre/checkpoint"
	tt "meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/internal/witness/gate"
	"meridian.example/cadastre/sig"
)

func TestWitnessCannotReportATreeThatTheLogDidNotSign(t *testing.T) {
	e, entries := tt.Found(t, tt.Founding(4, 3, 0)).Current(), tt.NewLog(20, 20)
	signed := entries.Tree(10)
	signature := sig.Signature(tt.Sign(e, signed).Signatures[0].Data)
	for name, c := range map[string]struct {
		epoch  uint64
		recent []checkpoint.Tree
		want   checkpoint.Tree // zero if it is refused
	}{
		"a signed tree":    {1, []checkpoint.Tree{entries.Tree(5), signed}, signed},
		"nothing yet":      {1, nil, e.Record.Head},
		"a made-up tree":   {1, []checkpoint.Tree{signed, entries.Tree(20)}, checkpoint.Tree{}},
		"an unknown epoch": {2, []checkpoint.Tree{signed}, checkpoint.Tree{}},
	} {
		status := gate.Status{Epoch: c.epoch, Recent: c.recent, LogSignature: signature}
		if got, err := status.Last(e); got != c.want || (err != nil) != (c.want == checkpoint.Tree{}) {
			t.Errorf("%s: %v, %v", name, got, err)
		}
	}
}
