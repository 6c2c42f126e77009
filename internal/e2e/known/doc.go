// Package known runs the scripts that show the bugs which are still open, as listed under
// "Known issues" in the README. `make known-issues` runs them; testdata/README.md says how they work.
package known
