package rehearsal

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"time"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/drill/link"
	"meridian.example/cadastre/trust"
)

// byFiles is the procedure without the mailbox, and the only one that releases up to 0.16.0 have.
type byFiles struct{ in *incident }

const rulingFile = "ruling.json"

func trusteeArgs(p *party, verb, name string) []string {
	return []string{"trustee", verb, p.file(name), "--trust", p.trust(), "--key", p.file(trusteeKey), "--yes"}
}

func (f byFiles) start(ctx context.Context, p *party) error {
	if f.in.options.LateTrustees {
		return nil
	}
	args, hasRuling := append(trusteeArgs(p, "check", recordFile), "--wait", "--dir", p.dir()), f.in.attempt.ruling != ""
	if hasRuling {
		args = append(args, "--ruling", p.file(rulingFile))
	}
	p.waiting = p.start(ctx, &f.in.background, nil, func(_ context.Context, line string) bool {
		return strings.Contains(line, "ready:") && (!hasRuling || strings.Contains(line, "under the ruling"))
	}, args...)
	return nil
}

func (f byFiles) shareRuling(ctx context.Context, p *party) error {
	return f.carry(ctx, f.in.operator, f.in.attempt.ruling, p, p.file(rulingFile))
}

func (f byFiles) sign(ctx context.Context, p *party, name string) (err error) {
	operator := f.in.operator
	if err := f.carry(ctx, operator, filepath.Join(operator.dir(), name), p, p.file(name)); err != nil {
		return err
	}
	switch {
	case name == fenceFile:
		err = p.cadastre(ctx, nil, trusteeArgs(p, "sign", name)...)
	case f.in.options.LateTrustees:
		err = p.cadastre(ctx, nil, append(trusteeArgs(p, "check", name), "--dir", p.dir())...)
	default:
		err = awaitSignedRecord(ctx, p)
	}
	if err != nil {
		return err
	}
	signed := filepath.Join(operator.dir(), "signed")
	if err := os.MkdirAll(signed, 0o755); err != nil {
		return err
	}
	return f.carry(ctx, p, p.file(name), operator, filepath.Join(signed, name+"."+p.name))
}

// awaitSignedRecord returns once a waiting check has signed the file in place. The check may end later.
func awaitSignedRecord(ctx context.Context, p *party) error {
	var read time.Time
	return p.waiting.await(ctx, "signed the record", func() bool {
		info, err := os.Stat(p.file(recordFile))
		if err != nil || info.ModTime().Equal(read) {
			return false
		}
		read = info.ModTime()
		record, _ := durable.Load(p.file(recordFile), trust.ParseRecord) // a damaged one is not signed
		return record != nil && len(record.Signatures) > 0
	})
}

// carry takes a file over both parties' links, and has it appear whole at a path of the other's.
func (f byFiles) carry(ctx context.Context, from *party, file string, to *party, path string) error {
	b, err := os.ReadFile(file)
	if err != nil {
		return err
	}
	if err := link.Carry(ctx, from.link, to.link, len(b)); err != nil {
		return err
	}
	f.in.carried.Add(1)
	return durable.WriteFile(path, b, 0o600)
}
