//! The helper through which `wrenfield sink kafka` speaks to Kafka. It serves one lane, and knows nothing of the feed.
//!
//! It first prints one line: `ready`, a space, and the cursors that were last committed, if any were. It then reads lines:
//!
//! - `KEY VALUE` adds a record to the transaction;
//! - `commit CURSORS` commits those records and these cursors, all or none. If `WRENFIELD_SINK_AWAITS_COMMITS` is set, it then prints `committed`.
//!
//! It recovers from nothing itself. It exits, and a new helper learns from Kafka what was committed.
//! The sink sets `WRENFIELD_LANE_HAS_RUN` once a helper has been ready, which shows that both topics were there.
//! `WRENFIELD_SINK` is the sink's id, and those of later sinks sort later. It sets `WRENFIELD_SINK_HAS_HAD_LANE` once a
//! helper of this very lane has been ready.

mod cursors;
mod failure;
mod topics;
mod transactions;

use std::{
    env, fs,
    io::{self, BufRead, BufReader, Write},
    mem,
    path::PathBuf,
    time::Duration,
};

use anyhow::Context;
use clap::Parser;
use rdkafka::ClientConfig;

use crate::{cursors::CursorLog, failure::Permanent, transactions::Transactions};

/// For each step that waits for a broker, or for the next delivery. It is well short of `transaction.timeout.ms`, so that a helper gives up
/// before the broker ends its transaction, which would look like being fenced.
const TIMEOUT: Duration = Duration::from_secs(10);

/// `wrenfield sink kafka` runs this. There is no need to run it yourself
#[derive(Parser)]
#[command(version)]
struct Arguments {
    #[arg(long)]
    brokers: String,
    #[arg(long)]
    topic: String,
    #[arg(long)]
    cursor_topic: String,
    #[arg(long)]
    lane: i32,
    #[arg(long)]
    lanes: i32,
    #[arg(long)]
    properties: Option<PathBuf>,
    #[arg(long)]
    begin_again: bool,
}

fn main() {
    let arguments = Arguments::parse();
    if let Err(error) = serve(&arguments) {
        failure::exit(arguments.lane, &error);
    }
}

fn serve(arguments: &Arguments) -> anyhow::Result<()> {
    let settings = settings(arguments)?;
    let log = CursorLog {
        topic: &arguments.cursor_topic,
        partition: arguments.lane,
    };
    let mut transactions = Transactions::new(&settings, &log)?;
    let has_run = env::var_os("WRENFIELD_LANE_HAS_RUN").is_some();
    let replicas = transactions.ensure_exists(&arguments.topic, has_run)?;
    if has_run {
        // To make it again would have every report delivered again.
        transactions.ensure_exists(log.topic, has_run)?;
    } else {
        if !arguments.begin_again {
            topics::ensure_no_cursors_are_lost(&arguments.topic, log.topic, &settings)?;
        }
        log.create(&settings, arguments.lanes, replicas)?;
    }
    let sink = env::var("WRENFIELD_SINK").unwrap_or_default();
    if env::var_os("WRENFIELD_SINK_HAS_HAD_LANE").is_some() {
        log.ensure_is_still_with(&sink, &settings)?;
    }
    let mark = transactions.take_over(&sink)?;
    let cursors = log.read_up_to(mark, &settings)?;
    let mut may_be_lost = cursors.is_empty() && !arguments.begin_again;
    println!("ready {cursors}");

    let tells_of_commits = env::var_os("WRENFIELD_SINK_AWAITS_COMMITS").is_some();
    let (mut input, mut line) = (
        BufReader::with_capacity(1 << 16, io::stdin()),
        String::new(),
    );
    loop {
        line.clear();
        input.read_line(&mut line)?;
        // Only now, since a lane with no shard has nothing to repeat.
        if !line.is_empty() && mem::take(&mut may_be_lost) {
            log.ensure_has_lost_nothing(&settings)?;
        }
        // Half a line, from a sink that died as it wrote, could be half of the cursors.
        match line.strip_suffix('\n').and_then(|it| it.split_once(' ')) {
            Some(("commit", cursors)) => {
                transactions.commit(cursors)?;
                if tells_of_commits {
                    writeln!(io::stdout(), "committed")?;
                }
            }
            Some((key, value)) => transactions.add(&arguments.topic, key, value)?,
            None => return transactions.close(),
        }
    }
}

/// Those that every client shares. Whatever exactly-once delivery rests on is set after these, and so overrides them.
fn settings(arguments: &Arguments) -> anyhow::Result<ClientConfig> {
    let mut settings = ClientConfig::new();
    settings
        .set("client.id", "wrenfield")
        .set("compression.type", "lz4")
        .set("linger.ms", "20")
        // A full queue holds up the feed, so a transaction takes only what the brokers can soon be given.
        .set("queue.buffering.max.kbytes", "1024")
        // So that even slow brokers are often heard from.
        .set("batch.size", "131072")
        // As Java's clients do, so that the topic can be joined with theirs.
        .set("partitioner", "murmur2_random");
    if let Some(file) = &arguments.properties {
        let unreadable = || Permanent(format!("cannot read {}", file.display()));
        let text = fs::read_to_string(file).with_context(unreadable)?;
        // Some editors begin a file with a byte order mark.
        let text = text.trim_start_matches('\u{feff}');
        for (index, line) in text.lines().map(str::trim).enumerate() {
            if line.is_empty() || line.starts_with('#') {
                continue;
            }
            // The line itself may hold a password.
            let malformed = || format!("line {} is not NAME=VALUE", index + 1);
            let property = line.split_once('=').with_context(malformed);
            let (name, value) = property.with_context(unreadable)?;
            settings.set(name.trim(), value.trim());
        }
    }
    settings
        .set("bootstrap.servers", &arguments.brokers)
        .set("allow.auto.create.topics", "false");
    Ok(settings)
}
