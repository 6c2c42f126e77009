package rehearsal

import (
	"context"
	"fmt"

	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/internal/incident/settle"
)

// cutFlags runs a recovery that must be refused, and returns the flags for the cut that its refusal marks.
func (r *run) cutFlags(ctx context.Context, a *attempt, flags []string) ([]string, error) {
	if _, err := r.cadastre(ctx, "recover", flags...); err == nil {
		return nil, fmt.Errorf("the recovery took a head with no cut, though no source holds what the witnesses answered: see %s", a.dir)
	}
	cut, err := cluster.MarkedCut(a.dir)
	if err != nil {
		return nil, err
	}
	r.expect(cut == r.expected.Head, "the refusal marks the cut %s, and the last saved checkpoint is %s", settle.CutName(cut), settle.CutName(r.expected.Head))
	return []string{"--cut-at", settle.CutName(cut)}, nil
}
