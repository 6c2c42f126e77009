package witness_test

import (
	"testing"
	"time"

	"meridian.example/cadastre/internal/node/witness"
	wt "meridian.example/cadastre/internal/node/witness/witnesstest"
	tt "meridian.example/cadastre/internal/trusttest"
)

func TestAWitnessWithANewKeyStillGivesItsEarlierCheckpoints(t *testing.T) {
	first := tt.Found(t, tt.Founding(1, 1, 0))
	record := tt.Recovery(first.Current(), log.Tree(10))
	record.Config.Witnesses = tt.Group("successor", 1, 1)
	next, nodes := wt.New(t, tt.Extend(t, first, record))
	s, err := witness.OpenSimulated(nodes[0].Dir, tt.Key("witness-0"), first)
	must(t, err)
	seen := time.Unix(1_800_000_000, 0)
	_, err = s.Add(request(first, log, 0, 10), seen)
	must(t, err)
	must(t, s.Close())

	wt.Start(nodes...)
	checkpoints, err := client.Retained(t.Context(), nodes[0].Cosigner, next, 1, 10, 5)
	if err != nil || len(checkpoints) != 1 || !checkpoints[0].Time.Equal(seen) {
		t.Fatalf("it gives %+v, and %v", checkpoints, err)
	}
}
