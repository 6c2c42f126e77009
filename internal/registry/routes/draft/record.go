// Package draft reads a holder's routing data from verified answers, and works out the changes that write it.
package draft

import (
	"cmp"
	"context"
	"slices"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/routes"
	"meridian.example/cadastre/internal/registry/routes/inforce"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/state"
)

// InForce returns what counts of the records in an answer about numbers, which are all holder's.
func InForce(ctx context.Context, c *client.Client, a *state.Answer, holder entry.HolderID) (all []routes.Data, failed error) {
	all = inforce.Among(a.Records, holder, func(r number.Range) bool {
		if a.Query.Range.Contains(r) || a.Holding != nil && a.Holding.Range.Contains(r) {
			return true
		}
		var sole *state.Holder
		wider, err := c.Lookup(ctx, state.Query{Kind: state.QueryNumbers, Range: r, Limit: state.MaxLimit})
		if err == nil {
			sole, _, err = c.SoleHolder(ctx, wider)
		}
		failed = cmp.Or(failed, err)
		return sole != nil && sole.ID == holder
	})
	return all, failed
}

// A Record is the one for a prefix or an AS number, which need not exist, and what counts of it, with its ended sets.
type Record struct {
	routes.Data
	holder entry.HolderID
	pieces []state.Record
	head   *client.Head
}

// Open looks up the record for some of a holder's numbers.
func Open(ctx context.Context, c *client.Client, holder entry.HolderID, numbers number.Range) (*Record, error) {
	answer, err := c.Lookup(ctx, state.Query{Kind: state.QueryNumbers, Range: numbers, Limit: 1})
	if err != nil {
		return nil, err
	}
	r := &Record{Data: routes.Data{Numbers: numbers}, holder: holder, pieces: piecesIn(answer), head: c.Head()}
	if len(r.pieces) > 0 { // the leader refuses the change unless the holder has all the numbers
		r.Data = inforce.WithEnded(r.pieces[0], holder, func(number.Range) bool { return true })
	}
	return r, nil
}

func piecesIn(a *client.Answer) []state.Record {
	return slices.DeleteFunc(slices.Clone(a.Records), func(p state.Record) bool { return p.Name != inforce.Name(a.Query.Range) })
}

// Write returns the change that gives routing fields new values, and keeps all else. An empty value removes a field.
func (r *Record) Write(values map[string]string) (*entry.RecordOp, error) {
	op := &entry.RecordOp{Action: entry.CodeEditRecord, Holder: r.holder, Name: inforce.Name(r.Numbers), Addresses: r.Numbers, Fields: entry.NewFields(values)}
	for name, value := range op.Fields.All() {
		if err := routes.Check(op.Name, name, value); err != nil {
			return nil, err
		}
	}
	if len(r.pieces) == 0 {
		op.Action, op.Fields = entry.CodeCreateRecord, r.head.Keeping(values)
	}
	return op, nil
}
