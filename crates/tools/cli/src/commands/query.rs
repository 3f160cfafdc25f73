//! `query`: reads a vehicle's reports back.

use std::io::{self, BufWriter, IsTerminal, Write};

use api::{Report, Start, WallTime};
use authority::{Name, Paths};
use serde::Serialize;

use crate::{escape, group::Target, losses::Skipper, readers::ensure_in_order, times::moment};

/// Print a vehicle's reports in order: all that were acknowledged before the query began
#[derive(clap::Args)]
pub struct Query {
    /// The name that it was enrolled under, or its session id
    name: Name,
    /// Start at this sequence number; the first is 0
    #[arg(long, value_name = "N", default_value_t = 0)]
    from: u64,
    /// Print only the newest N
    #[arg(long, value_name = "N")]
    last: Option<u64>,
    /// Start with the reports received at this time, like 2027-01-04T16:00:00Z or a `received_ms`, or this long ago, like 15min
    #[arg(long, value_name = "WHEN", value_parser = moment, conflicts_with = "last")]
    since: Option<WallTime>,
    /// Stop before those received at this time
    #[arg(long, value_name = "WHEN", value_parser = moment, conflicts_with = "last")]
    until: Option<WallTime>,
    /// Have --since and --until go by when reports were made, as for a vehicle that was out of coverage
    // It finds reports that came late. Off by default, since all that was received after --since is then read, and the
    // answer may have gaps. Turn it on to ask what happened at some time. See journal/answers-that-say-what-they-cover.md.
    #[arg(long, conflicts_with = "last")]
    made: bool,
    /// Print all that is left of a history which has losses, and name each loss, instead of failing
    // It lets a query go on past a loss. The gain was not measured. Off by default, since the answer may then lack
    // acknowledged reports. Turn it on once a query has been refused. See journal/lost-spans.md.
    #[arg(long)]
    skip_lost: bool,
    #[arg(long, value_enum, default_value_t = Format::Text)]
    format: Format,
    #[command(flatten)]
    target: Target,
}

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
enum Format {
    /// One payload a line: byte for byte to a file or a pipe, and with control characters escaped to a terminal
    Text,
    /// An array of {seq, received_ms, made_ms (if earlier), payload (base64), text (if the payload is UTF-8)}
    Json,
}

#[derive(Serialize)]
struct JsonReport<'a> {
    #[serde(flatten)]
    report: &'a Report,
    #[serde(skip_serializing_if = "Option::is_none")]
    text: Option<&'a str>,
}

impl Query {
    pub fn run(self, paths: &Paths) -> anyhow::Result<()> {
        ensure_in_order(self.since, self.until)?;
        let mut group = self.target.connect(paths)?;
        let session = group.find_session(paths, &self.name)?;
        let first_reached = group.scope().first_report(session);
        let mut printer = Printer {
            out: BufWriter::new(io::stdout().lock()),
            format: self.format,
            is_terminal: io::stdout().is_terminal(),
            printed: false,
        };

        // If a server fails half way, the next one carries on from the last report given, and up to the same end.
        let (mut first_end, mut has_warned) = (None, false);
        let mut start = self.last.map_or(Start::From(self.from), Start::Last);
        let mut print = |server: &api::Client, start: &mut Start, skipper: &Skipper| {
            for page in skipper.pages(server, *start) {
                let page = page?;
                if page.kept_from.is_some_and(|it| it <= first_reached) {
                    eprintln!(
                        "these credentials reach the history of {} from report {first_reached} on",
                        self.name
                    );
                } else if let Some(seq) = page.kept_from {
                    let fate = if page.erased {
                        "been erased"
                    } else {
                        "expired"
                    };
                    eprintln!(
                        "the history of {} now starts at report {seq}; earlier ones have {fate}",
                        self.name
                    );
                }
                if page.perhaps_incomplete && !std::mem::replace(&mut has_warned, true) {
                    eprintln!(
                        "warning: the reports of {0} are perhaps incomplete, as the group may have lost some that it \
                         had acknowledged; see `wrenfield vehicle {0}`",
                        self.name
                    );
                }
                if let Some(end) = page.follows_loss.filter(|_| first_end.is_none()) {
                    crate::readers::warn_of_a_loss_until(end);
                }
                if let Some(began) = page.unconfirmed_after.filter(|_| first_end.is_none()) {
                    crate::readers::note_a_blackout(began);
                }
                if page.perhaps_received_later && first_end.is_none() {
                    eprintln!(
                        "note: no report was received then, but some that came later may have been made then; to see \
                         them, give --made"
                    );
                }
                let end = *first_end.get_or_insert(page.end);
                for report in &page.reports {
                    if (self.from..end).contains(&report.seq)
                        && skipper.wants(report)
                        && let Err(unwritten) = printer.print(report)
                    {
                        return Ok(Err(unwritten));
                    }
                    *start = Start::From(report.seq + 1);
                }
            }
            Ok(Ok(()))
        };
        let mut skipper = Skipper::new(session, self.since, self.until, self.made);
        loop {
            match group.ask(|server| print(server, &mut start, &skipper)) {
                Err(error) if self.skip_lost => match skipper.skip(error, &mut group, start)? {
                    Some(next) => start = next,
                    None => break,
                },
                outcome => break outcome??,
            }
        }
        Ok(printer.finish()?)
    }
}

/// Prints reports as they come, since a session may hold millions.
struct Printer<W> {
    out: W,
    format: Format,
    is_terminal: bool,
    printed: bool,
}

impl<W: Write> Printer<W> {
    fn print(&mut self, report: &Report) -> io::Result<()> {
        let is_first = !std::mem::replace(&mut self.printed, true);
        match self.format {
            Format::Text if self.is_terminal => {
                writeln!(self.out, "{}", escape::text(&report.payload))
            }
            Format::Text => self
                .out
                .write_all(&report.payload)
                .and_then(|()| writeln!(self.out)),
            Format::Json => {
                write!(self.out, "{}\n  ", if is_first { '[' } else { ',' })?;
                let text = str::from_utf8(&report.payload).ok();
                write!(
                    self.out,
                    "{}",
                    escape::json(&serde_json::to_string(&JsonReport { report, text })?)
                )
            }
        }
    }

    fn finish(mut self) -> io::Result<()> {
        if self.format == Format::Json {
            writeln!(self.out, "{}", if self.printed { "\n]" } else { "[]" })?;
        }
        self.out.flush()
    }
}
