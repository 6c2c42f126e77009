package routes

import "testing"

func TestAHolderThatSubmitsAnOrdersDraftFirstDoesNotStopIt(t *testing.T) {
	for name, c := range map[string]struct{ order, own, lookup string }{
		"a record":          {"record create 10.1.5.0/24 netname=ORDERED", "record edit 10.1.5.0/24 netname=MINE", "10.1.5.1"},
		"a holder's fields": {"holder set VICTIM remarks=ORDERED", "holder set VICTIM remarks=MINE", "VICTIM"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t)
			s.run(c.order+" --out order.change", s.trustees("--key")[:2]...)
			s.write("copy.change", s.read("order.change"))
			s.run("change submit copy.change --key victim.key")
			s.run(c.own + " --key victim.key")
			s.run("change submit order.change", s.trustees("--key")[2:]...)
			s.Expect(s.run("lookup", c.lookup), "ORDERED")
		})
	}
}
