//! The call by which a gateway fetches and finishes its vehicles' commands. `docs/gateway.md` is the guide.

use reqwest::Method;
use serde::{Deserialize, Serialize};
use types::mail;
use wire::{CommandId, Envelope, Handled, SessionId};

use crate::{
    Client, Error,
    bodies::as_text,
    commands::{Base64, RefusedVehicle},
};

/// It is safe to repeat, at any server.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Errands {
    /// At most [`mail::MAX_VEHICLES_IN_A_CALL`], and no two the same.
    pub vehicles: Vec<Errand>,
}

/// What a gateway asks of one vehicle's mailbox.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Errand {
    /// The vehicle's.
    #[serde(with = "as_text")]
    pub session: SessionId,
    /// It is saved first.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub receipt: Option<Receipt>,
    /// Asks for the next command, which can then no longer be cancelled.
    #[serde(default)]
    pub fetch: bool,
}

/// A gateway's word on one command.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Receipt {
    /// The command's.
    pub id: CommandId,
    /// How far it has got.
    pub outcome: Handled,
    /// Up to 192 bytes, if it is done or has failed.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub result: Option<Base64>,
    /// As it was fetched. After a restore, it tells the command from another that has its id.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub digest: Option<Base64>,
}

impl Receipt {
    /// The same for a shard, or what is wrong with it.
    pub fn check(&self) -> Result<mail::RelayedReceipt, &'static str> {
        let result = self.result.clone().map(|it| it.0).unwrap_or_default();
        if result.len() > wire::MAX_RESULT_BYTES {
            return Err("a result is at most 192 bytes");
        } else if !result.is_empty() && !self.outcome.is_finished() {
            return Err("only a command that is `done` or `failed` has a result");
        }
        let digest = self
            .digest
            .as_ref()
            .map(|it| it.0[..].try_into())
            .transpose();
        Ok(mail::RelayedReceipt {
            id: self.id,
            handled: self.outcome,
            result,
            digest: digest.map_err(|_| "give `digest` exactly as it was fetched")?,
        })
    }
}

/// Each vehicle that is not refused has had its receipt saved.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Relayed {
    /// The next command of each vehicle that asked for one and has one.
    pub commands: Vec<Fetched>,
    /// These have fetched nothing.
    pub refused: Vec<RefusedVehicle>,
}

/// One vehicle's next command. Only `envelope` is signed: the other fields are the server's reading of it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fetched {
    /// The vehicle's.
    #[serde(with = "as_text")]
    pub session: SessionId,
    /// What it was enrolled as.
    pub name: Option<String>,
    /// What is to be done.
    #[serde(flatten)]
    pub command: Contents,
    /// For the receipt.
    pub digest: Base64,
    /// An [`Envelope`].
    pub envelope: Base64,
}

/// What an [`Envelope`] says.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Contents {
    /// As in [`wire::Command`], like the next four.
    pub id: CommandId,
    /// When it was signed.
    pub issued_ms: u64,
    /// When the group stops offering it.
    pub expires_ms: u64,
    /// Empty for a job.
    pub setting: String,
    /// The application's bytes.
    pub payload: Base64,
    /// The name of the credential that signed it.
    pub sender: String,
}

impl From<&Envelope<'_>> for Contents {
    fn from(envelope: &Envelope<'_>) -> Self {
        let command = envelope.command;
        Self {
            id: command.id,
            issued_ms: command.issued_ms,
            expires_ms: command.expires_ms,
            setting: command.setting.into(),
            payload: Base64(command.payload.to_vec().into()),
            sender: envelope.sender().map_or("", |it| it.0).into(),
        }
    }
}

impl TryFrom<mail::Answer> for Relayed {
    type Error = wire::Malformed;

    fn try_from(answer: mail::Answer) -> Result<Self, Self::Error> {
        let read = |it: mail::Fetched| {
            let envelope = Envelope::parse(&it.envelope)?;
            Ok(Fetched {
                session: it.session,
                name: it.name,
                command: (&envelope).into(),
                digest: Base64(envelope.receipt_digest().to_vec().into()),
                envelope: Base64(it.envelope.clone()),
            })
        };
        let refusal = |it: &mail::Outcome| Some(RefusedVehicle::new(it.session, it.refused?));
        Ok(Self {
            commands: answer
                .fetched
                .into_iter()
                .map(read)
                .collect::<Result<_, Self::Error>>()?,
            refused: answer.outcomes.iter().filter_map(refusal).collect(),
        })
    }
}

impl Client {
    /// As a gateway, saves receipts and fetches commands. [`Self::command_feed`] says which vehicles have any.
    pub fn relay(&self, errands: &Errands) -> Result<Relayed, Error> {
        self.call(self.request(Method::POST, "commands/relay").json(errands))
    }
}
