//! `send`: a vehicle whose reports are lines of standard input.

use std::{
    fmt::Display,
    fs,
    io::{self, BufRead},
    net::{SocketAddr, ToSocketAddrs},
    path::PathBuf,
    sync::mpsc::{self, Receiver, RecvTimeoutError},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, anyhow, ensure};
use authority::{Name, Paths};
use vehicle::{Client, ClientError, Credentials, DiskOutbox, MAX_REPORT_BYTES, Outbox, PushError};

use super::seconds;
use crate::{group::local_members, text::count};

/// Lines taken from the input at a time, while the group is saving them.
const BATCH_LINES: usize = 512;
/// Over a day of reports, at one every 5 s. The outbox's file takes up to 23 MB.
const OUTBOX_LINES: usize = 20_000;
/// While the input is quiet the vehicle still looks after its keys this often.
const IDLE_STEP: Duration = Duration::from_millis(200);

/// Send each line of standard input as a report, and exit once all are acknowledged
///
/// A line is 1 to 1,024 bytes. Lines wait in an outbox on disk, beside the credentials, so those that one
/// run could not deliver, up to 20,000, are sent first by the next. It fails if damage to the outbox has lost any.
#[derive(clap::Args)]
pub struct Send {
    /// The name that the vehicle was enrolled under
    #[arg(required_unless_present = "credentials")]
    name: Option<Name>,
    /// Its credentials, as `enroll` wrote them, if they are not in the group's directory
    #[arg(long, value_name = "FILE")]
    credentials: Option<PathBuf>,
    /// The group's address. Each address of a name is tried in turn [default: its router's]
    #[arg(long, value_name = "HOST:PORT")]
    to: Option<String>,
    /// Give up once nothing has been acknowledged for this long
    #[arg(long, value_name = "SECONDS", value_parser = seconds, default_value = "30")]
    patience: Duration,
}

impl Send {
    pub fn run(self, paths: &Paths) -> anyhow::Result<()> {
        let to = self.addresses(paths)?;
        let file = match (self.credentials, &self.name) {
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
        let outbox = DiskOutbox::open(
            file.with_extension("outbox"),
            &credentials.certificate,
            OUTBOX_LINES,
        )?;
        let left_earlier = outbox.len() as u64;
        if !outbox.is_empty() {
            eprintln!(
                "first sending {} that an earlier run left in the outbox",
                count(left_earlier, "report")
            );
        }

        let mut sender = Sender {
            client: Client::to_any(&to[..], credentials, outbox)?,
            patience: self.patience,
            lines: read_lines(),
            awaiting_room: None,
            untaken: None,
            taken: 0,
            lost: 0,
        };
        let sent = sender.flush().and_then(|()| sender.send_all());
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

struct Sender {
    client: Client<DiskOutbox>,
    patience: Duration,
    lines: Receiver<anyhow::Result<Vec<u8>>>,
    /// The next line, if the outbox was full.
    awaiting_room: Option<Vec<u8>>,
    /// Why the next line can never go into the outbox. None after it is taken.
    untaken: Option<anyhow::Error>,
    /// Lines of this run's input that have gone into the outbox.
    taken: u64,
    /// Reports that the outbox has lost during this run, which may be an earlier run's.
    lost: usize,
}

impl Sender {
    fn send_all(&mut self) -> anyhow::Result<()> {
        while self.untaken.is_none() {
            let waiting = self.awaiting_room.take();
            match waiting.map_or_else(|| self.lines.recv_timeout(IDLE_STEP), |it| Ok(Ok(it))) {
                Ok(line) => {
                    self.take(line);
                    self.take_ready(BATCH_LINES, Duration::MAX);
                    self.flush()?;
                }
                Err(RecvTimeoutError::Disconnected) => break,
                Err(RecvTimeoutError::Timeout) => {
                    self.carry_on(|client| client.step(Duration::ZERO))
                        .map_err(|error| self.say_where(error))?;
                }
            }
        }
        let Some(error) = self.untaken.take() else {
            return Ok(());
        };
        let rest = match self.lost {
            0 => ", with all before it saved",
            _ => "",
        };
        Err(error.context(format!("stopped at line {}{rest}", self.taken + 1)))
    }

    fn held(&self) -> usize {
        self.client.vehicle().outbox().len()
    }

    fn take(&mut self, line: anyhow::Result<Vec<u8>>) {
        match line.map(|line| (self.client.push(&line), line)) {
            Ok((Ok(()), _)) => self.taken += 1,
            Ok((Err(PushError::Full), line)) if self.held() > 0 => self.awaiting_room = Some(line),
            Ok((Err(error), _)) => self.untaken = Some(error.into()),
            Err(error) => self.untaken = Some(error),
        }
    }

    /// Takes the lines that have been read, until the outbox holds `max_held` or `max_time` has passed.
    fn take_ready(&mut self, max_held: usize, max_time: Duration) {
        let began = Instant::now();
        while self.untaken.is_none()
            && self.awaiting_room.is_none()
            && self.held() < max_held
            && began.elapsed() < max_time
            && let Ok(line) = self.lines.try_recv()
        {
            self.take(line);
        }
    }

    /// The lines before a bad one are good reports, so they are delivered too.
    fn flush(&mut self) -> anyhow::Result<()> {
        let delivered = self.deliver();
        if let Some(error) = &self.untaken
            && let Some(PushError::<io::Error>::Storage(_)) = error.downcast_ref()
        {
            return Err(self.say_roughly_where(error));
        }
        delivered.map_err(|error| self.say_where(error))
    }

    /// Empties the outbox. While the group is silent it takes more lines, which would otherwise be lost with the pipe.
    fn deliver(&mut self) -> Result<(), ClientError> {
        let (step, mut silent_for) = (IDLE_STEP.min(self.patience), Duration::ZERO);
        loop {
            let held = self.held();
            let group = match self.carry_on(|client| client.flush(step)) {
                Err(ClientError::Stalled { group, .. }) => group,
                done => return done,
            };
            silent_for = if self.held() < held {
                step
            } else {
                silent_for + step
            };
            if silent_for >= self.patience {
                self.take_ready(usize::MAX, Duration::MAX);
                return Err(ClientError::Stalled {
                    group,
                    unacknowledged: self.held(),
                    patience: self.patience,
                });
            }
            self.take_ready(usize::MAX, step);
        }
    }

    /// Whatever has failed, the lines that were taken would be saved twice if they were sent again.
    fn say_where(&self, error: ClientError) -> anyhow::Error {
        let full = match self.awaiting_room {
            Some(_) => ". The outbox is full, so it took none after those",
            None => "",
        };
        match error {
            ClientError::Outbox(_) => self.say_roughly_where(error),
            _ => anyhow!(
                "{error}. The next `send` first delivers what is left in the outbox, so do not repeat the {} that this one took{full}",
                count(self.taken, "line")
            ),
        }
    }

    /// A push that failed may have been written all the same.
    fn say_roughly_where(&self, error: impl Display) -> anyhow::Error {
        anyhow!(
            "{error}. This run took {}, which you must not repeat, and may have taken the next",
            count(self.taken, "line")
        )
    }

    /// Does `work` to its end. Neither a renumbering nor a lost report is a reason to stop.
    fn carry_on<T>(
        &mut self,
        work: impl Fn(&mut Client<DiskOutbox>) -> Result<T, ClientError>,
    ) -> Result<T, ClientError> {
        loop {
            match work(&mut self.client) {
                Err(warning @ (ClientError::Renumbered(_) | ClientError::Lost(_))) => {
                    if let ClientError::Lost(count) = warning {
                        self.lost += count;
                    }
                    eprintln!("warning: {warning}")
                }
                done => return done,
            }
        }
    }
}

/// Reads on a thread of its own, so that a line is sent when it is typed and not when the input ends.
fn read_lines() -> Receiver<anyhow::Result<Vec<u8>>> {
    let (lines, receiver) = mpsc::sync_channel(OUTBOX_LINES);
    thread::spawn(move || {
        let mut input = io::stdin().lock();
        std::iter::from_fn(|| read_line(&mut input).transpose())
            .try_for_each(|line| lines.send(line))
    });
    receiver
}

/// Reads no more of a long line than it takes to refuse it.
fn read_line(input: impl BufRead) -> anyhow::Result<Option<Vec<u8>>> {
    let mut line = Vec::new();
    if input
        .take(MAX_REPORT_BYTES as u64 + 1)
        .read_until(b'\n', &mut line)?
        == 0
    {
        return Ok(None);
    }
    line.pop_if(|last| *last == b'\n');
    ensure!(
        !line.is_empty(),
        "it is empty, and a report is 1 to {MAX_REPORT_BYTES} bytes"
    );
    ensure!(
        line.len() <= MAX_REPORT_BYTES,
        "it is too long, as a report is 1 to {MAX_REPORT_BYTES} bytes"
    );
    Ok(Some(line))
}
