//! `send`: a vehicle whose reports are lines of standard input.

mod sender;

use std::{
    fs,
    net::{SocketAddr, ToSocketAddrs},
    path::PathBuf,
    time::Duration,
};

use anyhow::{Context, anyhow};
use authority::{Name, Paths};
use sender::{OUTBOX_LINES, Sender};
use vehicle::{Client, ClientError, Credentials, DiskOutbox, Outbox};

use super::seconds;
use crate::{group::local_members, text::count};

const URGENT_LINES: usize = 256;

/// Send each line of standard input as a report, and exit once all are acknowledged
///
/// A line is 1 to 1,024 bytes. Lines wait in an outbox on disk, beside the credentials, so those that one
/// run could not deliver, up to 20,000, are sent first by the next. It fails if damage to the outbox has lost any.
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
}

impl Send {
    pub fn run(self, paths: &Paths) -> anyhow::Result<()> {
        let (mut client, _) = self.vehicle.open(paths, self.urgent.is_some())?;
        let vehicle = client.vehicle_mut();
        vehicle.hold_for(self.hold.unwrap_or_default());
        let left_earlier = vehicle.pending() as u64;
        if left_earlier > 0 {
            eprintln!(
                "first sending {} that an earlier run left in the outbox",
                count(left_earlier, "report")
            );
        }

        let mut sender = Sender::new(client, self.patience, self.urgent);
        let sent = sender.send_all();
        if sender.lost > 0 {
            let loss = format!(
                "the outbox lost {} that the group never got; see which with `wrenfield query`, and send only those again",
                count(sender.lost, "report")
            );
            return Err(match sent {
                Ok(()) => anyhow!(loss),
                Err(error) => error.context(loss),
            });
        }
        sent?;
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

/// The flags of a command that acts as a vehicle.
#[derive(clap::Args)]
pub struct Identity {
    /// The name that the vehicle was enrolled under
    #[arg(required_unless_present = "credentials")]
    name: Option<Name>,
    /// Its credentials, as `enroll` wrote them, if they are not in the group's directory
    #[arg(long, value_name = "FILE")]
    credentials: Option<PathBuf>,
    /// The group's address. Each address of a name is tried in turn [default: its router's]
    #[arg(long, value_name = "HOST:PORT")]
    to: Option<String>,
}

impl Identity {
    /// The vehicle, with whatever an earlier run left, and the folder that has that.
    pub fn open(
        &self,
        paths: &Paths,
        has_urgent_reports: bool,
    ) -> anyhow::Result<(Client<DiskOutbox>, PathBuf)> {
        let to = self.addresses(paths)?;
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
        let mut client = Client::to_any(&to[..], credentials, outbox)?;
        let (vehicle, urgent) = (client.vehicle_mut(), folder.join("urgent"));
        if has_urgent_reports || urgent.exists() {
            let outbox = DiskOutbox::open(urgent, vehicle.certificate(), URGENT_LINES)?;
            vehicle
                .set_urgent_outbox(outbox)
                .map_err(ClientError::Outbox)?;
        }
        Ok((client, folder))
    }

    fn addresses(&self, paths: &Paths) -> anyhow::Result<Vec<SocketAddr>> {
        let address = match &self.to {
            Some(address) => address.clone(),
            None if paths.router_config().exists() => {
                return Ok(vec![router::Config::load(&paths.router_config())?.listen]);
            }
            // Any server takes any vehicle's reports.
            None => {
                local_members(paths)?
                    .pop_first()
                    .context("the group has no servers left")?
                    .1
                    .addresses
                    .vehicles
            }
        };
        let found = address.to_socket_addrs().ok().map(Vec::from_iter);
        found.with_context(|| {
            format!("cannot resolve {address}; give the group's address as --to HOST:PORT")
        })
    }
}
