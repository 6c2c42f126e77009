package rdap

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// A root is the path under which a registry publishes RDAP, such as /registry. Every link has it.

// rootEnd follows the root in the request that a proof holds, so that a verifier writes the same
// links. No client can send it, since it ends the request's line.
const rootEnd = "\n"

var rootForm = regexp.MustCompile(`^(/[A-Za-z0-9_~-][A-Za-z0-9._~-]*)+$`)

// CheckRoot reports why RDAP cannot be published under a path.
func CheckRoot(root string) error {
	if len(root) > 200 || !rootForm.MatchString(root) {
		return fmt.Errorf("%.60q is not a path such as /registry: use up to 200 letters, digits and -._~, with a slash before each part", root)
	}
	// A proxy may strip the root or leave it, so the root must not look like a query.
	first, _, _ := strings.Cut(root[1:], "/")
	if slices.Contains([]string{"help", "ip", "autnum", "entity", "domain"}, first) {
		return fmt.Errorf("%q starts like an RDAP query: choose another path", root)
	}
	return nil
}

// underRoot returns the path that a proof holds, whether or not the request's path has the root.
func underRoot(root, path string) string {
	if root == "" {
		return path
	}
	if below, ok := strings.CutPrefix(path, root); ok && (below == "" || below[0] == '/') {
		path = below
	}
	return root + rootEnd + path
}
