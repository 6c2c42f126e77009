package found

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

func readURL(text string) (string, error) {
	return strings.TrimRight(text, "/"), trust.CheckNewURL(text)
}

// readKey refuses a key that nobody can sign with.
func readKey(text string) (sig.PublicKey, error) {
	key, err := sig.ParsePublicKey(text)
	if err != nil {
		return key, err
	}
	return key, key.CheckUsable()
}

// CheckUndoesNothing refuses a config, from a roster that was printed for an earlier epoch, that
// undoes a change made since. printedFor is 0 for a roster that names no epoch.
func CheckUndoesNothing(next *trust.Config, printedFor uint64, chain *trust.Chain) error {
	if printedFor == 0 {
		return nil
	}
	newest := chain.Current()
	if printedFor > newest.Number {
		return fmt.Errorf("the roster was printed for epoch %d, and the newest that is known is %d: give the newest trust file", printedFor, newest.Number)
	}
	then, now, asked := settings(&chain.Epoch(printedFor).Record.Config), settings(&newest.Record.Config), settings(next)
	for _, changed := range []map[string]string{then, now} {
		for _, what := range slices.Sorted(maps.Keys(changed)) {
			if then[what] != now[what] && asked[what] == then[what] {
				return fmt.Errorf("the roster was printed for epoch %d, and would undo a later change of %s: "+
					"print it again from the newest trust file, or if that is meant, write \"epoch %d\" in it", printedFor, what, newest.Number)
			}
		}
	}
	return nil
}

// settings gives the value of each thing that a roster sets.
func settings(c *trust.Config) map[string]string {
	all := map[string]string{
		"the log key":           c.LogKey.String(),
		"the replicas":          strings.Join(c.Replicas, " "),
		"the trustees' quorum":  strconv.Itoa(c.TrusteeQuorum),
		"the witnesses' quorum": strconv.Itoa(c.Witnesses.Quorum),
		"the mirrors' quorum":   strconv.Itoa(c.Mirrors.Quorum),
	}
	for _, t := range c.Trustees {
		all["trustee "+t.Name] = t.Key.String()
	}
	for _, m := range c.Cosigners() {
		all[m.Name] = fmt.Sprint(m.Key, m.Stock)
		all["the URL of "+m.Name] = m.URL
	}
	return all
}
