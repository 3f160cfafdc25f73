//! Plays a workload's `[commands]`: a sender, and vehicles of its own that carry its commands out.

mod sender;
mod vehicles;

use std::{
    sync::{
        Mutex,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    thread,
};

use check::record::{Mail, Note, Time};
use directory::SiteId;
use rand::{SeedableRng, rngs::StdRng};
use wire::{CommandId, Credentials};

use crate::{Locked, events::Stage};

/// What the sender and the vehicles share.
struct Post<'a> {
    stage: &'a Stage<'a>,
    mail: workload::Mail,
    credentials: Vec<Credentials>,
    /// The group takes a command only for a vehicle that it has met.
    has_reported: Vec<AtomicBool>,
    is_over: AtomicBool,
    noting: Mutex<()>,
}

/// Returns once every command has ended, or the run has.
pub fn play(stage: &Stage, mail: workload::Mail) -> anyhow::Result<()> {
    let (enroller, sites) = (
        stage.group.authority.enroller(),
        stage.workload.cluster.sites,
    );
    let enroll = |nth| enroller.derive(&format!("inbox-{nth}"), SiteId(1 + nth as u16 % sites));
    let post = Post {
        stage,
        mail,
        credentials: (0..mail.vehicles).map(enroll).collect(),
        has_reported: (0..mail.vehicles).map(|_| AtomicBool::new(false)).collect(),
        is_over: AtomicBool::new(false),
        noting: Mutex::new(()),
    };
    thread::scope(|scope| {
        let vehicles = scope.spawn(|| vehicles::drive(&post));
        let sent = sender::send_all(&post);
        post.is_over.store(true, SeqCst);
        vehicles.join().expect("a panic ends the drill").and(sent)
    })
}

impl Post<'_> {
    fn note(&self, vehicle: u32, what: Mail) {
        let (_in_order, at) = (self.noting.locked(), Time::now());
        self.stage.logbook.note(Note::Mail { at, vehicle, what });
    }

    fn rng(&self, stream: u32) -> StdRng {
        StdRng::seed_from_u64(self.stage.workload.seed << 32 ^ u64::from(stream))
    }
}

fn id_of(command: u32) -> CommandId {
    CommandId(u128::from(command).to_be_bytes())
}

/// No command has the highest number.
fn number_of(id: CommandId) -> u32 {
    u128::from_be_bytes(id.0).try_into().unwrap_or(u32::MAX)
}
