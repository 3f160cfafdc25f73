//! One line for each call: who made it, about what, and how it ended. `docs/audit.md` describes the fields.
//!
//! A line is written when its [`Entry`] is dropped, so no route, refusal or caller that hangs up can leave it out.

use std::{
    fmt::Display,
    io::{self, Write},
    net::SocketAddr,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Instant, SystemTime},
};

use api::{Holder, Identity};
use axum::{
    http::{Method, Request, StatusCode, Uri},
    response::Response,
};
use serde::{Serialize, Serializer};

use super::audit_file::AuditFile;

/// These would crowd out the changes. Gateways make two of them as often as vehicles would, and the third only reads.
const ROUTINE: [&str; 3] = ["/v1/batches", "/v1/commands/relay", "/v1/commands/status"];

/// No call that the API describes comes near this, and a caller may pad a target to 16 KiB.
const MAX_TARGET_BYTES: usize = 1024;

pub struct Audit {
    pub server: Identity,
    pub file: Option<AuditFile>,
}

/// What all the lines of one connection have in common.
pub struct Trail {
    audit: Arc<Audit>,
    origin: Origin,
    role: Option<&'static str>,
}

#[derive(Serialize)]
struct Origin {
    server: String,
    from: String,
    caller: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    key: Option<String>,
}

/// What a call's body names, once its handler has read that, and whether it has got far enough to change anything.
#[derive(Clone, Default)]
pub struct Subjects(Arc<(OnceLock<Vec<String>>, AtomicBool)>);

impl Subjects {
    pub fn are(&self, subjects: impl IntoIterator<Item = impl Display>) {
        let (names, _) = &*self.0;
        names.get_or_init(|| subjects.into_iter().map(|it| it.to_string()).collect());
    }

    pub fn may_change(&self) {
        self.0.1.store(true, Relaxed);
    }
}

/// Goes with a response. It is never a parser's message, which may quote a report or a secret from the body.
#[derive(Clone)]
pub struct Reason(pub String);

pub struct Entry {
    trail: Arc<Trail>,
    call: Option<(Method, Uri)>,
    began: Instant,
    pub subjects: Subjects,
    status: Option<StatusCode>,
    reason: Option<String>,
}

#[derive(Serialize)]
struct Line<'a> {
    #[serde(serialize_with = "as_date")]
    time: SystemTime,
    #[serde(flatten)]
    origin: &'a Origin,
    method: Option<&'a str>,
    target: Option<&'a str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    subjects: Option<&'a Vec<String>>,
    result: &'static str,
    status: Option<u16>,
    #[serde(skip_serializing_if = "Option::is_none")]
    reason: Option<&'a str>,
    ms: u64,
}

fn as_date<S: Serializer>(time: &SystemTime, to: S) -> Result<S::Ok, S::Error> {
    let time = (*time).max(SystemTime::UNIX_EPOCH);
    to.collect_str(&humantime::format_rfc3339_millis(time))
}

impl Trail {
    /// There is no `holder` if TLS has verified none.
    pub fn new(audit: &Arc<Audit>, from: SocketAddr, holder: Option<&Holder>) -> Arc<Self> {
        let origin = Origin {
            server: audit.server.role_and_name().1,
            from: from.to_string(),
            caller: holder.map(|it| it.identity.to_string()),
            key: holder.map(|it| hex::encode(&it.key.0[..8])),
        };
        let audit = audit.clone();
        let role = holder.map(|it| it.identity.role_and_name().0);
        Arc::new(Self {
            audit,
            origin,
            role,
        })
    }

    pub fn begin<B>(self: &Arc<Self>, request: &Request<B>) -> Entry {
        self.entry(Some((request.method().clone(), request.uri().clone())))
    }

    /// For a connection that is closed before any call is read from it.
    pub fn refuse(self: &Arc<Self>, reason: impl ToString) {
        self.entry(None).reason = Some(reason.to_string());
    }

    fn entry(self: &Arc<Self>, call: Option<(Method, Uri)>) -> Entry {
        Entry {
            trail: self.clone(),
            call,
            began: Instant::now(),
            subjects: Subjects::default(),
            status: None,
            reason: None,
        }
    }
}

impl Entry {
    pub fn end(mut self, mut response: Response) -> Response {
        self.status = Some(response.status());
        self.reason = response.extensions_mut().remove().map(|Reason(it)| it);
        response
    }

    fn result(&self) -> &'static str {
        match self.status {
            None if self.call.is_some() => "abandoned",
            Some(status) if status.is_success() => "ok",
            Some(status) if status.is_server_error() => "failed",
            _ => "refused",
        }
    }
}

impl Drop for Entry {
    fn drop(&mut self) {
        let (
            Trail {
                audit,
                origin,
                role,
            },
            call,
        ) = (&*self.trail, self.call.as_ref());
        let Some(file) = &audit.file else {
            return;
        };
        let target = call.and_then(|it| Some(it.1.path_and_query()?.as_str()));
        let line = Line {
            time: SystemTime::now(),
            origin,
            method: call.map(|it| it.0.as_str()),
            target: target.map(|it| &it[..it.floor_char_boundary(MAX_TARGET_BYTES)]),
            subjects: self.subjects.0.0.get(),
            result: self.result(),
            status: self.status.map(|it| it.as_u16()),
            reason: self.reason.as_deref(),
            ms: self.began.elapsed().as_millis() as u64,
        };
        let is_a_change = call.is_some_and(|(method, uri)| would_change(method, uri))
            && self.subjects.0.1.load(Relaxed)
            && line.result != "refused";
        match role.filter(|_| is_a_change) {
            Some(role) => file.push_change(&encode(&line), role),
            None => file.push(&encode(&line), false),
        }
    }
}

fn would_change(method: &Method, uri: &Uri) -> bool {
    !method.is_safe() && !ROUTINE.contains(&uri.path())
}

fn encode(line: &impl Serialize) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(384);
    let mut json = serde_json::Serializer::with_formatter(&mut bytes, PrintableAscii);
    line.serialize(&mut json).expect("it has a JSON form");
    bytes.push(b'\n');
    bytes
}

/// JSON lets through characters that end a line, steer a terminal or reverse text, and callers choose some of ours.
struct PrintableAscii;

impl serde_json::ser::Formatter for PrintableAscii {
    fn write_string_fragment<W: ?Sized + Write>(
        &mut self,
        to: &mut W,
        text: &str,
    ) -> io::Result<()> {
        if text.bytes().all(|it| it < 0x7f) {
            return to.write_all(text.as_bytes());
        }
        text.encode_utf16().try_for_each(|unit| match unit {
            ..0x7f => to.write_all(&[unit as u8]),
            _ => write!(to, "\\u{unit:04x}"),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug 3545.
    #[test]
    fn no_call_that_a_reader_or_a_gateway_repeats_takes_the_room_for_changes() {
        let targets = [
            "/v1/commands/status",
            "/v1/commands/relay",
            "/v1/batches?x",
            "/v1/commands",
        ];
        let are_changes = targets.map(|it| would_change(&Method::POST, &Uri::from_static(it)));
        assert_eq!(are_changes, [false, false, false, true]);
    }

    #[test]
    fn a_callers_text_stays_text() {
        let text = "a\"}\n{\"result\":\"ok\"\\\r\x1b[2J\x7f\u{85}\u{9b}\u{2028}\u{202e}é🚚";

        let line = encode(&text);

        let (end, shown) = line.split_last().unwrap();
        assert!(*end == b'\n' && shown.iter().all(|it| (b' '..=b'~').contains(it)));
        assert_eq!(serde_json::from_slice::<String>(&line).unwrap(), text);
    }
}
