package known

import "testing"

func TestKnownIssueUpdatesPassTwoSeconds(t *testing.T) {
	t.Parallel()
	expectToFail(t,
		"history-site-loss-passes-two-seconds",
	)
}

func TestKnownIssueACostHasNoBound(t *testing.T) {
	t.Parallel()
	expectToFail(t,
		"suspect-q72-audit-passes-its-memory-limit",
		"suspect-q102-sparse-allocations-are-refused",
	)
}

func TestKnownIssueAFullMajorityKeepsErasedData(t *testing.T) {
	t.Parallel()
	expectToFail(t,
		"second-two-full-replicas-keep-erased-data",
	)
}

func TestKnownIssueStoredDocumentsTakeTheRaftLogsRoom(t *testing.T) {
	t.Parallel()
	expectToFail(t,
		"brim-stored-documents-take-the-logs-room",
	)
}
