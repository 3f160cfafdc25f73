//! A server with two machines: one that froze, and the one that replaced it. One is in touch at a time.

use std::{collections::BTreeSet, mem::swap, time::Duration};

use directory::{PieceId, ServerId};
use server::Proofs;
use wire::ShardId;

use crate::{
    World,
    daemon::Daemon,
    disk::Image,
    machine::{Input, Machine, Process},
};

/// More than any machine has, so that no input meant for one reaches the other.
const LIVES_APART: u32 = 1 << 20;

/// The parts of a [`Machine`] that each of the two has for itself.
#[derive(Default)]
pub(crate) struct Frozen {
    daemon: Option<Daemon>,
    process: Option<Process>,
    life: u32,
    is_off: bool,
    image: Image,
    proofs: Proofs,
    listed_pieces: BTreeSet<(ShardId, PieceId)>,
}

impl Frozen {
    pub fn beside(machine: &Machine) -> Self {
        Self {
            life: machine.life + LIVES_APART,
            ..Self::default()
        }
    }
}

impl World {
    /// Leaves both paused.
    pub(crate) fn switch_machines(&mut self, id: ServerId) {
        self.pause(id);
        self.swap_with_frozen(id);
    }

    pub(crate) fn scrap(&mut self, id: ServerId) {
        if self.machines[&id].frozen.is_some() {
            self.swap_with_frozen(id);
            self.kill(id);
            self.swap_with_frozen(id);
            self.machine(id).frozen = None;
            // A leader trusts a replica's inventory for 2.5 s.
            self.scrap_known_at = self.now() + Duration::from_secs(3);
        }
    }

    /// For input that was on its way to a process which is no longer the one in touch.
    pub(crate) fn hold_if_frozen(&mut self, id: ServerId, life: u32, input: Input) {
        let frozen = self
            .machine(id)
            .frozen
            .as_mut()
            .filter(|it| it.life == life);
        if let Some(waiting) = frozen.and_then(|it| it.process.as_mut()?.paused.as_mut()) {
            waiting.push(input);
        }
    }

    fn swap_with_frozen(&mut self, id: ServerId) {
        let machine = self.machine(id);
        let frozen = machine.frozen.as_mut().expect("it has been replaced");
        swap(&mut machine.daemon, &mut frozen.daemon);
        swap(&mut machine.process, &mut frozen.process);
        swap(&mut machine.life, &mut frozen.life);
        swap(&mut machine.is_off, &mut frozen.is_off);
        swap(&mut machine.disk.state().image, &mut frozen.image);
        swap(&mut machine.proofs, &mut frozen.proofs);
        swap(&mut machine.listed_pieces, &mut frozen.listed_pieces);
    }
}
