// Package restore restores a registry that has lost every replica from its backups.
package restore
