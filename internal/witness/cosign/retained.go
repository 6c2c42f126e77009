package cosign

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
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
	return c.retained(ctx, from, chain, low, high, limit, "")
}

// KeptParameter asks for no checkpoint that is CutOff. Releases before 0.7.0 pass over it.
const KeptParameter = "kept"

// CutOff reports whether a checkpoint is longer than the head on which the next epoch opened.
func CutOff(chain *trust.Chain, n checkpoint.Number) bool {
	next := chain.Epoch(n.Epoch + 1)
	return next != nil && n.Size > next.Record.Head.Size
}

// Kept is Retained, but asks for none that is CutOff. Those share their sizes with
// later epochs', and the log key can make enough of them to fill any sample.
func (c *Client) Kept(ctx context.Context, from trust.Cosigner, chain *trust.Chain, low, high uint64, limit int) ([]Retained, error) {
	return c.retained(ctx, from, chain, low, high, limit, "&"+KeptParameter)
}

func (c *Client) retained(ctx context.Context, from trust.Cosigner, chain *trust.Chain, low, high uint64, limit int, more string) ([]Retained, error) {
	limit = min(limit, MaxRetained)
	path := fmt.Sprintf("/retained?low=%d&high=%d&limit=%d&epoch=%d", low, min(high, checkpoint.MaxSize), limit, chain.Current().Number)
	reply, err := c.do(ctx, from, call{path: path + more, limit: MaxRetained << 11})
	if err != nil {
		return nil, err
	}
	var notes []*checkpoint.Signed
	if json.Unmarshal(reply, &notes) != nil || len(notes) > limit {
		return nil, errors.New("its list of checkpoints is garbage")
	}
	checkpoints := make([]Retained, len(notes))
	for i, s := range notes {
		checkpoints[i], err = c.verifyRetained(from, chain, s)
		if err != nil {
			return nil, err
		}
		if s.Size < low || s.Size > high || i > 0 && !checkpoints[i-1].Number.Less(checkpoints[i].Number) {
			return nil, errors.New("its checkpoints are out of order, or not those asked for")
		}
	}
	return checkpoints, nil
}

func (c *Client) verifyRetained(from trust.Cosigner, chain *trust.Chain, s *checkpoint.Signed) (Retained, error) {
	if s == nil {
		return Retained{}, errors.New("its list of checkpoints has a gap")
	}
	e, err := chain.EpochOf(s.Origin)
	if err != nil {
		return Retained{}, err
	}
	if err := c.logSignatures.check(e, s); err != nil {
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

// maxRemembered bounds the memory of a monitor, which keeps its client for months.
const maxRemembered = 1 << 14

// logSignatures checks the log's signature on each checkpoint once. Most witnesses
// retain the same checkpoints, so that is nearly half of all the checks.
type logSignatures struct {
	mu     sync.Mutex
	checks map[[sha256.Size]byte]func() error
}

// digestForLog covers all that e.CheckLog looks at, and no cosignature.
func digestForLog(e *trust.Epoch, s *checkpoint.Signed) [sha256.Size]byte {
	note := append(slices.Concat(e.Digest[:], s.Text()), '\n')
	logKey := e.LogKey().Ref()
	for _, line := range s.Signatures {
		if line.Ref() == logKey {
			note = append(note, line.Line()...)
		}
	}
	return sha256.Sum256(note)
}

func (l *logSignatures) check(e *trust.Epoch, s *checkpoint.Signed) error {
	key := digestForLog(e, s)
	l.mu.Lock()
	if l.checks == nil || len(l.checks) >= maxRemembered {
		l.checks = map[[sha256.Size]byte]func() error{}
	}
	check := l.checks[key]
	if check == nil {
		check = sync.OnceValue(func() error {
			_, err := e.CheckLog(s)
			return err
		})
		l.checks[key] = check
	}
	l.mu.Unlock()
	return check()
}
