// Package known shows the open bugs that have no Go test yet, on the real programs.
//
// Each folder of testdata has a script that a model wrote as a tester, and a README with the bug's
// trigger and cause. A fix brings a Go test, and deletes the folder.
package known
