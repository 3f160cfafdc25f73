//! What `up` adds to the page: its vehicles' waits, and four things to do to the group.

use std::{
    collections::VecDeque,
    sync::{
        Arc, Mutex, MutexGuard,
        mpsc::{self, Receiver, SyncSender},
    },
    time::Duration,
};

use anyhow::{Context, anyhow};
use api::Client;
use authority::{Authority, Paths};
use directory::{LogId, ServerId};
use router::Shift;
use serde::{Deserialize, Serialize};

use crate::{
    group::{Group, router_control},
    local::{Pids, demo::Tally, spray},
    text::{self, count},
};

const SECONDS_KEPT: usize = 60;
/// Each button's harm undoes itself, so that no sequence of presses leaves a newcomer a broken group.
const UNDONE_AFTER: Duration = Duration::from_secs(15);

#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Button {
    Flap,
    Spray,
    Kill,
    Rekey,
}

pub struct Controls {
    seconds: Mutex<VecDeque<Second>>,
    /// Only the thread that started a server may start it again.
    kills: SyncSender<Kill>,
}

pub struct Kill {
    pub server: ServerId,
    pub restart_after: Duration,
}

#[derive(Clone, Serialize)]
pub struct Second {
    acked: usize,
    handshakes: usize,
    p50_ms: Option<u128>,
    p99_ms: Option<u128>,
    pressed: Option<Button>,
}

impl Controls {
    pub fn new() -> (Arc<Self>, Receiver<Kill>) {
        let (kills, receiver) = mpsc::sync_channel(1);
        (
            Arc::new(Self {
                seconds: Mutex::default(),
                kills,
            }),
            receiver,
        )
    }

    pub fn record(&self, tally: &Tally) {
        let [p50_ms, p99_ms] =
            [50, 99].map(|percent| tally.wait(percent).map(|wait| wait.as_millis()));
        let mut seconds = self.lock();
        if seconds.len() == SECONDS_KEPT {
            seconds.pop_front();
        }
        seconds.push_back(Second {
            acked: tally.waits.len(),
            handshakes: tally.handshakes,
            p50_ms,
            p99_ms,
            pressed: None,
        });
    }

    pub(super) fn seconds(&self) -> VecDeque<Second> {
        self.lock().clone()
    }

    /// Says what came of it.
    pub(super) fn press(
        &self,
        button: Button,
        group: &mut Group,
        paths: &Paths,
    ) -> anyhow::Result<String> {
        if let Some(second) = self.lock().back_mut() {
            second.pressed = Some(button);
        }
        match button {
            Button::Flap => flap(paths),
            Button::Spray => spray(paths),
            Button::Kill => self.kill(group, paths),
            Button::Rekey => {
                let id = rand::random();
                group.finish(|server| server.rekey(id))?;
                Ok("Every shard is on a new key. Vehicles hear of it with their next ack, and none handshakes.".into())
            }
        }
    }

    /// A leader, since any other server's death would show nothing.
    fn kill(&self, group: &mut Group, paths: &Paths) -> anyhow::Result<String> {
        let ours = Pids::read(paths).unwrap_or_default().servers;
        let logs = group.ask(Client::status)?.logs;
        let mut leaders = logs
            .into_iter()
            .filter(|(log, _)| *log != LogId::Control)
            .filter_map(|(log, seen)| {
                Some((
                    log,
                    seen?
                        .replica
                        .leader
                        .filter(|leader| ours.contains_key(leader))?,
                ))
            });
        let (log, server) = leaders
            .next()
            .context("no shard has a leader to kill just now")?;
        self.kills
            .try_send(Kill {
                server,
                restart_after: UNDONE_AFTER,
            })
            .map_err(|_| anyhow!("one at a time"))?;
        Ok(format!(
            "Killed server {server}, the leader of {log}. Some vehicles wait for an election, and lose nothing. \
             It starts again in {}.",
            text::span(UNDONE_AFTER)
        ))
    }

    fn lock(&self) -> MutexGuard<'_, VecDeque<Second>> {
        self.seconds
            .lock()
            .expect("nothing panics while holding it")
    }
}

fn flap(paths: &Paths) -> anyhow::Result<String> {
    let plan = paths.read_plan()?;
    let (id, site) = plan
        .numbered_sites()
        .last()
        .context("the group has no sites")?;
    let (to, over) = (vec![router::Site(id.0)], Duration::from_secs(1));
    let shift = Shift {
        share: 0.5,
        to,
        over,
        hold: Some(UNDONE_AFTER),
        per_packet: false,
    };
    router::Client::connect(router_control(paths)?)?.shift(shift)?;
    Ok(format!(
        "Half the vehicles now reach site {} for {}. Its servers have never met them, and need no handshake.",
        site.name,
        text::span(UNDONE_AFTER)
    ))
}

fn spray(paths: &Paths) -> anyhow::Result<String> {
    let authority = Authority::open(paths.dir())?;
    let (home, _) = authority
        .plan()
        .numbered_sites()
        .next()
        .context("the group has no sites")?;
    let victim = authority
        .enroll_simulated(&[(spray::VICTIM.parse()?, home)])?
        .remove(0);
    let outcome = spray::run(router::Config::load(&paths.router_config())?.listen, victim)?;
    Ok(format!(
        "Sent {} copies of one packet of {} at once, and {} answered: {} \"saved now\", {} \"already saved\".",
        spray::COPIES,
        spray::VICTIM,
        count(outcome.servers.len(), "server"),
        outcome.saved_now,
        outcome.already_saved,
    ))
}
