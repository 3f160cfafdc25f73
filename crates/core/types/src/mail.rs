//! Commands to vehicles, and the mailboxes in which they wait. `docs/commands.md` is the guide.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    str::FromStr,
    time::Duration,
};

use bytes::Bytes;
use directory::{Bucket, Directory, GroupVersion};
use keys::{GroupTime, WallTime};
use serde::{Deserialize, Serialize};
use wire::{CommandId, CommandSignature, Handled, RootPublic, SessionId, ShardId};

/// How many commands may wait for one vehicle.
pub const MAX_PENDING: usize = 16;
/// Beyond [`MAX_PENDING`] and up to this, a mailbox takes one from each sender that has none waiting there.
pub const MAX_PENDING_OF_ALL: usize = 24;
/// What a shard's mailboxes may take before it refuses commands. All of them are in each checkpoint, and a peer takes
/// none whose state is over 48 MiB. It is room for a pending command to each of 120,000 vehicles.
pub const MAX_BYTES: u64 = 32 << 20;
/// How many vehicles one call may name.
pub const MAX_VEHICLES_IN_A_CALL: usize = 1000;
/// The furthest that an expiry may be from the group's date.
pub const MAX_LIFE: Duration = Duration::from_secs(30 * 24 * 3600);
/// How far a sender's clock may be ahead of the group's. A vehicle refuses what is signed before the commands that it
/// has forgotten, so one from far in the future would in the end shut out all others.
pub const MAX_CLOCK_LEAD: Duration = Duration::from_secs(300);

/// Every one is safe to repeat.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    /// Puts a command in each of these vehicles' mailboxes. Their signatures have been checked.
    Send(Box<Sending>),
    /// Looks at commands, or changes those that are pending.
    Act {
        /// What to do with each.
        action: Action,
        /// `None` stands for every command in the mailbox.
        id: Option<CommandId>,
        /// No two are the same.
        vehicles: Vec<SessionId>,
        /// Passes over other senders' commands.
        only_from: Option<String>,
    },
    /// The commands that have changed since the cursor, each as it is now.
    Follow {
        /// Where the last page ended.
        cursor: Cursor,
        /// As above.
        only_from: Option<String>,
        /// Gives only this gateway's vehicles, each with the command that it is to fetch next, and no results.
        #[serde(with = "directory::since_v4_1")]
        gateway: Option<String>,
    },
    /// Does for a gateway what its vehicles would ask themselves.
    Relay {
        /// Without its role.
        #[serde(serialize_with = "directory::since_v4::variant")]
        gateway: String,
        /// No two are for the same vehicle.
        errands: Vec<Errand>,
    },
}

/// What a gateway asks of one mailbox.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Errand {
    /// Whose it is.
    pub session: SessionId,
    /// It is saved first.
    pub receipt: Option<RelayedReceipt>,
    /// Offers the next command, if one waits.
    pub fetch: bool,
}

/// A [`wire::Receipt`] that owns its bytes.
#[derive(Clone, Serialize, Deserialize)]
pub struct RelayedReceipt {
    /// The command's.
    pub id: CommandId,
    /// How far it has got.
    pub handled: Handled,
    /// Empty unless it is finished.
    pub result: Bytes,
    /// See [`wire::Receipt::digest_of`].
    pub digest: Option<[u8; 8]>,
}

/// The result may be as private as a report.
impl fmt::Debug for RelayedReceipt {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Receipt({} {:?})", self.id, self.handled)
    }
}

/// A command that a gateway has fetched.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Fetched {
    /// Whose it is.
    pub session: SessionId,
    /// What the vehicle was enrolled as.
    pub name: Option<String>,
    /// A [`wire::Envelope`].
    pub envelope: Bytes,
}

/// So may the payload.
impl fmt::Debug for Fetched {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Fetched({})", self.session)
    }
}

/// For how many vehicles a command is in each state.
pub type Counts = BTreeMap<State, u64>;

/// What one shard knows of one command.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ShardCounts {
    /// The shard's own.
    pub bucket: Option<Bucket>,
    /// Of those that its mailboxes have.
    pub kept: Counts,
    /// Of those that a sender sent, and that the shard of a bucket forgot. Both children of a shard have its counts.
    pub forgotten: Vec<((String, Bucket), Counts)>,
    /// The earliest dates of issue and of expiry that it knows the command to have had.
    pub dates: Option<(WallTime, WallTime)>,
    /// Who is known here to have sent it.
    pub senders: BTreeSet<String>,
    /// For each sender whose copies of it may have been forgotten uncounted, when the last of those can have expired.
    /// The empty name stands for any sender.
    pub uncounted_until: Vec<(String, WallTime)>,
    /// Now, if no mailbox has forgotten a copy that has yet to expire.
    pub none_forgotten_at: Option<WallTime>,
    /// A restore or an unsafe recovery may have lost any command that was signed before this.
    pub lost_until: WallTime,
}

/// How far one command has got with the whole fleet.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CommandTotals {
    /// The number of vehicles in each state that has any.
    pub states: Counts,
    /// Some vehicles may be left out, so each of those numbers is only a lower bound.
    pub at_least: bool,
}

impl ShardCounts {
    /// No forgotten letter is held. So counts of those use that state for the date when they were begun again, because
    /// their id had been signed anew after it expired. See journal/bug-3750-totals-counted-a-van-twice.md.
    pub const BEGUN_AGAIN: State = State::Held;
    /// Likewise for when the first of them expires, if they differ. It is inverted, so that it only rises.
    pub const FIRST_EXPIRY: State = State::Offered;

    /// Whether it has pushed out those counts of an ancestor's. It may since have been given their command again.
    fn has_dropped(&self, key @ (_, above): &(String, Bucket)) -> bool {
        let is_below = |it: Bucket| {
            above.depth < it.depth && above.contains(SessionId::new(it.prefix, it.low_bits.into()))
        };
        self.bucket.is_some_and(is_below) && self.forgotten.iter().all(|it| it.0 != *key)
    }

    /// The counts for the whole fleet, given those of all its open shards.
    pub fn sum(shards: &[Self]) -> CommandTotals {
        let (mut states, mut seen) = (Counts::new(), std::collections::HashSet::new());
        let mut forgotten = Vec::from_iter(shards.iter().flat_map(|it| &it.forgotten));
        // One child may have begun its parent's counts again, and the other not.
        forgotten.sort_by_key(|it| std::cmp::Reverse(it.1.get(&Self::BEGUN_AGAIN)));
        forgotten.retain(|it| seen.insert(&it.0));
        let is_whole = |(key, counts): &&(_, Counts)| {
            !counts.contains_key(&Self::BEGUN_AGAIN) && !shards.iter().any(|it| it.has_dropped(key))
        };
        let has_left_any_out = !forgotten.iter().all(is_whole);
        forgotten.retain(|(key, _)| !shards.iter().any(|it| it.has_dropped(key)));
        let forgotten = forgotten.iter().flat_map(|it| &it.1);
        let forgotten =
            forgotten.filter(|it| ![Self::BEGUN_AGAIN, Self::FIRST_EXPIRY].contains(it.0));
        for (&state, &count) in shards.iter().flat_map(|it| &it.kept).chain(forgotten) {
            let sum = states.entry(state).or_default();
            *sum = sum.saturating_add(count);
        }
        states.retain(|_, count| *count > 0);
        let dates = shards.iter().filter_map(|it| it.dates);
        let (issued, expires) =
            (dates.reduce(|a, b| (a.0.min(b.0), a.1.min(b.1)))).unwrap_or_default();
        let senders = BTreeSet::from_iter(shards.iter().flat_map(|it| &it.senders));
        let may_be_its = |(sender, until): &(String, WallTime)| {
            issued < *until && (sender.is_empty() || senders.is_empty() || senders.contains(sender))
        };
        let may_be_short = |it: &Self| {
            issued < it.lost_until
                || it.uncounted_until.iter().any(may_be_its)
                    && it.none_forgotten_at.is_none_or(|now| expires <= now)
        };
        let at_least = has_left_any_out || shards.iter().any(may_be_short);
        CommandTotals { states, at_least }
    }
}

impl Request {
    /// Those that it names.
    pub fn vehicles(&self) -> Vec<SessionId> {
        match self {
            Self::Send(sending) => sending.vehicles.iter().map(|it| it.0).collect(),
            Self::Act { vehicles, .. } => vehicles.clone(),
            Self::Follow { .. } => Vec::new(),
            Self::Relay { errands, .. } => errands.iter().map(|it| it.session).collect(),
        }
    }

    /// Leaves out the other vehicles.
    pub fn retain(&mut self, keep: impl Fn(SessionId) -> bool) {
        match self {
            Self::Send(sending) => sending.vehicles.retain(|it| keep(it.0)),
            Self::Act { vehicles, .. } => vehicles.retain(|it| keep(*it)),
            Self::Follow { .. } => {}
            Self::Relay { errands, .. } => errands.retain(|it| keep(it.session)),
        }
    }
}

/// One command for some vehicles.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Sending {
    /// All but its payload.
    pub heading: Heading,
    /// The application's bytes.
    pub payload: Bytes,
    /// No two are the same.
    pub vehicles: Vec<(SessionId, CommandSignature)>,
}

impl Sending {
    /// A command from the sender with this name, serial and key, as yet for no vehicle.
    pub fn new(command: &wire::Command<'_>, sender: Sender) -> Self {
        let heading = Heading {
            id: command.id,
            sender,
            issued: WallTime(command.issued_ms),
            expires: WallTime(command.expires_ms),
            setting: command.setting.into(),
            fingerprint: command.fingerprint(),
        };
        Self {
            heading,
            payload: Bytes::copy_from_slice(command.payload),
            vehicles: Vec::new(),
        }
    }
}

/// The payload may be as private as a report.
impl fmt::Debug for Sending {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (id, count) = (self.heading.id, self.vehicles.len());
        write!(f, "Sending({id} to {count})")
    }
}

/// What a shard keeps of a command after its payload has gone.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Heading {
    /// See [`wire::Command`], for these too.
    pub id: CommandId,
    /// Who signed it.
    pub sender: Sender,
    /// By its sender's clock.
    pub issued: WallTime,
    /// By the group's.
    pub expires: WallTime,
    /// Empty for a job.
    pub setting: String,
    /// Tells a repeated call from another command under the same id.
    pub fingerprint: u64,
}

impl Heading {
    /// The command as it was signed.
    pub fn with<'a>(&'a self, payload: &'a [u8]) -> wire::Command<'a> {
        wire::Command {
            id: self.id,
            issued_ms: self.issued.0,
            expires_ms: self.expires.0,
            setting: &self.setting,
            payload,
        }
    }
}

/// One key of a sender's credential.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sender {
    /// Without its role.
    pub name: String,
    /// Counts the keys that this name has been given.
    pub serial: u32,
    /// It has signed the command.
    pub key: RootPublic,
}

/// What a [`Request::Act`] does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Action {
    /// Nothing.
    Look,
    /// Ends it, if it has never been offered.
    Cancel,
    /// Ends it even if it has been. The vehicle may carry it out all the same.
    Abandon,
    /// Lets a held one be offered.
    Release,
}

/// How far a command has got with one vehicle.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum State {
    /// It waits for the vehicle.
    Queued,
    /// It waits for an operator, after a restore, a revocation or a new key.
    Held,
    /// A server has sent it to the vehicle, which has yet to say that it has it.
    Offered,
    /// The vehicle has stored it.
    Received,
    /// The application has finished it.
    Done,
    /// The vehicle would not take it.
    Rejected,
    /// It was never offered, and never will be. Nor will the next three.
    Cancelled,
    /// A later setting of the same name took its place.
    Replaced,
    /// Its date passed.
    Expired,
    /// Its sender's key was revoked or replaced.
    Revoked,
    /// It is no longer offered, but it has been, so the vehicle may yet say that it is done.
    Abandoned,
    /// The application has finished it, and says that it failed. A mailbox stores it as `Done`, with that receipt.
    Failed,
}

impl State {
    /// In order.
    pub const ALL: [Self; 12] = [
        Self::Queued,
        Self::Held,
        Self::Offered,
        Self::Received,
        Self::Done,
        Self::Rejected,
        Self::Cancelled,
        Self::Replaced,
        Self::Expired,
        Self::Revoked,
        Self::Abandoned,
        Self::Failed,
    ];

    /// Whether more is expected to become of the command.
    pub fn is_pending(self) -> bool {
        self < Self::Done
    }
}

/// As in JSON.
impl fmt::Display for State {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&format!("{self:?}").to_lowercase())
    }
}

/// One command in one mailbox.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Status {
    /// What was sent.
    pub heading: Heading,
    /// What has become of it.
    pub progress: Progress,
}

/// What has become of a command.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Progress {
    /// How far it has got.
    pub state: State,
    /// Whether it has been offered, or may have been in a history that is lost.
    pub may_have_arrived: bool,
    /// When it last changed.
    pub changed: WallTime,
    /// The vehicle's last word.
    pub handled: Option<Handled>,
    /// The application's bytes, once it is done. `None` after an erasure.
    pub result: Option<Bytes>,
}

impl Progress {
    /// Its state as callers see it.
    pub fn outward_state(&self) -> State {
        match (self.state, self.handled) {
            (State::Done, Some(Handled::Failed)) => State::Failed,
            (state, _) => state,
        }
    }
}

/// Why a call did not do what it asked for one vehicle.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, thiserror::Error,
)]
#[serde(rename_all = "snake_case")]
pub enum Refused {
    /// It has neither connected nor been registered.
    #[error("the group knows no such vehicle")]
    UnknownVehicle,
    /// It can fetch nothing.
    #[error("the vehicle has been revoked")]
    VehicleRevoked,
    /// See [`MAX_PENDING`].
    #[error(
        "its mailbox is full, with {MAX_PENDING} commands; cancel some, or wait for the vehicle"
    )]
    MailboxFull,
    /// The shard's mailboxes, or its disks, are full.
    #[error(
        "its shard has no room for more commands; wait for some to finish or for the shard to split, or cancel some"
    )]
    NoRoom,
    /// The id is in use for another payload, setting or sender.
    #[error("its mailbox has another command with that id; use a new key for each command")]
    IdTaken,
    /// By the group's date.
    #[error(
        "the command has expired already; check this machine's clock, and if it is a repeat that you still want done, use a new key"
    )]
    Expired,
    /// See [`MAX_LIFE`] and [`MAX_CLOCK_LEAD`].
    #[error(
        "the command is dated in the future, or expires over 30 days from now; check this machine's clock"
    )]
    TooFarAhead,
    /// It may be a repeat of one that the mailbox has forgotten, or it is a setting whose later value came first.
    #[error(
        "it has the id of a command that was cancelled or has ended, or was signed before one that the mailbox has had; if it is new, check the senders' clocks, and send it again under a new key"
    )]
    TooOld,
    /// The sender's key does not count.
    #[error("the sender's credential has been revoked or replaced")]
    SenderRevoked,
    /// The mailbox has never had that id, or has forgotten it.
    #[error("its mailbox has no such command")]
    NoSuchCommand,
    /// So it cannot be cancelled.
    #[error("the command may have reached the vehicle already")]
    MayHaveArrived,
    /// Only a gateway is told this, so it needs group version 4.
    #[error("the vehicle has not been given to this gateway")]
    NotGiven,
}

/// What a call found or did in one mailbox.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Outcome {
    /// Whose it is.
    pub session: SessionId,
    /// Those that the call concerns, oldest first, as it has left them.
    pub commands: Vec<Status>,
    /// Set if the call failed for this vehicle.
    pub refused: Option<Refused>,
}

/// The answer to a [`Request`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Answer {
    /// One for each vehicle that was named, in order of session. Or one for each change, in order.
    pub outcomes: Vec<Outcome>,
    /// For [`Request::Follow`]: where to go on. There are two if the shard has split.
    pub next: Vec<Cursor>,
    /// For the same: the place that the feed had reached when it last forgot a result from after the cursor.
    #[serde(with = "directory::since_v3")]
    pub last_missed: Option<Cursor>,
    /// For [`Action::Look`]: one of the mailboxes may lack the ids of commands, and would take one for new if it were
    /// signed anew. This is when the loss began, or else the date of the last command that a crowded mailbox forgot.
    #[serde(with = "directory::since_v4::hint")]
    pub unsure_since: Option<WallTime>,
    /// For [`Request::Relay`]: the commands that are now offered.
    #[serde(with = "directory::since_v4_1")]
    pub fetched: Vec<Fetched>,
    /// The vehicles that have a pending command among `outcomes`, and a gateway that has never asked their shard for any.
    #[serde(with = "directory::since_v4_1")]
    pub never_fetched: Vec<SessionId>,
    /// A shard that had [no room](Refused::NoRoom) is due to split, and so to make some.
    #[serde(with = "directory::since_v4_1")]
    pub is_making_room: bool,
}

/// A place among the changes to one shard's mailboxes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Cursor {
    /// Whose changes they are.
    pub shard: ShardId,
    /// The number of the last change that has been read, or 0.
    pub after: u64,
    /// Group version 4 adds this to every cursor that an open shard gives out.
    #[serde(with = "directory::since_v4")]
    pub reading: Option<Reading>,
}

/// Which history a cursor's numbers are of. Group time may go back at a loss, so they cannot show that themselves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Reading {
    /// The group's [history](Directory::history).
    pub history: u64,
    /// How many unsafe recoveries the group had had.
    pub recoveries: u8,
    /// Stands for the shard's sessions, since another history may give its id to a shard that has others.
    pub bucket: u32,
    /// The reader has had every result that the feed first gave up to this number, whatever number it has now.
    pub had: u64,
}

impl Reading {
    /// Of the shard that has `bucket`, in the history that `directory` is of.
    pub fn new(bucket: Bucket, directory: &Directory) -> Self {
        Self {
            history: directory.history(),
            // The group's count, since a child that is split off again does not inherit its parent's.
            recoveries: directory.layout.unsafe_recoveries.count,
            bucket: Self::number_of(bucket),
            had: 0,
        }
    }

    /// For [`Self::bucket`]. No other bucket of its prefix has the same.
    pub fn number_of(bucket: Bucket) -> u32 {
        1 << bucket.depth.min(Bucket::MAX_DEPTH) | bucket.low_bits
    }

    /// Whether the group has had a restore or an unsafe recovery since.
    pub fn is_from_before_a_loss(&self, directory: &Directory) -> bool {
        self.history != directory.history()
            || self.recoveries < directory.layout.unsafe_recoveries.count
    }
}

/// A change's number is its group time and then this many bits. So a child's follow its parent's.
pub const CHANGE_BITS: u32 = 20;

/// Every change from `time` on has a greater number than this.
pub fn last_change_before(time: GroupTime) -> u64 {
    time.0.saturating_mul(1 << CHANGE_BITS)
}

impl Cursor {
    /// After that change, in whichever history the group has.
    pub fn new(shard: ShardId, after: u64) -> Self {
        Self {
            shard,
            after,
            reading: None,
        }
    }

    /// Whether it would have to be refused after a loss, since it does not say which history it is a place in. The start
    /// of a root is the same in all. Before group version 4 no cursor says, so there would be no way on.
    pub fn lacks_its_history(&self, directory: &Directory) -> bool {
        self.reading.is_none()
            && (self.after > 0 || !self.shard.is_root())
            && directory.group_version() >= GroupVersion::V4
    }
}

impl fmt::Display for Cursor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.shard)?;
        if let Some(it) = self.reading {
            let numbers = [it.history, it.recoveries.into(), it.bucket.into(), it.had];
            numbers.iter().try_for_each(|it| write!(f, "-{it:x}"))?;
        }
        write!(f, "-{:x}", self.after)
    }
}

/// Text that is not a [`Cursor`].
#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error("that is not a cursor of the feed of commands; use one exactly as it was given")]
pub struct BadCursor;

impl FromStr for Cursor {
    type Err = BadCursor;

    fn from_str(text: &str) -> Result<Self, BadCursor> {
        let (shard, numbers) = text.split_once('-').ok_or(BadCursor)?;
        let numbers = numbers.split('-').map(|it| u64::from_str_radix(it, 16));
        let numbers: Vec<_> = numbers.collect::<Result<_, _>>().map_err(|_| BadCursor)?;
        let mut cursor = Self::new(ShardId(shard.parse().map_err(|_| BadCursor)?), 0);
        match numbers[..] {
            [after] => cursor.after = after,
            [history, recoveries, bucket, had, after] => {
                cursor.after = after;
                cursor.reading = Some(Reading {
                    history,
                    recoveries: recoveries.try_into().map_err(|_| BadCursor)?,
                    bucket: bucket.try_into().map_err(|_| BadCursor)?,
                    had,
                });
            }
            _ => return Err(BadCursor),
        }
        Ok(cursor)
    }
}

/// How many commands are in one shard's mailboxes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Totals {
    /// Those that may yet be offered, held ones included.
    pub pending: u64,
    /// Those that wait for an operator.
    pub held: u64,
    /// What they count for against the shard's limit, with those that have ended.
    pub bytes: u64,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_parents_counts_are_left_out_once_either_child_has_dropped_them() {
        let parent = Bucket::whole(wire::Prefix(0));
        let mut children = parent.halves().unwrap().map(|bucket| ShardCounts {
            bucket: Some(bucket),
            kept: [(State::Queued, 5)].into(),
            forgotten: vec![(("updates".into(), parent), [(State::Done, 9)].into())],
            ..ShardCounts::default()
        });
        let totals = |children: &[ShardCounts]| {
            let CommandTotals { states, at_least } = ShardCounts::sum(children);
            (states.values().sum::<u64>(), at_least)
        };
        assert_eq!(totals(&children), (19, false));

        children[1].forgotten.clear();
        assert_eq!(totals(&children), (10, true));
    }
}
