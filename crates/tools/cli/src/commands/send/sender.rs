//! Moves lines from standard input into the outbox, and sees them delivered.

use std::{
    collections::VecDeque,
    fmt::Display,
    io,
    path::PathBuf,
    sync::mpsc::{self, Receiver, RecvTimeoutError},
    thread,
    time::{Duration, Instant},
};

use anyhow::anyhow;
use vehicle::{Client, ClientError, DiskOutbox, Event, Outbox, PushError};

use super::{
    lines::{Line, lines_of},
    lookup::Lookup,
    losses::gauges,
    repeats::{IfAlike, Refused, Screen},
    runs::{Run, Runs},
};
use crate::text::count;

/// Over a day of reports, at one every 5 s. The outbox's file takes up to 23 MB.
pub const OUTBOX_LINES: usize = 20_000;
/// So many lines share a sync. Fewer have one each, so that a failing disk leaves only one in doubt.
const BATCH_LINES: usize = 128;
/// While the input is quiet the vehicle still looks after its keys this often.
const IDLE_STEP: Duration = Duration::from_millis(200);
/// While it waits for the group, it looks at the input this often.
const BUSY_STEP: Duration = Duration::from_millis(20);

pub struct Sender {
    pub client: Client<DiskOutbox>,
    lookup: Lookup,
    pub runs: Runs,
    patience: Duration,
    urgent_prefix: Option<String>,
    /// `None` once it has ended.
    input: Option<Receiver<anyhow::Result<Line>>>,
    /// An urgent line that was taken out of its turn leaves an empty one in its place.
    ready: VecDeque<Line>,
    /// How many of those there are. They are not yet counted in `taken`.
    taken_early: usize,
    /// Why the line after `ready` can never go into the outbox. None after it is taken.
    untaken: Option<anyhow::Error>,
    /// How many lines the outbox may have taken, although it failed.
    in_doubt: usize,
    /// The outbox ends with the place of a line that it failed to store. That is no loss, since a repeat takes the line.
    ends_in_a_gap: bool,
    /// Lines of this run's input that have gone into the outbox.
    pub taken: u64,
}

impl Sender {
    /// `folder` is the outbox's.
    pub fn new(
        (client, folder): (Client<DiskOutbox>, PathBuf),
        lookup: Lookup,
        patience: Duration,
        (run, if_alike, is_complete): (Run, IfAlike, bool),
    ) -> anyhow::Result<Self> {
        let runs = Runs::open(&folder, &gauges(&client))?;
        Ok(Self {
            client,
            lookup,
            patience,
            urgent_prefix: run.urgent_prefix.clone(),
            input: Some(read_lines(run, if_alike, is_complete, &runs)),
            runs,
            ready: VecDeque::new(),
            taken_early: 0,
            untaken: None,
            in_doubt: 0,
            ends_in_a_gap: false,
            taken: 0,
        })
    }

    pub fn send_all(&mut self) -> anyhow::Result<()> {
        let sent = self.send_in_order();
        // Otherwise the next run does it, and takes this one to have failed.
        let has_succeeded = sent.is_ok() && !self.has_lost_any();
        if let Err(error) = self.runs.close(&gauges(&self.client), has_succeeded) {
            eprintln!("warning: {error:#}");
        }
        sent.map_err(|error| match self.taken_early {
            0 => error,
            lines => anyhow!(
                "{error:#}. Of the rest it took the first {}, which you must not repeat either",
                count(lines, "urgent line")
            ),
        })
    }

    fn has_lost_any(&self) -> bool {
        self.runs.losses.untold() + self.runs.may_lack() > 0
    }

    /// The lines before a bad one are good reports, so they are delivered too.
    fn send_in_order(&mut self) -> anyhow::Result<()> {
        let delivered = self.deliver();
        if let Some(refusal) = self.untaken.take_if(|it| it.is::<Refused>()) {
            return Err(refusal);
        }
        let untaken = self.untaken.take();
        if let Some(error) = untaken.as_ref().filter(|_| self.in_doubt > 0) {
            return Err(self.say_roughly_where(error));
        }
        delivered.map_err(|error| self.say_where(error))?;
        let rest = match self.has_lost_any() {
            false => ", with all before it saved",
            true => "",
        };
        untaken.map_or(Ok(()), |error| {
            let line = self.runs.taken_earlier() + self.taken + 1;
            Err(error.context(format!("stopped at line {line}{rest}")))
        })
    }

    fn deliver(&mut self) -> Result<(), ClientError> {
        let mut progressed = Instant::now();
        while self.input.is_some() || !self.ready.is_empty() || self.held() > 0 {
            if self.input.is_none() || !self.has_room() {
                self.client.vehicle_mut().send_now();
            }
            if let Some(addresses) = self.lookup.poll() {
                self.client.send_to(&addresses[..])?;
            }
            let is_idle = self.client.vehicle().due() == 0;
            self.read(if is_idle { IDLE_STEP } else { Duration::ZERO });
            if self.untaken.as_ref().is_some_and(|it| it.is::<Refused>()) {
                break;
            }
            // It keeps room for a whole batch, unless this is the last chance for lines that would be lost with the pipe.
            let is_stalled = !is_idle && progressed.elapsed() >= self.patience;
            let took =
                (self.has_room() || is_stalled) && self.take() || self.take_urgent_early()?;
            if self.close_after_a_failed_push().is_err() {
                break;
            }
            if is_stalled && !took {
                return Err(self.client.stalled(self.patience));
            }
            let wait = if is_idle || took {
                Duration::ZERO
            } else {
                BUSY_STEP
            };
            if self.step(wait)? || is_idle {
                progressed = Instant::now();
            }
        }
        Ok(())
    }

    /// An outbox counts a push that failed, though its file may lack the line. The next run can count what the file has, but
    /// only if this one has not given that line up. So this run delivers no more unless it can file the right count first.
    fn close_after_a_failed_push(&mut self) -> anyhow::Result<()> {
        if self.in_doubt == 0 || self.runs.is_closed {
            return Ok(());
        }
        let (vehicle, mut kept) = (self.client.vehicle(), gauges(&self.client));
        for (outbox, kept) in [Some(vehicle.outbox()), vehicle.urgent_outbox()]
            .iter()
            .zip(&mut kept)
        {
            if outbox.is_some_and(DiskOutbox::lacks_its_newest) {
                (kept.held.end, self.ends_in_a_gap) = (kept.held.end - 1, true);
            }
        }
        if self.ends_in_a_gap {
            return self.runs.close(&kept, false);
        }
        self.runs.is_closed = true;
        Ok(())
    }

    fn has_room(&self) -> bool {
        self.client.vehicle().outbox().len() + self.next_batch() <= OUTBOX_LINES
    }

    /// How many ordinary lines come next.
    fn next_batch(&self) -> usize {
        let next = self.ready.iter().take(BATCH_LINES);
        next.take_while(|it| !it.bytes.is_empty() && !self.is_urgent(it))
            .count()
    }

    fn is_urgent(&self, line: &Line) -> bool {
        line.is_urgent(self.urgent_prefix.as_deref())
    }

    fn held(&self) -> usize {
        self.client.vehicle().pending()
    }

    /// Makes up to a batch of lines ready, waiting only for the first. Behind a full outbox it looks further, for urgent ones.
    fn read(&mut self, wait: Duration) {
        let most = match self.urgent_prefix.is_some() && !self.has_room() {
            true => OUTBOX_LINES,
            false => BATCH_LINES,
        };
        while let Some(input) = self.input.as_ref().filter(|_| self.ready.len() < most) {
            match input.recv_timeout(wait * u32::from(self.ready.is_empty())) {
                Ok(Ok(line)) => self.ready.push_back(line),
                Ok(Err(error)) => (self.input, self.untaken) = (None, Some(error)),
                Err(RecvTimeoutError::Disconnected) => self.input = None,
                Err(RecvTimeoutError::Timeout) => break,
            }
        }
        if let Some(last) = self.ready.back()
            && let Err(error) = self.runs.note(last.number)
        {
            (self.input, self.untaken) = (None, Some(error));
            self.ready.clear();
        }
    }

    /// Says whether it took any line.
    fn take(&mut self) -> bool {
        if self.ready.is_empty() {
            return false;
        }
        let before = self.held();
        let ordinary = self.next_batch();
        let client = &mut self.client;
        let (first, last) = (&self.ready[0], &self.ready[ordinary.saturating_sub(1)]);
        let (taken, pushed) = match ordinary {
            0 => {
                let pushed = client.push_urgent_at(&first.bytes, first.made);
                (pushed.is_ok().into(), pushed)
            }
            // A batch has one date.
            BATCH_LINES if client.dates_alike(first.made, last.made) => client.push_all_at(
                self.ready.range(..BATCH_LINES).map(|it| &it.bytes),
                last.made,
            ),
            _ => client.push_all_at([&first.bytes], first.made),
        };
        self.ready.drain(..taken);
        self.taken += taken as u64;
        self.pass_lines_taken_early();
        match pushed {
            Ok(()) => {}
            Err(PushError::Full) if self.held() > 0 => {}
            Err(error) => {
                if let PushError::Storage(_) = error {
                    self.in_doubt = (self.held() - before - taken).max(1);
                }
                (self.input, self.untaken) = (None, Some(error.into()));
                self.ready.clear();
            }
        }
        taken > 0
    }

    /// Takes an urgent line that waits behind some for which there is no room, and says whether it did.
    fn take_urgent_early(&mut self) -> Result<bool, ClientError> {
        let Some(nth @ 1..) = self.ready.iter().position(|it| self.is_urgent(it)) else {
            return Ok(false);
        };
        match self
            .client
            .push_urgent_at(&self.ready[nth].bytes, self.ready[nth].made)
        {
            Ok(()) => self.ready[nth].bytes.clear(),
            Err(PushError::Storage(error)) => {
                self.runs.is_closed = true;
                let line = self.taken + nth as u64 + 1;
                let why = format!("{error}, and may have taken line {line}, which is urgent");
                return Err(ClientError::Outbox(io::Error::new(error.kind(), why)));
            }
            Err(_) => return Ok(false),
        }
        self.taken_early += 1;
        Ok(true)
    }

    fn pass_lines_taken_early(&mut self) {
        while self.ready.pop_front_if(|it| it.bytes.is_empty()).is_some() {
            (self.taken, self.taken_early) = (self.taken + 1, self.taken_early - 1);
        }
    }

    /// Says whether a report was saved. A warning is no reason to stop.
    fn step(&mut self, wait: Duration) -> Result<bool, ClientError> {
        let stepped = self.client.step(wait);
        if matches!(stepped, Err(ClientError::Lost(1))) && self.ends_in_a_gap && self.held() == 0 {
            self.runs.losses.overlook(&gauges(&self.client));
            return Ok(true);
        } else if stepped.is_err() {
            self.runs.losses.look_at(&gauges(&self.client));
        }
        match stepped {
            Ok(event) => Ok(matches!(event, Some(Event::Acked(it)) if !it.released.is_empty())),
            Err(warning) if warning.is_warning() => {
                eprintln!("warning: {warning}");
                Ok(true)
            }
            // Mere loss can look so for a while. If it lasts, the end of the patience tells of it.
            Err(ClientError::TooLongForPath { .. }) => Ok(false),
            Err(error) => Err(error),
        }
    }

    /// Whatever has failed, the lines that were taken would be saved twice if they were sent again.
    fn say_where(&self, error: ClientError) -> anyhow::Error {
        let full = match error {
            ClientError::Outbox(_) => return self.say_roughly_where(error),
            ClientError::Stalled { .. } | ClientError::TooLongForPath { .. }
                if !self.ready.is_empty() =>
            {
                ". The outbox is full, so it took none after those"
            }
            _ => "",
        };
        let error = self.lookup.failure().unwrap_or_else(|| error.to_string());
        anyhow!(
            "{error}. The next `send` first delivers what is left in the outbox, so do not repeat the {} that this one took{full}",
            count(self.taken, "line")
        )
    }

    /// A push that failed may have been written all the same.
    fn say_roughly_where(&self, error: impl Display) -> anyhow::Error {
        let many = match self.in_doubt {
            ..=1 => String::new(),
            lines => format!(" {lines}"),
        };
        anyhow!(
            "{error}. This run took {}, which you must not repeat, and may have taken the next{many}",
            count(self.taken, "line")
        )
    }
}

/// Reads on a thread of its own, so that a line is sent when it is typed and not when the input ends.
fn read_lines(
    run: Run,
    if_alike: IfAlike,
    is_complete: bool,
    runs: &Runs,
) -> Receiver<anyhow::Result<Line>> {
    let (lines, receiver) = mpsc::sync_channel(OUTBOX_LINES);
    let (earlier, progress) = (runs.earlier.clone(), runs.progress.clone());
    thread::spawn(move || {
        let screen = Screen {
            input: lines_of(io::stdin().lock()),
            earlier,
            run,
            if_alike,
            is_complete,
            progress,
        };
        (screen.pass_on(|line| lines.send(Ok(line)).is_ok())).or_else(|it| lines.send(Err(it)))
    });
    receiver
}

#[cfg(test)]
mod tests {
    use wire::{KeyId, PublicKey, RootKey, Secret, SessionId};

    use super::*;

    /// Bug 1602.
    #[test]
    fn no_line_shares_the_date_of_one_from_a_later_second() {
        let (root, key) = (RootKey::from_seed(&[1; 32]), Secret::new([2; 32]));
        let group = root.sign_handshake_key(KeyId::default(), PublicKey::of(&key), root.public());
        let (van, folder) = (
            root.enroll(SessionId(9), key, group),
            tempfile::tempdir().unwrap(),
        );
        let outbox = DiskOutbox::open(folder.path(), &van.certificate, BATCH_LINES).unwrap();
        let client = Client::to_any("127.0.0.1:9", van, outbox).unwrap();
        let (now, step) = (Instant::now(), Duration::from_millis(5));
        let mut times = (200..).map(|nth| now + step * nth);
        let first = times
            .find(|it| !client.dates_alike(*it, *it + step))
            .unwrap();
        let line = |nth| Line {
            bytes: b"a".into(),
            made: first + step * nth as u32,
            number: nth as u64 + 1,
            has_end: true,
        };
        let mut sender = Sender {
            client,
            lookup: Lookup::start("127.0.0.1:9".into()).unwrap(),
            runs: Runs::open(folder.path(), &Default::default()).unwrap(),
            patience: Duration::ZERO,
            urgent_prefix: None,
            input: None,
            ready: (0..BATCH_LINES).map(line).collect(),
            taken_early: 0,
            untaken: None,
            in_doubt: 0,
            ends_in_a_gap: false,
            taken: 0,
        };

        while sender.take() {}

        let outbox = sender.client.vehicle().outbox();
        let date = |nth| outbox.with_dated_report(nth, |_, made| made).unwrap();
        assert!(date(0) < date(1));
    }
}
