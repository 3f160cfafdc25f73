//! The root key is replaced and then retired, each time beside servers that are empty, stale or cut off.

use std::{collections::BTreeSet, time::Duration};

use anyhow::Result;
use directory::{Credential, Identity, ServerId, Statements};
use rand::{
    Rng,
    seq::{IndexedRandom, IteratorRandom},
};
use rand_chacha::ChaCha8Rng;
use server::Request;

use super::{Spell, Tally, WHOLE_WITHIN};
use crate::{Fault, OnDisk, World};

type Planner = fn(&mut World, &BTreeSet<ServerId>) -> Result<Request>;

/// The group must be whole, and is again when this returns.
pub(super) fn run(world: &mut World, rng: &mut ChaCha8Rng, tally: &mut Tally) {
    // A retired root's vehicles are served only if they are registered.
    world.command(world.registration(0..world.fleet.len(), true));
    world.run_until_whole(WHOLE_WITHIN);
    for plan in [World::plan_roll as Planner, World::plan_retirement] {
        let mut spell = Spell::new(world, rng);
        let stale = spell.leave_some_behind();
        let confirmed = spell.world.directory().signed.clone();
        spell.order_beside(&stale, plan);
        spell.restart(0..3, OnDisk::Kept);
        spell.end(tally);
        check_nothing_is_undone(&confirmed, &world.directory().signed);
    }
    assert!(world.directory().signed.is_retired(0));
}

impl Spell<'_> {
    /// They miss a revocation, and come back cut off from all the rest.
    fn leave_some_behind(&mut self) -> Vec<ServerId> {
        let stale = self.some_up(1..3);
        for &id in &stale {
            self.world.inflict(Fault::CutPower(id));
        }
        let revocation = self.world.sign(Credential {
            holder: Identity::Reader(format!("leaked-{}", self.rng.random::<u32>())),
            serial: 0,
            key: wire::RootKey::from_seed(&self.rng.random()).public(),
            root: 0,
            revoked: true,
            limits: None,
        });
        self.world
            .command(Request::Credentials(vec![revocation].into()));
        self.world.run_until(WHOLE_WITHIN, |world| {
            (!world.has_done_all_commands()).then(|| "the revocation is not confirmed".into())
        });
        let (mut to, lasts) = (self.world.servers(), self.up_to(25_000));
        to.retain(|id| !stale.contains(id));
        self.world.inflict(Fault::Partition {
            from: stale.clone(),
            to,
            lasts,
            one_way: false,
            stalls: self.rng.random(),
        });
        self.later(lasts, Fault::Heal);
        for &id in &stale {
            let on = [OnDisk::Kept, OnDisk::Empty].choose(self.rng);
            self.world.inflict(Fault::Restart(id, *on.expect("some")));
        }
        stale
    }

    /// The operator first reaches only the `stale` servers, and then more of the others each time that it must wait.
    fn order_beside(&mut self, stale: &[ServerId], plan: Planner) {
        let mut unreached = BTreeSet::from_iter(self.world.servers());
        unreached.retain(|id| !stale.contains(id));
        let deadline = self.world.now() + WHOLE_WITHIN;
        loop {
            self.world.run_for(Duration::from_millis(500));
            match plan(self.world, &unreached) {
                Ok(order) => return self.world.command(order),
                Err(why) => assert!(self.world.now() < deadline, "the root cannot sign: {why}"),
            }
            if let Some(&id) = unreached.iter().choose(self.rng) {
                unreached.remove(&id);
            }
        }
    }
}

fn check_nothing_is_undone(before: &Statements, after: &Statements) {
    for record in before.credentials.iter() {
        assert_eq!(after.credentials.rival_of(record), Some(record));
    }
    for claim in before.prefixes.iter() {
        assert!(after.prefixes.contains(claim), "{claim:?} has been dropped");
    }
    let allowed = |it: &Statements| {
        let mandate = &it.mandate.as_ref()?.value;
        Some((mandate.stores.clone(), mandate.min_age_s))
    };
    assert_eq!(allowed(before), allowed(after));
    assert_eq!(before.unsafe_recoveries(), after.unsafe_recoveries());
    assert_eq!(before.recovered_in(), after.recovered_in());
}
