package node

import (
	"errors"
	"os"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/internal/cli/flagset"
	"meridian.example/cadastre/internal/registry/feeds"
	"meridian.example/cadastre/internal/registry/feeds/irr"
)

// liveFeedFlags are a follower's.
type liveFeedFlags struct {
	shape flagset.Feeds
	dir   string
}

func (f *liveFeedFlags) add(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.dir, "feeds", "", "keep vrp.json, slurm.json and the reverse zones up to date in this `directory`")
	f.shape.Add(cmd)
}

// open returns nil if neither files nor the WHOIS port need the feeds. It gives that port their queries.
func (f *liveFeedFlags) open(public *publicFlags, registry string) (*feeds.Live, error) {
	options, zones, err := f.shape.Read()
	switch {
	case err != nil:
	case f.dir != "":
		err = os.MkdirAll(f.dir, 0o755)
	case options.PoolAS0 || len(zones) > 0:
		err = errors.New("--as0 and --zone shape the files in --feeds, so name that directory too")
	}
	if err != nil || f.dir == "" && public.whois == "" {
		return nil, err
	}
	options.Registry = registry
	live := &feeds.Live{Dir: f.dir, Zones: zones, Options: options}
	public.irr = irr.Dialect(registry, live.Current, live.NoteWithheld)
	return live, nil
}
