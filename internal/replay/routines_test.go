package replay_test

import (
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/fastsign"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
)

// A sale is the transfer of one whole holding between two new holders, ready to be signed.
type sale struct {
	*history
	op *entry.Transfer
	// bought is the stamp with which the seller got it.
	bought entry.Stamp
	// The seller's two keys both have every role.
	seller, partner, buyer *fastsign.Key
}

func newSale(h *history) *sale {
	s := &sale{history: h, seller: h.keys[10], partner: h.keys[11], buyer: h.keys[12]}
	enrol := func(keys ...*fastsign.Key) entry.HolderID {
		c := h.draft(&entry.Enrol{Fields: h.handle(), Setup: *setupOf(keys...)})
		h.signAndLog(c, keys)
		return c.ID()
	}
	lot := number.Single(number.IPv4, number.From64(20<<24))
	s.op = &entry.Transfer{From: enrol(s.seller, s.partner), To: enrol(s.buyer), Range: lot}
	h.log.append(filler) // so that each stamp is above the last
	h.submit(&entry.AddNumbers{Range: lot}, []*fastsign.Key{h.registrar})
	h.log.append(filler)
	allocation := h.draft(&entry.Transfer{From: entry.Pool, To: s.op.From, Range: lot})
	s.sign(allocation, s.seller)
	s.bought = allocation.Stamp
	h.log.append(filler)
	return s
}

// sign logs c with the registrar's approval.
func (s *sale) sign(c *entry.Change, keys ...*fastsign.Key) {
	s.signAndLog(c, append(keys, s.registrar))
}

func (s *sale) close(keys ...*fastsign.Key) { s.sign(s.draft(s.op), keys...) }

func (s *sale) manage(op entry.Op, key *fastsign.Key) {
	s.submit(op, []*fastsign.Key{key})
	s.log.append(filler)
}

func (s *sale) needTwo() {
	s.manage(&entry.SetThreshold{Holder: s.op.From, Role: entry.RoleTransfer, Need: 2}, s.seller)
}

// repeatAndLoseFirst has a recovery skip the second copy of the last change, and then loses the first.
func (s *sale) repeatAndLoseFirst() {
	first := s.logged[len(s.logged)-1]
	s.add(s.log.at(first))
	s.nextChunk() // or the chunk would have the recovery's context, and no routine
	s.earlier = replayPlainly(s.log, s.job()).verdicts
	s.open(rules.Epoch{Version: rules.Version, Context: entry.Hash{2}, Pool: setupOf(s.registrar)})
	s.log.set(first, nil)
}

// Each of these differs in one respect from a routine that succeeds, and nothing later hides what came of it.
var nearRoutines = map[string]func(*sale){
	"sound":            func(s *sale) { s.close(s.seller, s.buyer) },
	"without seller":   func(s *sale) { s.close(s.buyer) },
	"without buyer":    func(s *sale) { s.close(s.seller) },
	"without a signer": func(s *sale) { s.signAndLog(s.draft(&entry.RemoveContact{Holder: s.op.From}), nil) },
	"by a signer who lost the role": func(s *sale) {
		s.manage(&entry.SetRole{Holder: s.op.From, Key: s.seller.Public, Role: entry.RoleTransfer}, s.seller)
		s.close(s.seller, s.buyer)
	},
	"by one of two": func(s *sale) {
		s.needTwo()
		s.close(s.seller, s.buyer)
	},
	"by both of two": func(s *sale) {
		s.needTwo()
		s.close(s.seller, s.partner, s.buyer)
	},
	"by one of two twice": func(s *sale) {
		s.needTwo()
		c := s.draft(s.op)
		for _, key := range []*fastsign.Key{s.seller, s.seller, s.buyer, s.registrar} {
			c.Signatures = append(c.Signatures, entry.Signature{Key: key.Public, Value: s.signer.Sign(key, c.ID())})
		}
		s.add(c.Bytes())
	},
	"withdrawn": func(s *sale) {
		c := s.draft(s.op)
		s.manage(&entry.Withdraw{Holder: s.op.To, Transfer: c.ID()}, s.buyer)
		s.sign(c, s.seller, s.buyer)
	},
	"with the holding's own stamp": func(s *sale) {
		c := s.draft(s.op)
		c.Stamp = s.bought
		s.sign(c, s.seller, s.buyer)
	},
	"with a stamp from the future": func(s *sale) {
		c := s.draft(s.op)
		c.Stamp.Seen = s.log.size + 1
		s.sign(c, s.seller, s.buyer)
	},
	"with the next epoch's context": func(s *sale) {
		c := s.draft(s.op)
		c.Context = entry.Hash{2}
		s.sign(c, s.seller, s.buyer)
		s.open(rules.Epoch{Version: rules.Version, Context: c.Context})
	},
	"a transfer in the earlier quarantine": func(s *sale) {
		s.close(s.seller, s.buyer)
		s.repeatAndLoseFirst()
	},
	"a contact in the earlier quarantine": func(s *sale) {
		s.submit(&entry.RemoveContact{Holder: s.op.From, Key: s.partner.Public}, []*fastsign.Key{s.seller})
		s.repeatAndLoseFirst()
	},
	"the removal of a forged contact": func(s *sale) {
		forged := s.keys[13]
		s.manage(&entry.AddContact{Holder: s.op.From, Contact: entry.Contact{Key: forged.Public, Roles: entry.AllRoles}}, forged)
		s.manage(&entry.RemoveContact{Holder: s.op.From, Key: forged.Public}, s.seller)
		s.close(forged, s.buyer)
	},
}

func TestARoutineThatIsNearlySoundGetsThePlainRulesVerdict(t *testing.T) {
	for name, play := range nearRoutines {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, version := range []uint64{2, rules.Version} {
				h := newHistory(1)
				h.faultOdds, h.staleOdds, h.edgeOdds = never/2, never, never
				h.epochs[0].Version = version
				s := newSale(h)
				h.nextChunk() // the founding's is applied on one goroutine
				play(s)
				h.nextChunk()
				job := h.job()
				job.Shards = 1
				compare(t, name, job, replayPlainly(h.log, job))
			}
		})
	}
}
