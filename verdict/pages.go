package verdict

import (
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/rules"
)

// A claimedPage is a page of an AS set that a skipped change would have left waiting.
type claimedPage struct{ set, link entry.Hash }

func pageOf(name string, list entry.ID, hash entry.Hash) claimedPage {
	id, _ := rules.SetIDOf(name)
	return claimedPage{id.Name, rules.PageLink(list, hash)}
}

// claimPage goes by the change's form alone, since a saved verdict does not say which version its epoch had.
func (j *Judge) claimPage(op entry.Op, v *Verdict) {
	if c, ok := rules.SetChangeOf(rules.SetsVersion, op); ok && c.Action == rules.SetPage {
		j.pages.Set(pageOf(c.Name, c.For, rules.PageHash(c.Text)), claim(v.Index)<<indexShift|stands)
	}
}

// explainPages links v to the claims on the pages that a list change lacked, and reports whether each is claimed.
func (j *Judge) explainPages(s *Skip, v *Verdict) bool {
	c, _ := rules.SetChangeOf(rules.SetsVersion, s.Op)
	for _, hash := range s.Outcome.LackedPages {
		if !j.pages.Get(pageOf(c.Name, s.ID, hash)).link(v) {
			return false
		}
	}
	return true
}
