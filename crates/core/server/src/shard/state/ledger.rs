//! A shard's replicated metadata: its key step, its nonce grants, its target voters and the operator's commands
//! that it has seen. Only a [`Command`] changes it.

use std::{collections::VecDeque, sync::Arc};

use directory::{Child, GRANT_BITS, GroupVersion, ManifestChange, REPLICAS, ServerId, since_v2};
use keys::{GroupTime, SeriesRank};
use serde::{Deserialize, Serialize};
use wire::{MAX_STEPS_PER_TICKET, SessionId, SignedHandshakeKey};

use super::{
    lost_parts::LostParts,
    new_keys::NewKeys,
    retirement::Retirement,
    stage::Handover,
    workshops::{WorkshopChange, Workshops},
};
use crate::time::Era;

/// More than a period may have. A rekey is repeated to every shard for as long as any is down,
/// and each repeat of one that had been forgotten would use up another step.
const REKEYS_REMEMBERED: usize = 256;

/// Far fewer than the 4,096 steps that a ticket can tell apart, so no step comes round again within a period.
const MAX_REKEYS_A_PERIOD: u8 = 200;

/// Each is repeated until it is done, so this many operators can wait for one at once.
const COMPACTIONS_REMEMBERED: usize = 16;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Ledger {
    /// No key of another series or step is accepted, but for the grace that only a leader's memory holds.
    /// A series after the first is known by its signed key, which a stolen leader cannot make up.
    series: Option<SignedHandshakeKey>,
    /// Those of the directory that `series` came from. They prove it to a leader that has missed several roots.
    rollovers: Vec<SignedHandshakeKey>,
    pub step: u16,
    /// By this era's time, no live key is older than it seems.
    pub era: Era,
    /// Under way while any ticket from an earlier era may be live.
    pub retirement: Option<Retirement>,
    /// The last period to have a forced rekey, and how many it had.
    forced: (u32, u8),
    pub rekeys: VecDeque<u64>,
    /// The time of the last of those or, if there is none, of the first report. So a shard that has had no rekey can
    /// be told from one that has missed it.
    pub keys_since: Option<GroupTime>,
    /// How many eighths larger than usual its flushes are.
    pub flush_extra_eighths: u8,
    pub compactions: VecDeque<u64>,
    /// The number of the next range of nonces to be granted.
    grants: u32,
    /// The placement that the shard is moving to. Because it is in the log, a new leader with an
    /// older directory cannot move it back onto a server that has since deleted its replica.
    pub configuration: Option<TargetConfiguration>,
    /// Each flush lets go of the flushes whose reports all lie before this.
    pub expire_before: GroupTime,
    /// Of a child or an added root. See [`directory::Shard::log_number`].
    pub log_number: Option<u64>,
    /// Of the last restoration that this log has been [cut](directory::Cut) for, or 0.
    pub history: u64,
    /// Likewise.
    pub copy: Option<ColdCopy>,
    /// The `close_id` and `sessions` of a child's last [`Command::Import`].
    imported: Option<(u64, u32)>,
    /// The last unsafe recovery after which the backup's revocations and erasures have been repeated.
    pub endings_repeated: u8,
    /// The store has had a backup since this [cure](directory::Directory::cure), so none from before it is the latest.
    pub backed_up_since: SeriesRank,
    /// The shard's gate. It follows the directory's by a command, so that every replica switches at the same entry.
    #[serde(with = "since_v2")]
    pub version: GroupVersion,
    #[serde(with = "since_v2")]
    pub workshops: Arc<Workshops>,
    #[serde(with = "directory::since_v3")]
    pub lost_parts: LostParts,
    /// The time of the entry that last added to those. A leader's ledger does not keep it up.
    #[serde(with = "directory::since_v3")]
    pub lost_parts_noted_at: GroupTime,
    #[serde(with = "directory::since_v4")]
    pub new_keys: Arc<NewKeys>,
}

/// The copy of the disks that a log went on from. A rehearsal that is restored again is still on the same one.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct ColdCopy {
    pub taken_in: directory::HistoryRank,
    /// No report that it lacked is from before this.
    pub until: GroupTime,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct TargetConfiguration {
    pub revision: u32,
    pub target: [ServerId; REPLICAS],
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Command {
    /// `id` names the operator's command that asked for it.
    Rekey {
        id: u64,
        period: u32,
    },
    /// Moves the step beyond the reach of every ticket issued so far, and perhaps begins a series.
    EndTickets {
        series: Option<SignedHandshakeKey>,
        /// Empty without a `series`.
        rollovers: Vec<SignedHandshakeKey>,
        era: Era,
    },
    GrantNonces,
    SetTarget(TargetConfiguration),
    /// Ends the present flush with this entry.
    Flush,
    /// Likewise, having raised [`Ledger::expire_before`].
    Expire {
        before: GroupTime,
    },
    /// Likewise, and has every flush so far compacted. `id` names the operator's command.
    Compact {
        id: u64,
    },
    Manifest(ManifestChange),
    /// Only the leader knows how many sessions there are, and every replica must flush at the same entry.
    ResizeFlushes {
        extra_eighths: u8,
    },
    /// The group's `count`-th unsafe recovery may have lost entries from just before this one.
    UnsafeRecovery {
        count: u8,
        /// For the cut's mark. A group that is restored from the archive inherits cuts, and counts from 0 again.
        history: u64,
    },
    /// The revocations and erasures that the last unsafe recovery may have lost are back.
    EndingsRepeated,
    /// The log goes on from a copy, or has begun since the group did, in this [history](directory::Restoration::history).
    Restored {
        history: u64,
        copy: ColdCopy,
    },
    /// Changes nothing, and shows that a report would have been saved.
    Probe,
    /// From a leader that has missed no time since the last era, so that keys go on.
    EnterEra(Era),
    /// Takes one step after a blackout, or towards the end of the tickets from before it.
    Retire {
        era: Era,
        retirement: Option<Retirement>,
    },
    /// The first command of a child or an added root.
    NameLog(u64),
    /// With this entry, the log has the child's first `sessions` as the parent's `Close` with this id left them.
    Import {
        /// Their reports lie before this. If the import has to begin again from another `Close`, they stay.
        reports_until: GroupTime,
        close_id: u64,
        sessions: u32,
    },
    /// The child has imported every session, and takes their reports from here on. It ends the present flush.
    Open(Box<Handover>),
    /// The sessions pass to these children. It ends the present flush.
    Close {
        children: [Child; 2],
        close_id: u64,
    },
    /// This entry changes something that a restore must not lose, such as whether a vehicle is revoked.
    BackUp,
    /// Hides the session's reports before `below`, all of which this shard or an ancestor has.
    Erase {
        session: SessionId,
        below: u64,
        asked: directory::Asked,
        /// See [`directory::Erasure`]. Other commands change the mailbox.
        #[serde(with = "directory::since_v3")]
        mail_before: keys::WallTime,
    },
    /// Has every erasure so far purged. It ends the present flush, and has every flush so far compacted.
    Purge,
    /// Changes nothing. Once it has committed, the leader knows that it still led when it drafted this.
    NoOp,
    /// Ends the present flush even if it has no reports, for a replica that can learn only from checkpoints.
    Checkpoint,
    /// Sets [`Ledger::backed_up_since`].
    BackedUpSince(SeriesRank),
    /// Raises [`Ledger::version`].
    Upgrade(#[serde(serialize_with = "since_v2::variant")] GroupVersion),
    /// The session's vehicle says that acknowledged reports are lost.
    RaiseAlarm(
        #[serde(serialize_with = "since_v2::variant")] SessionId,
        super::alarms::Raised,
    ),
    /// `None` stands for every session.
    ClearAlarms(#[serde(serialize_with = "since_v2::variant")] Option<SessionId>),
    Workshop(#[serde(serialize_with = "since_v2::variant")] WorkshopChange),
    /// Changes vehicles' mailboxes.
    Mail(#[serde(serialize_with = "since_v2::variant")] Box<super::mail::Dated>),
    /// Reports that are lost may have had these dates, which no entry that is left shows.
    LoseDates(
        #[serde(serialize_with = "directory::since_v3::variant")] std::ops::Range<keys::WallTime>,
    ),
    /// Adds to [`Ledger::lost_parts`].
    NoteLostParts(#[serde(serialize_with = "directory::since_v3::variant")] LostParts),
    /// Adds to [`Ledger::new_keys`]. A key that is only repeated from a backup is not new.
    NoteNewKey(
        #[serde(serialize_with = "directory::since_v4::variant")] SessionId,
        GroupTime,
    ),
}

impl Ledger {
    /// The rest is of this group's own keys and logs. See [`facts`](super::facts) for why it is all listed.
    pub fn what_users_made(&self) -> &Workshops {
        let Self {
            workshops,
            series: _,
            rollovers: _,
            step: _,
            era: _,
            retirement: _,
            forced: _,
            rekeys: _,
            keys_since: _,
            flush_extra_eighths: _,
            compactions: _,
            grants: _,
            configuration: _,
            expire_before: _,
            log_number: _,
            history: _,
            copy: _,
            imported: _,
            endings_repeated: _,
            backed_up_since: _,
            version: _,
            lost_parts: _,
            lost_parts_noted_at: _,
            new_keys: _,
        } = self;
        workshops
    }

    pub fn key_step(&self) -> KeyStep {
        KeyStep {
            series: self.series.map_or(0, |key| key.series),
            step: self.step,
        }
    }

    /// Rises with each series, even if a group that was restored has forgotten how many there were.
    pub fn series_rank(&self) -> (u8, u32) {
        self.series
            .map_or((0, 0), |key| (key.id().root_number(), key.date))
    }

    /// Whether the shard is already in the series of `key`, or in a later one that the root really did begin.
    pub fn has_reached(&self, key: &SignedHandshakeKey) -> bool {
        let Some(ours) = &self.series else {
            return key.series == 0;
        };
        // A signature is checked only in the moment before this leader's directory catches up.
        ours == key || ours.series > key.series && self.leads_from(key, ours)
    }

    /// Whether each root after that of `key` was named by the one before, up to the one that signed `ours`.
    fn leads_from(&self, key: &SignedHandshakeKey, ours: &SignedHandshakeKey) -> bool {
        let [first, last] = [key, ours].map(|it| usize::from(it.id().root_number()));
        // The first rollover is root 1's.
        let between = self.rollovers.iter().take(last.saturating_sub(1));
        let mut chain = between.skip(first).chain([ours]);
        let end = chain.try_fold(key, |trusted, next| {
            next.may_begin_a_series_after(trusted).then_some(next)
        });
        end.is_some()
    }

    /// Whether it is in a later series than that of `key`.
    pub fn is_past(&self, key: &SignedHandshakeKey) -> bool {
        self.key_step().series > key.series && self.has_reached(key)
    }

    /// How many sessions the log has from that `Close` of its parent's.
    pub fn imported_from(&self, close_id: u64) -> u32 {
        let imported = self.imported.filter(|(id, _)| *id == close_id);
        imported.map_or(0, |(_, sessions)| sessions)
    }

    /// Whether its first entry and its rekeys explain every step of its keys. A blackout that nobody measured takes one more.
    pub fn has_only_rekeyed(&self) -> bool {
        self.series.is_none()
            && self.rekeys.len() < REKEYS_REMEMBERED
            && usize::from(self.step) == usize::from(MAX_STEPS_PER_TICKET + 1) + self.rekeys.len()
    }

    pub fn may_rekey_in(&self, period: u32) -> bool {
        self.forced != (period, MAX_REKEYS_A_PERIOD)
    }

    /// The latest of the group's unsafe recoveries that this shard has had to allow for.
    pub fn unsafe_recoveries(&self) -> u8 {
        (self.grants >> GRANT_BITS) as u8
    }

    pub fn owes_endings(&self) -> bool {
        self.endings_repeated < self.unsafe_recoveries()
    }

    /// `None` once the next unsafe recovery's numbers would be reached. Any other shard can grant instead.
    pub fn next_grant(&self) -> Option<u32> {
        (self.grants.trailing_ones() < GRANT_BITS).then_some(self.grants)
    }

    /// Takes on the parent's keys, expiry and cold copy. The rest is about this log, and stays.
    fn inherit(&mut self, parent: &Ledger) {
        // An unsafe recovery has lost our first `Open`, and whatever keys were retired after it.
        let later = self.series.filter(|ours| !parent.has_reached(ours));
        let rollovers = std::mem::take(&mut self.rollovers);
        // A parent that closed before our copy was taken may name an older one, and has saved nothing since.
        let is_ours = |it: &ColdCopy| self.copy.is_none_or(|ours| ours.taken_in == it.taken_in);
        let copy = parent.copy.filter(is_ours).or(self.copy);
        *self = Self {
            series: parent.series,
            rollovers: parent.rollovers.clone(),
            step: parent.step,
            era: parent.era,
            retirement: parent.retirement,
            forced: parent.forced,
            rekeys: parent.rekeys.clone(),
            keys_since: parent.keys_since,
            expire_before: parent.expire_before,
            copy,
            version: self.version.max(parent.version),
            lost_parts: parent.lost_parts.clone(),
            lost_parts_noted_at: parent.lost_parts_noted_at,
            ..std::mem::take(self)
        };
        if later.is_some() {
            self.apply(&Command::EndTickets {
                series: later,
                rollovers,
                era: self.era,
            });
        }
    }

    pub fn apply(&mut self, command: &Command) {
        match *command {
            Command::NameLog(number) => _ = self.log_number.get_or_insert(number),
            Command::Open(ref handover) => {
                self.inherit(&handover.ledger);
                self.workshops = handover.ledger.workshops.for_child(handover.bucket).into();
                self.new_keys = handover.ledger.new_keys.within(handover.bucket).into();
            }
            Command::NoteNewKey(session, at) => Arc::make_mut(&mut self.new_keys).note(session, at),
            Command::Workshop(ref change) => Arc::make_mut(&mut self.workshops).apply(change),
            Command::EndTickets {
                series,
                ref rollovers,
                era,
            } => {
                if series.is_some() {
                    self.rollovers.clone_from(rollovers);
                }
                (self.series, self.era) = (series.or(self.series), era);
                self.step = self.step.wrapping_add(MAX_STEPS_PER_TICKET + 1);
                self.retirement = None;
            }
            Command::NoteLostParts(ref lost) => self.lost_parts = self.lost_parts.with(lost),
            Command::BackedUpSince(cure) => self.backed_up_since = cure,
            Command::Upgrade(version) => self.version = self.version.max(version),
            Command::EnterEra(era) => self.era = era,
            Command::Retire { era, retirement } => {
                (self.era, self.retirement) = (era, retirement);
                self.step = self.step.wrapping_add(1);
            }
            Command::Rekey { id, period } => {
                self.step = self.step.wrapping_add(1);
                self.forced = (
                    period,
                    if self.forced.0 == period {
                        self.forced.1.saturating_add(1)
                    } else {
                        1
                    },
                );
                self.rekeys.push_back(id);
                if self.rekeys.len() > REKEYS_REMEMBERED {
                    self.rekeys.pop_front();
                }
            }
            Command::Import {
                close_id, sessions, ..
            } => self.imported = Some((close_id, sessions)),
            Command::GrantNonces => self.grants += 1,
            Command::EndingsRepeated => self.endings_repeated = self.unsafe_recoveries(),
            Command::Restored { history, copy } => {
                (self.history, self.copy) = (history, Some(copy))
            }
            Command::SetTarget(configuration) => self.configuration = Some(configuration),
            Command::UnsafeRecovery { count, .. } => self.grants = u32::from(count) << GRANT_BITS,
            Command::Flush
            | Command::Manifest(_)
            | Command::Probe
            | Command::BackUp
            | Command::NoOp
            | Command::Erase { .. }
            | Command::Purge
            | Command::RaiseAlarm(..)
            | Command::ClearAlarms(_)
            | Command::Mail(_)
            | Command::LoseDates(_)
            | Command::Checkpoint
            | Command::Close { .. } => {}
            Command::ResizeFlushes { extra_eighths } => {
                self.flush_extra_eighths = extra_eighths.min(8)
            }
            Command::Compact { id } => {
                self.compactions.push_back(id);
                if self.compactions.len() > COMPACTIONS_REMEMBERED {
                    self.compactions.pop_front();
                }
            }
            Command::Expire { before } => self.expire_before = before,
        }
    }
}

/// What a receiver needs, besides the time, to name a shard's epoch to a vehicle.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyStep {
    pub series: u16,
    pub step: u16,
}

#[cfg(test)]
mod tests {
    use wire::{KeyId, PublicKey, RootKey};

    use super::*;

    #[test]
    fn a_series_that_a_stolen_leader_made_up_gives_way_to_the_roots_and_a_real_later_one_does_not()
    {
        let (root, thief) = (RootKey::from_seed(&[1; 32]), RootKey::from_seed(&[6; 32]));
        let key = |signer: &RootKey, series| {
            signer.sign_handshake_key(
                KeyId { series, date: 0 },
                PublicKey([2; 32]),
                RootKey::from_seed(&[2; 32]).public(),
            )
        };
        let has_reached_the_first = |series| {
            let mut ledger = Ledger::default();
            ledger.apply(&Command::EndTickets {
                series: Some(series),
                rollovers: Vec::new(),
                era: Era(0),
            });
            ledger.has_reached(&key(&root, 1))
        };
        let claims = [
            key(&thief, 255),
            key(&thief, 1),
            key(&root, 1),
            key(&root, 2),
        ];
        assert_eq!(
            claims.map(has_reached_the_first),
            [false, false, true, true]
        );
        let of_the_next_root =
            [&thief, &root, &RootKey::from_seed(&[2; 32])].map(|signer| key(signer, 257));
        assert_eq!(
            of_the_next_root.map(has_reached_the_first),
            [false, false, true]
        );
    }

    #[test]
    fn a_series_of_a_root_further_ahead_counts_only_if_true_rollovers_lead_to_it() {
        let root = |number| RootKey::from_seed(&[number; 32]);
        let key = |signer, successor, number: u16| {
            let id = KeyId {
                series: number << 8,
                date: 0,
            };
            root(signer).sign_handshake_key(id, PublicKey([2; 32]), root(successor).public())
        };
        let [first, second, third] = [key(0, 1, 0), key(1, 2, 1), key(2, 3, 2)];
        let [thiefs_second, thiefs_third] = [key(9, 9, 1), key(9, 9, 2)];
        let has_reached_the_first = |series, rollovers: &[_]| {
            let mut ledger = Ledger::default();
            ledger.apply(&Command::EndTickets {
                series: Some(series),
                rollovers: rollovers.into(),
                era: Era(0),
            });
            ledger.has_reached(&first)
        };
        assert!(has_reached_the_first(third, &[second, third]));
        assert!(!has_reached_the_first(third, &[]));
        assert!(!has_reached_the_first(
            thiefs_third,
            &[second, thiefs_third]
        ));
        assert!(!has_reached_the_first(
            thiefs_third,
            &[thiefs_second, thiefs_third]
        ));
    }

    #[test]
    fn grants_stop_short_of_the_numbers_that_an_unsafe_recovery_would_skip_to() {
        let mut ledger = Ledger {
            grants: (1 << GRANT_BITS) - 2,
            ..Ledger::default()
        };
        let last = ledger.next_grant().unwrap();
        ledger.apply(&Command::GrantNonces);
        assert_eq!((ledger.next_grant(), ledger.unsafe_recoveries()), (None, 0));

        ledger.apply(&Command::UnsafeRecovery {
            count: 1,
            history: 0,
        });
        assert!(ledger.next_grant() > Some(last));
    }
}
