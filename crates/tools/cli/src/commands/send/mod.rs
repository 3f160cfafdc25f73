//! `send`: a vehicle whose reports are lines of standard input.

mod files;
mod lines;
mod lookup;
mod losses;
mod places;
mod repeats;
mod runs;
mod sender;

use std::{fs, path::PathBuf, time::Duration};

use anyhow::{Context, anyhow, ensure};
use authority::{Name, Paths};
use lookup::Lookup;
use repeats::IfAlike;
use runs::{Run, Runs};
use sender::{OUTBOX_LINES, Sender};
use vehicle::{Client, ClientError, Credentials, DiskOutbox, Outbox};

pub use self::losses::{Losses, gauges};
use super::seconds;
use crate::{group::local_members, text::count};

const URGENT_LINES: usize = 256;

/// Send each line of standard input as a report, and exit once all are acknowledged
///
/// A line is 1 to 1,024 bytes. Lines wait in an outbox on disk, beside the credentials, so those that one
/// run could not deliver, up to 20,000, are sent first by the next. It fails if damage to the outbox has lost any.
///
/// Input that begins as that of a failed run is refused, since it may be a repeat or new reports. --resume or --new says
/// which, and a --key on every run spares the question. A line ends with LF or CRLF, and blank lines at the end are ignored.
#[derive(clap::Args)]
pub struct Send {
    #[command(flatten)]
    vehicle: Identity,
    /// Give up once nothing has been acknowledged for this long
    #[arg(long, value_name = "SECONDS", value_parser = seconds, default_value = "30")]
    patience: Duration,
    /// Let a line wait this long for others to share its packet, which saves data. The end of the input ends the wait
    #[arg(long, value_name = "SECONDS", value_parser = seconds)]
    hold: Option<Duration>,
    /// Lines that start with this are urgent: each goes at once, and is saved ahead of up to 39,000 earlier lines that still wait
    #[arg(long, value_name = "PREFIX", value_parser = clap::builder::NonEmptyStringValueParser::new())]
    urgent: Option<String>,
    /// A name for this input. A later run with the same key and input takes only the lines that are left
    #[arg(long, value_name = "KEY", value_parser = key)]
    key: Option<String>,
    /// With --key, take a last line that has no line ending. Otherwise it may be unfinished, so it is left, and the run fails
    #[arg(long, env = "WRENFIELD_COMPLETE_INPUT", value_parser = clap::builder::BoolishValueParser::new())]
    complete: bool,
    /// If this input begins as that of a failed run, it repeats that run: take only the lines that are left
    #[arg(long)]
    resume: bool,
    /// These are new reports, even if they equal a failed run's. --resume overrides it, as does a --key that has been used
    // It lets a script send equal reports while it is out of coverage. Off by default, since a repeat would then be saved
    // twice. Turn it on where nothing repeats a run. See journal/bug-848-a-repeated-send-saves-lines-twice.md.
    #[arg(long, env = "WRENFIELD_NEW_LINES", value_parser = clap::builder::BoolishValueParser::new())]
    new: bool,
}

fn key(text: &str) -> anyhow::Result<String> {
    ensure!((1..=128).contains(&text.len()), "a key is 1 to 128 bytes");
    Ok(text.into())
}

impl Send {
    pub fn run(self, paths: &Paths) -> anyhow::Result<()> {
        let lookup = Lookup::start(self.vehicle.address(paths)?)?;
        let (mut client, folder) = self.vehicle.open(paths, self.urgent.is_some())?;
        let vehicle = client.vehicle_mut();
        vehicle.hold_for(self.hold.unwrap_or_default());
        let left_earlier = vehicle.pending() as u64;
        if left_earlier > 0 {
            eprintln!(
                "first sending {} that an earlier run left in the outbox",
                count(left_earlier, "report")
            );
        }

        let if_alike = match (self.resume, self.new) {
            (true, _) => IfAlike::Resume,
            (_, true) => IfAlike::TakeAsNew,
            _ => IfAlike::Refuse,
        };
        let input = (Run::new(self.key, self.urgent), if_alike, self.complete);
        let mut sender = Sender::new((client, folder), lookup, self.patience, input)?;
        let sent = sender.send_all();
        if let Some(loss) = tell_of_losses(&mut sender.runs) {
            return Err(match sent {
                Ok(()) => anyhow!(loss),
                Err(error) => error.context(loss),
            });
        }
        sent?;
        if let lines @ 1.. = sender.runs.taken_earlier() {
            eprintln!(
                "passed over {} that an earlier run took",
                count(lines, "line")
            );
        }
        let damage = sender.client.vehicle().outbox().damage();
        if damage.corrected_reads > 0 || damage.failed_writes > 0 {
            eprintln!(
                "warning: the outbox worked around faults in its file; check this vehicle's storage"
            );
        }
        let newest = sender
            .client
            .vehicle()
            .outbox()
            .position()
            .and_then(|at| at.next.checked_sub(1));
        let newest = newest
            .map(|seq| format!("; the newest is number {seq}"))
            .unwrap_or_default();
        eprintln!(
            "{} saved and acknowledged{newest}",
            count(left_earlier + sender.taken, "report")
        );
        Ok(())
    }
}

fn tell_of_losses(runs: &mut Runs) -> Option<String> {
    let by_hand = "see which are missing with `wrenfield query`, and send only those";
    Some(match (runs.losses.tell(), runs.may_lack()) {
        (0, 0) => return None,
        (lost, 0) => format!(
            "the outbox lost {} that the group may never have got. Repeat the run that took them, with its --key or --resume, \
             until it exits 0; or else {by_hand} again",
            count(lost, "report")
        ),
        (_, unknown) => format!(
            "the outbox lost {} that may be of this input, and no repeat can tell which; {by_hand}, as a new input",
            count(unknown, "report")
        ),
    })
}

/// The flags of a command that acts as a vehicle.
#[derive(clap::Args)]
pub struct Identity {
    /// The name that the vehicle was enrolled under
    #[arg(required_unless_present = "credentials")]
    name: Option<Name>,
    /// Its credentials, as `enroll` wrote them, if they are not in the group's directory
    #[arg(long, value_name = "FILE")]
    credentials: Option<PathBuf>,
    /// The group's address. Further addresses of a name are used while its first does not answer [default: its router's]
    #[arg(long, value_name = "HOST:PORT")]
    to: Option<String>,
    /// This machine's clock is right when it boots, so reports that wait through a reboot are aged by the time that it was off
    // It dates those reports exactly, not late. Off by default, since a clock that is set across a reboot would then date
    // them too early. Turn it on where a battery or a time server keeps it right. See journal/time-off-is-vouched-for.md.
    #[arg(long, env = "WRENFIELD_STEADY_CLOCK", value_parser = clap::builder::BoolishValueParser::new())]
    steady_clock: bool,
}

impl Identity {
    /// The vehicle, with whatever an earlier run left, and the folder that has that. It has yet to be given an [address](Self::address).
    pub fn open(
        &self,
        paths: &Paths,
        has_urgent_reports: bool,
    ) -> anyhow::Result<(Client<DiskOutbox>, PathBuf)> {
        let file = match (self.credentials.clone(), &self.name) {
            (Some(file), _) => file,
            (None, name) => paths
                .find_vehicle_credentials(name.as_ref().expect("one of the two is required"))?,
        };
        let credentials: Credentials = fs::read(&file)
            .and_then(|json| Ok(serde_json::from_slice(&json)?))
            .with_context(|| {
                format!(
                    "cannot read a vehicle's credentials from {}",
                    file.display()
                )
            })?;
        let folder = file.with_extension("outbox");
        let outbox = DiskOutbox::open(&folder, &credentials.certificate, OUTBOX_LINES)?;
        let mut client = Client::unaddressed(credentials, outbox)?;
        if self.steady_clock {
            client.trust_the_wall_clock();
        }
        // One that is missing or stale costs only a fetch.
        let enrolled = fs::read(file.with_file_name(authority::ADDRESSES_FILE)).ok();
        if let Some(list) = enrolled.and_then(|it| it.try_into().ok()) {
            client.offer_addresses(&list);
        }
        let (vehicle, urgent) = (client.vehicle_mut(), folder.join("urgent"));
        if has_urgent_reports || urgent.exists() {
            let outbox = DiskOutbox::open(urgent, vehicle.certificate(), URGENT_LINES)?;
            vehicle
                .set_urgent_outbox(outbox)
                .map_err(ClientError::Outbox)?;
        }
        Ok((client, folder))
    }

    /// As HOST:PORT.
    pub fn address(&self, paths: &Paths) -> anyhow::Result<String> {
        Ok(match &self.to {
            Some(address) => address.clone(),
            None if paths.router_config().exists() => router::Config::load(&paths.router_config())?
                .listen
                .to_string(),
            // Any server takes any vehicle's reports.
            None => {
                let first = local_members(paths)?.pop_first();
                let (_, member) = first.context("the group has no servers left")?;
                member.addresses.vehicles
            }
        })
    }
}
