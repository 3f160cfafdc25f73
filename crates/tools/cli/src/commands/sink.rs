//! `sink`: delivers the feed to another system, exactly once.

use std::{
    path::PathBuf,
    process::Command,
    sync::{
        atomic::Ordering,
        mpsc::{self, RecvTimeoutError},
    },
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, bail};
use api::{
    Refusal, WallTime,
    share::{Lane, Share},
};
use authority::Paths;

use crate::{
    group::Target,
    signals::{LOOK_FOR_SIGNALS_EVERY, stop_on_signals},
    sink::{self, find_helper},
    times::{self, moment},
};

/// For the lanes to end their transactions. One that is left open holds up consumers until the broker ends it.
const STOP_TIMEOUT: Duration = Duration::from_secs(15);
const METRICS_EVERY: Duration = Duration::from_secs(2);

/// Deliver every saved report to another system, exactly once
#[derive(clap::Args)]
pub struct Sink {
    #[command(subcommand)]
    system: System,
}

#[derive(clap::Subcommand)]
enum System {
    Kafka(Kafka),
}

impl Sink {
    pub fn run(self, paths: &Paths) -> anyhow::Result<()> {
        let System::Kafka(kafka) = self.system;
        kafka.run(paths)
    }
}

/// Deliver every saved report to a Kafka topic, exactly once and each vehicle's in order, until interrupted
///
/// A record's key is the vehicle's session id, and its value is {session, name, seq, received_ms, made_ms (if earlier), payload (base64)}.
/// Consumers must set isolation.level=read_committed. The sink keeps its place in Kafka, so it may be killed, and
/// run again anywhere. It needs the program wrenfield-kafka, which is built apart: see docs/kafka.md.
#[derive(clap::Args)]
struct Kafka {
    /// Any of the cluster's brokers
    #[arg(long, value_name = "HOST:PORT,...")]
    brokers: String,
    /// The topic for the reports, which must exist
    #[arg(long)]
    topic: String,
    /// Where the sink keeps its place. It is created if need be [default: TOPIC-cursors]
    #[arg(long, value_name = "TOPIC")]
    cursor_topic: Option<String>,
    /// Be one of several processes that share the work, like 2/4. Their number may change from run to run
    #[arg(long, value_name = "I/N", default_value = "1/1")]
    share: Share,
    /// A file of librdkafka's settings, one NAME=VALUE to a line, such as those for TLS and SASL
    #[arg(long, value_name = "FILE")]
    properties: Option<PathBuf>,
    /// On the first run, start at this time, which takes the same forms as for `feed` [default: the oldest kept]
    #[arg(long, value_name = "WHEN", value_parser = moment)]
    since: Option<WallTime>,
    /// Pass over history that was abandoned, and say so, instead of stopping at it
    // It lets a reader go on past reports that are lost. The gain was not measured. Off by default, since the answer
    // then has a gap. Turn it on once you have accepted that loss. See
    // journal/bug-047-the-feed-skipped-after-an-unsafe-recovery.md.
    #[arg(long)]
    skip_lost: bool,
    /// Go on though the credentials have been given more vehicles, whose earlier reports the cursors have passed
    // Off by default, since those reports are then never given. Turn it on for one run, after that refusal. See
    // journal/bug-923-cursors-skipped-a-vehicle-that-was-added.md.
    #[arg(long)]
    skip_earlier: bool,
    /// Start with no cursors though the topic has records, and so perhaps deliver some reports a second time
    // Off by default, since cursors that were lost would have every report repeated. Turn it on for one run, after that
    // refusal. See journal/bug-929-a-sink-without-cursors-repeated-every-report.md.
    #[arg(long)]
    begin_again: bool,
    /// Keep this file up to date with how far each lane has been delivered, for Prometheus's textfile collector
    #[arg(long, value_name = "FILE")]
    metrics_file: Option<PathBuf>,
    #[command(flatten)]
    target: Target,
}

impl Kafka {
    fn run(self, paths: &Paths) -> anyhow::Result<()> {
        let helpers: Vec<_> = self
            .share
            .lanes()
            .map(|it| self.helper(it))
            .collect::<Result<_, _>>()?;
        let delivered = sink::Delivered::default();
        if let Some(file) = self.metrics_file.clone() {
            let (delivered, topic) = (delivered.clone(), self.topic.clone());
            let write = move || {
                (delivered.write(&file, &topic))
                    .with_context(|| format!("cannot write {}", file.display()))
            };
            write()?;
            thread::spawn(move || {
                loop {
                    thread::sleep(METRICS_EVERY);
                    // The file then goes stale, which reads as a lag. That is no reason to stop delivering.
                    write().unwrap_or_else(|error| eprintln!("warning: {error:#}"));
                }
            });
        }
        let mut group = self.target.connect(paths)?;
        // A wrong address should be an error, though from now on any outage is waited out.
        group.ask(api::Client::directory)?;
        group.watch_members();
        let stop = stop_on_signals()?;
        let (ended, endings) = mpsc::channel();
        for (lane, helper) in self.share.lanes().zip(helpers) {
            let sink = sink::Sink {
                lane,
                group: group.clone(),
                helper,
                since: self.since,
                skip_lost: self.skip_lost,
                skip_earlier: self.skip_earlier,
                delivered: delivered.clone(),
            };
            let (stop, ended) = (stop.clone(), ended.clone());
            thread::spawn(move || {
                ended.send(sink.run(&stop).map_err(|error| explain(lane, error)))
            });
        }
        drop(ended);

        // One lane's failure stops them all, or it could go unnoticed.
        let (mut outcome, mut stopped_at) = (Ok(()), None);
        loop {
            match endings.recv_timeout(LOOK_FOR_SIGNALS_EVERY) {
                Ok(ending) => {
                    outcome = outcome.and(ending);
                    stop.store(true, Ordering::Relaxed);
                }
                Err(RecvTimeoutError::Disconnected) => return outcome,
                Err(RecvTimeoutError::Timeout) => {}
            }
            if stop.load(Ordering::Relaxed)
                && stopped_at.get_or_insert_with(Instant::now).elapsed() > STOP_TIMEOUT
            {
                outcome?;
                bail!("stopped without a last commit; the next run delivers what was left");
            }
        }
    }

    fn helper(&self, lane: Lane) -> anyhow::Result<Command> {
        let mut command = find_helper("wrenfield-kafka").context(
            "wrenfield-kafka is neither beside this program nor on the PATH; \
             `cargo install --locked --path sinks/kafka` builds it",
        )?;
        let cursor_topic = self.cursor_topic.clone();
        let cursor_topic = cursor_topic.unwrap_or_else(|| format!("{}-cursors", self.topic));
        anyhow::ensure!(
            cursor_topic != self.topic,
            "the cursors need a topic of their own"
        );
        command
            .args(["--brokers", &self.brokers, "--topic", &self.topic])
            .args(["--cursor-topic", &cursor_topic])
            .args([format!("--lane={lane}"), format!("--lanes={}", Lane::COUNT)]);
        command.args(self.begin_again.then_some("--begin-again"));
        let id = format!("{:016}-{:016x}", times::now().0, rand::random::<u64>());
        command.env("WRENFIELD_SINK", id);
        if let Some(file) = &self.properties {
            command.arg("--properties").arg(file);
        }
        Ok(command)
    }
}

fn explain(lane: Lane, error: anyhow::Error) -> anyhow::Error {
    match error.downcast_ref() {
        Some(api::Error::Refused(refusal @ (Refusal::Expired { .. } | Refusal::OtherHistory))) => {
            anyhow::anyhow!(
                "lane {lane} has stopped, since it cannot go on exactly once: {refusal}.\n\
                 To begin again, give a new --cursor-topic. With --since it would skip whatever is older and was not delivered. \
                 Read \"When the sink stops\" in docs/kafka.md first"
            )
        }
        _ => error.context(format!("lane {lane} has stopped")),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug 259. The time that `restore` gives is after every report that a lagging sink had yet to deliver.
    #[test]
    fn a_sink_that_must_begin_again_is_not_told_to_skip_what_it_has_not_delivered() {
        let lane = "1/1".parse::<Share>().unwrap().lanes().next().unwrap();
        let refused = api::Error::Refused(Refusal::OtherHistory);
        let said = explain(lane, refused.into()).to_string();
        assert!(said.contains("only if you had caught up"), "{said}");
        assert!(said.contains("With --since it would skip"), "{said}");

        let guide = include_str!("../../../../../docs/kafka.md");
        for case in ["| expired unread |", "| another history |"] {
            let row = guide.lines().find(|it| it.starts_with(case)).unwrap();
            assert!(row.ends_with("| Begin again |"), "{row}");
        }
        assert!(guide.contains("skips any older report that had not been delivered"));
    }
}
