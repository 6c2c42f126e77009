package flagset

import (
	"github.com/spf13/cobra"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/cli/input"
	"meridian.example/cadastre/internal/exporter"
	"meridian.example/cadastre/internal/progress"
)

// Replay holds the flags of a command that rebuilds the state from the log.
type Replay struct {
	Trust, Dir string
	Sources    []string
}

// Run rebuilds the newest state, and saves its progress only if use succeeds.
func (flags *Replay) Run(cmd *cobra.Command, since checkpoint.Number, use func(exporter.Past, exporter.View) error) (past exporter.Past, view exporter.View, err error) {
	chain, err := input.ReadTrust(flags.Trust)
	if err != nil {
		return past, view, err
	}
	if flags.Dir != "" {
		lock, err := exporter.Lock(flags.Dir)
		if err != nil {
			return past, view, err
		}
		defer lock.Close()
	}
	log, err := exporter.Open(cmd.Context(), chain, flags.Sources, progress.Until(cmd.Context().Done(), cmd.ErrOrStderr()))
	if err == nil && flags.Dir != "" {
		err = log.Resume(flags.Dir)
	}
	if err != nil {
		return past, view, err
	}
	if past, view, err = log.Export(cmd.Context(), since); err == nil {
		err = log.CheckRegular()
	}
	if err == nil {
		err = use(past, view)
	}
	if err == nil && flags.Dir != "" {
		err = log.Save(flags.Dir)
	}
	return past, view, err
}

func (flags *Replay) Add(cmd *cobra.Command) {
	f := cmd.Flags()
	AddTrust(cmd, &flags.Trust)
	// --dir makes each later export pay only for new entries. It is off because saved progress is believed,
	// and takes as much disk as the state. Turn it on for regular exports from a clean machine.
	f.StringVar(&flags.Dir, "dir", "", "a `directory` for progress, so that the next export replays only what is new")
	f.StringArrayVar(&flags.Sources, "source", nil, "a copy of the log, by `directory or URL` (repeatable; default: the mirrors and replicas)")
}
