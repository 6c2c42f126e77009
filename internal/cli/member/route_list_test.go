package member

import (
	"testing"

	"meridian.example/cadastre/rules"
)

func TestAThousandsSeparatorMakesNoSecondASNumber(t *testing.T) {
	d := newDeskForSets(t, rules.Version)
	for _, list := range []string{"1,234", "1 234", "AS1,234", "AS1 234\n", "AS64500\t1\u00a0234\n"} {
		d.write("list", []byte(list))
		d.refuses("route as-set add "+customers+" @list --key ALICE.key", "write AS before each")
		d.refuses("route providers AS64496 @list --key ALICE.key", "write AS before each")
	}
	d.must("route providers AS64496 as1,AS234 --key ALICE.key")
	d.must("route as-set add " + customers + " AS1,as234 AS-OTHER --key ALICE.key")
}
