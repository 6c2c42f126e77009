package importer

import (
	"strings"
	"testing"
)

func TestMembersJoinByReferenceWhateverIsStoredOfThem(t *testing.T) {
	for name, c := range map[string]struct {
		omit     []string
		old, new string
	}{
		"mnt-by omitted":    {omit: []string{"mnt-by"}},
		"member-of omitted": {omit: []string{"member-of"}},
		"after a comment":   {old: "member-of: AS-A", new: "member-of: AS-B, # peers\n AS-A"},
		"in a long field":   {old: "member-of: AS-A", new: strings.Repeat("member-of: AS-OTHER\n", 1000) + "member-of: AS-A"},
	} {
		t.Run(name, func(t *testing.T) {
			items, _ := contentsWith(t, Options{Omit: c.omit, AcceptLoss: []string{LossLongFields, LossRoutingAttributes}}, strings.Replace(routed, c.old, c.new, 1))
			if want := `"AS1:AS1:AS-A\nAS1 AS1:AS-A AS3"`; !strings.Contains(items["holding AS1"], want) {
				t.Errorf("want %s in %.300s", want, items["holding AS1"])
			}
		})
	}
}
