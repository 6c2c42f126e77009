// Package known shows the open bugs that load the whole machine, on the real programs. Its tests run alone.
package known
