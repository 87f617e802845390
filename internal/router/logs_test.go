package router

import (
	"context"
	"errors"
	"path"
	"reflect"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node"
	"github.com/torpor-dev/torpor/internal/nodelog"
	"github.com/torpor-dev/torpor/internal/nodelog/nodelogtest"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/registry/logged"
	"github.com/torpor-dev/torpor/internal/registry/registrytest"
)

// The rig's nodes have no log, except under this test. It plays the faults again on the path that a cluster takes by default.
func TestWithLogs(t *testing.T) {
	for _, test := range []func(*testing.T){
		TestNothingOfAFencedIncarnationGetsOut,
		TestAFencedAnswerIsCountedThoughItsClientHasGone,
		TestAFencedIncarnationHoldsNoRequest,
		TestAFencedIncarnationHoldsNoPause,
		TestAFencedIncarnationDoesNotKeepTryingToSave,
		TestAServerThatDiesDuringAFreezeOrAnUploadIsNotSaved,
		TestAStarvedGuestWhoseServerDiedIsNotSaved,
		TestAnAnswerThatEndsDuringACutIsNotInThatCheckpoint,
		TestTheEndOfADurableAnswerWaitsForItsCheckpoint,
		TestAGuestThatHungUpIsSavedOnlyOnceItListensAgain,
		TestACutIsNotCommittedOnceAStreamInItHasBroken,
		TestAGuestThatKeepsHangingUpIsSavedMeanwhile,
		TestAGuestThatHungUpOnAnotherPortIsSavedIfThatPortListens,
		TestAGuestWhoseServerDiedBetweenRequestsIsNotSaved,
		TestAPauseCutsOnlyAResponseWhoseHeaderHasGoneOut,
		TestARequestThatHasRunIsNotRefusedAsNotFound,
		TestARebootThatHasHappenedIsNotRefusedAsStateLost,
		TestAPauseStopsAWakeThatHadPassedItsCheck,
		TestARequestBehindAPauseIsCheckedBeforeItWakesTheActor,
		TestARepeatIsAnsweredThoughItsTenantIsFull,
		TestARequestThatNeverReachedItsGuestIsNotSaidToHaveRun,
		TestTheOutcomeOfARequestThatACheckpointHoldsHalfOfIsUnknown,
		TestSleepsMovesAndReplays,
		TestACrashIsCounted,
		TestAHoldCountsAsUnsavedAndARequestWithoutAWorkerIsRefused,
		TestAFailedSaveKeepsTheChanges,
		TestAPauseCutsAStream,
		TestAnUpgradeCarriesBytesBothWays,
		TestRoutersShareOneMailbox,
		TestOrderSurvivesABadNetwork,
		TestAnOldRouteDoesNotDenyANewActor,
		TestAnActorFindsTheOneNodeThatCanWakeIt,
		TestASaveThatMeetsDamageEndsTheIncarnation,
		TestASaveOutlastsDamageInTheStore,
		TestDeletingAStuckActorFreesItsWorker,
		TestAGuestThatIsSlowToDieGetsNoFurtherRequest,
		TestALateAttemptOvertakesNothing,
		TestRequestsAreDeliveredOneAtATime,
		TestAFrozenSandboxIsNotUsedOnceTheActorHasRunElsewhere,
		TestACheckpointThatIsDueComesBeforeTheNextRequest,
		TestACutWaitsForTheRequestInProgress,
		TestADurableAnswerWaitsForItsCheckpoint,
		TestAPauseHoldsWhatCameDuringAnUpload,
		TestAPauseWaitsForAStream,
		TestAnIDThatWasSpentDuringAnUploadStaysSpent,
		TestASyncThatAStreamHasConfirmedSurvivesACrash,
		TestASyncThatAWebSocketHasConfirmedSurvivesACrash,
		TestARequestMayWaitForTheClientOfAStreamThatFollowsASync,
		TestASyncThatAStreamHasConfirmedDuringALongRequestSurvivesACrash,
		TestASyncThatAHandlersCallHasConfirmedSurvivesACrash,
		TestAHandlerThatSyncsAndCallsOutStillHoldsUpTheNext,
		TestOnlyACallThatFollowsASyncWaitsForTheStore,
		TestAnAnswerIsDurableAfterASyncAndACall,
		TestTheEndOfAnAnswerIsDurableAfterASyncAndACall,
		TestARepeatIsDurableAfterASyncAndACall,
		TestWorkWithNoHoldIsMarkedThoughNobodyLooks,
		TestWorkWithNoHoldIsMarkedBeforeTheLogShowsIt,
		TestAGuestOfAnOldBuildIsTakenToSyncAndToWork,
		TestARepeatWaitsForTheSyncInTheMiddleOfTheFirstAnswer,
		TestAFencingIsLoggedAndADeletionIsNot,
		TestAPauseOrResumeThatMayHaveReachedItsNodeIsUnconfirmed,
	} {
		function := runtime.FuncForPC(reflect.ValueOf(test).Pointer()).Name()
		t.Run(strings.TrimPrefix(path.Ext(function), ".Test"), test)
	}
}

// nodeLogs is the real keepers of a rig, and the nodes whose logs they keep.
type nodeLogs struct {
	keepers *nodelogtest.Set
	stores  []actor.StoreServer
	nodes   map[actor.Holder]*loggedNode
}

type loggedNode struct {
	*logged.Registry
	self    actor.Node
	session *registry.Session

	mu sync.Mutex
	// acknowledged has the delivers and holds that have succeeded. A seal would find them all.
	acknowledged []ownership.LogEntry
}

func (n *loggedNode) Apply(ctx context.Context, s ownership.Step) (actor.Record, []actor.Entry, error) {
	rec, undone, err := n.Registry.Apply(ctx, s)
	if err == nil && s.Work {
		n.note(ownership.LogEntryOf(s))
	}
	return rec, undone, err
}

func (n *loggedNode) LogDuringCommit(ctx context.Context, s ownership.Step, checkpoint actor.Epoch) (bool, error) {
	inLog, err := n.Registry.LogDuringCommit(ctx, s, checkpoint)
	if inLog {
		entry := ownership.LogEntryOf(s)
		entry.Head = checkpoint
		n.note(entry)
	}
	return inLog, err
}

func (n *loggedNode) note(entry ownership.LogEntry) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.acknowledged = append(n.acknowledged, entry)
}

// outlasting is a test whose context lasts into its cleanup, where the nodes make their last saves.
type outlasting struct {
	*testing.T
	lifetime context.Context
}

func (t outlasting) Context() context.Context { return t.lifetime }

// startRegistry starts a rig's registry, and under TestWithLogs its keepers too.
func startRegistry(t *testing.T) (registrytest.Server, *nodeLogs) {
	if !strings.HasPrefix(t.Name(), "TestWithLogs/") {
		return registrytest.Start(t), nil
	}
	logs := &nodeLogs{keepers: nodelogtest.Start(t, 4, 0), nodes: map[actor.Holder]*loggedNode{}}
	etcd := registrytest.StartWith(t, logs.keepers.Keys, registrytest.AddressApart())
	lifetime, stop := context.WithCancel(context.Background())
	etcd.StartCatalog(outlasting{t, lifetime})
	t.Cleanup(stop)
	reg := etcd.Connect(t)
	for _, place := range logs.keepers.Cluster().Keepers {
		server := actor.StoreServer{Name: place.Name, Addr: place.Addr, Machine: place.Name}
		if err := reg.Stores().Put(t.Context(), server); err != nil {
			t.Fatal(err)
		}
		logs.stores = append(logs.stores, server)
	}
	return etcd, logs
}

// giveLog has a node's steps go through a log, as the daemon does. It returns once the node has one.
func (g *rig) giveLog(cfg *node.Config, reg *registry.Registry, self actor.Node, session *registry.Session) {
	keepers := g.logs.keepers.Config(self.Node)
	keepers.Cluster = func() nodelog.Cluster { return reg.LogPlaces(g.logs.stores) }
	own := logged.New(logged.Config{Self: self.Holder, Registry: reg, Keepers: nodelog.NewClient(keepers), Lease: time.Second, Log: cfg.Log})
	g.logs.nodes[self.Holder] = &loggedNode{Registry: own, self: self, session: session}
	reg.NodeLogs().SetHooks(registry.LogHooks{Acknowledged: own.Acknowledged, WarnHolder: g.logs.warnHolder})
	cfg.Registry = g.logs.nodes[self.Holder]
	cfg.HasLog = own.HasLog
	var running sync.WaitGroup
	lifetime, stop := context.WithCancel(context.Background()) // The node needs its log until it has closed.
	running.Go(func() { own.Run(lifetime, func() {}) })
	g.Cleanup(func() {
		stop()
		running.Wait()
		_ = own.Leave(lifetime) // This only closes the log's connections.
	})
	g.await(own.HasLog)
}

// sealAndReap ends an incarnation as another node would once its holder's lease had run out. The holder then has a lease again.
func (g *rig) sealAndReap(rec actor.Record) (err error) {
	holder := g.logs.nodes[rec.Holder]
	if err := holder.session.Leave(g.Context()); err != nil {
		return err
	}
	// A router too tries again if the node has just changed its log, or its record.
	for fence := rec.Fence; rec.Held() && rec.Fence == fence; {
		_, err := g.registry.Steps().Reap(g.Context(), rec)
		if err != nil && !errors.Is(err, registry.ErrLogChanged) && !errors.Is(err, actor.ErrFenced) {
			return err
		}
		if rec, _, err = g.registry.Actors().Get(g.Context(), rec.ID); err != nil {
			return err
		}
	}
	holder.session, err = g.registry.Nodes().Join(g.Context(), holder.self, time.Hour)
	return err
}

func (l *nodeLogs) warnHolder(_ context.Context, rec actor.Record) error {
	l.nodes[rec.Holder].Warn(rec.UID)
	return nil
}

// catchUp adds to a record what only its holder's log has. That is the progress which a GET shows, and the mark of unsaved work.
func (l *nodeLogs) catchUp(rec actor.Record) actor.Record {
	if l == nil || !rec.Held() {
		return rec
	}
	holder := l.nodes[rec.Holder]
	if p := holder.Progress(rec.UID); p.Fence == rec.Fence {
		rec.Epoch = max(rec.Epoch, p.Epoch)
		rec.Seq = max(rec.Seq, p.Seq)
	}
	holder.mu.Lock()
	defer holder.mu.Unlock()
	rec.Unsaved = ownership.CatchUp(rec, holder.acknowledged).Record.Unsaved
	return rec
}
