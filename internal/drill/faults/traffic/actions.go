package traffic

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"syscall"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/promises"
	"meridian.example/cadastre/number"
)

type action struct {
	perMille int
	writes   bool
	do       func(*Load, context.Context, *rand.Rand)
}

var actions = []action{
	{600, false, (*Load).browse},
	{5, false, (*Load).restartClient},
	{165, true, (*Load).edit},
	{20, true, (*Load).editMany},
	{50, true, (*Load).sell},
	{40, true, (*Load).sellTwice},
	{30, true, (*Load).allocateTwice},
	{20, true, (*Load).sendTwice},
	{50, true, (*Load).resend},
	{20, true, (*Load).signBadly},
}

func pick(random *rand.Rand) action {
	i, n := 0, random.IntN(1000)
	for ; n >= actions[i].perMille; i++ {
		n -= actions[i].perMille
	}
	return actions[i]
}

func (l *Load) roamer(random *rand.Rand) *user { return l.roaming[skewed(random, len(l.roaming))] }

func (l *Load) browse(ctx context.Context, random *rand.Rand) {
	query := l.browsed(random)
	l.read(ctx, l.roamer(random), query)
}

func (l *Load) browsed(random *rand.Rand) number.Range {
	query := l.part(skewed(random, market), 1)
	switch random.IntN(5) {
	case 0, 1:
		query = l.block(skewed(random, blocks))
	case 2:
		query = l.part(contested(l.allocated.Load()), 12)
	}
	return query
}

func (l *Load) restartClient(_ context.Context, random *rand.Rand) {
	if err := l.roamer(random).restart(); errors.Is(err, syscall.EMFILE) {
		l.outOfFiles.Store(true)
	} else if err != nil {
		l.recorder.Saw(promises.P2, "a client could not reopen its memory: %v", err)
	}
}

// draftEdit returns a signed change to a record, or nil if u has seen no checkpoint yet.
func (l *Load) draftEdit(u *user, random *rand.Rand) *client.Change {
	c := u.client.Load()
	offset := skewed(random, market)
	if c.Head() == nil {
		return nil
	}
	code := entry.CodeEditRecord
	fields := map[string]string{[]string{"descr", "remarks"}[random.IntN(2)]: fmt.Sprintf("%x", random.Uint64())}
	switch n := random.IntN(20); {
	case n == 0:
		code, fields = entry.CodeDeleteRecord, nil
	case n < 5:
		code = entry.CodeCreateRecord
	}
	return l.sign(c.DraftAt(c.Head(), assignment(code, l.members[offset/homeSize].ID, l.part(offset, 1), fields)))
}

func (l *Load) edit(ctx context.Context, random *rand.Rand) {
	u := l.roamer(random)
	if change := l.draftEdit(u, random); change != nil {
		l.submit(ctx, u, change)
		r, _ := entry.Addresses(change.Op)
		l.read(ctx, u, r)
	}
}

func (l *Load) editMany(ctx context.Context, random *rand.Rand) {
	u := l.roamer(random)
	var changes []*client.Change
	for range 2 + random.IntN(15) {
		if change := l.draftEdit(u, random); change != nil {
			changes = append(changes, change)
		}
	}
	l.submit(ctx, u, changes...)
}

// draftSales looks up a block, and has one of its holders sell the same numbers to n buyers.
func (l *Load) draftSales(ctx context.Context, u *user, random *rand.Rand, n int) (sales []*client.Change) {
	block := l.block(skewed(random, blocks))
	answer := l.read(ctx, u, block)
	if answer == nil || len(promises.ViewOf(answer.Answer).Held) == 0 {
		return nil
	}
	held := promises.ViewOf(answer.Answer).Held
	first := random.IntN(len(held))
	seller, goods := held[first].Holder, held[first].Range
	for _, h := range held[first+1:] {
		if h.Holder != seller {
			break
		}
		goods.Last = h.Range.Last
	}
	goods, _ = goods.Intersect(block)
	if random.IntN(8) == 0 {
		goods.Last = goods.First.Add(number.From64(goods.Span().Lo / 2))
	}
	for _, i := range random.Perm(members) {
		if buyer := l.members[i].ID; buyer != seller && len(sales) < n {
			evidence := entry.NewDocument(fmt.Appendf(nil, "Bill of sale %x", random.Uint64()))
			op := &entry.Transfer{From: seller, To: buyer, Range: goods, Evidence: []entry.Hash{evidence.Hash()}}
			sales = append(sales, l.sign(u.client.Load().DraftAt(answer.Head, op, evidence)))
		}
	}
	return sales
}

func (l *Load) sell(ctx context.Context, random *rand.Rand) {
	u := l.roamer(random)
	l.submit(ctx, u, l.draftSales(ctx, u, random, 1)...)
}

// race sends changes to different replicas at once.
func (l *Load) race(ctx context.Context, random *rand.Rand, changes ...*client.Change) {
	var wg sync.WaitGroup
	first := random.IntN(len(l.pinned))
	began := l.recorder.Now() // one date, or Calm could take the later copy of a change for a new one
	for i, change := range changes {
		wg.Go(func() { l.submitDated(ctx, l.pinned[(first+i)%len(l.pinned)], began, change) })
	}
	wg.Wait()
}

func (l *Load) sellTwice(ctx context.Context, random *rand.Rand) {
	l.race(ctx, random, l.draftSales(ctx, l.roamer(random), random, 2)...)
}

// contested is where the nth pair of allocations, of 8 numbers each, share 4 of 12.
func contested(n uint64) int { return reserve + int(n%((reserveEnd-reserve)/12))*12 }

func (l *Load) allocateTwice(ctx context.Context, random *rand.Rand) {
	c := l.roamer(random).client.Load()
	if c.Head() == nil {
		return
	}
	offset := contested(l.allocated.Add(1))
	buyers := random.Perm(members)
	allocation := func(i int) *client.Change {
		return l.sign(c.DraftAt(c.Head(), &entry.Transfer{From: entry.Pool, To: l.members[buyers[i]].ID, Range: l.part(offset+4*i, 8)}))
	}
	l.race(ctx, random, allocation(0), allocation(1))
}

func (l *Load) sendTwice(ctx context.Context, random *rand.Rand) {
	if change := l.draftEdit(l.roamer(random), random); change != nil {
		l.race(ctx, random, change, change)
	}
}

// resend has any client send an earlier change again, however it ended.
func (l *Load) resend(ctx context.Context, random *rand.Rand) {
	l.mu.Lock()
	earlier := l.sent[len(l.sent)-1-skewed(random, len(l.sent))]
	l.mu.Unlock()
	l.deliver(ctx, l.roamer(random), earlier)
}

func (l *Load) signBadly(ctx context.Context, random *rand.Rand) {
	u := l.roamer(random)
	change := l.draftEdit(u, random)
	if change == nil {
		return
	}
	if random.IntN(2) == 0 {
		change.Signatures[0].Value[random.IntN(64)] ^= 1 << random.IntN(8)
	} else {
		change.Signatures = nil
		change.Sign((*l.registrars.Load())[0])
	}
	l.submit(ctx, u, change)
}
