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
)

func TestAnAuditListsOnlyTheOrderThatUndoesALaterOne(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	s := withMembers(site.FoundWith(t, cluster.Options{Rules: 4, Replicas: 1, Witnesses: 7, Quorum: 5}))
	const numbers = "10.200.0.0/24"
	member := s.Client()
	edit := func(holder entry.HolderID, field, value string) entry.Op {
		op := s.create(entry.KindAssignment, numbers, field, value)
		op.Action, op.Holder = entry.CodeEditRecord, holder
		return op
	}
	sell := func(from, to entry.HolderID) {
		sale := &entry.Transfer{From: from, To: to, Range: site.Block(numbers), KeepAssignments: true}
		site.Must(member.Do(s.Context(), sale, site.Keys{s.acmeKey, s.buyerKey, s.Registrar()}))
	}
	logLate := func(order *client.Change) (index uint64) {
		s.Forge(s.Disk, true, func(in *intruder.Intruder) {
			index = in.Size()
			s.Check(in.Raw(order.Bytes()))
		})
		return index
	}
	site.Must(member.Do(s.Context(), s.create(entry.KindAssignment, numbers, "netname", "FIRST"), s.Trustees()))
	harmless := s.Draft(member, edit(s.acme, "descr", "Harmless"), s.Trustees()...)
	harmful := s.Draft(member, edit(s.acme, "netname", "EARLIER"), s.Trustees()...)
	sell(s.acme, s.buyer)
	site.Must(member.Do(s.Context(), edit(s.buyer, "netname", "LATER"), s.Trustees()))
	sell(s.buyer, s.acme)
	s.JSON(0, s.auditArgs()...) // the next audit goes on from this one's progress

	s.StopReplicas()
	logLate(harmless)
	late := logLate(harmful)
	s.says(findings.FoundStatus, "IRREGULAR:   1", s.auditArgs()...)
	s.wantIrregular(map[uint64]string{late: "late-order"})
	s.Recover(0, "--ruling", s.Ruling(fmt.Sprintf(`{"void": [{"index": %d}]}`, late)))
	s.Serve()
	s.Expect(s.says(0, "LATER", "lookup", "--trust", s.Trust, numbers), "Harmless")
}
