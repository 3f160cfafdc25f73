//! What the authority writes is what servers, routers and vehicles can use, and nobody else can read.

mod endings;

use std::{
    collections::BTreeSet, fs, net::SocketAddr, os::unix::fs::PermissionsExt, path::Path, sync::Arc,
};

use config::server::Listen;
use directory::{Bucket, Credential, LayoutError, Piece, ServerId, Site, SiteId, Trust};
use orders::Folder;
use rustls::{ClientConnection, Connection, ServerConnection};
use tempfile::TempDir;
use wire::{Credentials, PublicKey, Secret};
use wrenfield_authority::{
    Authority, Error, OldAuthority, OldGroup, Paths, Plan, PlanError, RouterPlan, ServerPlan,
};

fn site(number: u8) -> Site {
    Site {
        name: format!("s{number}"),
        location: [number.into(), 0.0],
        region: Default::default(),
        zone: None,
    }
}

fn server(site: u8, host: u8) -> ServerPlan {
    let [vehicles, peers, api] =
        [1, 2, 3].map(|port| SocketAddr::from(([10, 0, site, host], port)));
    ServerPlan::new(
        format!("s{site}"),
        Listen {
            vehicles,
            peers,
            api,
        },
    )
}

fn plan(sites: u8) -> Plan {
    let (listen, control) = (
        "10.0.0.1:1".parse().unwrap(),
        "127.0.0.1:2".parse().unwrap(),
    );
    Plan {
        rekey_period_s: 3600.0,
        anycast: Default::default(),
        further: Vec::new(),
        spread: Default::default(),
        router: Some(RouterPlan {
            listen,
            control,
            also_from: vec![],
        }),
        sites: (1..=sites).map(site).collect(),
        servers: (1..=sites)
            .flat_map(|site| [server(site, 1), server(site, 2)])
            .collect(),
    }
}

fn found() -> (TempDir, Authority) {
    let dir = tempfile::tempdir().unwrap();
    let authority = Authority::found(dir.path(), &plan(3)).unwrap();
    (dir, authority)
}

/// Runs a TLS handshake in memory between the holders of two credentials folders.
fn connect(client: &Path, server: &Path) -> Result<(), rustls::Error> {
    let [client, server] = [client, server].map(|folder| api::Credentials::load(folder).unwrap());
    let name = server.identity().to_string().try_into().unwrap();
    let mut from = Connection::from(ClientConnection::new(Arc::new(client.dialling()), name)?);
    let mut to = Connection::from(ServerConnection::new(Arc::new(server.accepting()))?);
    while from.is_handshaking() || to.is_handshaking() {
        let mut flight = Vec::new();
        from.write_tls(&mut flight).unwrap();
        to.read_tls(&mut flight.as_slice()).unwrap();
        to.process_new_packets()?;
        (from, to) = (to, from);
    }
    Ok(())
}

#[test]
fn a_group_trusts_its_own_certificates_and_no_others() {
    let ((_dir, ours), (_other_dir, theirs)) = (found(), found());
    let (ours, server) = (ours.paths(), ours.paths().server_folder(ServerId(1)));

    for client in [ours.admin(), ours.reader(), ours.server_folder(ServerId(2))] {
        connect(&client, &server).unwrap();
    }
    connect(&ours.reader(), &ours.admin()).expect_err("an admin cannot pose as a server");
    fs::copy(
        ours.admin().join("root.pem"),
        theirs.paths().admin().join("root.pem"),
    )
    .unwrap();
    connect(&theirs.paths().admin(), &server).unwrap_err();
}

#[test]
fn secrets_are_readable_by_their_owner_alone() {
    let (dir, authority) = found();
    authority
        .enroll(&"van".parse().unwrap(), SiteId(1), None)
        .unwrap();

    for secret in [
        "authority/root.key",
        "successor/root-1.key",
        "founding.json",
        "admin/key.pem",
        "servers/1/key.pem",
        "servers/1/group.secret",
        "servers/1/founding.json",
        "vehicles/van/credentials.json",
    ] {
        assert_eq!(
            fs::metadata(dir.path().join(secret))
                .unwrap()
                .permissions()
                .mode()
                & 0o077,
            0,
            "{secret}"
        );
    }
}

#[test]
fn a_group_is_never_founded_over_another() {
    let (dir, authority) = found();
    assert!(matches!(
        Authority::found(dir.path(), &plan(3)),
        Err(Error::AlreadyFounded(_))
    ));
    assert_eq!(
        Authority::open(dir.path()).unwrap().directory(),
        authority.directory()
    );
}

#[test]
fn a_plan_that_cannot_work_is_refused_before_anything_is_written() {
    let dir = tempfile::tempdir().unwrap();
    let refusal = |change: fn(&mut Plan)| {
        let mut plan = plan(3);
        change(&mut plan);
        Authority::found(dir.path(), &plan)
            .err()
            .expect("it is refused")
    };

    assert!(matches!(
        refusal(|p| *p = plan(2)),
        Error::Layout(LayoutError::TooSmall { usable: 4 })
    ));
    assert!(matches!(
        refusal(|p| p.servers[1] = server(1, 1)),
        Error::Plan(PlanError::SharedAddress(..))
    ));
    assert!(matches!(
        refusal(|p| p.servers[1] = server(9, 1)),
        Error::Plan(PlanError::UnknownSite(_))
    ));
    assert!(matches!(
        refusal(|p| p.sites.push(site(1))),
        Error::Plan(PlanError::RepeatedSite(_))
    ));
    assert!(matches!(
        refusal(|p| p.servers[0].listen.api.set_port(0)),
        Error::Plan(PlanError::Unreachable(..))
    ));
    assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 0);
}

#[test]
fn a_retired_servers_id_is_never_given_again() {
    let (dir, mut authority) = found();
    let mut at_the_same_time = Authority::open(dir.path()).unwrap();
    let (first, member) = authority
        .servers()
        .provision(server(4, 1), Some(site(4)))
        .unwrap();
    authority.servers().retire(first).unwrap();
    let (second, _) = at_the_same_time
        .servers()
        .provision(server(4, 1), None)
        .unwrap();

    assert_eq!(
        (first, second, member.site),
        (ServerId(7), ServerId(8), SiteId(4))
    );
    assert_eq!(
        config::server::Config::load(&authority.paths().server_config(second))
            .unwrap()
            .id,
        second
    );
    let routed = config::router::Config::load(&authority.paths().router_config())
        .unwrap()
        .servers;
    let names: Vec<_> = routed.iter().map(|server| server.name.as_str()).collect();
    assert_eq!(
        names,
        ["s1.1", "s1.2", "s2.1", "s2.2", "s3.1", "s3.2", "s4.2"]
    );
}

#[test]
fn vehicles_are_spread_over_the_shards_at_their_home() {
    let (_dir, authority) = found();
    let (enroller, layout) = (authority.enroller(), &authority.directory().layout);

    let shards: BTreeSet<_> = (0..100)
        .map(|n| {
            enroller
                .session(&format!("van-{n}"), SiteId(2))
                .prefix()
                .root()
        })
        .collect();
    assert_eq!(shards.len(), 2);
    assert!(
        shards
            .iter()
            .all(|shard| layout.shards[shard].placement.home == SiteId(2))
    );
}

#[test]
fn a_roots_vehicles_fill_both_halves_of_it_and_all_parts_of_its_history() {
    let (_dir, authority) = found();
    let enroller = authority.enroller();
    let sessions = (0..200).map(|n| enroller.session(&format!("van-{n}"), SiteId(2)));
    let places = sessions.map(|it| {
        let half = Bucket::whole(it.prefix()).half_of(it);
        (it.prefix(), half, Piece::of(it))
    });
    assert_eq!(BTreeSet::from_iter(places).len(), 2 * 2 * 3);
}

#[test]
fn what_is_derived_from_the_root_key_is_the_same_wherever_it_is_opened() {
    let (dir, authority) = found();
    let reopened = Authority::open(dir.path()).unwrap();
    let van = authority.enroller().derive("van", SiteId(1));

    van.certificate.verify(&authority.directory().root).unwrap();
    assert_eq!(van, reopened.enroller().derive("van", SiteId(1)));
    assert_ne!(
        van.private_key,
        reopened.enroller().derive("bike", SiteId(1)).private_key
    );
}

#[test]
fn no_series_is_signed_twice_even_if_the_group_has_not_heard_of_it() {
    let (dir, authority) = found();
    let sign = |series| {
        Authority::open(dir.path())
            .unwrap()
            .unsurveyed_series(wire::KeyId { series, date: 0 })
    };

    let keys = [0, 0, 7, 1].map(|in_use| *sign(in_use).unwrap().handshake_key());

    assert_eq!(keys.map(|key| key.series), [1, 2, 8, 9]);
    assert!(keys.is_sorted_by(|earlier, later| later.id().is_after(earlier.id())));
    assert_ne!(keys[0].public, authority.handshake_key().public);
    assert!(sign(255).is_err());
}

#[test]
fn a_vehicle_can_be_enrolled_without_its_private_key_leaving_it() {
    let (_dir, authority) = found();
    let (name, private_key) = ("van".parse().unwrap(), Secret::random(&mut rand::rng()));
    let session = authority
        .enroll(&name, SiteId(1), Some(PublicKey::of(&private_key)))
        .unwrap()
        .session;

    let issued = fs::read(authority.paths().vehicle_credentials(&name)).unwrap();
    let mut completed: serde_json::Value = serde_json::from_slice(&issued).unwrap();
    assert!(completed.get("private_key").is_none());
    completed["private_key"] = hex::encode(private_key.expose()).into();
    let credentials: Credentials = serde_json::from_str(&completed.to_string()).unwrap();
    credentials
        .certificate
        .verify(&credentials.handshake_key.root)
        .unwrap();
    assert_eq!(credentials.certificate.public, PublicKey::of(&private_key));
    assert_eq!(authority.paths().look_up(&name).unwrap(), Some(session));
}

#[test]
fn a_restore_takes_neither_roots_nor_an_earlier_roots_credentials_from_a_backup() {
    let (dir, first) = found();
    let (founding, thief) = (
        first.directory().clone(),
        wire::RootKey::from_seed(&[6; 32]).public(),
    );
    let is_ours = |roots| {
        let (id, signed) = (founding.group, &Default::default());
        let old = OldAuthority::open(dir.path()).unwrap();
        old.is_of(&OldGroup { id, roots, signed })
    };
    assert!(is_ours((founding.root, founding.successor)));
    assert!(!is_ours((founding.root, thief)));

    // The first root's thief names an admin, and plants that in a backup after the root has been replaced.
    let (eve, analyst) = (
        api::Identity::Admin("eve".into()),
        api::Identity::Reader("analyst".into()),
    );
    let record = founding.signed.credentials.get(&analyst).unwrap();
    let mut signed = founding.signed.clone();
    signed.credentials.insert(first.sign(Credential {
        holder: eve.clone(),
        ..record.clone()
    }));
    Authority::roll(dir.path(), &first.paths().successor_key(1), None).unwrap();
    assert!(!is_ours((thief, founding.successor)));

    let (old, new) = (
        OldAuthority::open(dir.path()).unwrap(),
        tempfile::tempdir().unwrap(),
    );
    let backup = OldGroup {
        id: founding.group,
        roots: (founding.root, founding.successor),
        signed: &signed,
    };
    let draft = old.draft(&backup, old.plan_after(ServerId(6), None).unwrap(), true);
    let restored = old.found(&Paths::new(new.path()), draft.unwrap()).unwrap();
    assert!(restored.credentials().unwrap().get(&eve).is_none());
}

#[test]
fn an_id_that_the_group_has_yet_to_list_is_neither_removed_nor_given_again() {
    let (_dir, mut authority) = found();
    let mut theirs = plan(3);
    theirs.servers.extend([server(1, 3), server(1, 4)]);
    let mut layout = authority.layout();
    layout.members = theirs.members().unwrap();
    let late = layout.members.remove(&ServerId(7)).unwrap();

    authority.servers().catch_up(&layout).unwrap();
    assert_eq!(authority.plan().retired().count(), 0);
    assert_eq!(authority.plan().members().unwrap(), layout.members);
    let (id, ours) = authority.servers().provision(server(2, 3), None).unwrap();
    assert_eq!(id, ServerId(9));

    layout.members.extend([(ServerId(7), late), (id, ours)]);
    authority.servers().catch_up(&layout).unwrap();
    assert_eq!(
        authority.plan().members_in_service().unwrap(),
        layout.members
    );
}

#[test]
fn a_prefix_that_awaits_its_site_stays_reserved_in_a_group_that_is_restored_from_the_archive() {
    let (dir, first) = found();
    let (founding, prefix) = (first.directory(), wire::Prefix(6));
    let mut signed = founding.signed.clone();
    signed
        .prefixes
        .insert(first.sign(directory::PrefixClaim::reservation(prefix)));
    // As a restore in place by release 0.1.0 left it.
    let lost = first.paths().authority().join("lost-prefixes.json");
    std::fs::write(lost, r#"{"6": {"site": null, "keys": []}}"#).unwrap();

    let (old, new) = (
        OldAuthority::open(dir.path()).unwrap(),
        tempfile::tempdir().unwrap(),
    );
    let backup = OldGroup {
        id: founding.group,
        roots: (founding.root, founding.successor),
        signed: &signed,
    };
    let draft = old.draft(&backup, old.plan_after(ServerId(6), None).unwrap(), true);
    let restored = old.found(&Paths::new(new.path()), draft.unwrap()).unwrap();
    assert!(
        restored
            .verified(&restored.directory().signed)
            .prefixes
            .awaits_its_site(prefix)
    );
    assert!(restored.lost_prefixes().unwrap().contains_key(&prefix));
}

#[test]
fn no_directory_renames_a_server_that_was_described_here() {
    let (_dir, mut authority) = found();
    authority.servers().spend([ServerId(7)]).unwrap();
    for host in [4, 5] {
        let servers = authority.servers();
        servers.provision(server(1, host), None).unwrap();
    }
    let ours = authority.plan().members().unwrap();
    let mut theirs = plan(3);
    theirs.servers.extend([3, 4, 5].map(|it| server(1, it)));
    let mut layout = authority.layout();
    layout.members = theirs.members().unwrap();

    authority.servers().catch_up(&layout).unwrap();

    let mut after = authority.plan().members().unwrap();
    after.remove(&ServerId(7)).unwrap();
    assert_eq!(after, ours);
}

#[test]
fn a_fresh_rekey_ends_a_stolen_servers_key_to_backups() {
    let (dir, authority) = found();
    let (group, in_use) = (authority.directory().group, authority.handshake_key().id());
    let stolen = authority.unsurveyed_series(in_use).unwrap();
    let cure = authority
        .as_a_cure(authority.unsurveyed_series(in_use).unwrap())
        .unwrap();
    let later = authority.unsurveyed_series(in_use).unwrap();

    let restoring = OldAuthority::open(dir.path()).unwrap();
    let trust = |series: &keys::SeriesSecret, group| {
        let key = *series.store_key().certificate();
        let is_genuine = restoring.roots().have_certified(group, &key);
        Trust::of(is_genuine.then_some(&key), restoring.cure(group).unwrap())
    };
    assert_eq!(
        [&stolen, &cure, &later].map(|it| trust(it, group)),
        [Trust::Ended, Trust::Current, Trust::Current]
    );
    assert_eq!(trust(&later, !group), Trust::Forged);
    let terms = |it: &keys::SeriesSecret| it.store_key().certificate().terms;
    assert_eq!(terms(&later), terms(&cure));
}

#[test]
fn the_running_groups_vehicles_refuse_a_rehearsals_handshake_key() {
    let (dir, running) = found();
    let (founding, spare) = (running.directory(), tempfile::tempdir().unwrap());
    let old = OldAuthority::open(dir.path()).unwrap();
    let backup = OldGroup {
        id: founding.group,
        roots: (founding.root, founding.successor),
        signed: &founding.signed,
    };
    let draft = old.draft(&backup, old.plan_after(ServerId(6), None).unwrap(), true);
    let rehearsal = old.rehearse(&Paths::new(spare.path()), draft.unwrap());

    let (known, offered) = (running.handshake_key(), *rehearsal.unwrap().handshake_key());
    assert!(
        !offered.id().is_after(known.id()) || offered.verify_after(known).is_err(),
        "a vehicle would take the rehearsal's key"
    );
}

#[test]
fn the_root_an_enroller_and_a_restored_group_all_give_the_pass_that_servers_expect() {
    let (dir, authority) = found();
    let (founding, spare) = (authority.directory(), tempfile::tempdir().unwrap());
    let folder = dir.path().join("factory");
    (authority.issue(api::Identity::Enroller("factory".into()), &folder)).unwrap();
    let delegate = wrenfield_authority::Delegate::open(&folder)
        .unwrap()
        .unwrap();
    let old = OldAuthority::open(dir.path()).unwrap();
    let backup = OldGroup {
        id: founding.group,
        roots: (founding.root, founding.successor),
        signed: &founding.signed,
    };
    let draft = old.draft(&backup, old.plan_after(ServerId(6), None).unwrap(), true);
    let restored = old
        .found(&Paths::new(spare.path()), draft.unwrap())
        .unwrap();
    assert_eq!(restored.directory().pass_key, founding.pass_key);
    assert_ne!(found().1.directory().pass_key, founding.pass_key);

    let batches = [
        authority.begin_batch(),
        delegate.begin_batch(&founding.into()),
    ];
    let public_keys = [None, Some(wire::PublicKey([9; 32]))];
    for (nth, (batch, public_key)) in batches.into_iter().zip(public_keys).enumerate() {
        let name: wrenfield_authority::Name = format!("van-{nth}").parse().unwrap();
        let applicant = wrenfield_authority::Applicant {
            name: name.clone(),
            home: SiteId(1),
            public_key,
        };
        let paths = authority.paths();
        let session = batch.unwrap().enroll_one(paths, applicant).unwrap().session;
        let file = std::fs::read(paths.vehicle_credentials(&name)).unwrap();
        let given: wire::Credentials<Option<wire::Secret>> = serde_json::from_slice(&file).unwrap();
        assert_eq!(given.pass, founding.pass_key.pass_for(session));
    }
}
