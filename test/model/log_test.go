package model

import "testing"

// These are the models of journal/node-log.md.

func TestASealFindsTheWholeLogOrWaits(t *testing.T) {
	settings{
		holds: []string{
			"KEEPERS=3",
			"KEEPERS=3 ANCHORS=2",
			"KEEPERS=3 ANCHORS=2 STALE",
			"KEEPERS=3 ANCHORS=2 ALL_HEARD",
			"KEEPERS=1 ANCHORS=1 ALL_HEARD ENTRIES=2",
			"ANCHORS=1 REBUILD=2",
			"KEEPERS=3 ANCHORS=2 LASTED",
			"RECOVERY",
			"KEEPERS=2 ANCHORS=1 OLDER ENTRIES=2",
		},
		large: []string{
			"KEEPERS=4", "LASTED", "ALL_HEARD", "STALE", "ANCHORS=2", "ANCHORS=2 ALL_HEARD", "KEEPERS=3 ALL_HEARD", "KEEPERS=3 REBUILD=2",
			"ENTRIES=2", "ANCHORS=1 STALE ENTRIES=2", "ANCHORS=1 OLDER ENTRIES=2", "ALL_HEARD ENTRIES=2", "ANCHORS=1 REBUILD=2 ENTRIES=2",
			"RECOVERY ENTRIES=3", "KEEPERS=3 ANCHORS=2 ENTRIES=3",
		},
		guards: map[string]string{
			"NO_LASTING KEEPERS=3 ANCHORS=2 LASTED":                 "atMostOnce",
			"NO_PROOF KEEPERS=3":                                    "atMostOnce",
			"NO_THIRD_COPY KEEPERS=3":                               "atMostOnce|oneIncarnation",
			"NO_SECOND_ANCHOR KEEPERS=3":                            "atMostOnce|oneIncarnation",
			"NO_ANCHORS_IN_THE_CHECK KEEPERS=3":                     "oneIncarnation",
			"NO_SEALING KEEPERS=3":                                  "atMostOnce|oneIncarnation",
			"NO_SEALING_AT_RESTART KEEPERS=3":                       "atMostOnce|oneIncarnation",
			"NO_DOUBTING_THE_EMPTY KEEPERS=3":                       "atMostOnce",
			"NO_NAMING_THE_PROCESS KEEPERS=3":                       "atMostOnce|oneIncarnation",
			"NO_QUORUM_FOR_DELETE KEEPERS=3":                        "oneIncarnation",
			"NO_THIRD_WITNESS KEEPERS=3":                            "atMostOnce|oneIncarnation",
			"NO_LENGTHS_IN_THE_HEARTBEAT KEEPERS=3 ANCHORS=2 STALE": "atMostOnce",
			"NO_HEARING_ALL KEEPERS=3 ANCHORS=2 ALL_HEARD":          "atMostOnce",
			"NO_HEARING_ALL ANCHORS=1 REBUILD=2":                    "atMostOnce",

			"NO_LENGTH_FOR_EACH_KEEPER KEEPERS=2 ANCHORS=1 OLDER ENTRIES=2":  "atMostOnce",
			"NO_DOUBTING_A_SHORTER_COPY KEEPERS=2 ANCHORS=1 OLDER ENTRIES=2": "atMostOnce|oneIncarnation",
			"NO_TRUSTING_THE_RESTARTED RECOVERY":                             "sealEnds",
		},
		limits: map[string]string{
			"ANCHORS=1 REBUILD=3":  "atMostOnce",
			"KEEPERS=3 BOTH_KINDS": "atMostOnce",
		},
	}.check(t, "log_seal.pml")
}

func TestAChangeOfLogsLosesNothing(t *testing.T) {
	settings{
		holds: []string{"PLACES=2"},
		large: []string{"PLACES=4", "IDS=2 PLACES=3"},
		guards: map[string]string{
			"NO_APPENDING_FIRST PLACES=2":             "atMostOnce",
			"NO_SETTLING PLACES=2":                    "refusedIsRefused",
			"NO_CHECK PLACES=2":                       "oneIncarnation",
			"NO_CATALOG_BEFORE_OUTPUT PLACES=2":       "atMostOnce",
			"NO_CATALOG_IN_THE_FALLBACK PLACES=2":     "atMostOnce",
			"NO_CATALOG_BEFORE_FORGETTING PLACES=2":   "atMostOnce",
			"NO_CLOSING_THE_GATE_FIRST PLACES=2":      "oneIncarnation|atMostOnce",
			"NO_IDS_IN_ITS_OWN_END PLACES=2":          "atMostOnce",
			"NO_WRITING_TO_THE_OLD PLACES=2":          "atMostOnce",
			"NO_WRITING_TO_THE_NEW PLACES=2":          "atMostOnce",
			"NO_CHECKING_BOTH PLACES=2":               "oneIncarnation|atMostOnce",
			"NO_CARRYING_OVER PLACES=2":               "atMostOnce",
			"NO_CATALOG_BEFORE_THE_SWITCH PLACES=2":   "atMostOnce|oneIncarnation",
			"NO_READING_AGAIN PLACES=2":               "atMostOnce|oneIncarnation",
			"NO_CATALOG_BEFORE_THE_FALLBACK PLACES=2": "atMostOnce",
			"NO_CATALOG_BEFORE_FREEING PLACES=2":      "namedLogExists",
			"NO_COMPARING_LOGS PLACES=2":              "atMostOnce|oneIncarnation",
			"NO_COMPARING_WITH_NO_LOG PLACES=2":       "atMostOnce|oneIncarnation",
			"NO_IDS_IN_DISSOLVING PLACES=2":           "atMostOnce",
			"NO_CATALOG_IN_DISSOLVING PLACES=2":       "atMostOnce",
			"NO_TOUCH_IN_DISSOLVING PLACES=2":         "atMostOnce",
			"NO_HEEDING_THE_WARNING PLACES=2":         "oneIncarnation",
			"NO_SEAL_IN_A_REAP PLACES=2":              "atMostOnce|oneIncarnation",
			"NO_SEAL_IN_A_DELETE PLACES=2":            "oneIncarnation",
			"NO_SEAL_IN_A_REBUILD PLACES=2":           "atMostOnce|oneIncarnation",
		},
	}.check(t, "log_change.pml")
}

func TestAReapWritesTheRightRecord(t *testing.T) {
	settings{
		holds: []string{"CUTS=1"},
		large: []string{"LIVES=2 ENTRIES=4 CUTS=2"},
		guards: map[string]string{
			"NO_IDS_IN_THE_REAP CUTS=1":           "atMostOnce",
			"NO_KEEPING_THE_REGISTRYS_IDS CUTS=1": "atMostOnce",
			"NO_SEQ_IN_THE_REAP CUTS=1":           "seqsOnlyRise",
			"NO_EPOCH_IN_THE_REAP CUTS=1":         "epochsOnlyRise",
			"NO_DELIVERING_IN_LOG_ORDER CUTS=1":   "inOrder",
			"NO_CUTTING_AT_THE_DELIVERED CUTS=1":  "noSilentRollback",
			"NO_SEQ_IN_THE_COMMIT CUTS=1":         "noSilentRollback",
			"NO_HOLDS_IN_THE_VERDICT CUTS=1":      "noSilentRollback",
			"NO_MARK_BEFORE_OUTPUT CUTS=1":        "noSilentRollback",
			"NO_HOLD_FOR_A_NEW_EPOCH CUTS=1":      "epochsOnlyRise",
			"NO_BUSY_IN_THE_COMMIT CUTS=1":        "noSilentRollback",
			"NO_SPARING_THE_SLEEPER CUTS=1":       "noFalseRollback",
			"NO_FENCE_IN_ENTRIES CUTS=1":          "noFalseRollback",
			"NO_NEW_HEAD_BESIDE_A_COMMIT CUTS=1":  "noSilentRollback",
			"NO_NEW_MARK_BESIDE_A_COMMIT CUTS=1":  "noSilentRollback",
			"NO_ASKING_THE_HOLDER CUTS=1":         "pauseHoldsAll",
		},
	}.check(t, "log_record.pml")
}
