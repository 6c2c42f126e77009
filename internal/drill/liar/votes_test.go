package liar_test

import (
	"testing"

	"meridian.example/cadastre/internal/drill/liar"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/internal/node/witness/gate"
	wt "meridian.example/cadastre/internal/node/witness/witnesstest"
	tt "meridian.example/cadastre/internal/trusttest"
)

func TestALiarVotesForRivalsAndItsForgedEscrowPassesNowhere(t *testing.T) {
	founding := tt.Founding(7, 5, 3)
	founding.V2 = true
	chain, nodes := wt.New(t, tt.Found(t, founding))
	lie(t, nodes[0], liar.Phantom, tt.Key("log-1"))
	lie(t, nodes[1], liar.BadSignature, nil)
	wt.Start(nodes...)
	wt.Wait(nodes...)
	client, e := cosign.NewClient(nil), chain.Current()
	for i, branch := range []tt.Log{log, tt.NewLog(10, 5)} {
		note := tt.Sign(e, branch.Tree(10))
		for who, wantVote := range []bool{true, false, i == 0} {
			w := nodes[who].Cosigner
			progress, err := client.Advance(t.Context(), w, e, gate.AdvanceRequest{
				Vote: &gate.Step{Note: note}, Term: gate.NewVoteTerm(1, note.Checkpoint, w.Key, tt.Key("log-1")),
			})
			if err != nil || (progress.Vote != nil) != wantVote || (progress.Cosignature != nil) != (who == 0) || progress.Escrow != nil {
				t.Errorf("asked for branch %d, %s gave %+v (%v)", i, w.Name, progress, err)
			}
		}
	}
	answer, err := client.Fence(t.Context(), nodes[0].Cosigner, chain, tt.Approve(e.Fence("")))
	if err != nil || answer.Tree.Size != 1000 || answer.Escrow != nil {
		t.Errorf("the liar answered size %d, with the escrowed note %v (%v)", answer.Tree.Size, answer.Escrow, err)
	}
}
