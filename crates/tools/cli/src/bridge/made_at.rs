//! Where a message says when it was made.

use std::{
    io::{self, Write},
    sync::{Arc, Once},
};

use anyhow::ensure;
use api::{WallTime, gateway::DATES_MS};
use serde_json::Value;

#[derive(Clone)]
pub struct MadeAt {
    /// RFC 6901.
    pointer: String,
    warning: Arc<Once>,
}

impl MadeAt {
    pub fn parse(field: &str) -> anyhow::Result<Self> {
        ensure!(!field.is_empty(), "give a field such as ts, or /gps/time");
        Ok(Self {
            pointer: format!("/{}", field.strip_prefix('/').unwrap_or(field)),
            warning: Once::new().into(),
        })
    }

    /// A message without a date that can be used is still a report.
    pub fn read(&self, topic: &str, payload: &[u8]) -> Option<WallTime> {
        let date = self.find(payload);
        if date.is_none() {
            self.warning.call_once(|| {
                let warning = format!(
                    "warning: a message on {topic:?} has no date at {}, in seconds or milliseconds since 1970 or in RFC 3339. \
                     It and any others like it are dated as they arrive",
                    self.pointer
                );
                writeln!(io::stderr(), "{warning}").ok();
            });
        }
        date
    }

    fn find(&self, payload: &[u8]) -> Option<WallTime> {
        let payload = (payload.len() <= wire::MAX_REPORT_BYTES).then_some(payload)?;
        let payload = payload
            .strip_prefix("\u{feff}".as_bytes())
            .unwrap_or(payload);
        let message: Value = serde_json::from_slice(payload).ok()?;
        let number = match message.pointer(&self.pointer)? {
            Value::String(text) => match chrono::DateTime::parse_from_rfc3339(text) {
                Ok(date) => date.timestamp_millis() as f64 / 1000.0,
                Err(_) => text.parse().ok()?,
            },
            other => other.as_f64()?,
        };
        let units = [number, number * 1000.0].map(|it| it.round() as u64);
        units
            .into_iter()
            .find(|it| DATES_MS.contains(it))
            .map(WallTime)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_date_is_read_in_each_usual_form_and_nothing_else_passes_for_one() {
        let field = MadeAt::parse("gps/time").unwrap();
        let read = |it: &str| field.find(format!(r#"{{"gps": {{"time": {it}}}}}"#).as_bytes());
        for form in [
            "1800000000",
            "1800000000000",
            "1.8e9",
            r#""1800000000""#,
            r#""2027-01-15T09:00:00+01:00""#,
        ] {
            assert_eq!(read(form), Some(WallTime(1_800_000_000_000)), "{form}");
        }
        for form in [
            "0",
            "-1800000000",
            "1800000000000000",
            "null",
            "[",
            r#""NaN""#,
            r#""2027-01-15 08:00""#,
            r#""1980-01-06T00:00:00Z""#,
        ] {
            assert_eq!(read(form), None, "{form}");
        }
    }
}
