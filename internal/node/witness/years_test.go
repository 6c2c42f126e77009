package witness_test

import (
	"io/fs"
	"path/filepath"
	"testing"
	"time"

	"meridian.example/cadastre/internal/node/witness"
	tt "meridian.example/cadastre/internal/trusttest"
)

// untilNextRound leaves out only rounds that a witness will have thinned out by the end, which is so far off.
// Five a second for six years would take days to sign.
func untilNextRound(left time.Duration) time.Duration {
	return witness.Spacing(left-left/10) / 5
}

func TestYearsOfVotesAndCosignatures(t *testing.T) {
	if *witness.Years == 0 {
		t.Skip("takes most of a minute a year: run with -years 6")
	}
	chain, dir := escrowing(t), t.TempDir()
	e := chain.Current()
	s, err := witness.OpenSimulated(dir, tt.Key("witness-0"), chain)
	must(t, err)
	var times []time.Time
	end := time.Unix(2_000_000_000, 0)
	for left := time.Duration(*witness.Years) * 8766 * time.Hour; left > 0; left -= untilNextRound(left) {
		times = append(times, end.Add(-left))
	}
	l := tt.NewLog(uint64(100+len(times)), 0)
	for i, now := range times {
		size := uint64(100 + i)
		_, err := s.Advance(voteFor(e, e.Config.Witnesses.Members[0], 1, l, size), now)
		must(t, err)
		_, err = s.Advance(escrowed(e, l, size), now)
		if g := s.State(); err != nil || g.Voted.Size != size || g.Last.Size != size {
			t.Fatalf("round %d left it at %d: %v", size, g.Last.Size, err)
		}
	}
	must(t, s.Close())
	var total int64
	must(t, filepath.Walk(dir, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			total += (info.Size() + 4095) &^ 4095
		}
		return err
	}))
	t.Logf("after %d rounds the directory takes %.2f MiB, in blocks of 4 KiB", len(times), float64(total)/(1<<20))
	if *witness.Years <= 6 && total > 8<<20 {
		t.Error("over 8 MiB")
	}
}
