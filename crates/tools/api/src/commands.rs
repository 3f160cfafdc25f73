//! Commands to vehicles: the bodies of their calls, and how a sender signs one. `docs/commands.md` is the guide.

use std::path::Path;

use bytes::Bytes;
use keys::WallTime;
use reqwest::Method;
use serde::{Deserialize, Serialize};
use types::mail;
pub use types::mail::{
    Action, CommandTotals, Counts, Cursor, MAX_BYTES, MAX_LIFE, MAX_VEHICLES_IN_A_CALL, Reading,
    Refused, State, Totals,
};
pub use wire::{Command, CommandId, Handled};
use wire::{CommandSignature, RootKey, SessionId};

use crate::{
    Client, Credentials, CredentialsError, Error, Identity,
    bodies::{as_base64, as_text},
    credentials::KEY_FILE,
};

/// A sender's key, with which it signs commands. No server ever has it.
pub struct Signer {
    name: String,
    key: RootKey,
}

impl Signer {
    /// `dir` is a credentials directory that `wrenfield credential issue sender NAME` wrote.
    pub fn load(dir: &Path) -> Result<Self, CredentialsError> {
        let credentials = Credentials::load(dir)?;
        let Identity::Sender(name) = credentials.identity().clone() else {
            return Err(CredentialsError::new(
                dir.join(KEY_FILE),
                "it is not a sender's key",
            ));
        };
        let key = credentials.statement_key(dir)?;
        Ok(Self { name, key })
    }

    /// The id that stands for `key` among this sender's commands.
    pub fn id_of(&self, key: &str) -> CommandId {
        CommandId::of_key(&self.name, key)
    }

    /// Signs it for each of at most [`MAX_VEHICLES_IN_A_CALL`] vehicles.
    pub fn sign(
        &self,
        command: &Command<'_>,
        vehicles: &[SessionId],
    ) -> Result<SignedCommand, wire::BadCommand> {
        command.check()?;
        let digest = command.digest();
        let sign = |&session: &SessionId| Addressee {
            session,
            signature: self.key.sign_command(&digest, session),
        };
        Ok(SignedCommand {
            id: command.id,
            issued_ms: command.issued_ms,
            expires_ms: command.expires_ms,
            setting: command.setting.into(),
            payload: Bytes::copy_from_slice(command.payload),
            vehicles: vehicles.iter().map(sign).collect(),
        })
    }
}

/// One [`Command`] for some vehicles.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SignedCommand {
    /// As in [`Command`], like the next four.
    pub id: CommandId,
    /// When it was signed.
    pub issued_ms: u64,
    /// When the group stops offering it.
    pub expires_ms: u64,
    /// Empty for a job.
    #[serde(default)]
    pub setting: String,
    /// In JSON it is base64.
    #[serde(with = "as_base64")]
    pub payload: Bytes,
    /// No two are the same.
    pub vehicles: Vec<Addressee>,
}

impl SignedCommand {
    /// What was signed.
    pub fn command(&self) -> Command<'_> {
        Command {
            id: self.id,
            issued_ms: self.issued_ms,
            expires_ms: self.expires_ms,
            setting: &self.setting,
            payload: &self.payload,
        }
    }
}

/// One vehicle that a command is for.
#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Addressee {
    /// The vehicle's.
    #[serde(with = "as_text")]
    pub session: SessionId,
    /// It holds for this vehicle alone.
    pub signature: CommandSignature,
}

/// The commands that a call looks at or changes.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Selection {
    /// Only a release may leave it out, and then it is for all that are held.
    pub id: Option<CommandId>,
    /// No two are the same.
    pub vehicles: Vec<SessionText>,
}

/// A session as JSON has it, in hex.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SessionText(#[serde(with = "as_text")] pub SessionId);

/// A cursor as JSON has it: one string, which readers need not look inside.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CursorText(#[serde(with = "as_text")] pub Cursor);

/// The query string of a call for the feed of commands.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FeedQuery {
    /// With none, the page is empty and names a cursor for each root shard.
    pub cursor: Option<CursorText>,
}

/// The answer to every call about commands.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Commands {
    /// Those that the call concerns, as it has left them.
    pub commands: Vec<CommandStatus>,
    /// The vehicles for which the call failed.
    pub refused: Vec<RefusedVehicle>,
    /// Of the feed: go on from each of these, in place of the cursor that was given.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub next: Vec<CursorText>,
    /// Of the feed: a result that came after the cursor has been forgotten.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub results_missed: bool,
    /// With that, the place that the feed had reached when it last forgot such a result. A new reader has missed nothing unless the hex number at its end is greater than in its first `now`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub last_missed: Option<CursorText>,
    /// Of the feed, with no cursor: the place that every shard has reached. What was forgotten before it, a new reader never missed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub now: Option<CursorText>,
    /// Of a look: one of the mailboxes may have lost or forgotten commands, and would take one for new if it were signed anew.
    /// This is when the loss began, or else the date of the last command that a crowded mailbox forgot.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unsure_since_ms: Option<WallTime>,
    /// The vehicles whose commands are pending, but whose gateway has never asked for any.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub never_fetched: Vec<SessionText>,
    /// A shard that had no room is due to split. Send the same command again for the vehicles that were refused.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub making_room: bool,
}

/// One command for one vehicle.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CommandStatus {
    /// The vehicle's.
    #[serde(with = "as_text")]
    pub session: SessionId,
    /// As it was signed, like the next four.
    pub id: CommandId,
    /// The name of the credential that signed it. It is empty, and `issued_ms` is 0, if the group has only the result.
    pub sender: String,
    /// Empty for a job.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub setting: String,
    /// When it was signed.
    pub issued_ms: WallTime,
    /// When the group stops offering it.
    pub expires_ms: WallTime,
    /// How far it has got.
    pub state: State,
    /// When it last changed.
    pub changed_ms: WallTime,
    /// Whether it has been offered, or may have been in a history that is lost. If so, it cannot be cancelled.
    pub may_have_arrived: bool,
    /// The vehicle's last word, which says why it was rejected.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub receipt: Option<Handled>,
    /// The application's bytes, once it is done, unless they have been erased.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub result: Option<Base64>,
}

/// Bytes as JSON has them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Base64(#[serde(with = "as_base64")] pub Bytes);

/// A vehicle for which a call failed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RefusedVehicle {
    /// The vehicle's.
    #[serde(with = "as_text")]
    pub session: SessionId,
    /// For programs.
    pub reason: Refused,
    /// The same for people.
    pub error: String,
}

impl RefusedVehicle {
    /// With the reason's own words.
    pub fn new(session: SessionId, reason: Refused) -> Self {
        let error = reason.to_string();
        Self {
            session,
            reason,
            error,
        }
    }
}

impl From<mail::Answer> for Commands {
    fn from(answer: mail::Answer) -> Self {
        let mut all = Self {
            next: answer.next.into_iter().map(CursorText).collect(),
            results_missed: answer.last_missed.is_some(),
            last_missed: answer.last_missed.map(CursorText),
            unsure_since_ms: answer.unsure_since,
            never_fetched: answer.never_fetched.into_iter().map(SessionText).collect(),
            making_room: answer.is_making_room,
            ..Self::default()
        };
        for outcome in answer.outcomes {
            let session = outcome.session;
            let convert = |mail::Status { heading, progress }| CommandStatus {
                session,
                id: heading.id,
                sender: heading.sender.name,
                setting: heading.setting,
                issued_ms: heading.issued,
                expires_ms: heading.expires,
                state: progress.state,
                changed_ms: progress.changed,
                may_have_arrived: progress.may_have_arrived,
                receipt: progress.handled,
                result: progress.result.map(Base64),
            };
            all.commands
                .extend(outcome.commands.into_iter().map(convert));
            all.refused.extend(
                outcome
                    .refused
                    .map(|reason| RefusedVehicle::new(session, reason)),
            );
        }
        all
    }
}

/// Each of these is safe to repeat. If one fails, it may have been carried out for any of its vehicles.
impl Client {
    /// Puts a command in each vehicle's mailbox. Those that are not refused have it on three servers in two sites.
    pub fn send_command(&self, command: &SignedCommand) -> Result<Commands, Error> {
        self.call(self.request(Method::POST, "commands").json(command))
    }

    /// Looks at one command in some vehicles' mailboxes, or changes it. See [`Selection`].
    pub fn act_on_command(
        &self,
        action: Action,
        id: Option<CommandId>,
        vehicles: &[SessionId],
    ) -> Result<Commands, Error> {
        let path = match action {
            Action::Look => "commands/status",
            Action::Cancel => "commands/cancel",
            Action::Abandon => "commands/abandon",
            Action::Release => "commands/release",
        };
        let vehicles = vehicles.iter().copied().map(SessionText).collect();
        let selection = Selection { id, vehicles };
        self.call(self.request(Method::POST, path).json(&selection))
    }

    /// Counts one command's vehicles by state, with no need for their list.
    pub fn command_totals(&self, id: CommandId) -> Result<CommandTotals, Error> {
        self.call(self.request(Method::GET, &format!("commands/{id}/totals")))
    }

    /// All that a vehicle's mailbox has, oldest first.
    pub fn mailbox(&self, session: SessionId) -> Result<Commands, Error> {
        self.call(self.request(Method::GET, &format!("sessions/{session}/commands")))
    }

    /// The commands that have changed since `cursor`. The feed is at its end when `next` is that cursor again.
    pub fn command_feed(&self, cursor: Option<Cursor>) -> Result<Commands, Error> {
        let cursor = cursor.map(CursorText);
        let request = self.request(Method::GET, "commands/feed");
        self.call(Self::with_version(request).query(&FeedQuery { cursor }))
    }
}
