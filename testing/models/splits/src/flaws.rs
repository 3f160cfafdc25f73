//! Each rule of the protocol, as the flaw that would be left if it were taken out.

use crate::promises::Promise;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Flaw {
    /// The control group does not wait for the children's logs to begin.
    BlankChildrenAreReady,

    /// A parent closes by a directory whose series it has left behind.
    ClosesOnAnyDirectory,
    ParentAcceptsReports,
    /// A closed parent carries out a rekey or a revocation, and that counts as its sessions' answer.
    ParentAnswersCalls,
    /// A closed parent answers a client from its frozen count.
    ParentAnswersQueries,
    /// A closed root does not skip the grants that an unsafe recovery may have lost.
    CloseFreezesTheLedger,

    /// A child imports from a `Close` that names others.
    AnyChildMayImport,
    /// A child imports from a `Close` that names another log with its id.
    CloseNamesIdsAndNotLogs,
    /// A replica takes an `Open` while its own directory shows its shard pending.
    OpenOutrunsTheDirectory,
    ImportLeavesOutRevocations,
    /// An import that starts again keeps the sessions that only the lost `Close` had, but not its last position.
    NewImportForgetsTheOldEnd,
    OpensBeforeTheLastPage,
    OpenLeavesOutRekeys,

    /// A child grants nonces before any `Close` has chosen it from the logs with its id.
    GrantsBeforeOpening,
    /// `Open` sets the number of a child's next grant, which undoes what an unsafe recovery skipped.
    OpenTakesTheParentsGrants,
    /// A child's ranges of nonces are known by its share of the sessions, and not by its id.
    RangesGoByBuckets,

    /// A parent that may have lost its `Close` takes reports until it closes in the usual way.
    RepairsWithoutClosing,
    /// It looks for its children in a directory from before the unsafe recovery.
    RepairsOnAnyDirectory,
    /// It looks only for children that are ready or open.
    ClosedChildrenAreOverlooked,
    /// A child that has lost both its `Open` and its own `Close` repeats only the first.
    OpensAgainWithoutClosing,
    /// A child that has lost its `Open` repeats it by a directory from before the unsafe recovery.
    OpensOnAnyDirectory,

    /// The control group takes no notice of a `Close` whose children it does not list.
    ChildrenAreNotListedAgain,
    /// A child that is not listed and has not opened is deleted, whatever series its id is from.
    EarlierChildrenAreDeleted,
    /// A parent that has closed never names another child, even in place of one that the root has abandoned.
    NoChildIsReplaced,
    /// An unsafe recovery may follow `recover` before every shard has heard of that.
    RecoverReturnsAtOnce,

    /// A query takes a parent's short answer for all that there is.
    QueryTrustsTheParentsCount,
    /// A child does not notice that its parent's feed ended before the reports that it counts.
    ChildIgnoresTheCursorsPosition,
    /// A cursor of a child that is not listed is always tried again.
    ReadersWaitForLostChildren,
}

impl Flaw {
    pub fn breaks(self) -> Promise {
        use {Flaw::*, Promise::*};
        match self {
            ClosesOnAnyDirectory
            | ParentAcceptsReports
            | AnyChildMayImport
            | CloseNamesIdsAndNotLogs
            | OpenOutrunsTheDirectory
            | RepairsWithoutClosing
            | RepairsOnAnyDirectory
            | ClosedChildrenAreOverlooked
            | OpensAgainWithoutClosing
            | RecoverReturnsAtOnce => OneShardAcceptsASession,
            OpensBeforeTheLastPage => EachNumberIsAcceptedOnce,
            ParentAnswersQueries | QueryTrustsTheParentsCount => QueriesHaveNoGaps,
            NewImportForgetsTheOldEnd | ChildIgnoresTheCursorsPosition => TheFeedHasNoGaps,
            CloseFreezesTheLedger
            | GrantsBeforeOpening
            | OpenTakesTheParentsGrants
            | RangesGoByBuckets => NoNonceIsGrantedTwice,
            ParentAnswersCalls | OpenLeavesOutRekeys | OpensOnAnyDirectory => {
                RetiredKeysStayRetired
            }
            ImportLeavesOutRevocations => RevocationsHold,
            BlankChildrenAreReady
            | ChildrenAreNotListedAgain
            | EarlierChildrenAreDeleted
            | NoChildIsReplaced
            | ReadersWaitForLostChildren => EverySplitCanFinish,
        }
    }
}
