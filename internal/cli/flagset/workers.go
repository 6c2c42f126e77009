package flagset

import (
	"github.com/spf13/cobra"

	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/cli/input"
	"meridian.example/cadastre/internal/crypto/keyfile"
	"meridian.example/cadastre/internal/node/peer"
	"meridian.example/cadastre/internal/replay/worker"
)

// Workers holds the flags that let an audit or a recovery use workers.
type Workers struct {
	keyFile string
	Workers []string
}

func (f *Workers) Add(cmd *cobra.Command) {
	// --worker adds other machines' cores and memory to a replay. It is off because a worker is
	// believed, and so must be as clean as this machine. Turn it on where several small clean
	// machines are at hand and no large one. See journal/workers.md.
	cmd.Flags().StringArrayVar(&f.Workers, "worker", nil, "a machine that runs cadastre worker, as `KEY@HOST:PORT` (repeatable)")
	cmd.Flags().StringVar(&f.keyFile, "auditor-key", "", "the key `file` by which workers know this machine")
	cmd.MarkFlagsRequiredTogether("worker", "auditor-key")
}

// Dial returns nil if no worker was named.
func (f *Workers) Dial(cmd *cobra.Command, log *progress.Log) (*worker.Pool, error) {
	if len(f.Workers) == 0 {
		return nil, nil
	}
	key, err := keyfile.Read(f.keyFile)
	if err != nil {
		return nil, err
	}
	members, err := input.Each(f.Workers, peer.ParseMember)
	if err != nil {
		return nil, err
	}
	return worker.Dial(cmd.Context(), key, members, log)
}
