//! Which failures are worth another try. The exit status tells the sink.

use std::{
    fmt,
    io::{self, Write},
    process,
    sync::Mutex,
};

use rdkafka::error::{KafkaError, RDKafkaErrorCode as Code};

/// `EX_TEMPFAIL`, from sysexits.h.
const TRY_AGAIN: i32 = 75;

/// A failure that only an operator can mend.
#[derive(Debug)]
pub struct Permanent(pub String);

impl fmt::Display for Permanent {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

static LAST_NOTED: Mutex<String> = Mutex::new(String::new());

/// Keeps a trouble that librdkafka may yet overcome, to be told if it does not.
pub fn note(trouble: &str) {
    *LAST_NOTED.lock().unwrap() = format!(" (before that: {trouble})");
}

pub fn exit(lane: i32, error: &anyhow::Error) -> ! {
    let advice = error.downcast_ref().and_then(advice);
    let said = match error.downcast_ref() {
        // Its own message would repeat the property's value, which may be a password.
        Some(KafkaError::ClientConfig(_, why, ..)) => why.clone(),
        _ => error.to_string(),
    };
    let noted = LAST_NOTED.lock().unwrap();
    // In one piece, since the other lanes' helpers write here too.
    let (line, status) = match advice {
        Some(advice) => (format!("{said}; {advice}\n"), 1),
        None if error.is::<Permanent>() => (format!("{error:#}\n"), 1),
        None => (format!("{said}{noted}; trying again\n"), TRY_AGAIN),
    };
    let line = format!("lane {lane}: {line}");
    // Whatever read these may have gone, and the status must still be right.
    io::stderr().write_all(line.as_bytes()).ok();
    process::exit(status)
}

/// `None` if trying again may help.
fn advice(error: &KafkaError) -> Option<&'static str> {
    let code = match error {
        KafkaError::ClientConfig(..) | KafkaError::ClientCreation(_) => {
            return Some("check --properties");
        }
        KafkaError::Transaction(error) => error.code(),
        KafkaError::AdminOp(code) => *code,
        other => other.rdkafka_error_code()?,
    };
    match code {
        // To try again would fence the other in turn.
        Code::Fenced | Code::ProducerFenced => Some(
            "another sink has taken over this lane, or this one was paused for longer than transaction.timeout.ms",
        ),
        Code::TopicAuthorizationFailed
        | Code::ClusterAuthorizationFailed
        | Code::TransactionalIdAuthorizationFailed => {
            Some("docs/kafka.md lists the rights that the sink needs")
        }
        _ => None,
    }
}
