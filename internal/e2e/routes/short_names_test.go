package routes

import "testing"

func TestANoticeListsTheShortNamesThatARecoveryWithdrawsAndRestores(t *testing.T) {
	s := newScene(t)
	const other = "AS64496:AS-OTHER"
	for _, set := range []string{customers, other} {
		s.run("route as-set replace --key victim.key "+set, "AS1")
	}
	s.run("record create AS64496 --holding --replace as-set-aliases="+customers+" --key victim.key --key", s.Keys.Registrars[0])
	ruling := s.stealAnEditorsRole()
	s.run("record edit AS64496 --holding as-set-aliases="+other+" --key spare.key --key", s.Keys.Registrars[0])
	s.Recover(0, "--source", s.Disk, "--ruling", ruling)
	s.Serve()
	s.Expect(s.victimsNotice(), "WITHDRAWN: short name AS-OTHER of "+other, "RESTORED .*: short name AS-CUSTOMERS of "+customers)
}
