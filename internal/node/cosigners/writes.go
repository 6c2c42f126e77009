package cosigners

import (
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/internal/node/witness/gate"
	"meridian.example/cadastre/trust"
)

// Writes is what the cosigners show of an epoch's writes. A later value says more than an earlier one.
type Writes int

const (
	// Unfenced says that no cosigner showed a fence.
	Unfenced Writes = iota
	// PartlyFenced says that some did, and that the other witnesses may be a quorum for whoever has the log key.
	PartlyFenced
	// Stopped says that they are too few for that.
	Stopped
)

// WritesIn decides whether e's writes are stopped. A witness that is silent, or stock, is not known to hold a fence, and may cosign.
func WritesIn(e *trust.Epoch, holdsFence func(trust.Cosigner) bool) Writes {
	writes, mayCosign := Unfenced, len(e.Config.Witnesses.Members)
	for _, c := range e.Config.Cosigners() {
		if !holdsFence(c) {
			continue
		}
		writes = PartlyFenced
		if _, role := e.Cosigner(c.Name); role == trust.Witness {
			mayCosign--
		}
	}
	if mayCosign < e.Config.Witnesses.Quorum {
		return Stopped
	}
	return writes
}

// SurveyedWrites is WritesIn for the newest epoch that a survey has shown.
func SurveyedWrites(shown cosign.Surveyed, heard gate.Survey) Writes {
	if shown.Fence == nil { // A witness's word counts only beside the trustees' order.
		return Unfenced
	}
	e := shown.Chain.Current()
	return max(PartlyFenced, WritesIn(e, func(c trust.Cosigner) bool {
		status := heard[c.Key]
		return status.Epoch > e.Number || status.Epoch == e.Number && status.Fenced
	}))
}
