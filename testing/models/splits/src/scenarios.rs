//! Everything at once would be too many states, so each scenario allows only some things to happen.

use wire::SessionId;

use crate::{
    control::PREFIX,
    flaws::Flaw,
    state::{Command, SESSIONS},
};

#[derive(Clone)]
pub struct Scenario {
    pub name: &'static str,
    pub sessions: [SessionId; SESSIONS],
    /// A stolen server can show any leader any directory, until `recover`.
    pub has_thief: bool,
    pub bounds: Bounds,
    pub flaw: Option<Flaw>,
}

/// The most of each that one run may have.
#[derive(Clone, Copy, Default)]
pub struct Bounds {
    /// Pairs of children. A second pair follows one that was dropped, or splits a child.
    pub listings: usize,
    pub reports: u8,
    pub grants: bool,
    /// A run has one of these.
    pub commands: &'static [Command],
    pub reader: bool,
    pub recover: bool,
    pub unsafe_recoveries: u8,
    /// Shards that lose entries in one unsafe recovery.
    pub logs_lost: usize,
    pub control_is_lost: bool,
}

impl Scenario {
    pub fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }
}

/// Each with the flaws that it must be able to show.
pub fn scenarios() -> Vec<(Scenario, Vec<Flaw>)> {
    use Flaw::*;
    // The low bits of the two sessions' ids, by which the first split parts them or the second does.
    let (parted, together) = ([0b00, 0b01], [0b00, 0b10]);
    let scenario = |name, low_bits: [u64; SESSIONS], bounds| Scenario {
        name,
        sessions: low_bits.map(|it| SessionId::new(PREFIX, it)),
        has_thief: false,
        bounds,
        flaw: None,
    };
    let commands = &[Command::Rekey, Command::Revoke];
    let one_split = Bounds {
        listings: 1,
        reports: 2,
        ..Bounds::default()
    };
    let two_splits = Bounds {
        listings: 2,
        ..one_split
    };
    let one_loss = |bounds| Bounds {
        unsafe_recoveries: 1,
        logs_lost: 2,
        ..bounds
    };
    vec![
        (
            scenario(
                "two splits",
                together,
                Bounds {
                    reports: 3,
                    commands,
                    reader: true,
                    ..two_splits
                },
            ),
            vec![
                BlankChildrenAreReady,
                ParentAcceptsReports,
                ParentAnswersCalls,
                ParentAnswersQueries,
                ImportLeavesOutRevocations,
                OpensBeforeTheLastPage,
                OpenLeavesOutRekeys,
            ],
        ),
        (
            scenario(
                "lost reports",
                together,
                one_loss(Bounds {
                    reports: 3,
                    reader: true,
                    ..one_split
                }),
            ),
            vec![
                RepairsWithoutClosing,
                RepairsOnAnyDirectory,
                NewImportForgetsTheOldEnd,
                QueryTrustsTheParentsCount,
                ChildIgnoresTheCursorsPosition,
            ],
        ),
        (
            scenario(
                "lost commands",
                parted,
                one_loss(Bounds {
                    reports: 1,
                    commands,
                    grants: true,
                    ..one_split
                }),
            ),
            vec![
                CloseFreezesTheLedger,
                OpensOnAnyDirectory,
                OpenTakesTheParentsGrants,
            ],
        ),
        (
            scenario(
                "a loss in two splits",
                parted,
                one_loss(Bounds {
                    reports: 1,
                    ..two_splits
                }),
            ),
            vec![ClosedChildrenAreOverlooked, OpensAgainWithoutClosing],
        ),
        (
            scenario(
                "reading two splits",
                parted,
                Bounds {
                    reports: 1,
                    reader: true,
                    logs_lost: 1,
                    ..one_loss(two_splits)
                },
            ),
            vec![],
        ),
        (
            scenario(
                "lost directories",
                parted,
                one_loss(Bounds {
                    reports: 1,
                    grants: true,
                    control_is_lost: true,
                    ..two_splits
                }),
            ),
            vec![
                OpenOutrunsTheDirectory,
                ChildrenAreNotListedAgain,
                EarlierChildrenAreDeleted,
                RangesGoByBuckets,
            ],
        ),
        (
            scenario(
                "two losses",
                parted,
                Bounds {
                    reports: 1,
                    unsafe_recoveries: 2,
                    control_is_lost: true,
                    reader: true,
                    ..one_loss(one_split)
                },
            ),
            vec![ReadersWaitForLostChildren],
        ),
        (
            scenario(
                "recover",
                parted,
                Bounds {
                    reports: 1,
                    recover: true,
                    logs_lost: 1,
                    ..one_loss(two_splits)
                },
            ),
            vec![ClosesOnAnyDirectory, RecoverReturnsAtOnce],
        ),
        (
            Scenario {
                has_thief: true,
                ..scenario(
                    "a thief",
                    parted,
                    Bounds {
                        reports: 1,
                        grants: true,
                        recover: true,
                        ..two_splits
                    },
                )
            },
            vec![
                AnyChildMayImport,
                CloseNamesIdsAndNotLogs,
                NoChildIsReplaced,
                GrantsBeforeOpening,
            ],
        ),
    ]
}
