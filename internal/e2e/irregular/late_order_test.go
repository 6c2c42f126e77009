package irregular

import (
	"fmt"
	"testing"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/internal/drill/intruder"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/sig"
)

const orderedNumbers = "10.200.0.0/24"

func (s *scene) edit(holder entry.HolderID, field, value string) entry.Op {
	op := s.create(entry.KindAssignment, orderedNumbers, field, value)
	op.Action, op.Holder = entry.CodeEditRecord, holder
	return op
}

func (s *scene) sell(member *client.Client, from, to entry.HolderID) {
	sale := &entry.Transfer{From: from, To: to, Range: site.Block(orderedNumbers), KeepAssignments: true}
	site.Must(member.Do(s.Context(), sale, site.Keys{s.acmeKey, s.buyerKey, s.Registrar()}))
}

func TestTheLeaderRefusesALateOrderAfterAnUpkeepToNewRules(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	s := withMembers(site.FoundWith(t, cluster.Options{Rules: 4, Replicas: 1, Witnesses: 7, Quorum: 5}))
	member, replica := s.Client(), s.Replicas[0]
	site.Must(member.Do(s.Context(), s.create(entry.KindAssignment, orderedNumbers, "netname", "FIRST"), s.Trustees()))
	held := s.Draft(member, s.edit(s.acme, "netname", "EARLIER"), s.Trustees()...)
	s.sell(member, s.acme, s.buyer)
	site.Must(member.Do(s.Context(), s.edit(s.buyer, "netname", "LATER"), s.Trustees()))
	s.sell(member, s.buyer, s.acme)

	s.JSON(0, "operator", "upkeep", "--newest-rules", "--trust", s.Trust, "--dir", t.TempDir(), "--key", s.Keys.Operator,
		"--replica", site.Must(sig.ReadKeyFile(replica.Key)).Public().String()+"@"+replica.Peer,
		"--trustee-key", s.Keys.Trustees[0], "--trustee-key", s.Keys.Trustees[1], "--trustee-key", s.Keys.Trustees[2])
	_, err := member.Submit(s.Context(), held)
	s.Expect(fmt.Sprint(err), "changed hands since")
}

func TestAnAuditListsOnlyTheOrderThatUndoesALaterOne(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	s := withMembers(site.FoundWith(t, cluster.Options{Rules: 4, Replicas: 1, Witnesses: 7, Quorum: 5}))
	member := s.Client()
	logLate := func(order *client.Change) (index uint64) {
		s.Forge(s.Disk, true, func(in *intruder.Intruder) {
			index = in.Size()
			s.Check(in.Raw(order.Bytes()))
		})
		return index
	}
	site.Must(member.Do(s.Context(), s.create(entry.KindAssignment, orderedNumbers, "netname", "FIRST"), s.Trustees()))
	harmless := s.Draft(member, s.edit(s.acme, "descr", "Harmless"), s.Trustees()...)
	harmful := s.Draft(member, s.edit(s.acme, "netname", "EARLIER"), s.Trustees()...)
	s.sell(member, s.acme, s.buyer)
	site.Must(member.Do(s.Context(), s.edit(s.buyer, "netname", "LATER"), s.Trustees()))
	s.sell(member, s.buyer, s.acme)
	s.JSON(0, s.auditArgs()...) // the next audit goes on from this one's progress

	s.StopReplicas()
	logLate(harmless)
	late := logLate(harmful)
	s.says(findings.FoundStatus, "IRREGULAR:   1", s.auditArgs()...)
	s.wantIrregular(map[uint64]string{late: "late-order"})
	s.Recover(0, "--ruling", s.Ruling(fmt.Sprintf(`{"void": [{"index": %d}]}`, late)))
	s.Serve()
	s.Expect(s.says(0, "LATER", "lookup", "--trust", s.Trust, orderedNumbers), "Harmless")
}
