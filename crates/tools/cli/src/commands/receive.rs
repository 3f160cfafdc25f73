//! `receive`: a vehicle that carries out its commands.

use std::{
    io::{self, Read, Write},
    process::{Command, Stdio},
    time::{Duration, Instant},
};

use anyhow::{Context, anyhow, ensure};
use authority::Paths;
use vehicle::{Client, ClientError, DiskOutbox, FileStore, Inbox, MAX_RESULT_BYTES, Received};

use super::{
    seconds,
    send::{Identity, Losses, gauges},
};
use crate::escape;

const STEP: Duration = Duration::from_millis(200);
/// The exit status for a failure that no repeat would mend, as in qmail and daemontools.
const FAILED_FOR_GOOD: i32 = 100;

/// Act as a vehicle that takes commands: print each one, or have a program carry it out
///
/// It exits once the mailbox is empty and the group has saved every result. The command in hand is kept on disk, beside
/// the credentials, so after a crash the next run begins with that one, and never repeats one that was finished.
#[derive(clap::Args)]
pub struct Receive {
    #[command(flatten)]
    vehicle: Identity,
    /// Run this shell command for each, with the payload as its input and COMMAND_ID, COMMAND_SENDER and COMMAND_SETTING
    /// set. The first 192 bytes of its output are the result. Exit status 100 ends the command as `failed`. After any
    /// other but 0, it stays unfinished
    #[arg(long, value_name = "COMMAND")]
    exec: Option<String>,
    /// Go on until interrupted, and ask for commands this often
    #[arg(long, value_name = "SECONDS", value_parser = seconds)]
    every: Option<Duration>,
    /// Without --every, give up once the group has not answered for this long
    #[arg(long, value_name = "SECONDS", value_parser = seconds, default_value = "30")]
    patience: Duration,
}

impl Receive {
    pub fn run(self, paths: &Paths) -> anyhow::Result<()> {
        let address = self.vehicle.address(paths)?;
        let (mut client, folder) = self.vehicle.open(paths, false)?;
        client.send_to(&address).with_context(|| {
            format!("cannot resolve {address}; give the group's address as --to HOST:PORT")
        })?;
        // It delivers what `send` has left, so the next `send` must hear of any loss.
        let mut losses = Losses::open(&folder, &gauges(&client))?;
        let mut heed = |stepped: Result<(), ClientError>, client: &Client<DiskOutbox>| {
            if stepped.is_err() {
                losses.look_at(&gauges(client));
            }
            pass_over_warnings(stepped)
        };
        let inbox = Inbox::open(FileStore::open(folder)?, client.vehicle().session())?;
        client.take_commands(inbox);
        loop {
            self.empty_the_mailbox(&mut client, &mut heed)?;
            match self.every {
                Some(pause) => heed(client.run_for(pause), &client)?,
                None => return Ok(()),
            }
        }
    }

    fn empty_the_mailbox(
        &self,
        client: &mut Client<DiskOutbox>,
        mut heed: impl FnMut(Result<(), ClientError>, &Client<DiskOutbox>) -> Result<(), ClientError>,
    ) -> anyhow::Result<()> {
        client.inbox().expect("it has one").check();
        let mut progressed = Instant::now();
        loop {
            let inbox = client.inbox().expect("it has one");
            if let Some(received) = inbox.command() {
                match self.carry_out(received)? {
                    Ok(result) => inbox.finish(&result)?,
                    Err(result) => inbox.fail(&result)?,
                }
                progressed = Instant::now();
            } else if inbox.is_idle() {
                return Ok(());
            }
            ensure!(
                self.every.is_some() || progressed.elapsed() < self.patience,
                "the group has said nothing of commands for {:?}; check that it is running, and that these credentials are \
                 from it",
                self.patience
            );
            heed(client.step(STEP).map(drop), client)?;
        }
    }

    /// The inner error is the result of a command that has failed.
    fn carry_out(
        &self,
        Received { command, sender }: Received<'_>,
    ) -> anyhow::Result<Result<Vec<u8>, Vec<u8>>> {
        let Some(line) = &self.exec else {
            let equals = if command.setting.is_empty() {
                ""
            } else {
                " = "
            };
            let (id, setting, payload) =
                (command.id, command.setting, escape::text(command.payload));
            writeln!(
                io::stdout(),
                "{id} from {sender}: {setting}{equals}{payload}"
            )
            // A bare broken pipe would count as success.
            .map_err(|error| anyhow!("cannot print {id} ({error}), so it is unfinished, and the next run begins with it"))?;
            return Ok(Ok(Vec::new()));
        };
        let mut child = Command::new("sh")
            .args(["-c", line])
            .env("COMMAND_ID", command.id.to_string())
            .env("COMMAND_SENDER", sender)
            .env("COMMAND_SETTING", command.setting)
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()
            .with_context(|| format!("cannot run `{line}`"))?;
        // It fits the pipe, and the program need not read it.
        (child
            .stdin
            .take()
            .expect("it is piped")
            .write_all(command.payload))
        .ok();
        let (mut output, mut result) = (child.stdout.take().expect("it is piped"), Vec::new());
        (output.by_ref().take(MAX_RESULT_BYTES as u64)).read_to_end(&mut result)?;
        if io::copy(&mut output, &mut io::sink())? > 0 {
            eprintln!(
                "warning: the result of {} is cut to {MAX_RESULT_BYTES} bytes",
                command.id
            );
        }
        let status = child.wait()?;
        if status.code() == Some(FAILED_FOR_GOOD) {
            return Ok(Err(result));
        }
        ensure!(
            status.success(),
            "`{line}` ended with {status}, so {} is unfinished, and the next run begins with it",
            command.id
        );
        Ok(Ok(result))
    }
}

fn pass_over_warnings(outcome: Result<(), ClientError>) -> Result<(), ClientError> {
    match outcome {
        Err(warning) if warning.is_warning() => {
            eprintln!("warning: {warning}");
            Ok(())
        }
        // Commands fit any path, whatever `send` has left in the outbox.
        Err(ClientError::TooLongForPath { .. }) => Ok(()),
        outcome => outcome,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug 1606.
    #[test]
    fn a_report_that_is_too_long_for_the_path_does_not_stop_it() {
        assert!(pass_over_warnings(Err(ClientError::TooLongForPath { bytes: 700 })).is_ok());
        assert!(pass_over_warnings(Err(ClientError::Revoked)).is_err());
    }
}
