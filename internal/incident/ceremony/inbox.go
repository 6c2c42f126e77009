package ceremony

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"meridian.example/cadastre/internal/base/bounded"
	"meridian.example/cadastre/trust"
)

// Returned looks for signatures that have come in since the wait began: on the
// file itself, or on copies in the directory inbox. It returns every copy if any has a
// new signature, and says which files seem to be meant for it and are of no use.
func (w *Waiting) Returned(inbox string) (copies []trust.Statement, useless []string) {
	paths := append([]string{w.File}, inboxFiles(inbox)...)
	signed := map[string]bool{}
	var earlier trust.Statement
	for _, path := range paths {
		s, err := readCopy(path)
		switch {
		case err != nil:
			useless = append(useless, fmt.Sprintf("%s is passed over: %v", path, err))
		case s.Digest() == w.review.Statement.Digest():
			if path != w.File && len(w.review.Config.Signers(s)) == 0 {
				useless = append(useless, fmt.Sprintf("%s has no trustee's signature: the copy to send back is the one that the trustee's command wrote", path))
			}
			copies = append(copies, s)
			for _, t := range w.review.Config.Signers(s) {
				signed[t.Name] = true
			}
		case w.takesInstead(s) && (earlier == nil || len(w.review.Config.Signers(s)) > len(w.review.Config.Signers(earlier))):
			earlier = s
		case isRecord(s) == isRecord(w.review.Statement) && epochOf(s) == epochOf(w.review.Statement):
			useless = append(useless, fmt.Sprintf("%s is passed over, since it is of another draft. If a quorum has signed that one, give its copies with --signed", path))
		}
	}
	if earlier != nil && len(signed) == 0 {
		return []trust.Statement{earlier}, nil
	}
	// Without a new signature, running again would only come back here.
	for _, name := range w.review.Signers() {
		delete(signed, name)
	}
	if len(signed) == 0 {
		return nil, useless
	}
	return copies, useless
}

// takesInstead reports whether s is a signed fence that was drafted before the proposal changed, while nobody has signed the present one.
func (w *Waiting) takesInstead(s trust.Statement) bool {
	ours, isFence := w.review.Statement.(*trust.Fence)
	theirs, isAlso := s.(*trust.Fence)
	return isFence && isAlso && len(ours.Signatures) == 0 && differsAtMostInProposal(ours, theirs) && len(w.review.Config.Signers(s)) > 0
}

// ReadInbox returns every statement in the directory. Returned says what is wrong with the other files.
func ReadInbox(inbox string) (all []trust.Statement) {
	for _, path := range inboxFiles(inbox) {
		if s, err := readCopy(path); err == nil {
			all = append(all, s)
		}
	}
	return all
}

func inboxFiles(inbox string) (paths []string) {
	files, _ := os.ReadDir(inbox) // there need be none
	for _, f := range files {
		if !f.IsDir() && f.Name()[0] != '.' {
			paths = append(paths, filepath.Join(inbox, f.Name()))
		}
	}
	return paths
}

func readCopy(path string) (trust.Statement, error) {
	file, err := bounded.ReadFile(path, trust.MaxFileBytes)
	if err != nil {
		return nil, err
	}
	return trust.ParseStatement(file)
}

func epochOf(s trust.Statement) uint64 {
	if fence, ok := s.(*trust.Fence); ok {
		return fence.Epoch
	}
	return s.(*trust.Record).Epoch
}

// Statement is what is to be signed.
func (w *Waiting) Statement() trust.Statement { return w.review.Statement }

// Unsigned names the trustees who have yet to sign.
func (w *Waiting) Unsigned() (names []string) {
	signed := w.review.Signers()
	for _, t := range w.review.Config.Trustees {
		if !slices.Contains(signed, t.Name) {
			names = append(names, t.Name)
		}
	}
	return names
}
