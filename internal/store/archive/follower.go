package archive

import (
	"os"
	"path/filepath"
)

// FollowerPath is the file that only a follower's archive has. Package follower writes it.
func FollowerPath(dir string) string { return filepath.Join(dir, "follower.json") }

// IsFollowers reports whether dir holds a follower's archive.
func IsFollowers(dir string) bool {
	_, err := os.Lstat(FollowerPath(dir))
	return dir != "" && err == nil
}

// OmitsDocuments reports whether the copy is a seed or a follower's directory, so that to lack a document is no damage.
func (c *Copy) OmitsDocuments() bool {
	return c.IsSeed() || !IsURL(c.Name) && !c.IsAttached() && IsFollowers(c.Name)
}
