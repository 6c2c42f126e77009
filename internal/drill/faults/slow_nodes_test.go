package faults_test

import "testing"

func TestALargeDocumentCrossesNarrowLinks(t *testing.T) {
	besideOthers(t)
	drill(t, small(t), 18, "narrow-links", "narrow-clients")
}

func TestSlowWitnessesOnlySlowWrites(t *testing.T) {
	besideOthers(t)
	drill(t, small(t), 19, "slow-witnesses")
}

func TestSlowMirrorsOnlySlowWrites(t *testing.T) {
	besideOthers(t)
	drill(t, small(t), 20, "slow-mirrors")
}

func TestNodesRestartAmongSlowWitnesses(t *testing.T) {
	besideOthers(t)
	drill(t, small(t), 21, "restart-among-slow-witnesses")
}
