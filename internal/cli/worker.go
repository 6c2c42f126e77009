package cli

import (
	"net"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/internal/command"
	"meridian.example/cadastre/internal/peer"
	"meridian.example/cadastre/internal/progress"
	"meridian.example/cadastre/internal/replay/worker"
	"meridian.example/cadastre/sig"
)

func init() { register(workerCommand) }

func workerCommand() *cobra.Command {
	var keyFile, listen string
	var auditors []string
	cmd := &cobra.Command{
		Use: "worker", Short: "Check hashes and signatures for an audit or a recovery on another machine", Args: cobra.NoArgs,
		Long: `Check hashes and signatures for an audit or a recovery on another machine.
The audit believes what a worker says, so run one only on a clean machine.`,
		RunE: func(cmd *cobra.Command, _ []string) error {
			key, err := sig.ReadKeyFile(keyFile)
			if err != nil {
				return err
			}
			allowed, err := parsePublicKeys("auditor", auditors)
			if err != nil {
				return err
			}
			listener, err := net.Listen("tcp", listen)
			if err != nil {
				return err
			}
			log := nodeLogger()
			log.Info("listening", "address", listener.Addr().String(), "key", key.Public())
			return worker.Serve(cmd.Context(), listener, key, allowed, log)
		},
	}
	f := cmd.Flags()
	f.StringVar(&keyFile, "key", "", "this worker's key `file`")
	f.StringVar(&listen, "listen", "", "the `host:port` to serve on")
	f.StringArrayVar(&auditors, "auditor", nil, "a public `key` that may send it work (repeatable)")
	command.Require(cmd, "key", "listen", "auditor")
	return cmd
}

// workerFlags let an audit or a recovery use workers.
type workerFlags struct {
	keyFile string
	workers []string
}

func (f *workerFlags) add(cmd *cobra.Command) {
	cmd.Flags().StringArrayVar(&f.workers, "worker", nil, "a machine that runs cadastre worker, as `KEY@HOST:PORT` (repeatable)")
	cmd.Flags().StringVar(&f.keyFile, "auditor-key", "", "the key `file` by which workers know this machine")
	cmd.MarkFlagsRequiredTogether("worker", "auditor-key")
}

// dial returns nil if no worker was named.
func (f *workerFlags) dial(cmd *cobra.Command, log *progress.Log) (*worker.Pool, error) {
	if len(f.workers) == 0 {
		return nil, nil
	}
	key, err := sig.ReadKeyFile(f.keyFile)
	if err != nil {
		return nil, err
	}
	members, err := each(f.workers, peer.ParseMember)
	if err != nil {
		return nil, err
	}
	return worker.Dial(cmd.Context(), key, members, log)
}
