package exporter

import (
	"fmt"
	"testing"

	"meridian.example/cadastre/rules"
)

func TestAnIDThatHasMovedLeadsToNoFormerHolder(t *testing.T) {
	const base = "asn|9|1|20200101|allocated|F0"
	const objects = "organisation: ORG-A\n\naut-num: AS1\norg: ORG-A\n\norganisation: ORG-B\n\naut-num: AS2\norg: ORG-B\n"
	r := newCustodial(t, delegatedFile(base))
	for _, ids := range [][2]string{{"F1", "F2"}, {"F3", "F2"}, {"F3", "F1"}, {"F3", "F2"}, {"F1", "F2"}} {
		rows := delegatedFile(fmt.Sprint("asn|1|1|20200101|allocated|", ids[0]), fmt.Sprint("asn|2|1|20210101|allocated|", ids[1]), base)
		r.take(r.planShifted(rows, objects).Steps)
		index := r.txn.Commit().HoldersByOtherName()
		for i, enrolledAs := range []string{"F1", "F2"} {
			if finds := index[rules.FoldHandle(enrolledAs)] == r.holderOf(fmt.Sprint("AS", i+1)); finds != (ids[i] == enrolledAs) {
				t.Errorf("with the ids %s, %s leads to the holder that was enrolled under it: %v", ids, enrolledAs, finds)
			}
		}
	}
}
