package incident

import (
	"fmt"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/cli/command"
	"meridian.example/cadastre/internal/cli/flagset"
	"meridian.example/cadastre/internal/cli/input"
	"meridian.example/cadastre/internal/crypto/keyfile"
	"meridian.example/cadastre/internal/incident/audit"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/internal/incident/workdir/saved"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/store/archive"
)

// auditFlags are the flags that audit and recover share.
type auditFlags struct {
	trust, dir, ruling, documentKey string
	sources, skipMirrors, takeBack  []string
	receipts                        flagset.Receipts
	certificates                    flagset.Certificates
	irregular                       string
	scan                            bool
	workers                         flagset.Workers
}

func (f *auditFlags) add(cmd *cobra.Command) {
	flags := cmd.Flags()
	flagset.AddTrust(cmd, &f.trust)
	flags.StringVar(&f.dir, "dir", "", "`directory` for progress and results, on a clean machine")
	flags.StringArrayVar(&f.sources, "source", nil, "a copy of the log: the `directory` of a replica, mirror, backup or seed, or a node's URL (repeatable; mirrors that answer are added)")
	flagset.AddSkipMirror(cmd, &f.skipMirrors)
	f.receipts.Add(cmd)
	flags.StringVar(&f.ruling, "ruling", "", "JSON `file` naming stolen keys, changes to void and missing entries to give up")
	flags.StringArrayVar(&f.takeBack, "take-back", nil, "`names`, as a refusal lists them, of decisions that were tried in --dir and that the ruling is to go without")
	flags.StringVar(&f.irregular, "irregular", "", "`keep|void` the valid changes that the leader should have refused; void takes only those that no honest leader could have logged")
	flags.StringVar(&f.documentKey, "document-key", "", "a trustee's, operator's or log key `file`, without which URLs serve no documents, and recover has no mailbox")
	// --scan finds damage in spare copies, and false seals however old. It is off because it reads
	// every copy, and a seal costs ten times as much as replaying its changes. Turn it on to learn
	// which backups are good, and for a log whose seals no monitor has checked. See journal/seals.md.
	flags.BoolVar(&f.scan, "scan", false, "check every byte of every source, and not only one good copy")
	f.certificates.Add(cmd)
	f.workers.Add(cmd)
	command.Require(cmd, "dir")
}

// auditor reads the files that the flags name. The ruling is nil if none is.
func (f *auditFlags) auditor(cmd *cobra.Command) (*audit.Auditor, *ruling.Draft, error) {
	chain, err := input.ReadTrust(f.trust)
	if err != nil {
		return nil, nil, err
	}
	if err := saved.CheckDir(f.dir, chain.ID()); err != nil {
		return nil, nil, err
	}
	a := &audit.Auditor{Setup: audit.Setup{
		Chain: chain, Dir: f.dir, Scan: f.scan, RulingFile: f.ruling, Sources: provenlog.Sources{Locations: withFollowersLog(f.dir, f.sources), SkipMirrors: f.skipMirrors},
		Client: cosign.NewCommandClient(), Log: progress.New(cmd.ErrOrStderr()),
	}}
	a.Irregular = findings.Decision(f.irregular)
	if err := a.Irregular.Check(); err != nil {
		return nil, nil, fmt.Errorf("--irregular: %w", err)
	}
	if a.TakeBack, err = input.ReadList(f.takeBack); err != nil {
		return nil, nil, fmt.Errorf("--take-back: %w", err)
	}
	newest := *a
	if len(f.skipMirrors) > 0 {
		newest.Learn(cmd.Context())
	}
	if err := flagset.CheckSkipped(newest.Chain, f.skipMirrors); err != nil {
		return nil, nil, err
	}
	if err := f.receipts.Read(chain, &a.Sources); err != nil {
		return nil, nil, err
	}
	if err := f.certificates.Read(&a.Sources); err != nil {
		return nil, nil, err
	}
	if f.documentKey != "" {
		if a.Sources.Key, err = keyfile.Read(f.documentKey); err != nil {
			return nil, nil, err
		}
	}
	if a.Pool, err = f.workers.Dial(cmd, a.Log); err != nil {
		return nil, nil, err
	}
	a.Sources.Attached = a.Pool.Attached(f.sources)
	if f.ruling == "" {
		return a, nil, nil
	}
	a.Draft, err = input.ReadText(f.ruling, input.MaxEvidence, ruling.ParseDraft)
	return a, &a.Draft, err
}

// withFollowersLog adds an audit's directory to its sources if a follower has filled it, so that only new entries are downloaded.
func withFollowersLog(dir string, sources []string) []string {
	if !archive.IsFollowers(dir) {
		return sources
	}
	return append([]string{dir}, sources...)
}
