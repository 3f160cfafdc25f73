//! `bridge`: saves another system's messages as reports, for trackers that cannot speak our protocol.

use std::{fs, net::ToSocketAddrs, path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Context, bail, ensure};
use api::{Credentials, Identity};
use authority::Paths;
use directory::GroupVersion;
use rumqttc::MqttOptions;
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    bridge::{
        Journal, LastSaved, MadeAt, Published, Rejects, Saver, TrustedRoot, commands::Relay,
        intake, mqtt::Topic,
    },
    group::Target,
    signals::{run_until_stopped, stop_on_signals},
};

/// After SIGTERM. To end the bridge at any point is safe, as a crash is, but may repeat messages where a clean stop would not.
const STOP_WITHIN: Duration = Duration::from_secs(20);

/// Save another system's messages as reports. This needs a gateway's credentials
#[derive(clap::Args)]
pub struct Bridge {
    #[command(subcommand)]
    system: System,
}

#[derive(clap::Subcommand)]
enum System {
    Mqtt(Mqtt),
}

impl Bridge {
    pub fn run(self, paths: &Paths) -> anyhow::Result<()> {
        let System::Mqtt(mqtt) = self.system;
        mqtt.run(paths)
    }
}

/// Save each message of an MQTT topic as a report, and only then acknowledge it, until interrupted
///
/// It keeps a journal, so that a crash saves nothing twice. A message that it cannot tell from a repeat is saved, and is
/// listed beside --rejects, in FILE.doubtful. docs/gateway.md says how to set the broker up so that it drops none.
#[derive(clap::Args)]
struct Mqtt {
    /// A broker on this machine
    #[arg(long, value_name = "HOST:PORT")]
    broker: String,
    /// A filter with one `+` where the vehicle's name is, like fleet/+/reports
    #[arg(long, value_name = "FILTER", value_parser = Topic::parse)]
    topic: Topic,
    /// Where to keep the messages that the group will never take, as lines of {at_ms, topic, why, payload (base64)}
    #[arg(long, value_name = "FILE")]
    rejects: PathBuf,
    /// The field of a JSON message that says when it was made, like ts or /gps/time: in seconds, milliseconds or RFC 3339
    #[arg(long, value_name = "FIELD", value_parser = MadeAt::parse)]
    made_at: Option<MadeAt>,
    /// Fetch the vehicles' commands, and publish each one's next here, like fleet/+/command
    #[arg(long, value_name = "TOPIC", value_parser = Topic::parse_pattern, requires = "results")]
    commands: Option<Topic>,
    /// Where trackers publish {id, outcome (done or failed), result (base64)} for those, like fleet/+/result
    #[arg(long, value_name = "FILTER", value_parser = Topic::parse, requires = "commands")]
    results: Option<Topic>,
    /// Where to note the messages that have been passed on [default: beside --rejects, one for each broker and --client-id]
    #[arg(long, value_name = "FILE")]
    journal: Option<PathBuf>,
    /// The name under which the broker keeps messages while the bridge is away [default: one for each gateway and --topic]
    #[arg(long, value_name = "ID", value_parser = clap::builder::NonEmptyStringValueParser::new())]
    client_id: Option<String>,
    /// Log in to the broker as this user
    #[arg(long, value_name = "NAME", requires = "password_file")]
    username: Option<String>,
    /// A file with that user's password
    #[arg(long, value_name = "FILE", requires = "username")]
    password_file: Option<PathBuf>,
    /// Allow a broker on another machine, though the link to it is not encrypted
    // It lets the bridge run apart from its broker. Off by default, since whoever is on that link could read and forge
    // reports. Turn it on if a tunnel protects the link. See journal/gateways.md.
    #[arg(long)]
    allow_plaintext: bool,
    #[command(flatten)]
    target: Target,
}

impl Mqtt {
    fn run(self, paths: &Paths) -> anyhow::Result<()> {
        let credentials = Credentials::load(&self.target.credentials(paths))?;
        let Identity::Gateway(name) = credentials.identity() else {
            bail!(
                "{} is not a gateway; `wrenfield credential issue gateway NAME` makes one, for --credentials",
                credentials.identity()
            )
        };
        let id = (self.client_id.clone()).unwrap_or_else(|| self.topic.client_id(name));
        let options = self.options(&id)?;
        if let Some((commands, results)) = self.commands.as_ref().zip(self.results.as_ref()) {
            ensure!(
                !(commands.overlaps(results)
                    || [commands, results]
                        .iter()
                        .any(|it| it.overlaps(&self.topic))),
                "no topic may match two of --topic, --commands and --results, or a command could be saved as a report"
            );
        }
        let mut group = self.target.connect(paths)?;
        // A wrong address should be an error, though from now on any outage is waited out.
        let directory = group.ask(api::Client::directory)?;
        if directory.group_version < GroupVersion::V4
            && (self.made_at.is_some() || self.commands.is_some())
        {
            return Err(api::Refusal::NotFinalised)
                .context("--made-at and --commands need group version 4");
        }
        group.watch_members();
        let stop = stop_on_signals()?;
        let lists = [
            Rejects::open(&self.rejects, "set aside")?,
            Rejects::open(
                &self.rejects.with_added_extension("doubtful"),
                "warning: may be repeating",
            )?,
        ];
        let journal = self.journal.clone().unwrap_or_else(|| {
            let queue = xxh3_64(format!("{} {}", self.broker, options.client_id()).as_bytes());
            self.rejects
                .with_added_extension(format!("{queue:016x}.journal"))
        });
        let locked = Journal::open(&journal)?;
        let last_saved = LastSaved::open(&journal.with_added_extension("positions"))?;
        let saver = Saver::new(group.clone(), locked, last_saved, lists);
        let (mut failures, folder) = (None, journal.with_file_name("."));
        if let Some((commands, results)) = self.commands.clone().zip(self.results.clone()) {
            let mut file = journal.with_added_extension("commands");
            // It is about those topics, whichever queue the reports come by. Release 0.4.0 named it for the queue.
            if self.journal.is_none() {
                let topics = xxh3_64(format!("{name} {}", commands.filter).as_bytes());
                let extension = format!("{topics:016x}.commands");
                let earlier =
                    std::mem::replace(&mut file, self.rejects.with_added_extension(extension));
                if earlier.exists() && !file.exists() {
                    fs::rename(&earlier, &file)
                        .with_context(|| format!("cannot rename {}", earlier.display()))?;
                }
            }
            let relay = Relay {
                group,
                root: TrustedRoot::open(
                    &journal.with_added_extension("root"),
                    &self.target.credentials(paths),
                    directory.handshake_key,
                )?,
                commands,
                results,
                published: Published::open(&file)?,
                rejects: Rejects::open(&self.rejects.with_added_extension("results"), "set aside")?,
                folder: folder.clone(),
            };
            failures = Some(relay.start(self.options(&format!("{id}-results"))?, &stop));
        }
        let is_stopping = Arc::clone(&stop);
        let ended = run_until_stopped(&stop, STOP_WITHIN, move || {
            intake::run(
                options,
                (&self.topic, self.made_at.as_ref()),
                (saver, folder),
                &is_stopping,
            )
        });
        if ended.transpose()?.is_none() {
            eprintln!(
                "stopping with no answer from the group or the broker; the next bridge goes on from the journal"
            );
        }
        failures
            .and_then(|it| it.try_recv().ok())
            .map_or(Ok(()), Err)
    }

    fn options(&self, id: &str) -> anyhow::Result<MqttOptions> {
        let broker = &self.broker;
        let addresses = broker.to_socket_addrs();
        let mut addresses = addresses.with_context(|| format!("{broker} is not a HOST:PORT"))?;
        ensure!(
            self.allow_plaintext || addresses.all(|it| it.ip().is_loopback()),
            "the link to {broker} would not be encrypted; run the bridge on the broker's machine, or give --allow-plaintext"
        );
        let (host, port) = broker.rsplit_once(':').expect("it has been resolved");
        let mut options = MqttOptions::new(id, host, port.parse()?);
        if let Some((username, file)) = self.username.as_ref().zip(self.password_file.as_ref()) {
            let text = fs::read(file).with_context(|| format!("cannot read {}", file.display()))?;
            let (password, ..) = encoding_rs::UTF_8.decode(&text);
            options.set_credentials(username, password.trim_end_matches(['\r', '\n']));
        }
        Ok(options)
    }
}
