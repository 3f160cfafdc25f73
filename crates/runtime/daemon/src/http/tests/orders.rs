//! Bugs 4064, 4066 and 4067: every call that grows with the group fits its route, even for the largest directory.

use api::{
    Identity,
    sizes::{MAX_CREDENTIAL_LIST_BYTES, json_bytes},
};
use authority::Authority;
use directory::{
    BlockedNames, Credential, CredentialList, GivenUp, Layout, Limits, LogPosition, MAX_SHARDS,
    PrefixClaim, Recovery, SiteId, Statements,
};

use super::*;

/// Eight times the largest group that is planned for. Ids are never used again, so this counts those that were removed.
const SERVERS: u16 = 4096;

/// Every number is as long as it can be, and every shard is in the middle of a move, and has been given up.
fn largest_layout(founding: &Layout) -> Layout {
    let (mut layout, ids) = (
        founding.clone(),
        Vec::from_iter((0..SERVERS).map(|it| ServerId(u16::MAX - it))),
    );
    let (mut member, mut site) = (
        layout.members[&ServerId(1)].clone(),
        layout.sites[&SiteId(1)].clone(),
    );
    let host = format!("{}.example:65535", "h".repeat(63));
    (member.name, site.name) = ("n".repeat(63), "s".repeat(63));
    member.addresses = directory::Addresses {
        vehicles: host.clone(),
        peers: host.clone(),
        api: host,
    };
    for &id in &ids {
        layout.members.insert(id, member.clone());
        layout.sites.insert(SiteId(id.0), site.clone());
    }
    let mut shard = layout.shards.values().next().unwrap().clone();
    let (voters, last) = ([ids[0]; 5], ShardId(1 << 53));
    let placement = &mut shard.placement;
    (placement.initial_voters, placement.target) = (voters, voters);
    (placement.holders, placement.revision) = (ids[..10].iter().copied().collect(), u32::MAX);
    placement.settled_at = LogPosition {
        generation: u32::MAX,
        term: u64::MAX,
        index: u64::MAX,
    };
    (shard.parent, shard.children) = (Some(last), Some([last; 2]));
    (shard.bootstrap, shard.log_number) = (Some([u64::MAX; 5]), u64::MAX);
    let given_up = GivenUp {
        voters: Some(voters),
        generation: u32::MAX,
        spared: [last].into(),
        trusts_earlier_backups: false,
    };
    for id in (0..MAX_SHARDS as u64).map(|it| ShardId(last.0 - it)) {
        layout.shards.insert(id, shard.clone());
        layout.unsafe_recoveries.shards.insert(id, given_up.clone());
        layout.unsafe_recoveries.awaiting_endings.insert(id);
    }
    layout.removed.extend(&ids);
    layout.unsafe_recoveries.servers.extend(&ids);
    layout
}

/// As many as the root's folder will record.
fn longest_list(authority: &Authority) -> CredentialList {
    let record = |nth: usize| {
        authority.sign(Credential {
            holder: Identity::Workshop(format!("garage-{nth}")),
            serial: 0,
            key: wire::RootPublic([0xff; 32]),
            root: 0,
            revoked: false,
            limits: Some(Box::new(Limits {
                expires: Some(WallTime(1 << 41)),
                ..Limits::default()
            })),
        })
    };
    let count = MAX_CREDENTIAL_LIST_BYTES / json_bytes(&record(0));
    Vec::from_iter((0..=count).map(record)).into()
}

#[test]
fn every_order_for_the_largest_group_reaches_the_server() {
    let group = TestGroup::found();
    let served = Served::by(&group.server(1));
    let client = Client::new(&group.admin(), served.address).with_timeout(Duration::from_secs(600));
    let authority = Authority::open(group.paths.dir()).unwrap();
    let layout = largest_layout(&authority.directory().layout);
    let secret = authority.unsurveyed_series(Default::default()).unwrap();
    let recovery = authority.sign(Recovery {
        series: u16::MAX,
        abandoned: layout.shards.keys().copied().collect(),
    });
    let unsafe_recoveries = authority.sign(layout.unsafe_recoveries.clone());
    let claims = (0..SERVERS).flat_map(|prefix| {
        [false, true].map(|is_confirmed| {
            authority.sign(PrefixClaim {
                prefix: wire::Prefix(prefix),
                log_number: u64::MAX,
                home: SiteId(u16::MAX),
                initial_voters: [ServerId(u16::MAX); 5],
                is_confirmed,
            })
        })
    });
    let signed = Statements {
        unsafe_recoveries: Some(unsafe_recoveries.clone()),
        recovery: Some(recovery.clone()),
        credentials: longest_list(&authority),
        prefixes: claims.collect(),
        ..Statements::default()
    };
    let mut blocked_names = BlockedNames::default();
    (0..BlockedNames::MAX as u64).for_each(|it| _ = blocked_names.insert((1 << 47) + it));
    let incarnations = vec![types::Incarnation(u64::MAX); MAX_SHARDS + 1];

    let calls = || {
        [
            client.bootstrap(&authority.sign(api::InitialVoters { incarnations })),
            client.publish(&signed.credentials),
            client.rekey_fresh(&api::FreshRekey {
                secret: secret.clone(),
                removed: layout.removed.clone(),
                signed: signed.clone(),
                surveyed: Some(signed.clone().into()),
            }),
            client.unsafe_recovery(&api::UnsafeRecovery {
                unsafe_recoveries,
                secret: secret.clone(),
            }),
            client.recover(&api::Recover {
                secret: secret.clone(),
                recovery,
                layout: layout.clone(),
                blocked_names,
                archive: None,
                mandate: None,
                reinstated: Some(layout.removed.clone()),
                surveyed: Some(layout.removed.clone()),
            }),
        ]
    };
    let mut published = CredentialList::default();
    let outcomes = served.during(calls, |call| {
        let Call::Ask(request, responder) = call else {
            panic!()
        };
        if let Request::Credentials(part) = &request {
            published.merge(part);
        }
        responder.answer(Ok(Answer::WaitingFor(Vec::new())));
    });

    assert!(outcomes.iter().all(Result::is_ok), "{outcomes:?}");
    assert!(published == signed.credentials);
}

#[test]
fn the_root_records_no_more_names_than_a_roll_can_carry() {
    let group = TestGroup::found();
    let authority = Authority::open(group.paths.dir()).unwrap();
    (authority.note_credentials(&longest_list(&authority))).unwrap();

    let are_issued = [("reader", "new"), ("reader", "analyst"), ("admin", "new")].map(|it| {
        let identity = Identity::new(it.0, it.1).unwrap();
        let folder = group.paths.credential_folder(&identity);
        authority.issue(identity, &folder).is_ok()
    });

    assert_eq!(are_issued, [false, true, true]);
}
