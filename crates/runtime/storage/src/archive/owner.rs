//! A server's part in the [ownership] of its store: it checks before it writes, claims, and answers roll calls.

use std::time::Duration;

use archive::{Error, Store};
use directory::Directory;
use host::time::Instant;
use types::{ArchiveProbe, ProbeStep, Probed};

use super::{Connection, PING_TIMEOUT, connect};
use crate::{
    lock,
    ownership::{self, End, Move, RollCall},
    shared::Shared,
};

/// No claim is made while we answer roll calls, so this matters only once we have been cut off from the store.
const CHECK_LASTS: Duration = Duration::from_secs(5);

impl Connection {
    /// Comes before any change to the store.
    pub(super) fn check_is_ours(&self, directory: &Directory) -> Result<(), Error> {
        let history = directory.history();
        if lock(&self.owned).is_some_and(|(by, at)| by == history && at.elapsed() < CHECK_LASTS) {
            return Ok(());
        }
        let owner = self.call(|store| ownership::owner(store, directory))?;
        if owner != history {
            return Err(Error::Invalid(format!(
                "the store belongs to history {owner:016x} of this group, so this one only reads it. That is right for \
                 a rehearsal; otherwise stop that history's servers, and run `wrenfield archive set` again"
            )));
        }
        *lock(&self.owned) = Some((history, Instant::now()));
        Ok(())
    }
}

/// The steps of a probe that concern ownership.
pub(super) fn take_step(
    shared: &Shared,
    store: &Store,
    probe: &ArchiveProbe,
) -> Result<Probed, Error> {
    let directory = shared.directory();
    let directory = directory.ok_or_else(|| Error::Invalid("this server is starting".into()))?;
    let (group, history, token) = (directory.group, directory.history(), probe.token);
    let (roll_call, mut probed) = (
        RollCall {
            group,
            history,
            token,
        },
        Probed::default(),
    );
    let key = || {
        (shared.store_key()).ok_or_else(|| Error::Unavailable("it has yet to get its keys".into()))
    };
    match probe.step {
        ProbeStep::CallRoll { history: meant } if meant != history => {
            return Err(Error::Invalid("it has yet to hear of the restore".into()));
        }
        ProbeStep::CallRoll { .. } => {
            store.ping(group, PING_TIMEOUT)?;
            probed.is_anothers = ownership::owner(store, &directory)? != history;
            if probed.is_anothers {
                roll_call.begin(store)?;
            }
        }
        ProbeStep::Claim => {
            probed.answered = roll_call.end(store)?;
            if probed.answered.is_empty() {
                ownership::claim(store, &directory, history, &*key()?)?;
            }
        }
        _ => {
            let present = connect(shared, directory.archive.as_ref().map(|it| it.epoch))?;
            let note = |other| {
                Move::new(
                    directory.signed.history_rank(),
                    directory.archive.as_ref(),
                    other,
                )
            };
            let is_moving = probe.url != present.url;
            if is_moving {
                note(&present.url).write(store, End::Arrived, group, &*key()?)?;
            }
            // A folder that is not mounted would take the note, and hide it once the store is back.
            present.store.ping(group, PING_TIMEOUT)?;
            let to = if is_moving { probe.url.as_str() } else { "" };
            note(to).write(&present.store, End::Left, group, &*key()?)?;
        }
    }
    Ok(probed)
}

/// Tells any other history that means to claim the store that its owner is still running.
#[derive(Default)]
pub(super) struct Lookout {
    seconds: usize,
    answered: Option<u64>,
}

impl Lookout {
    /// Call once a second. Whatever fails is tried again at the next look.
    pub fn tick(
        &mut self,
        shared: &Shared,
        Connection { store, group, .. }: &Connection,
    ) -> Option<()> {
        let (directory, me) = (shared.directory()?, shared.data_dir.server());
        let layout = &directory.layout;
        let region = layout.region_of_server(me);
        let peers = layout
            .servers()
            .filter(|(id, _)| layout.region_of_server(*id) == region);
        let period = ownership::seconds_between_looks(peers.count());
        self.seconds += 1;
        if !(self.seconds + usize::from(me.0)).is_multiple_of(period) {
            return None;
        }
        let call = RollCall::under_way(store, *group).ok()??;
        // The restore that calls the roll may have reached us since.
        let history = shared.directory()?.history();
        if call.history != history
            && self.answered != Some(call.token)
            && ownership::owner(store, &directory).ok()? == history
        {
            call.answer(store, me).ok()?;
            self.answered = Some(call.token);
        }
        Some(())
    }
}
