//! Times and spans as an operator writes them. What is not wholly understood is refused, since a guess would give a
//! wrong answer in silence.

use std::{
    ops::Range,
    time::{Duration, SystemTime},
};

use anyhow::{Context, ensure};
use api::WallTime;
use chrono::{DateTime, SecondsFormat};

/// Thirteen digits, or 2001 to 2286. A present date in seconds or in microseconds is outside it, and so is one like 20270104160009.
const PLAUSIBLE_MS: Range<u64> = 1_000_000_000_000..10_000_000_000_000;

/// An RFC 3339 time, milliseconds since 1970, or a span before now.
pub fn moment(text: &str) -> anyhow::Result<WallTime> {
    if let Ok(ms) = text.parse() {
        ensure!(
            ms == 0 || PLAUSIBLE_MS.contains(&ms),
            "a bare number is milliseconds since 1970, like a `received_ms`, and this one is not; for a span, add a unit"
        );
        return Ok(WallTime(ms));
    }
    if let Ok(time) = DateTime::parse_from_rfc3339(text) {
        return Ok(WallTime(time.timestamp_millis().try_into().unwrap_or(0)));
    }
    let ago = span(text).ok().context(
        "give a time with its zone, like 2027-01-04T16:00:00Z or 2027-01-04T18:00:00+02:00, or a span, like 15min",
    )?;
    let now = SystemTime::UNIX_EPOCH.elapsed()?;
    Ok(WallTime::from_unix(now.saturating_sub(ago)))
}

/// A [`moment`] that has passed, so that it can be turned into a sequence number. Only the group's clocks can settle it.
#[derive(Clone, Copy, Debug)]
pub enum Past {
    At(WallTime),
    Ago(Duration),
}

impl Past {
    pub fn counted_from(self, now: WallTime) -> WallTime {
        match self {
            Self::At(time) => time,
            Self::Ago(span) => WallTime::from_unix(now.since(WallTime(0)).saturating_sub(span)),
        }
    }
}

pub fn past(text: &str) -> anyhow::Result<Past> {
    let time = moment(text)?;
    ensure!(
        time <= now(),
        "that time is still to come; run this once it has passed"
    );
    ensure!(time.0 >= PLAUSIBLE_MS.start, "that is too long ago");
    Ok(span(text).map_or(Past::At(time), Past::Ago))
}

/// An RFC 3339 time that is still to come, or a span from now. Certificates count in whole seconds.
pub fn deadline(text: &str) -> anyhow::Result<WallTime> {
    let now = now();
    let time = match span(text) {
        Ok(span) => WallTime(now.0.saturating_add(span.as_millis().try_into()?)),
        Err(_) => moment(text)?,
    };
    ensure!(time > now, "that time is past");
    ensure!(PLAUSIBLE_MS.contains(&time.0), "that is too far ahead");
    Ok(WallTime(time.0.next_multiple_of(1000)))
}

/// By this machine's clock.
pub fn now() -> WallTime {
    WallTime::from_unix(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default())
}

/// In RFC 3339, to the second.
pub fn date(time: WallTime) -> String {
    let date = DateTime::from_timestamp_millis(time.0.try_into().unwrap_or(i64::MAX));
    date.map_or(time.0.to_string(), |it| {
        it.to_rfc3339_opts(SecondsFormat::Secs, true)
    })
}

/// Like `15min` or `1h 30min`.
pub fn span(text: &str) -> anyhow::Result<Duration> {
    const MAX_DIGITS: usize = 18;
    // `humantime` would take "1 5min" for 15 minutes.
    let words = Vec::from_iter(text.split_whitespace());
    let is_in_a_number = |it: char| it.is_ascii_digit() || it == '.';
    let divides_a_number =
        |pair: &[&str]| pair[0].ends_with(is_in_a_number) && pair[1].starts_with(is_in_a_number);
    ensure!(
        !words.windows(2).any(divides_a_number),
        "give each number a unit, like 1h 30min"
    );
    // It also panics if the seconds add up to just the most that it can hold.
    let mut numbers = text.split(|it: char| !it.is_ascii_digit());
    ensure!(
        numbers.all(|it| it.len() <= MAX_DIGITS),
        "that number is too large"
    );
    Ok(humantime::parse_duration(text)?)
}

/// A span for a setting that the group keeps in seconds.
pub fn whole_seconds(text: &str) -> anyhow::Result<Duration> {
    let span = span(text)?;
    ensure!(
        span.as_secs() == 0 || span.subsec_nanos() == 0,
        "give a whole number of seconds"
    );
    Ok(span)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_is_the_same_moment_in_any_zone() {
        for text in [
            "2027-01-04T16:00:09.25Z",
            "2027-01-04T18:00:09.25+02:00",
            "2027-01-04 21:30:09.250000999+05:30",
            "2027-01-04T08:00:09.250000-08:00",
            "1799078409250",
        ] {
            assert_eq!(moment(text).unwrap().0, 1_799_078_409_250, "{text}");
        }
    }

    #[test]
    fn what_is_not_wholly_understood_is_refused() {
        for text in [
            "2027-01-04T16:00:09",
            "2027-01-04T16:00:09.25",
            "2027-01-04T16:00:09.25+02",
            "2027-01-04T16:00:09.25Z and more",
            "2027-01-04",
            "2027",
            "202701041600",
            "20270104160009",
            "1799078409",
            "1799078409250000",
            "1 5min",
            "-15min",
            "",
        ] {
            assert!(moment(text).is_err(), "{text}");
        }
        assert!(whole_seconds("1900ms").is_err());
        assert_eq!(whole_seconds("1h 30 min").unwrap().as_secs(), 5400);
    }
}
