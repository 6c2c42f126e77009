package cosign

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/trust"
)

// MaxRetained is the most checkpoints that one call returns.
const MaxRetained = 256

// Retained is a checkpoint that one witness retained. Its signatures have been
// verified, which says nothing of whether any other witness saw it.
type Retained struct {
	Number checkpoint.Number
	Tree   checkpoint.Tree
	Time   time.Time          // when the witness first cosigned it
	Signed *checkpoint.Signed // by the log and that witness
}

// Retained returns up to limit of a witness's checkpoints whose sizes are in
// [low, high], from every epoch in chain, oldest first. If it holds more, they
// are evenly spread and include the first and the last. A limit of 1 gives the last.
func (c *Client) Retained(ctx context.Context, from trust.Cosigner, chain *trust.Chain, low, high uint64, limit int) ([]Retained, error) {
	limit = min(limit, MaxRetained)
	path := fmt.Sprintf("/retained?low=%d&high=%d&limit=%d&epoch=%d", low, min(high, checkpoint.MaxSize), limit, chain.Current().Number)
	reply, err := c.search(ctx, from, call{path: path, limit: MaxRetained << 11})
	if err != nil {
		return nil, err
	}
	var notes []*checkpoint.Signed
	if json.Unmarshal(reply, &notes) != nil || len(notes) > limit {
		return nil, errors.New("its list of checkpoints is garbage")
	}
	checkpoints := make([]Retained, len(notes))
	for i, s := range notes {
		checkpoints[i], err = verifyRetained(from, chain, s)
		if err != nil {
			return nil, err
		}
		if s.Size < low || s.Size > high || i > 0 && !checkpoints[i-1].Number.Less(checkpoints[i].Number) {
			return nil, errors.New("its checkpoints are out of order, or not those asked for")
		}
	}
	return checkpoints, nil
}

// KeptParameter asks for no checkpoint that is CutOff.
const KeptParameter = "kept"

// CutOff reports whether a checkpoint is longer than the head on which the next epoch opened.
func CutOff(chain *trust.Chain, n checkpoint.Number) bool {
	next := chain.Epoch(n.Epoch + 1)
	return next != nil && n.Size > next.Record.Head.Size
}

func verifyRetained(from trust.Cosigner, chain *trust.Chain, s *checkpoint.Signed) (Retained, error) {
	if s == nil {
		return Retained{}, errors.New("its list of checkpoints has a gap")
	}
	e, err := chain.EpochOf(s.Origin)
	if err == nil {
		_, err = e.CheckLog(s)
	}
	if err != nil {
		return Retained{}, err
	}
	if then, role := e.CosignerByKey(from.Key); role != trust.NoRole {
		from = then // it may have had another name
	}
	line, ok := from.NoteKey().Find(s.Checkpoint, s.Signatures)
	if !ok {
		return Retained{}, fmt.Errorf("its cosignature on the checkpoint of size %d is bad", s.Size)
	}
	return Retained{Number: trust.NumberOf(s.Checkpoint), Tree: s.Tree, Time: line.Time(), Signed: s}, nil
}
