//! Who may call the API or act for the root, and how that ends.

use std::{
    fs,
    io::{Read, Write},
    net::TcpStream,
    sync::Arc,
};

use api::{Client, Credentials, Start};
use authority::Delegate;
use directory::{ServerId, SiteId};
use rustls::{ClientConnection, StreamOwned};

use crate::{
    attacks::assert_peer_port_refuses,
    rig::{DEADLINE, Group, assert_mentions, wait_until},
};

fn is_revoked(client: &Client) -> bool {
    matches!(
        client.directory(),
        Err(api::Error::Rejected { status: 403, .. })
    )
}

/// Runs `work` on a networked machine, as it should be: with no root key on it.
fn without_the_root(group: &Group, work: impl FnOnce()) {
    let (authority, vault) = (group.paths.dir().join("authority"), group.path("vault"));
    fs::rename(&authority, &vault).unwrap();
    work();
    fs::rename(vault, authority).unwrap();
}

/// Makes one call, and returns the status and the connection, which is still open if it may be.
fn get(
    group: &Group,
    tls: &Arc<rustls::ClientConfig>,
    path: &str,
) -> Option<(u16, impl Sized + use<>)> {
    let socket = TcpStream::connect(group.api_address(1)).ok()?;
    socket.set_read_timeout(Some(DEADLINE)).unwrap();
    socket.set_nodelay(true).unwrap();
    let connection =
        ClientConnection::new(tls.clone(), "server.wrenfield".try_into().unwrap()).unwrap();
    let (mut stream, mut head) = (StreamOwned::new(connection, socket), [0; 12]);
    write!(stream, "GET {path} HTTP/1.1\r\nHost: a\r\n\r\n").ok()?;
    stream.read_exact(&mut head).ok()?;
    Some((str::from_utf8(&head[9..]).ok()?.parse().ok()?, stream))
}

fn tls_of(group: &Group, folder: &str) -> Arc<rustls::ClientConfig> {
    Credentials::load(&group.paths.dir().join(folder))
        .unwrap()
        .dialling()
        .into()
}

#[test]
fn a_revocation_reaches_open_connections_names_who_missed_it_and_is_known_to_an_empty_server() {
    let group = Group::new();
    let mut van = group.enroll("van");
    van.report(group.router());
    let read = |client: &Client| client.reports(van.vehicle.session(), Start::From(0));
    group.run("credential issue reader billing");
    let analyst = group.api_as("reader", 1);
    let analyst_at = |id| analyst.at(group.api_address(id));
    (1..=6).for_each(|id| wait_until("a reader to be served", || read(&analyst_at(id)).is_ok()));
    group.kill(6);

    without_the_root(&group, || {
        assert_mentions(
            &group.run("credential revoke analyst"),
            &["reached 5 of 6", "not reached: server 6"],
        );
    });
    assert!((1..=5).all(|id| is_revoked(&analyst_at(id))));
    assert_eq!(
        read(&group.api_as("credentials/billing.reader", 2))
            .unwrap()
            .len(),
        1
    );
    let list = group.run("credential list");
    assert!(
        list.lines()
            .any(|line| line.starts_with("analyst") && line.ends_with("revoked")),
        "{list}"
    );

    fs::remove_dir_all(group.paths.data_dir(ServerId(6))).unwrap();
    let _empty = group.start_server(6);
    wait_until("it to hear", || {
        assert!(read(&analyst_at(6)).is_err());
        is_revoked(&analyst_at(6))
    });
}

#[test]
fn an_empty_server_that_has_met_nobody_takes_no_command_and_gives_no_report() {
    let group = Group::new();
    let session = group.enroll("van").vehicle.session();
    (1..=6).for_each(|id| group.kill(id));
    fs::remove_dir_all(group.paths.data_dir(ServerId(1))).unwrap();
    let (_empty, admin) = (group.start_server(1), group.api(1));
    wait_until("it to start", || admin.health().is_ok());

    for error in [
        admin.remove(ServerId(2)).unwrap_err(),
        admin.summary(session).unwrap_err(),
    ] {
        assert!(
            error.is_transient() && error.to_string().contains("who has been revoked"),
            "{error}"
        );
    }
    assert!(admin.directory().unwrap().layout.removed.is_empty());
}

#[test]
fn the_only_admin_can_be_revoked_and_replaced_and_a_scraper_sees_only_metrics() {
    let group = Group::new();
    group.run("credential issue scraper prometheus");
    let scraper = tls_of(&group, "credentials/prometheus.scraper");
    let status = |path| get(&group, &scraper, path).unwrap().0;
    assert_eq!(
        ["/metrics", "/v1/feed", "/v1/status", "/v1/vehicles/van"].map(status),
        [200, 403, 403, 403]
    );

    let old = group.api(1);
    assert_mentions(
        &group.refuse("credential issue admin operator"),
        &["in use", "--replace"],
    );
    group.run("credential revoke operator");
    assert_mentions(&group.refuse("rekey"), &["revoked"]);

    group.run("credential issue admin operator --out wrenfield-group/admin");
    group.run("rekey");
    assert!(is_revoked(&old));
}

#[test]
fn a_servers_certificate_can_be_replaced_and_the_old_one_then_opens_nothing() {
    let group = Group::new();
    let mut van = group.enroll("van");
    group.run("rekey --fresh");
    let (folder, old) = (group.paths.server_folder(ServerId(6)), group.path("old"));
    fs::create_dir(&old).unwrap();
    ["root.pem", "cert.pem", "key.pem"]
        .into_iter()
        .for_each(|file| _ = fs::copy(folder.join(file), old.join(file)));
    let with_the_old = group.api(6);

    group.run("credential issue server 6");

    wait_until("the old key to be cut off", || {
        with_the_old.counters().unwrap().peers.connected == 0
    });
    assert_peer_port_refuses(&group, 1, &old);
    assert_mentions(&group.refuse("status --server 6"), &["revoked or replaced"]);
    group.kill(6);
    let _restarted = group.start_server(6);
    van.report(group.server(6));
    group.wait_until_healthy();
}

#[test]
fn a_copy_of_the_revoked_list_keeps_earlier_keys_out_of_an_empty_server_and_lets_later_ones_in() {
    let group = Group::new();
    let folder = |id| group.paths.server_folder(ServerId(id));
    let stolen = ["first", "second"].map(|name| {
        fs::create_dir(group.path(name)).unwrap();
        for file in ["root.pem", "cert.pem", "key.pem"] {
            fs::copy(folder(6).join(file), group.path(name).join(file)).unwrap();
        }
        group.run("credential issue server 6 --yes");
        group.path(name)
    });
    for id in 1..=6 {
        fs::copy(
            group.paths.admin().join("revoked.txt"),
            folder(id).join("revoked.txt"),
        )
        .unwrap();
    }
    group.run("credential issue server 6 --yes");
    (1..=6).for_each(|id| group.kill(id));

    fs::remove_dir_all(group.paths.data_dir(ServerId(1))).unwrap();
    let _empty = group.start_server(1);
    wait_until("it to start", || group.api(1).health().is_ok());
    stolen
        .iter()
        .for_each(|old| assert_peer_port_refuses(&group, 1, old));

    let _renewed = group.start_server(6);
    wait_until("the latest key to be let in", || {
        group
            .api(1)
            .counters()
            .is_ok_and(|it| it.peers.messages_received > 0)
    });
    let _others = [2, 3, 4, 5].map(|id| group.start_server(id));
    group.wait_until_healthy();
}

#[test]
fn an_enroller_needs_no_root_key_and_can_be_revoked_without_harm_to_its_vehicles() {
    let group = Group::new();
    let mut theirs = group.enroll("by-root");
    theirs.report(group.router());
    group.run("credential issue enroller factory");
    let factory = "--credentials wrenfield-group/credentials/factory.enroller";
    let stolen = Delegate::open(&group.paths.dir().join("credentials/factory.enroller"))
        .unwrap()
        .unwrap();

    without_the_root(&group, || {
        group.run(&format!("enroll van --home 2 {factory}"));
        assert_mentions(
            &group.refuse(&format!("enroll by-root --home 2 {factory}")),
            &["already enrolled"],
        );
        assert_mentions(
            &group.refuse(&format!("query by-root {factory}")),
            &["may not"],
        );
        group.run("credential revoke factory");
        assert_mentions(
            &group.refuse(&format!("enroll late {factory}")),
            &["revoked"],
        );
    });
    group.van("van").report(group.router());

    // The thief can still sign, for a new session or for one that exists.
    for (name, why) in [
        ("forged", api::Dropped::Superseded),
        ("by-root", api::Dropped::Revoked),
    ] {
        let applicant = authority::Applicant {
            name: name.parse().unwrap(),
            home: SiteId(1),
            public_key: None,
        };
        let batch = stolen
            .begin_batch(&group.api(1).directory().unwrap())
            .unwrap();
        batch.enroll_one(&group.paths, applicant).unwrap();
        let mut forger = group.van(name);
        forger.queue();
        wait_until("the forger to be turned away", || {
            forger.step(group.server(1));
            group
                .api(1)
                .counters()
                .unwrap()
                .server
                .dropped
                .contains_key(&why)
        });
        assert_eq!(forger.hellos_answered, 0);
    }
    theirs.report(group.router());
}

#[test]
fn a_provisioner_adds_a_server_without_the_root_key_and_its_revocation_cuts_that_server_off() {
    let group = Group::new();
    let mut van = group.enroll("van");
    group.run("rekey --fresh");
    group.run("credential issue provisioner ops");
    let mut added = None;
    without_the_root(&group, || {
        group.run("add --site 1 --provisioner wrenfield-group/credentials/ops.provisioner");
        added = Some(group.start_server(7));
        van.report(group.server(7));
    });
    let certified = group.api(7);

    group.run("credential revoke ops");
    wait_until("it to be cut off", || {
        certified.counters().unwrap().peers.connected == 0
    });
    assert_peer_port_refuses(&group, 1, &group.paths.server_folder(ServerId(7)));

    group.run("credential issue server 7 --out renewed");
    for file in ["cert.pem", "key.pem"] {
        fs::copy(
            group.path("renewed").join(file),
            group.paths.server_folder(ServerId(7)).join(file),
        )
        .unwrap();
    }
    // Not sooner: `up` has just learnt of this server, and could start it on the revoked certificate.
    drop(added);
    let _restarted = group.start_server(7);
    van.report(group.server(7));
}

#[test]
fn a_reader_with_over_two_thousand_connections_leaves_room_for_health_admins_and_other_readers() {
    daemon::allow_many_files();
    let group = Group::new();
    group.run("credential issue reader billing");
    let greedy = tls_of(&group, "reader");

    let calls = Vec::from_iter((0..2100).filter_map(|_| get(&group, &greedy, "/v1/health")));

    let count = |wanted| calls.iter().filter(|(status, _)| *status == wanted).count();
    assert_eq!(count(200), 2048);
    assert!(count(503) > 0);
    group.run("health --config wrenfield-group/servers/1/server.toml");
    group.run("rekey --server 1");
    let other = tls_of(&group, "credentials/billing.reader");
    let others = Vec::from_iter((0..512).map(|_| get(&group, &other, "/v1/health").unwrap()));
    assert!(others.iter().all(|(status, _)| *status == 200));
}

/// Both could be on disks from before a revocation.
#[test]
fn two_restarted_servers_that_have_met_only_each_other_give_no_report() {
    let group = Group::new();
    let session = group.enroll("van").vehicle.session();
    (1..=6).for_each(|id| group.kill(id));
    let (_restarted, admin) = ([1, 2].map(|id| group.start_server(id)), group.api(1));
    wait_until("them to talk", || {
        admin
            .counters()
            .is_ok_and(|it| it.peers.messages_received > 10)
    });

    let error = admin.summary(session).unwrap_err();
    assert!(
        error.to_string().contains("who has been revoked"),
        "{error}"
    );
}

#[test]
fn a_client_that_sends_the_root_after_its_certificate_as_openssl_does_is_served() {
    let group = Group::new();
    let folder = group.paths.dir().join("reader");
    let chain = ["cert.pem", "root.pem"].map(|file| fs::read(folder.join(file)).unwrap());
    fs::write(folder.join("cert.pem"), chain.concat()).unwrap();

    assert_eq!(
        get(&group, &tls_of(&group, "reader"), "/v1/health").map(|(status, _)| status),
        Some(200)
    );
}
