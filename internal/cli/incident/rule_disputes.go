package incident

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"meridian.example/cadastre/internal/base/outfile"
	"meridian.example/cadastre/internal/cli/input"
	"meridian.example/cadastre/internal/cli/output"
	"meridian.example/cadastre/internal/incident/dispute"
	"meridian.example/cadastre/internal/incident/disputes"
)

// readDisputes reads files, and those in directories. A file that is no dispute spoils no other, since members send them.
func readDisputes(paths, accepted []string) (files []disputes.File, err error) {
	seen := map[string]bool{}
	for _, path := range slices.Concat(paths, accepted) {
		names, err := filesAt(path)
		if err != nil {
			return nil, err
		}
		if slices.Contains(accepted, path) && names[0] != path {
			return nil, fmt.Errorf("--accept: %s is a directory: name each dispute that was found true", path)
		}
		for _, name := range names {
			whole, err := filepath.Abs(name)
			if err != nil {
				return nil, err
			}
			if seen[whole] {
				continue
			}
			seen[whole] = true
			file := disputes.File{Name: name, Accepted: slices.ContainsFunc(accepted, func(other string) bool { return outfile.Same(name, other) })}
			if file.Dispute, err = input.ReadText(name, dispute.MaxFileBytes, dispute.Parse); err != nil {
				// The error can quote the file's name and its text, and a thief may have chosen both.
				file.Err = fmt.Errorf("%.400s", output.Printable(strings.TrimPrefix(err.Error(), name+": ")))
			}
			files = append(files, file)
		}
	}
	return files, nil
}

// filesAt returns path, or the files in it that are not hidden if it is a directory.
func filesAt(path string) (names []string, err error) {
	if info, err := os.Stat(path); err != nil || !info.IsDir() {
		return []string{path}, err
	}
	listed, err := os.ReadDir(path)
	for _, file := range listed {
		if !strings.HasPrefix(file.Name(), ".") {
			names = append(names, filepath.Join(path, file.Name()))
		}
	}
	if err == nil && len(names) == 0 {
		err = fmt.Errorf("%s holds no dispute", path)
	}
	return names, err
}
