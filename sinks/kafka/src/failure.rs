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

pub fn is_a_wrong_setting(error: &KafkaError) -> bool {
    code_of(error).and_then(setting_to_mend).is_some()
}

fn code_of(error: &KafkaError) -> Option<Code> {
    match error {
        KafkaError::Transaction(error) => Some(error.code()),
        KafkaError::AdminOp(code) => Some(*code),
        other => other.rdkafka_error_code(),
    }
}

/// `None` if trying again may help.
fn advice(error: &KafkaError) -> Option<&'static str> {
    if let KafkaError::ClientConfig(..) | KafkaError::ClientCreation(_) = error {
        return Some("check --properties");
    }
    match code_of(error)? {
        // To try again would fence the other in turn.
        Code::Fenced | Code::ProducerFenced => Some(
            "another sink has taken over this lane, or this one was paused or held up for longer than transaction.timeout.ms",
        ),
        Code::TopicAuthorizationFailed
        | Code::ClusterAuthorizationFailed
        | Code::GroupAuthorizationFailed
        | Code::TransactionalIdAuthorizationFailed => {
            Some("docs/kafka.md lists the rights that the sink needs")
        }
        code => setting_to_mend(code),
    }
}

fn setting_to_mend(code: Code) -> Option<&'static str> {
    Some(match code {
        Code::InvalidTransactionTimeout => {
            "set transaction.timeout.ms in --properties to at most the brokers' transaction.max.timeout.ms"
        }
        Code::UnsupportedCompressionType => "set another compression.type in --properties",
        Code::MessageSizeTooLarge | Code::MessageBatchTooLarge => {
            "raise the topic's max.message.bytes, or lower batch.size in --properties"
        }
        Code::InvalidRecord => {
            "turn off the topic's validation of records, such as against a schema"
        }
        Code::UnsupportedForMessageFormat => {
            "transactions need the topic's message.format.version to be 0.11 or later"
        }
        Code::InvalidTopic => "check --topic and --cursor-topic",
        Code::InvalidConfig | Code::PolicyViolation => {
            "the brokers refuse a topic with the cursors' cleanup.policy, min.insync.replicas or segment.bytes; \
             make it yourself, as docs/kafka.md says"
        }
        _ => return None,
    })
}
