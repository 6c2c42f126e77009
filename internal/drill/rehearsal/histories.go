package rehearsal

import (
	"bytes"
	"cmp"
	"context"
	"math"
	"slices"
)

// historySteps have a bystander and the victim each list all that ever concerned it. A step's bytes are what that costs.
func (b *board) historySteps() []step {
	e := b.in.expected
	return slices.Insert([]step{
		{name: "the trustees publish their base", do: func(context.Context) error { return awaitCommands(b.in.signers()) }},
		{name: "a bystander's history", do: func(ctx context.Context) error { return b.listHistory(ctx, e.Bystander()) }},
		{name: "the victim's history", do: func(ctx context.Context) error { return b.listHistory(ctx, e.Probe.Holder.String()) }},
	}, 1, b.in.crowdSteps()...)
}

func (b *board) listHistory(ctx context.Context, holder string) error {
	in, p := b.in, b.in.member
	args := append([]string{"watch", holder, "--from", "0", "--once", "--json", "--trust", p.trust()}, repeated("--replica", p.replicas...)...)
	var out bytes.Buffer
	limited, cancel := context.WithTimeout(ctx, cmp.Or(in.options.WatchLimit, math.MaxInt64))
	defer cancel()
	if err := p.cadastre(limited, &out, args...); err != nil {
		if limited.Err() == nil {
			return err
		}
		in.result.WatchGivenUp = true
		return ctx.Err()
	}
	b.result.HistoryEvents = append(b.result.HistoryEvents, bytes.Count(out.Bytes(), []byte("\n"))-1) // the last line is the position
	return nil
}
