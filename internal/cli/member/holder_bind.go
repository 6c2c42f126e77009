package member

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/entry"
)

func holderBindCommand() *cobra.Command {
	return changeCommand(&cobra.Command{
		Use:   "bind HOLDER=KEY...",
		Short: "Give imported holders their first keys, by the trustees' order",
		Long:  "Give imported holders their first keys, with every role. A quorum of trustees signs. One order takes about 900 holders.",
		Args:  cobra.MinimumNArgs(1),
	}, func(d *drafting) entry.Op {
		var op entry.BindKeys
		listed := map[entry.HolderID]bool{}
		pairs := bindPairs(d.args)
		for _, pair := range pairs {
			name, key, ok := strings.Cut(pair, "=")
			if !ok {
				d.Fail(fmt.Errorf("%q is not HOLDER=KEY: give one such pair for each holder, with no blanks around = and no headings", pair))
			}
			binding := entry.Binding{Key: d.publicKey(key)}
			holder := d.FindHolder(name)
			binding.Holder = holder.ID
			if listed[binding.Holder] {
				d.Fail(fmt.Errorf("%s is listed twice, and each key would get every role: keep one pair", name))
			}
			if len(pairs) > 1 && !holder.Imported {
				d.Fail(fmt.Errorf("%s was not imported, and a recovery that voided its enrolment would undo the order for every holder: bind it in an order of its own", name))
			}
			if d.Err == nil && binding.Replaces() {
				d.Fail(binding.Key.CheckUsable())
			}
			listed[binding.Holder] = true
			op.Bindings = append(op.Bindings, binding)
		}
		return &op
	})
}

// bindPairs undoes what $(cat LIST) leaves of a file saved on Windows, and takes
// a quoted list as its lines.
func bindPairs(args []string) (pairs []string) {
	isBreak := func(r rune) bool { return r == '\r' || r == '\n' || r == '\ufeff' }
	for _, line := range strings.FieldsFunc(strings.Join(args, "\n"), isBreak) {
		if pair := strings.TrimSpace(line); pair != "" {
			pairs = append(pairs, pair)
		}
	}
	return pairs
}
