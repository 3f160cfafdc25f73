//! A founding directory, for tests of one server's parts.

use directory::{
    Addresses, Directory, Layout, Member, Restoration, ServerId, Signed, Site, SiteId,
};
use keys::{GroupSecret, GroupTime, HandshakeSeed, Schedule, Seeds, SeriesSecret};
use rand::SeedableRng;
use rand_chacha::ChaCha12Rng;
use wire::{KeyId, RootKey, Secret};

pub fn rng() -> ChaCha12Rng {
    ChaCha12Rng::seed_from_u64(0)
}

pub fn founding_secret() -> SeriesSecret {
    let (root, secret) = (
        RootKey::from_seed(&[1; 32]),
        GroupSecret(Secret::new([2; 32])),
    );
    let handshake = HandshakeSeed::new(
        Default::default(),
        &secret,
        &root,
        root.public(),
        &mut rng(),
    );
    SeriesSecret { handshake, secret }
}

/// Five servers in five sites.
pub fn founding() -> Directory {
    let site = |n: u16| Site {
        name: n.to_string(),
        location: [n.into(), 0.0],
        region: Default::default(),
        zone: None,
    };
    let member = |n: u16| Member {
        name: n.to_string(),
        site: SiteId(n),
        addresses: Addresses {
            vehicles: "v:1".into(),
            peers: "p:2".into(),
            api: "a:3".into(),
        },
        draining: false,
    };
    let sites = (1..=5).map(|n| (SiteId(n), site(n))).collect();
    let members = (1..=5).map(|n| (ServerId(n), member(n))).collect();
    let root = RootKey::from_seed(&[1; 32]);
    let (successor, schedule) = (root.public(), Schedule::new(GroupTime(0), 3_600_000));
    let handshake = founding_secret().handshake;
    Directory {
        format: Directory::FORMAT,
        group: 1,
        root: root.public(),
        successor,
        version: 0,
        layout: Layout::found(sites, members).unwrap(),
        schedule,
        seeds: Seeds::new(handshake, &schedule, schedule.founded, &mut rng()),
        signed: Default::default(),
        flush_bytes: 4096,
        retention: None,
        quota: Default::default(),
        autosplit: Default::default(),
        blocked_names: Default::default(),
        pass_key: keys::PassKey(Secret::new([5; 32])),
        finalisation: None,
        leftover_record: Default::default(),
        clock_steps: Default::default(),
        redundancy: Default::default(),
        archive: None,
    }
}

/// Of server 1, which has just started.
#[cfg(test)]
pub(crate) fn context() -> crate::context::Context {
    use std::time::Duration;

    use crate::context::{Context, Gossip};

    let gossip = Gossip::new(founding(), None, Vec::new());
    Context::new(ServerId(1), 0, Duration::MAX, gossip, Duration::ZERO)
}

/// The founding directory, as a restore in place by release 0.1.0 leaves it.
pub fn restored(is_open: bool, is_rehearsal: bool) -> (Directory, Vec<SeriesSecret>) {
    let (root, mut directory) = (RootKey::from_seed(&[1; 32]), founding());
    let (secret, key) = (
        GroupSecret(Secret::new([3; 32])),
        KeyId { series: 1, date: 1 },
    );
    let handshake = HandshakeSeed::new(key, &secret, &root, root.public(), &mut rng());
    let handshake = if is_open && !is_rehearsal {
        handshake
    } else {
        handshake.for_servers_only(&root)
    };
    let series = SeriesSecret { handshake, secret };
    let restoration = Restoration {
        history: 7,
        key,
        is_open,
        is_rehearsal,
        copied_in: Default::default(),
        unsafe_recoveries: 0,
        eras: Default::default(),
    };
    directory.version = 1;
    directory.signed.series = Some(*series.handshake_key());
    directory.signed.restoration = Some(Signed::new(restoration, directory.group, &root));
    (directory, vec![series])
}

/// The same group, had the previous release founded it.
pub fn of_the_previous_release() -> Directory {
    Directory {
        format: Directory::FORMATS.of(directory::GroupVersion::V3),
        ..founding()
    }
}

/// That group, once its upgrade has been finalised.
pub fn finalised() -> Directory {
    let mut directory = of_the_previous_release();
    let (finalisation, root) = (
        directory.next_finalisation(),
        wire::RootKey::from_seed(&[1; 32]),
    );
    directory.finalise(&directory::Signed::new(
        finalisation,
        directory.group,
        &root,
    ));
    directory
}
