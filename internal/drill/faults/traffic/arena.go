package traffic

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/seeded"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/sig"
)

// The arena starts with a home for each member, whose numbers are its records.
// Then comes a market of blocks that change hands, and then the pool's reserve.
const (
	arenaBits           = 14
	members, homeSize   = 12, 8
	market              = members * homeSize
	blocks, blockSize   = 48, 16
	reserve, reserveEnd = market + blocks*blockSize, 1 << arenaBits
)

// A Member is a holder that the load enrolled.
type Member struct {
	ID  entry.HolderID
	Key *sig.PrivateKey
}

func (l *Load) part(offset, size int) number.Range {
	first := l.arena.First.Add(number.From64(uint64(offset)))
	return number.Range{Family: l.arena.Family, First: first, Last: first.Add(number.From64(uint64(size - 1)))}
}

func (l *Load) block(i int) number.Range { return l.part(market+i*blockSize, blockSize) }

// Arena returns all the numbers that the load may change.
func (l *Load) Arena() number.Range { return l.arena }

// Market returns the numbers that the members trade.
func (l *Load) Market() number.Range { return l.part(market, blocks*blockSize) }

// Members returns the load's holders.
func (l *Load) Members() []Member { return l.members }

// skewed picks among n, the first few far more often than the rest.
func skewed(random *rand.Rand, n int) int {
	x := random.Float64()
	return int(x * x * x * float64(n))
}

// sign signs a change for each of its parties, and as the registrar where it must approve.
func (l *Load) sign(change *client.Change) *client.Change {
	for _, m := range l.members {
		if slices.Contains(change.Parties(), m.ID) {
			change.Sign(m.Key)
		}
	}
	if _, isRecord := change.Op.(*entry.RecordOp); !isRecord {
		for _, key := range *l.registrars.Load() {
			change.Sign(key)
		}
	}
	return change
}

func assignment(action entry.Code, holder entry.HolderID, r number.Range, fields map[string]string) *entry.RecordOp {
	return &entry.RecordOp{
		Action:    action,
		Holder:    holder,
		Name:      entry.Name{Kind: entry.KindAssignment, Range: r},
		Addresses: r,
		Fields:    entry.NewFields(fields),
	}
}

// settle enrols the members, and gives them their homes and the market.
func (l *Load) settle(ctx context.Context) error {
	u := l.roaming[0]
	c := u.client.Load()
	if _, err := c.Refresh(ctx); err != nil {
		return err
	}
	var changes []*client.Change
	draft := func(op entry.Op) *client.Change {
		changes = append(changes, l.sign(c.DraftAt(c.Head(), op)))
		return changes[len(changes)-1]
	}
	draft(&entry.AddNumbers{Range: l.arena})
	for i := range members {
		key := seeded.KeyAt(l.options.Dir)
		enrolment := draft(&entry.Enrol{
			Fields: entry.NewFields(map[string]string{entry.FieldHandle: fmt.Sprintf("DRILL-%s-%d", l.name, i+1)}),
			Setup: entry.Setup{
				Contacts:          []entry.Contact{{Key: key.Public(), Roles: entry.AllRoles}},
				TransferThreshold: 1,
				ManageThreshold:   1,
			},
		})
		enrolment.Sign(key)
		l.members = append(l.members, Member{enrolment.ID(), key})
	}
	for i, m := range l.members {
		draft(&entry.Transfer{From: entry.Pool, To: m.ID, Range: l.part(i*homeSize, homeSize)})
		for j := range homeSize {
			draft(assignment(entry.CodeCreateRecord, m.ID, l.part(i*homeSize+j, 1), map[string]string{"descr": "new"}))
		}
	}
	for i := range blocks {
		draft(&entry.Transfer{From: entry.Pool, To: l.members[i%members].ID, Range: l.block(i)})
	}
	for _, result := range l.submit(ctx, u, changes...) {
		if result.Outcome != api.Saved {
			return fmt.Errorf("a change was %s: %s", result.Outcome, result.Reason)
		}
	}
	return nil
}
