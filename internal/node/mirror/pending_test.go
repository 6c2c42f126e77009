package mirror

import (
	"bufio"
	"bytes"
	"math"
	"testing"

	"meridian.example/cadastre/internal/node/witness/gate"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/trusttest"
)

// announce sends the leader's checkpoint from scratch, in a term or with none.
func (f *fixture) announce(term uint64) error {
	round := f.round()
	if term > 0 {
		round.Term = gate.NewTerm(term, f.chain.Current().Origin, f.config.Key.Public(), trusttest.Key("log-1"))
	}
	return NewPusher(f.url, nil, nil).addCheckpoint(f.t.Context(), round, f.signed())
}

func TestStrangerCannotKeepADeadLeadersCheckpointPending(t *testing.T) {
	t.Parallel()
	f := setUp(t)
	must(t, f.leader.Log.Append(logtest.Tiny(1, 0, 20)))
	must(t, f.announce(1))
	must(t, f.announce(0))
	must(t, f.leader.Log.Truncate(0))
	must(t, f.leader.Log.Append(logtest.Tiny(2, 0, 10)))
	must(t, f.announce(2))
}

func TestStrangerCannotCrowdOutTheLeadersPendingCheckpoint(t *testing.T) {
	t.Parallel()
	f := setUp(t)
	must(t, f.leader.Log.Append(logtest.Tiny(0, 0, 10)))
	must(t, f.announce(1))
	f.vote()
	body, _, _, err := f.pusher.pack(f.leader.Log, upload{f.signed().Origin, 0, 10})
	must(t, err)
	for i := range maxPending { // later checkpoints, which any witness has seen
		must(t, f.leader.Log.Append(logtest.Tiny(0, 10+i, 11+i)))
		must(t, f.announce(0))
	}
	_, err = f.mirror.addEntries(bufio.NewReader(bytes.NewReader(body)), math.MaxUint64, 0)
	must(t, err)
}
