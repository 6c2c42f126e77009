package flagset

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/cli/input"
	"meridian.example/cadastre/internal/registry/exporter"
	"meridian.example/cadastre/trust"
)

// Replay holds the flags of a command that rebuilds the state from the log.
type Replay struct {
	Trust, Dir string
	Sources    []string
	// Memory is as client.Options.Dir. It applies without Sources, which name copies to take as they are, or with AsClient.
	Memory   string
	AsClient bool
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
	var seen checkpoint.Number
	memory := flags.memory(chain)
	if memory != nil {
		defer memory.Close()
		seen = memory.Floor() // first, since other commands may move it on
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
	if err == nil && view.Checkpoint.Less(seen) {
		err = fmt.Errorf("nothing was done, since this client has seen checkpoint %s, and the nodes that answer have only %s; try again", seen, view.Checkpoint)
	}
	if err == nil && memory != nil {
		err = log.RememberIn(cmd.Context(), memory)
		// A full disk, or an intruder's round without a seal, must not stop the routers' feeds.
		if _, isFork := errors.AsType[*client.ForkError](err); err != nil && !isFork {
			fmt.Fprintf(cmd.ErrOrStderr(), "WARNING: checkpoint %s cannot be remembered, so a later run may go back behind it: %v\n", view.Checkpoint, err)
			err = nil
		}
	}
	if err == nil {
		err = use(past, view)
	}
	if err == nil && flags.Dir != "" {
		err = log.Save(flags.Dir)
	}
	return past, view, err
}

// memory has the checkpoint that the replay must reach, or is nil. An export needs none, so one that cannot be opened demands nothing.
func (flags *Replay) memory(chain *trust.Chain) *client.Client {
	if len(flags.Sources) > 0 && !flags.AsClient {
		return nil
	}
	c, _ := client.New(chain, client.Options{Dir: flags.Memory})
	return c
}

func (flags *Replay) Add(cmd *cobra.Command) {
	f := cmd.Flags()
	AddTrust(cmd, &flags.Trust)
	// --dir makes each later export pay only for new entries. It is off because saved progress is believed,
	// and takes as much disk as the state. Turn it on for regular exports from a clean machine.
	f.StringVar(&flags.Dir, "dir", "", "a `directory` for progress, so that the next export replays only what is new")
	f.StringArrayVar(&flags.Sources, "source", nil, "a copy of the log, by `directory or URL` (repeatable; default: the mirrors and replicas)")
}
