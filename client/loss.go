package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
)

// A Loss is what a change would destroy, beyond what its own words say.
type Loss struct {
	// Assignments is how many a transfer would drop or take along, wholly or in part.
	Assignments int
	// Routing says which routes, providers, AS sets and reverse delegations would end or become invalid.
	Routing []string
	// Unseen are the assignments and the records with routing that a transfer
	// would drop, and that were written after it was drafted.
	Unseen []entry.Name
	// Overwrite says what a creation or a new contact would take from one that exists.
	Overwrite string
	// Rebinding says why a key that an order binds would not be its holder's first.
	Rebinding string
	// Lockout says on which keys a holder's management would depend, though they are not known to work.
	Lockout string
	// Unroutable says that a holder would be left with fewer keys than it demands for routing, though the
	// signers are enough to mend that first. Where they are not, as when a key is lost, Routing says it.
	Unroutable string
}

// Warnings puts all but the count of assignments into words.
func (l Loss) Warnings() []string {
	warnings := append(slices.Clone(l.Routing), l.DescribeUnseen(), l.Overwrite, l.Rebinding, l.Lockout, l.Unroutable)
	return slices.DeleteFunc(warnings, func(warning string) bool { return warning == "" })
}

// DescribeUnseen is "" if nothing is Unseen.
func (l Loss) DescribeUnseen() string {
	if len(l.Unseen) == 0 {
		return ""
	}
	first := l.Unseen[0].String()
	if l.Unseen[0].Kind == entry.KindHolding {
		first = "the routing of " + l.Unseen[0].Range.String()
	}
	return fmt.Sprintf("the transfer would drop %d record(s) written since it was drafted, such as %s", len(l.Unseen), first)
}

// lookupsAtOnce is how many of a bundle's changes are checked against the registry together.
const lookupsAtOnce = 16

// eachAtOnce calls do for every change, several at a time, until one fails.
func (b Bundle) eachAtOnce(ctx context.Context, do func(i int) error) error {
	group, failed := errgroup.WithContext(ctx)
	group.SetLimit(lookupsAtOnce)
	for i := range b {
		if failed.Err() == nil {
			group.Go(func() error { return do(i) })
		}
	}
	return cmp.Or(group.Wait(), ctx.Err())
}

// Losses works out, from proven answers, what each change would destroy once those before it are saved.
func (c *Client) Losses(ctx context.Context, b Bundle) ([]Loss, error) {
	o := &outlook{client: c, bundle: b, numbers: make([]number.Range, len(b)), byHolder: map[entry.HolderID][]int{}}
	for i, change := range b {
		var ofNumbers bool
		if o.numbers[i], ofNumbers = entry.Addresses(change.Op); ofNumbers {
			continue
		}
		for _, id := range change.Parties() {
			if earlier := o.byHolder[id]; len(earlier) == 0 || earlier[len(earlier)-1] != i {
				o.byHolder[id] = append(earlier, i)
			}
		}
	}
	losses := make([]Loss, len(b))
	return losses, b.eachAtOnce(ctx, func(i int) (err error) {
		switch op := b[i].Op.(type) {
		case *entry.Transfer:
			losses[i], err = o.ofTransfer(ctx, i, op)
		case *entry.RecordOp:
			losses[i], err = o.ofRecordOp(ctx, i, op)
		case *entry.BindKeys:
			losses[i].Rebinding, err = o.rebinding(ctx, i, op)
		case *entry.AddContact, *entry.RemoveContact, *entry.SetRole, *entry.SetThreshold:
			losses[i], err = o.ofContactOp(ctx, i)
		}
		return err
	})
}

// An outlook reads the registry as each change of a bundle would find it.
type outlook struct {
	client *Client
	bundle Bundle
	// numbers are those of each change. The changes that have none are listed in byHolder.
	numbers  []number.Range
	byHolder map[entry.HolderID][]int
	// routed has a function for each prefix whose route a change ends, which reads its records once.
	routed sync.Map
}
