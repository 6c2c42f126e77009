package replica

import (
	"context"
	"fmt"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/replica/operator"
	"meridian.example/cadastre/internal/store/archive/logstore"
	"meridian.example/cadastre/trust"
)

// If an epoch never opens, the next upkeep has the same head, and its round takes the place of the
// first one's. The first record is then in no round of the line, though the second rests on it.

// withUpkeep returns the chain that ends with record, which must be an upkeep that continues from head.
// The chain given may go further, since a new incarnation applies dropped rounds again.
func withUpkeep(chain *trust.Chain, record *trust.Record, head checkpoint.Tree) (*trust.Chain, error) {
	if record.Kind != trust.Upkeep || record.Head != head {
		return nil, fmt.Errorf("the record of epoch %d is not upkeep that continues from size %d", record.Epoch, head.Size)
	}
	chain, err := chain.Extend(record)
	if err != nil {
		return nil, err
	}
	return chain.UpTo(record.Epoch), nil
}

// sealUpkeep returns the sealed state whose round logs the newest record of chain, directly after from.
func sealUpkeep(log *logstore.Log, from *sealedState, chain *trust.Chain) (_ *sealedState, err error) {
	rd := &round{from: from.tree, record: chain.Current().Record.Marshal()}
	txn := from.state.Begin()
	parts := entry.EpochParts(rd.record)
	if _, err := execute(txn, chain, rd.from.Size, parts); err != nil {
		return nil, err
	}
	rd.entries = append(parts, entry.Seal(txn.Root()))
	if rd.to, err = grow(log, rd.from.Size, rd.entries); err != nil {
		return nil, err
	}
	return &sealedState{chain: chain, tree: rd.to, state: txn.Commit(), round: rd}, nil
}

// roundCommands returns the commands that lead from one state of a line to the next: the
// rounds of any upkeeps that were replaced, for the sake of their records, and then the round itself.
func roundCommands(log *logstore.Log, from, to *sealedState) (commands [][]byte, _ error) {
	for epoch := from.epoch().Number + 1; epoch < to.epoch().Number; epoch++ {
		replaced, err := sealUpkeep(log, from, to.chain.UpTo(epoch))
		if err != nil {
			return nil, err
		}
		commands = append(commands, replaced.round.command())
	}
	return append(commands, to.round.command()), nil
}

// chainBefore returns a chain with every epoch before record's. Raft's log may lack a replaced
// record: release 0.11.0 left it out of snapshots, and replicas can lose a round.
func (a *advancer) chainBefore(ctx context.Context, l line, record *trust.Record) (*trust.Chain, error) {
	chain := l.tip().chain
	if chain.Current().Number+1 >= record.Epoch {
		return chain, nil
	}
	leadThere := func(records []*trust.Record) bool {
		chain, _ = l.tip().chain.Salvage(records...) // a bad record costs only its source
		before := chain.Epoch(record.Epoch - 1)
		return before != nil && before.Digest == record.Previous
	}
	if leadThere(a.dropped.records()) {
		return chain, nil
	}
	asking, cancel := context.WithTimeout(ctx, a.group.Patience(surveyTimeout))
	defer cancel()
	if askOthers(asking, a.group, operator.PathReport, func(r operator.Report) bool { return leadThere(r.Records) }) != 0 {
		return chain, nil
	}
	if shown, _ := a.surveyor.surveyReachable(ctx); leadThere(shown.chain.Records(1)) {
		return chain, nil
	}
	return nil, fmt.Errorf("no peer or cosigner has shown the record of epoch %d: start them, or give --trust the file in the last upkeep's directory", record.Epoch-1)
}
