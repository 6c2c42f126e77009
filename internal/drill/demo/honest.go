package demo

import (
	"errors"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"os"
	"slices"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/receipt"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/verdict"
)

const (
	bystanders = 20
	// smallestVictim leaves room for every forged transfer, and as much again.
	smallestVictim = 1 << 14
	price          = "Agreed price: 12,000"
)

func (s *story) found() (err error) {
	if s.cluster, err = cluster.Up(s.ctx, cluster.Options{Dir: s.Dir, Imports: s.Imports, ImportOptions: s.ImportOptions}); err != nil {
		return err
	}
	c := s.cluster
	s.say("%d replicas, %d witnesses and %d mirrors are running, each a process with its own key and disk.", len(c.Replicas), len(c.Witnesses), len(c.Mirrors))
	all, err := cluster.ReadKeys(slices.Concat([]string{c.Keys.Log, c.Keys.Registrars[0]}, c.Keys.Trustees)...)
	if err != nil {
		return err
	}
	s.logKey = all[0]
	s.registrar = all[1]
	s.trustees = all[2:5]
	s.result.Trust = c.Trust
	if s.client, err = client.Open(c.Trust, client.Options{Dir: s.path("client"), Notify: func(n client.Notice) { s.say("The client says: %s", n) }}); err != nil {
		return err
	}
	return s.cast()
}

// cast picks the victim and the bystanders from the imported holders.
func (s *story) cast() error {
	largest := map[entry.HolderID]member{}
	var members []member
	for _, family := range []number.Family{number.IPv4, number.IPv6} {
		for page, err := range s.client.Pages(s.ctx, state.Query{Kind: state.QueryNumbers, Range: family.All()}) {
			if err != nil {
				return err
			}
			for _, h := range page.Holdings {
				if m, ok := largest[h.Holder]; h.Holder != entry.Pool && (!ok || m.block.Family == family && m.block.Span().Less(h.Range.Span())) {
					largest[h.Holder] = member{id: h.Holder, handle: h.Handle, key: s.key(h.Handle), block: h.Range}
				}
			}
		}
	}
	for _, m := range largest {
		members = append(members, m)
	}
	slices.SortFunc(members, func(a, b member) int { return a.block.Compare(b.block) })
	rand.New(rand.NewPCG(s.Seed, 1)).Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	i := slices.IndexFunc(members, func(m member) bool { return !m.block.Span().Less(number.From64(smallestVictim - 1)) })
	if i < 0 {
		return fmt.Errorf("the story needs an imported holder with a block of at least %d addresses: import a larger file, or none", smallestVictim)
	}
	s.say("It holds the addresses of %d imported holders.", len(members))
	s.victim = members[i]
	s.bystanders = slices.Delete(members, i, i+1)[:min(bystanders, len(members)-1)]

	// The block is cut into at least 2¹³ aligned parts. The first few stay with the victim.
	whole := s.victim.block
	width := whole.Span().Next().BitLen() - bits.Len(smallestVictim/2) - 1
	part := number.Prefix(whole.Family, whole.First.Add(number.Ones(width)), whole.Family.Bits()-width)
	s.kept = part
	for range forgedTransfers + 1 {
		part = number.Prefix(whole.Family, part.Last.Next(), part.CommonBits())
		s.stolen = append(s.stolen, part)
	}
	s.buyer = member{handle: "BUYER", key: s.key("buyer"), block: s.stolen[forgedTransfers]}
	s.stolen = s.stolen[:forgedTransfers]
	return nil
}

// save submits a change, and checks its receipt offline, as a member would.
func (s *story) save(op entry.Op, signers []*sig.PrivateKey, documents ...entry.Document) (*receipt.Proven, error) {
	r, err := s.client.Do(s.ctx, op, signers, documents...)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", op, err)
	}
	return r.Verify(s.client.Chain())
}

// edits has every bystander write its record, all in one go.
func (s *story) edits(action entry.Code, text string) error {
	var changes []*client.Change
	for _, m := range s.bystanders {
		change := s.client.DraftAt(s.client.Head(), assignment(action, m, number.Single(m.block.Family, m.block.Last), "descr", text))
		change.Sign(m.key)
		changes = append(changes, change)
	}
	for _, result := range s.client.SubmitMany(s.ctx, changes) {
		if result.Err != nil {
			return result.Err
		}
	}
	return nil
}

func (s *story) work() error {
	bind := new(entry.BindKeys)
	for _, m := range append([]member{s.victim}, s.bystanders...) {
		bind.Bindings = append(bind.Bindings, entry.Binding{Holder: m.id, Key: m.key.Public()})
	}
	if _, err := s.save(bind, s.trustees); err != nil {
		return err
	}
	s.say("The trustees bind first keys for %d holders, who then sign edits to their records.", len(bind.Bindings))
	details := entry.NewDocument([]byte("Network operations desk, noc@example.net"))
	contact := &entry.AddContact{
		Holder:  s.victim.id,
		Contact: entry.Contact{Key: s.key("desk").Public(), Roles: entry.RoleEdit, Details: details.Hash()},
	}
	_, errContact := s.save(contact, keys(s.victim.key), details)
	_, errRecord := s.save(assignment(entry.CodeCreateRecord, s.victim, s.kept, "descr", "Head office"), keys(s.key("desk")))
	enrolled, errEnrol := s.save(enrolment(s.buyer, "Buyer & Sons <b>Networks</b>"), keys(s.buyer.key, s.registrar))
	if err := errors.Join(errContact, errRecord, errEnrol, s.edits(entry.CodeCreateRecord, "Gateway")); err != nil {
		return err
	}
	s.buyer.id = enrolled.ID

	s.evidence = entry.NewDocument([]byte("Bill of sale for " + s.buyer.block.String() + ". " + price))
	sale := &entry.Transfer{From: s.victim.id, To: s.buyer.id, Range: s.buyer.block, Evidence: []entry.Hash{s.evidence.Hash()}}
	r, err := s.client.Do(s.ctx, sale, keys(s.victim.key, s.buyer.key, s.registrar), s.evidence)
	if err != nil {
		return err
	}
	proven, err := r.Verify(s.client.Chain())
	if err != nil {
		return err
	}
	s.evidenceIndex = r.Index
	s.say("%s adds a contact, and sells %s to a new member, with evidence.", s.victim.handle, s.buyer.block)
	s.say("The sale's receipt verifies offline: entry %d, cosigned by %d witnesses and %d mirrors.", r.Index, proven.Witnesses, proven.Mirrors)
	_, err = s.announce(s.victim, victimAS)
	return errors.Join(err, os.WriteFile(s.path("sale.receipt"), r.Marshal(), 0o644), s.show(s.stolen[0], s.victim))
}

// carryOn is honest traffic over the corrupted state.
func (s *story) carryOn() error {
	if err := s.show(s.stolen[0], s.thief); err != nil {
		return err
	}
	hijack, err := s.announce(s.thief, thiefAS)
	if err != nil {
		return err
	}
	s.plant(hijack.Index, hijack.ID, verdict.Dependent, rules.NotHeld, s.forgedContact+1)
	_, err = s.save(assignment(entry.CodeEditRecord, s.victim, s.kept, "remarks", "Moved upstairs"), keys(s.victim.key))
	if err := errors.Join(err, s.edits(entry.CodeEditRecord, "New gateway")); err != nil {
		return err
	}
	s.say("%d holders, the victim among them, save more edits.", len(s.bystanders)+1)

	const which = 42
	block := s.stolen[which]
	resale, err := s.save(&entry.Transfer{From: s.thief.id, To: s.buyer.id, Range: block}, keys(s.thief.key, s.buyer.key, s.registrar))
	if err != nil {
		return err
	}
	use, err := s.save(assignment(entry.CodeCreateRecord, s.buyer, block, "descr", "Bought in good faith"), keys(s.buyer.key))
	if err != nil {
		return err
	}
	s.plant(resale.Index, resale.ID, verdict.Dependent, rules.NotHeld, s.forgedContact+1+which)
	s.plant(use.Index, use.ID, verdict.Dependent, rules.NotHeld, resale.Index)
	s.say("The innocent %s buys %s from the thief, and puts it to use.", s.buyer.handle, block)
	_, err = s.save(assignment(entry.CodeCreateRecord, s.buyer, s.buyer.block, "descr", "Bought honestly"), keys(s.buyer.key))
	return err
}

func (s *story) plant(index uint64, id entry.ID, class verdict.Class, fault rules.Fault, reliedOn ...uint64) {
	s.planted = append(s.planted, verdict.Verdict{Index: index, ID: id, Class: class, Fault: fault, ReliedOn: reliedOn})
}
