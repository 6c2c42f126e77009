package intruder

import (
	"context"
	"net/http"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/internal/node/witness/gate"
	"meridian.example/cadastre/trust"
)

// Canvass asks some witnesses to vote for a checkpoint, and shows it to no mirror. It returns how many did.
func (in *Intruder) Canvass(ctx context.Context, signed *checkpoint.Signed, witnesses []trust.Cosigner) (votes int) {
	client := cosign.NewClient(nil)
	for _, w := range witnesses {
		if in.askForVote(ctx, client, signed, w) {
			votes++
		}
	}
	return votes
}

func (in *Intruder) askForVote(ctx context.Context, client *cosign.Client, signed *checkpoint.Signed, w trust.Cosigner) bool {
	step, term := &gate.Step{Note: signed}, uint64(1)
	for range 3 { // one call to learn its term, one its sizes, and one for the vote
		request := gate.AdvanceRequest{Vote: step, Term: gate.NewVoteTerm(term, signed.Checkpoint, w.Key, in.logKey)}
		progress, err := client.Advance(ctx, w, in.chain.Current(), request)
		if progress.Vote != nil {
			return true
		}
		if latest, stale := gate.AtOf(err, http.StatusPreconditionFailed); stale {
			term = latest
		}
		for _, from := range progress.Need {
			if hashes, err := in.archive.Log.ProveConsistency(from, signed.Size); err == nil {
				step.Proofs = append(step.Proofs, gate.Proof{From: from, Hashes: hashes})
			}
		}
	}
	return false
}
