package sending

import (
	"context"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
)

// The changes of a claim or an appointment rely on the first. They are noted also by IDs that
// leave out the stamp, since asking for either again drafts it afresh.

func unstamped(change *client.Change) entry.ID {
	return (&entry.Change{Context: change.Context, Op: change.Op}).ID()
}

// NoteTurns marks the changes that may be on their way already, and notes that all are about to be sent.
func NoteTurns(c *client.Client, changes client.Bundle) error {
	sent, err := c.Pending().Sent()
	if err != nil {
		return err
	}
	var ids []entry.ID
	for _, change := range changes {
		request := unstamped(change)
		change.InDoubt = change.InDoubt || sent[request] || sent[change.ID()]
		ids = append(ids, request, change.ID())
	}
	return c.Pending().KeepIDs(ids)
}

// InTurn sends the other changes only once the first is saved. Those that are not sent have no result.
func InTurn(ctx context.Context, c *client.Client, changes client.Bundle) []client.Result {
	if len(changes) == 0 {
		return nil
	}
	results := c.SubmitMany(ctx, changes[:1])
	if results[0].Err != nil {
		return results
	}
	return append(results, c.SubmitPatiently(ctx, changes[1:])...)
}

// SettleTurns ends what NoteTurns noted, for each change whose outcome is known.
func SettleTurns(c *client.Client, changes client.Bundle, results []client.Result) error {
	settled := map[entry.ID]bool{}
	for i, change := range changes {
		known := !change.InDoubt
		if i < len(results) {
			known = client.OutcomeOf(results[i].Err) != api.Unknown
		}
		settled[unstamped(change)], settled[change.ID()] = known, known
	}
	return c.Pending().ForgetIDs(settled)
}
