// Package crash keeps a crash from exiting with status 2, which commands use for a refusal.
//
// On Unix, [meridian.example/cadastre/internal/base/memory.Confine] has the runtime end by a signal.
// On Windows it always uses that status, so there a second process runs the command.
package crash
