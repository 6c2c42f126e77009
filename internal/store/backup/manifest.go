package backup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"strings"

	"golang.org/x/sync/errgroup"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/sig"
)

const (
	manifestName   = "manifest"
	manifestHeader = "cadastre backup 1\n"
	manifestDomain = "cadastre/backup/v1\n"
	maxManifest    = 16 << 20
)

// list returns the manifest's body for the files now in dir.
func list(ctx context.Context, dir string) (string, *Summary, error) {
	var paths []string
	if err := fs.WalkDir(os.DirFS(dir), ".", func(path string, d fs.DirEntry, err error) error {
		if err == nil && !d.IsDir() && path != manifestName {
			paths = append(paths, path)
		}
		return err
	}); err != nil {
		return "", nil, fmt.Errorf("%s: %w", dir, err)
	}
	lines, sizes := make([]string, len(paths)), make([]int64, len(paths))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i, path := range paths {
		group.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			f, _, err := segment.OpenRegular(filepath.Join(dir, path))
			if err != nil {
				return err
			}
			h := sha256.New()
			sizes[i], err = io.Copy(h, f)
			lines[i] = fmt.Sprintf("file %x %q\n", h.Sum(nil), path)
			return errors.Join(err, f.Close())
		})
	}
	err := group.Wait()
	summary := &Summary{Files: len(paths)}
	for _, size := range sizes {
		summary.Bytes += size
	}
	return manifestHeader + strings.Join(lines, ""), summary, err
}

// Sign writes the manifest of the files in dir.
func Sign(ctx context.Context, dir string, key *sig.PrivateKey) (*Summary, error) {
	body, summary, err := list(ctx, dir)
	if err != nil {
		return nil, err
	}
	summary.Signer = key.Public()
	var s sig.Signature
	if err := key.Use(func(key *sig.PrivateKey) { s = key.Sign(entry.Sum(manifestDomain, []byte(body))) }); err != nil {
		return nil, err
	}
	return summary, durable.WriteFile(filepath.Join(dir, manifestName), fmt.Appendf([]byte(body), "signature %s %x\n", key.Public(), s[:]), 0o644)
}

// parseManifest returns a manifest's body, and the key whose signature it bears.
func parseManifest(file []byte) (body string, signer sig.PublicKey, err error) {
	if !bytes.HasPrefix(file, []byte(manifestHeader)) {
		return "", signer, errors.New("it is not of version 1, or was changed in transit: copy a backup's files as binary")
	}
	at := bytes.LastIndex(file, []byte("\nsignature ")) + 1
	fields := strings.Fields(string(file[at:]))
	if at == 0 || len(fields) != 3 {
		return "", signer, errors.New("it does not end in a signature line")
	}
	var s sig.Signature
	if signer, err = sig.ParsePublicKey(fields[1]); err != nil {
		return "", signer, err
	}
	if s.UnmarshalText([]byte(fields[2])) != nil || !sig.Verify(signer, entry.Sum(manifestDomain, file[:at]), s) {
		return "", signer, errors.New("its signature is bad")
	}
	return string(file[:at]), signer, nil
}

// readManifest is parseManifest for the manifest in dir.
func readManifest(dir string) (body string, signer sig.PublicKey, err error) {
	f, _, err := segment.OpenRegular(filepath.Join(dir, manifestName))
	if err != nil {
		return "", signer, fmt.Errorf("%s is not a finished backup: %w", dir, err)
	}
	file, err := io.ReadAll(io.LimitReader(f, maxManifest))
	if err := errors.Join(err, f.Close()); err != nil {
		return "", signer, err
	}
	if body, signer, err = parseManifest(file); err != nil {
		return "", signer, fmt.Errorf("%s: %w", f.Name(), err)
	}
	return body, signer, nil
}

// checkManifest checks that dir holds exactly the files that were signed for.
func checkManifest(ctx context.Context, dir string) (*Summary, error) {
	signed, signer, err := readManifest(dir)
	if err != nil {
		return nil, err
	}
	found, summary, err := list(ctx, dir)
	if err != nil {
		return nil, err
	}
	if path := firstOnlyIn(signed, found); path != "" {
		return nil, fmt.Errorf("%s: the file %s is missing, or has changed since it was signed", dir, path)
	}
	if path := firstOnlyIn(found, signed); path != "" {
		return nil, fmt.Errorf("%s: the file %s is not in the manifest", dir, path)
	}
	summary.Signer = signer
	return summary, nil
}

// firstOnlyIn returns the quoted path on the first line of a that b lacks.
func firstOnlyIn(a, b string) string {
	others := map[string]bool{}
	for line := range strings.Lines(b) {
		others[line] = true
	}
	for line := range strings.Lines(a) {
		if !others[line] {
			_, path, _ := strings.Cut(strings.TrimSpace(line), `"`)
			return fmt.Sprintf("%.200q", strings.TrimSuffix(path, `"`))
		}
	}
	return ""
}
