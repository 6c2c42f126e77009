package flagset

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/internal/cli/input"
	"meridian.example/cadastre/internal/registry/feeds"
	"meridian.example/cadastre/internal/registry/routes"
	"meridian.example/cadastre/number"
)

// Feeds holds the flags of export and follow that shape the feeds.
type Feeds struct {
	options feeds.Options
	zones   []string
}

func (f *Feeds) Add(cmd *cobra.Command) {
	// --as0 makes routers drop announcements of free and recovered numbers. It is off because it also drops
	// those of a holder whom the registry wrongly lists as free. Turn it on once the pool is known to be right. See journal/routes.md.
	cmd.Flags().BoolVar(&f.options.PoolAS0, "as0", false, "give the free pool routes from AS0, so that announcing it is invalid")
	cmd.Flags().StringArrayVar(&f.zones, "zone", nil, "write the registry's reverse zone of this `name` whole, such as 192.in-addr.arpa")
	cmd.Flags().StringArrayVar(&f.options.NameServers, "zone-ns", nil, "a name server's `host` for --zone, the primary first (repeatable)")
}

func (f *Feeds) Read() (options feeds.Options, zones []number.Range, err error) {
	if (len(f.zones) == 0) != (len(f.options.NameServers) == 0) {
		return options, nil, errors.New("a whole zone needs both its name in --zone and its own name servers in --zone-ns")
	}
	options = f.options
	if options.NameServers, err = routes.ParseHosts(options.NameServers); err != nil {
		return options, nil, fmt.Errorf("--zone-ns: %w", err)
	}
	if zones, err = input.Each(f.zones, routes.ParseZone); err != nil {
		return options, nil, fmt.Errorf("--zone: %w", err)
	}
	return options, zones, nil
}
