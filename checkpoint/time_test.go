package checkpoint_test

import (
	"math"
	"testing"
	"time"

	"meridian.example/cadastre/checkpoint"
	tt "meridian.example/cadastre/internal/trusttest"
)

func TestOneWitnessCannotDateACheckpointInTheFarFuture(t *testing.T) {
	e := tt.Found(t, tt.Founding(4, 3, 0)).Current()
	witnesses, now := e.Config.Witnesses.Members, time.Unix(1_800_000_000, 0)
	for _, seconds := range []int64{math.MaxInt64, math.MaxInt64 - 62_135_596_799, 1 << 62, 253_402_300_799} {
		honest := tt.Cosign(tt.Sign(e, checkpoint.Tree{Size: 10}), now, witnesses[:2]...)
		signed := tt.Cosign(honest, time.Unix(seconds, 0), witnesses[2])
		v, err := e.Verify(signed)
		if err != nil {
			t.Fatalf("a saved checkpoint with the timestamp %d is refused: %v", seconds, err)
		}
		if !v.Time.Equal(now) {
			t.Errorf("the timestamp %d dates it %v", seconds, v.Time)
		}
		claimed := signed.Signatures[3].Time().In(time.FixedZone("east", 14*3600))
		if _, err := claimed.MarshalJSON(); err != nil {
			t.Errorf("the timestamp %d: %v", seconds, err)
		}
	}
}
