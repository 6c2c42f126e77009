package node

import (
	"errors"
	"fmt"
	"net"
	"os"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/internal/cli/command"
	"meridian.example/cadastre/internal/cli/input"
	"meridian.example/cadastre/internal/crypto/keyfile"
	"meridian.example/cadastre/internal/replay/worker"
)

func workerCommand() *cobra.Command {
	var keyFile, listen string
	var auditors []string
	var server worker.Server
	var memoryMiB int64
	cmd := &cobra.Command{
		Use: "worker", Short: "Share the replay of an audit or a recovery on another machine", Args: cobra.NoArgs,
		Long: `Share the replay of an audit or a recovery on another machine.
The audit believes what a worker says, so run one only on a clean machine.`,
		RunE: func(cmd *cobra.Command, _ []string) error {
			key, err := keyfile.Read(keyFile)
			if err != nil {
				return err
			}
			allowed, err := input.ParsePublicKeys("auditor", auditors)
			if err != nil {
				return err
			}
			if server.Cores < 0 || memoryMiB < 0 {
				return errors.New("--cores and --memory cannot be negative")
			}
			if err := checkDirectories(server.Sources); err != nil {
				return err
			}
			listener, err := net.Listen("tcp", listen)
			if err != nil {
				return err
			}
			log, flush := nodeLogger(cmd)
			defer flush()
			new(tlsFlags).reloadOnHangup(cmd.Context(), log)
			log.Info("listening", "address", listener.Addr().String(), "key", key.Public())
			server.Key = key
			server.Auditors = allowed
			server.Log = log
			server.Memory = memoryMiB << 20
			return server.ServeAsProcess(cmd.Context(), listener)
		},
	}
	f := cmd.Flags()
	f.StringVar(&keyFile, "key", "", "this worker's key `file`")
	f.StringVar(&listen, "listen", "", "the `host:port` to serve on")
	f.StringArrayVar(&auditors, "auditor", nil, "a public `key` that may send it work (repeatable)")
	f.StringArrayVar(&server.Sources, "source", nil, "a `directory` here with a copy of the log, or any of its segments (repeatable)")
	f.IntVar(&server.Cores, "cores", 0, "how many cores to scan on (default: all)")
	f.Int64Var(&memoryMiB, "memory", 0, "the `MiB` of finished work to keep in memory (default: a third of the machine's)")
	f.StringVar(&server.Scratch, "dir", "", "the `directory` for finished work beyond that (default: the system's for temporary files)")
	command.Require(cmd, "key", "listen", "auditor")
	return cmd
}

func checkDirectories(paths []string) error {
	for _, path := range paths {
		if info, err := os.Stat(path); err != nil || !info.IsDir() {
			return errors.Join(fmt.Errorf("--source: %s is not a directory; give URLs to the audit or recovery, which passes them on", path), err)
		}
	}
	return nil
}
