package model

import "testing"

// These are the models of journal/catalog-model.md. The first three are of the catalog as it is built.

const anyLoss = "keepsConfirmed|oneHistory"

func TestTodaysCatalogKeepsWhatWasConfirmed(t *testing.T) {
	settings{
		holds: []string{"PUT_BACK", "LONE", "SHARED", "REBUILDS=1", "REBUILDS=2"},
		large: []string{"PUT_BACK WRITERS=3", "LONE WRITERS=3", "SHARED WRITERS=3", "REBUILDS=2 WRITERS=3"},
		guards: map[string]string{
			"NO_CHECK PUT_BACK":                      anyLoss,
			"NO_CHECK_AFTER_LOSING_TOUCH PUT_BACK":   anyLoss,
			"NO_ERAS PUT_BACK":                       anyLoss,
			"NO_ERAS SHARED":                         anyLoss,
			"NO_MARKER PUT_BACK":                     anyLoss,
			"NO_IGNORING_EARLIER_ERAS PUT_BACK":      anyLoss,
			"NO_LONE_TENURE LONE":                    anyLoss,
			"NO_CHECK_AFTER_THE_TENURE LONE":         anyLoss,
			"NO_SNAPSHOT_WITH_THE_TENURE LONE":       anyLoss,
			"NO_SHARED_TENURE SHARED":                anyLoss,
			"NO_TENURE_IN_EACH_ERA SHARED WRITERS=3": anyLoss,
			"NO_NAME_IN_THE_TENURE LONE WRITERS=3":   anyLoss,
			"NO_NOTICE SHARED":                       anyLoss,
			"NO_CLOSURE REBUILDS=1":                  anyLoss,
			"NO_LAST_LOOK REBUILDS=1":                anyLoss,
			"NO_BID REBUILDS=2":                      anyLoss,
		},
	}.check(t, "catalog_today.pml")
}

func TestTodaysCatalogHearsEnoughCopies(t *testing.T) {
	settings{
		holds: []string{"OLD=1", "INTERIM", "REBUILD OLD=2"},
		large: []string{"INTERIM REBUILD OLD=1"},
		guards: map[string]string{
			"NO_INTERIM INTERIM":           "answersOnTwo",
			"NO_SECOND_MARK INTERIM":       "garbageWaitsForThree",
			"NO_HEARING_MOST OLD=1":        "keepsConfirmed",
			"NO_HEARING_ALL REBUILD OLD=2": "keepsConfirmed",
		},
		limits: map[string]string{
			"OLD=2":         "keepsConfirmed",
			"INTERIM OLD=1": "keepsConfirmed",
		},
	}.check(t, "catalog_copies.pml")
}

func TestAListingFindsEveryObjectWhileTheSetMoves(t *testing.T) {
	guards := map[string]string{}
	for _, guard := range guardsIn(t, "catalog_sets.pml") {
		guards[guard+" TWO_MOVES"] = "keepsConfirmed"
	}
	settings{holds: []string{"TWO_MOVES"}, guards: guards}.check(t, "catalog_sets.pml")
}

func TestServersRefuseAStaleWriter(t *testing.T) {
	const three = "SERVERS=3 TWO_REGISTRIES PUT_BACK"
	const five = "OLD=1 TWO_REGISTRIES"
	settings{
		holds: []string{three, "SERVERS=3 OLD=3"},
		large: []string{
			five,
			three + " EMPTY",
			"OLD=5",
			"OLD=2 TWO_REGISTRIES ONLY_REBUILDS",
			"SERVERS=4 TWO_REGISTRIES EMPTY",
			"SERVERS=4 COPIES=3 OLD=1 TWO_REGISTRIES",
			"SERVERS=3 COPIES=3 OLD=1 TWO_REGISTRIES PUT_BACK",
			"SERVERS=3 OLD=1 TWO_REGISTRIES ONLY_REBUILDS",
			"SERVERS=3 WRITERS=3 TWO_REGISTRIES",
		},
		guards: map[string]string{
			"NO_OVERLAP SERVERS=4 TWO_REGISTRIES EMPTY":                                anyLoss,
			"NO_REFUSING_OLD_TERMS " + three:                                           anyLoss,
			"NO_DOUBTING_THE_EMPTY " + three + " EMPTY":                                anyLoss,
			"NO_CHECKING_THE_REGISTRY " + three:                                        anyLoss,
			"NO_NEW_TERM_AFTER_LOSING_TOUCH " + three:                                  anyLoss,
			"NO_READING_AFTER_THE_LAST_SEAL " + five:                                   anyLoss,
			"NO_SESSIONS " + five:                                                      anyLoss,
			"NO_DOUBTING_THE_RESTARTED " + five:                                        anyLoss,
			"NO_CHECKING_THE_MARK SERVERS=3 OLD=3":                                     anyLoss,
			"NO_ORDERING_BY_TERM SERVERS=3 WRITERS=3 TWO_REGISTRIES":                   anyLoss,
			"NO_HEARING_ALL_IN_A_REBUILD SERVERS=3 OLD=1 TWO_REGISTRIES ONLY_REBUILDS": anyLoss,
		},
		limits: map[string]string{"SERVERS=3 OLD=1 TWO_REGISTRIES": anyLoss},
	}.check(t, "catalog_terms.pml")
}

func TestTheCatalogMovesToOtherServers(t *testing.T) {
	settings{
		holds: []string{"SETS=3"},
		large: []string{"SETS=3 WRITERS=4"},
		guards: map[string]string{
			"NO_COPYING_FIRST SETS=3":              "keepsConfirmed",
			"NO_ENTRY_FOR_THE_MOVE SETS=3":         "keepsConfirmed",
			"NO_FOLLOWING_THE_MOVE SETS=3":         "keepsConfirmed",
			"NO_FINISHING_THE_MOVE SETS=3":         "keepsConfirmed",
			"NO_WAITING_FOR_A_SET_TO_BEGIN SETS=3": "keepsConfirmed",
		},
	}.check(t, "catalog_moves.pml")
}

func TestABucketRefusesAStaleWriter(t *testing.T) {
	settings{
		holds: []string{"WRITERS=3"},
		large: []string{"WRITERS=4"},
		guards: map[string]string{
			"NO_PUT_IF_ABSENT WRITERS=3":         anyLoss,
			"NO_KEEPING_OPENINGS WRITERS=3":      anyLoss,
			"NO_LISTING_AFTER_OPENING WRITERS=3": anyLoss,
			"NO_NAMING_SNAPSHOTS WRITERS=3":      anyLoss,
		},
	}.check(t, "catalog_bucket.pml")
}
