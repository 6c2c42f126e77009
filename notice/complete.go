package notice

import (
	"fmt"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/trust"
	"meridian.example/cadastre/verdict/verdictindex"
)

// maxIndexed is the most changes that a notice's Index shows.
const maxIndexed = 20_000

// IndexQuery is what the Index of a holder's notice answers: every change that names the holder
// and was set aside, from the first entry whose verdict could be news.
func IndexQuery(chain *trust.Chain, epoch uint64, holder entry.HolderID) verdictindex.Query {
	from := min(ToldBelow(chain, epoch), ReachesBackTo(chain.Epoch(epoch).Record))
	return verdictindex.ByHolder(holder, from, maxIndexed)
}

// proveComplete sets Complete, or else returns the caveat that says why not. It refuses a notice that hides news.
func (n *Notice) proveComplete(chain *trust.Chain, f *File, proven map[uint64]*history.Item) (caveat string, err error) {
	const compare = "Compare it with cadastre watch --from 0."
	switch {
	case !f.isAboutRouting() && (f.Format == FormatIndexed) != (f.Index != nil):
		return "", fmt.Errorf("%q has an index, and no earlier format has", FormatIndexed)
	case f.More:
		return "What else was undone. The writer says that there were too many changes for one notice: read its other parts, or use cadastre history --all.", nil
	case f.Index == nil:
		return "That the list of changes is complete. " + compare, nil
	}
	all, more, err := verdictindex.Verify(chain.Epoch(n.Epoch).Record.VerdictIndex, IndexQuery(chain, n.Epoch, n.Holder), f.Index)
	if err != nil {
		return "", err
	}
	// A proven entry is in Undone, or else names only an id that the index cannot tell from the holder's.
	unlisted := slices.DeleteFunc(all, func(index uint64) bool { return proven[index] != nil })
	switch last := len(unlisted) - 1; {
	case last >= 0 && unlisted[last] >= ToldBelow(chain, n.Epoch):
		return "", fmt.Errorf("it leaves out entry %d, which names the holder and was set aside", unlisted[last])
	case last >= 0 || more:
		return "That the changes which it leaves out were all in the notices of an earlier recovery. " + compare, nil
	}
	n.Complete = true
	return "", nil
}
