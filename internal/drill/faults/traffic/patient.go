package traffic

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/drill/promises"
)

// slowPatience tells writes that have stopped from slow ones. No speed is promised while a fault is in force.
const slowPatience = 3 * Patience

// A Sale is what SellPatiently saw.
type Sale struct {
	// Tries counts the calls that it took, and Refusals those of replicas, which a call may outlast.
	Tries, Refusals int
	Took            time.Duration
}

// SellPatiently sells a number that no other action touches, with evidence of a given size, and reads
// that back. Each of the two may take slowPatience, where the load's own calls end after seconds.
func (l *Load) SellPatiently(ctx context.Context, size int) (Sale, error) {
	options := l.roaming[0].options
	options.Dir, options.Timeout = options.Dir+"-patient", slowPatience
	u := &user{name: l.roaming[0].name + "-patient", chain: l.options.Chain, options: options}
	if err := u.restart(); err != nil {
		return Sale{}, err
	}
	c := u.client.Load()
	defer c.Close()

	spare := l.part(reserveEnd-1, 1)
	answer := l.read(ctx, u, spare)
	if answer == nil {
		return Sale{}, errors.New("no replica said who holds the number to be sold")
	}
	op := &entry.Transfer{From: promises.ViewOf(answer.Answer).Held[0].Holder, To: l.members[0].ID, Range: spare}
	if op.From == op.To {
		op.To = l.members[1].ID
	}
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content) // so that it does not compress
	evidence := entry.NewDocument(content)
	op.Evidence = []entry.Hash{evidence.Hash()}
	change := &sent{*l.sign(c.DraftAt(answer.Head, op, evidence)), l.recorder.Now()}

	began := time.Now()
	sending, cancel := context.WithTimeout(ctx, slowPatience)
	defer cancel()
	result, sale := l.deliver(sending, u, change)[0], Sale{Tries: 1}
	for ; result.Outcome != api.Saved; sale.Tries++ {
		if !sleep.For(sending, 200*time.Millisecond) {
			return sale, fmt.Errorf("a sale was still %s after %v and %d tries: %s", result.Outcome, slowPatience, sale.Tries, result.Reason)
		}
		result = l.deliver(sending, u, change)[0]
	}
	sale.Took, sale.Refusals = time.Since(began), l.countRefusals(change.Bytes())
	if _, err := c.Document(ctx, result.Index, evidence.Hash(), (*l.registrars.Load())[0]); err != nil {
		return sale, fmt.Errorf("the evidence of entry %d could not be read back: %w", result.Index, err)
	}
	return sale, nil
}

func (l *Load) countRefusals(change []byte) (n int) {
	l.recorder.With(func(r *promises.Record) {
		for _, s := range r.Submissions {
			if s.Result.Outcome == api.Refused && bytes.Equal(s.Entry, change) {
				n++
			}
		}
	})
	return n
}
