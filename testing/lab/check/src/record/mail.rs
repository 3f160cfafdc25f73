//! What a sender and its vehicles see of commands. Each command is known by its number in the run.

use serde::{Deserialize, Serialize};

use super::{Datagram, Time};

/// Of a payload or a result.
pub type Digest = [u8; 4];

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Mail {
    /// Just before the first try at sending it.
    Signed {
        command: u32,
        payload: Digest,
        is_a_setting: bool,
        expires: Time,
    },
    /// Just before the first try at cancelling it.
    Cancelling { command: u32 },
    /// A send has been refused, for this reason as the API spells it.
    Refused { command: u32, reason: String },
    /// The answer to a call that began at `asked`. If it `is_whole`, it is all that the mailbox has.
    Told {
        asked: Time,
        is_whole: bool,
        commands: Vec<Standing>,
    },
    /// The inbox has given the application a command. After a reboot it does so again.
    Handed { command: u32, payload: Digest },
    /// Just before the application finishes it.
    Finished { command: u32, result: Digest },
    /// A reply to the inbox's packet of `asked_bytes`.
    Replied {
        asked_bytes: u16,
        datagram: Datagram,
    },
}

/// What the group says of one command.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Standing {
    pub command: u32,
    /// As the API spells it.
    pub state: String,
    pub result: Option<Digest>,
}
