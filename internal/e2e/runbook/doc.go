// Package runbook follows docs/recovery.md on an imported registry, through two
// incidents, with the commands of both programs.
package runbook
