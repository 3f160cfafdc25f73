//! A back office that sends, repeats and cancels commands through any server, and keeps looking at the mailboxes.

use std::{
    iter,
    sync::atomic::{AtomicU32, Ordering::SeqCst},
    thread,
    time::Duration,
};

use api::{
    Client, Identity,
    commands::{Action, Command, CommandStatus, Commands, Signer},
};
use check::record::{Mail, Standing, Time, digest};
use rand::{Rng, seq::IndexedRandom};

use super::{Post, id_of, number_of};

/// While all are held up, commands go late. A server allows a sender 16 connections.
const CALLERS: usize = 15;
const TIMEOUT: Duration = Duration::from_secs(3);
const RETRY: Duration = Duration::from_millis(100);
const LOOK_EVERY: Duration = Duration::from_millis(50);
const LENGTHS: [usize; 4] = [0, 9, 300, wire::MAX_COMMAND_BYTES];
/// The first is short enough for a fault to outlast it.
const LIVES_S: [u64; 4] = [3, 86_400, 86_400, 86_400];
/// Of the commands that are settings, of those that are sent twice, and of those that are cancelled.
const SHARE: f64 = 0.25;

struct Sender<'a> {
    post: &'a Post<'a>,
    signer: Signer,
    api: Client,
}

pub(super) fn send_all(post: &Post) -> anyhow::Result<()> {
    let Some(sender) = Sender::issue(post)? else {
        return Ok(());
    };
    let (clock, mail) = (post.stage.clock, post.mail);
    thread::scope(|scope| {
        let sending = scope.spawn(|| {
            share_out(mail.commands, |command| {
                clock.sleep_until(mail.gap * command);
                sender.send(command)
            })
        });
        while !sending.is_finished() && clock.sleep_until(clock.now() + LOOK_EVERY) {
            sender.has_any_pending(rand::random_range(0..mail.vehicles));
        }
    });
    // The last look at each comes after every fault.
    clock.sleep_until(post.stage.workload.duration);
    share_out(mail.vehicles, |vehicle| {
        persist(post, || (!sender.has_any_pending(vehicle)?).then_some(()))
    });
    Ok(())
}

/// Each caller takes the next number below `count`, until the run ends.
fn share_out(count: u32, work: impl Fn(u32) -> Option<()> + Sync) {
    let next = AtomicU32::new(0);
    let numbers = || iter::repeat_with(|| next.fetch_add(1, SeqCst)).take_while(|it| *it < count);
    thread::scope(|scope| {
        for _ in 0..CALLERS {
            scope.spawn(|| numbers().try_for_each(&work));
        }
    });
}

/// `None` if the run ends first.
fn persist<T>(post: &Post, mut attempt: impl FnMut() -> Option<T>) -> Option<T> {
    let clock = post.stage.clock;
    while !clock.is_over() {
        match attempt() {
            None => _ = clock.sleep_until(clock.now() + RETRY),
            done => return done,
        }
    }
    None
}

fn any_server<'a>(post: &Post<'a>) -> Option<&'a crate::group::Server> {
    post.stage.group.running().choose(&mut rand::rng()).copied()
}

impl<'a> Sender<'a> {
    fn issue(post: &'a Post<'a>) -> anyhow::Result<Option<Self>> {
        let group = post.stage.group;
        let Some(server) = persist(post, || any_server(post)) else {
            return Ok(None);
        };
        let folder = group.scratch.dir().join("sender");
        let record = group
            .authority
            .issue(Identity::Sender("drill".into()), &folder)?;
        let publish = || {
            any_server(post)?
                .api
                .with_timeout(TIMEOUT)
                .publish(&record)
                .ok()
        };
        persist(post, || publish().filter(|it| it.is_done()));
        let api = Client::new(
            &api::Credentials::load(&folder)?,
            &server.member.addresses.api,
        );
        Ok(Some(Self {
            post,
            signer: Signer::load(&folder)?,
            api: api.with_timeout(TIMEOUT),
        }))
    }

    fn send(&self, number: u32) -> Option<()> {
        let (post, vehicle) = (self.post, number % self.post.mail.vehicles);
        persist(post, || {
            post.has_reported[vehicle as usize]
                .load(SeqCst)
                .then_some(())
        })?;
        let (rng, to) = (&mut post.rng(number), [self.session_of(vehicle)]);
        let payload = Vec::from_iter((0..*LENGTHS.choose(rng)?).map(|_| rng.random::<u8>()));
        let (now, is_a_setting) = (Time::now(), rng.random_bool(SHARE));
        let expires = now + Duration::from_secs(*LIVES_S.choose(rng)?);
        let command = Command {
            id: id_of(number),
            issued_ms: now.0 / 1000,
            expires_ms: expires.0 / 1000,
            setting: if is_a_setting { "interval" } else { "" },
            payload: &payload,
        };
        let signed = self
            .signer
            .sign(&command, &to)
            .expect("it is within the limits");
        post.note(
            vehicle,
            Mail::Signed {
                command: number,
                payload: digest(&payload),
                is_a_setting,
                expires,
            },
        );
        for _ in 0..=u8::from(rng.random_bool(SHARE)) {
            for refused in self
                .call(vehicle, false, |it| it.send_command(&signed))?
                .refused
            {
                let reason = serde_json::json!(refused.reason).as_str()?.into();
                post.note(
                    vehicle,
                    Mail::Refused {
                        command: number,
                        reason,
                    },
                );
            }
        }
        if rng.random_bool(SHARE) {
            // It races the vehicle's next report.
            thread::sleep(super::vehicles::REPORT_EVERY.mul_f64(rng.random()));
            post.note(vehicle, Mail::Cancelling { command: number });
            self.call(vehicle, false, |it| {
                it.act_on_command(Action::Cancel, Some(command.id), &to)
            })?;
        }
        Some(())
    }

    fn has_any_pending(&self, vehicle: u32) -> Option<bool> {
        let mailbox = self.call(vehicle, true, |it| it.mailbox(self.session_of(vehicle)))?;
        Some(mailbox.commands.iter().any(|it| it.state.is_pending()))
    }

    /// Repeats `call` until it is answered, and records the answer.
    fn call(
        &self,
        vehicle: u32,
        is_whole: bool,
        call: impl Fn(&Client) -> Result<Commands, api::Error>,
    ) -> Option<Commands> {
        let (asked, answer) = persist(self.post, || {
            let server = self.api.at(&any_server(self.post)?.member.addresses.api);
            Some((Time::now(), call(&server).ok()?))
        })?;
        let standing = |it: &CommandStatus| Standing {
            command: number_of(it.id),
            state: it.state.to_string(),
            result: it.result.as_ref().map(|it| digest(&it.0)),
        };
        let commands = answer.commands.iter().map(standing).collect();
        self.post.note(
            vehicle,
            Mail::Told {
                asked,
                is_whole,
                commands,
            },
        );
        Some(answer)
    }

    fn session_of(&self, vehicle: u32) -> wire::SessionId {
        self.post.credentials[vehicle as usize].certificate.session
    }
}
