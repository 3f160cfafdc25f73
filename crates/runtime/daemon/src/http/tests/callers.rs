//! Who gets in, whose answers are given, and whose a client believes.

use api::{Identity, Scope};
use authority::{Authority, Issuer};
use directory::{Credential, Directory, Issues, Limits};

use super::*;
use crate::{clock, http::dials::Dialler};

const HOUR_MS: u64 = 3_600_000;

fn in_hours(hours: u64) -> WallTime {
    WallTime(WallTime::from_unix(clock::wall()).0 + hours * HOUR_MS)
}

fn until(expires: WallTime) -> Limits {
    Limits {
        expires: Some(expires),
        ..Limits::default()
    }
}

fn issue_within(group: &TestGroup, identity: Identity, limits: Limits) -> Credentials {
    let folder = group.paths.credential_folder(&identity);
    let authority = Authority::open(group.paths.dir()).unwrap();
    let scope = Scope::new(limits, None);
    authority.issue_within(identity, &scope, &folder).unwrap();
    Credentials::load(&folder).unwrap()
}

/// From a new issuer of that name, and for an hour.
fn issued_by(group: &TestGroup, issuer: &str, role: &str) -> Credentials {
    let issues = Some(Issues {
        roles: [role.into()].into(),
        longest_life_s: 7200,
    });
    let holder = Identity::new(role, &format!("ada.{issuer}")).unwrap();
    let issuer = Identity::Issuer(issuer.into());
    let [own, folder] = [&issuer, &holder].map(|it| group.paths.credential_folder(it));
    let limits = Limits {
        issues,
        ..Limits::default()
    };
    issue_within(group, issuer, limits);
    let scope = Scope::new(until(in_hours(1)), None);
    (Issuer::open(&own).unwrap().issue(&holder, &scope, &folder)).unwrap();
    Credentials::load(&folder).unwrap()
}

/// With all the records of the group's folder, and with these names revoked.
fn directory_without(group: &TestGroup, revoked: &[Identity]) -> Directory {
    let authority = Authority::open(group.paths.dir()).unwrap();
    let (mut directory, mut list) = (
        authority.directory().clone(),
        authority.credentials().unwrap(),
    );
    for holder in revoked {
        let never_listed = Credential {
            holder: holder.clone(),
            serial: 0,
            key: wire::RootPublic([0; 32]),
            root: 0,
            revoked: false,
            limits: None,
        };
        let record = list.get(holder).cloned().unwrap_or(never_listed);
        list.insert(authority.sign(Credential {
            revoked: true,
            ..record
        }));
    }
    directory.signed.credentials = list;
    directory
}

fn access(group: &TestGroup, directory: Directory, date: WallTime) -> Arc<Access> {
    let access = Access::new(group.server(1).holder().clone(), directory.into());
    access.follow_date(Some(date));
    access.into()
}

#[derive(Clone, Copy, Debug)]
enum End {
    Revoked,
    Replaced,
    ExpiredByTheGroupsDate,
    OfAnotherGroup,
    IssuerRevoked,
    RootRetired,
    Removed,
}

/// A new role does not compile until it has a row here.
fn ends_of(identity: &Identity) -> Vec<End> {
    use End::*;
    let own: &[_] = match identity {
        Identity::Admin(_) | Identity::Reader(_) | Identity::Scraper(_) => {
            &[Revoked, Replaced, ExpiredByTheGroupsDate, IssuerRevoked]
        }
        Identity::Gateway(_) | Identity::Sender(_) => &[Revoked, Replaced, ExpiredByTheGroupsDate],
        Identity::Enroller(_) | Identity::Workshop(_) => &[Revoked, ExpiredByTheGroupsDate],
        Identity::Server(_) => &[Replaced, Removed],
        // No call is open to these in the first place.
        Identity::Provisioner(_) | Identity::Issuer(_) | Identity::Root(_) => return Vec::new(),
    };
    [own, &[OfAnotherGroup, RootRetired]].concat()
}

/// Credentials for `identity`, and what server 1 knows once they have come to that end.
fn ended(group: &TestGroup, identity: &Identity, end: End) -> (Credentials, Arc<Access>) {
    let (role, name) = identity.role_and_name();
    let credentials = match end {
        End::ExpiredByTheGroupsDate => issue_within(group, identity.clone(), until(in_hours(1))),
        End::OfAnotherGroup => issue(&group.restored(), role, &name),
        End::IssuerRevoked => issued_by(group, "sso", role),
        _ => issue(group, role, &name),
    };
    let revoked = match end {
        End::Revoked => vec![identity.clone()],
        End::IssuerRevoked => vec![Identity::Issuer("sso".into())],
        End::RootRetired => vec![Identity::Root(0)],
        End::Replaced => {
            issue(group, role, &name);
            Vec::new()
        }
        _ => Vec::new(),
    };
    let mut directory = directory_without(group, &revoked);
    let is_removed = matches!(end, End::Removed);
    (directory.layout.removed).extend(is_removed.then_some(ServerId(2)));
    let hours = 2 * u64::from(matches!(end, End::ExpiredByTheGroupsDate));
    (credentials, access(group, directory, in_hours(hours)))
}

/// Bug 4063. Another test holds the list of routes to the API's description.
#[test]
fn no_route_is_open_to_any_role_however_its_key_has_ended() {
    let calls = routes::routes().into_iter().flat_map(|(path, _)| {
        ["GET", "POST", "PUT", "DELETE"].map(|it| format!("{it} {}", path.replace(['{', '}'], "")))
    });
    let calls = Vec::from_iter(calls.filter(|it| it != "POST /v1/credentials"));
    let roles = "admin reader scraper gateway sender enroller workshop server".split(' ');
    for identity in roles.map(|it| Identity::new(it, "2").unwrap()) {
        for end in ends_of(&identity) {
            let group = TestGroup::found();
            let served = Served::by(&group.server(1));
            let (credentials, access) = ended(&group, &identity, end);
            served.api.follow(access);

            let address = served.address;
            let status = |call: &&String| status_of(&mut connect(address, &credentials), call);
            let open = served.during(
                || calls.iter().find(|it| status(it) != Some(403)),
                |call| call.turn_away("this is a test"),
            );

            assert_eq!(open, None, "{identity}, {end:?}");
        }
    }
}

/// Bug 4060.
#[test]
fn no_answer_is_given_to_a_key_that_ends_while_its_call_waits() {
    let eve = Identity::Admin("eve".into());
    for (line, status) in [
        (format!("GET /v1/sessions/{SESSION}"), "403"),
        ("GET /v1/status".into(), "403"),
        (format!("GET /v1/sessions/{SESSION}/commands"), "503"),
        ("POST /v1/flush".into(), "503"),
    ] {
        let group = TestGroup::found();
        let served = Served::by(&group.server(1));
        let before = access(&group, directory_without(&group, &[]), in_hours(0));
        let (credentials, after) = ended(&group, &eve, End::Revoked);
        served.api.follow(before);

        let (head, body) = served.raw(&credentials, &line, |call| {
            let Call::Ask(_, responder) = call else {
                panic!()
            };
            served.api.follow(after.clone());
            responder.answer(Ok(Answer::WaitingFor(Vec::new())));
        });

        let has_ended = body.contains("revoked") || body.contains("may not have been carried out");
        assert!(head.contains(status) && has_ended, "{line}: {head} {body}");
    }
}

/// Bugs 4060 and 4063. The server itself judges requests, which its own tests show.
#[test]
fn a_server_that_has_just_started_does_only_what_a_recovery_needs() {
    let group = TestGroup::found();
    let served = Served::by(&group.server(1));
    let brief = issue_within(&group, Identity::Admin("ada".into()), until(in_hours(1)));
    let access = access(&group, directory_without(&group, &[]), in_hours(0));
    let passed = |credentials: &Credentials, of_revocations, awaits_the_date| {
        let client = Client::new(credentials, served.address);
        let probe = |step| {
            let (url, token) = ("lake".into(), 0);
            drop(client.probe_archive(&api::ArchiveProbe { url, token, step }))
        };
        let calls = || {
            drop(client.health());
            probe(api::ProbeStep::Write);
            probe(api::ProbeStep::Leave);
            drop(client.wipe_log());
        };
        let knowledge = Knowledge {
            of_its_group: true,
            of_revocations,
            awaits_the_date,
        };
        let mut passed = Vec::new();
        served.during(calls, |call| {
            passed.push(call.check(&access, knowledge).is_ok());
            call.turn_away("this is a test");
        });
        passed
    };

    assert_eq!(
        passed(&group.admin(), false, true),
        [true, true, false, false]
    );
    assert_eq!(passed(&brief, true, true), [false; 4]);
    assert_eq!(passed(&brief, true, false), [true; 4]);
}

/// Bug 4062.
#[test]
fn a_client_that_asks_one_server_believes_no_other_at_its_address() {
    let group = TestGroup::found();
    let served = Served::by(&group.server(1));
    let any = Client::new(&group.admin(), served.address);
    let [first, second] = [1, 2].map(|id| any.at_server(ServerId(id), served.address));

    // The first two leave connections open, which the third must not use.
    let reached = [&any, &first, &second, &second.at(served.address)].map(|client| {
        let answer = served.during(|| client.health(), |it| it.turn_away("this is a test"));
        !matches!(answer, Err(Error::Unreachable { .. }))
    });

    assert_eq!(reached, [true, true, false, true]);
}

/// Bug 4069. An announcer takes this for news that its server has been removed.
#[test]
fn a_key_in_the_servers_own_list_of_revocations_is_told_so() {
    let group = TestGroup::found();
    let removed = Identity::Server(ServerId(2));
    let served = Served::by(&group.server(1).distrusting(removed));
    let client = Client::new(&group.server(2), served.address);

    let answer = served.during(|| client.health(), |_| panic!("it reached the loop"));

    assert!(matches!(answer, Err(Error::Rejected { status: 403, .. })));
}

/// Bug 4004.
#[test]
fn an_operator_gets_in_past_readers_dials_and_a_dial_that_hangs_up_leaves_the_line() {
    let group = TestGroup::found();
    let served = Served::by(&group.server(1));
    let dials = &served.api.dials;
    dials.follow(types::Pressure::Full);
    dials.give_no_turns_to(Dialler::Anyone);
    let await_count = |count| {
        // Sooner than a dial would be dropped for its age.
        let deadline = std::time::Instant::now() + Duration::from_secs(8);
        while dials.count(Dialler::Anyone) != count {
            assert!(std::time::Instant::now() < deadline, "not {count} dials");
            thread::sleep(Duration::from_millis(1));
        }
    };
    let readers = [(); 3].map(|()| {
        let mut stream = connect(served.address, &group.reader());
        stream.conn.write_tls(&mut stream.sock).unwrap();
        stream
    });
    await_count(3);

    let operator = Client::for_an_operator(&group.admin(), served.address);
    let answer = served.during(|| operator.health(), |it| it.turn_away("this is a test"));

    assert!(matches!(answer, Err(Error::Rejected { .. })), "{answer:?}");
    drop(readers);
    await_count(0);
}

/// Bug 4073.
#[test]
fn no_read_and_no_refusal_reaches_the_files_that_keep_the_changes() {
    let group = TestGroup::found();
    let path = group.paths.dir().join("audit.jsonl");
    let extras = Extras {
        audit_log: Some(AuditFile::open(&path).unwrap()),
        health_port: None,
    };
    let served = Served::with(&group.server(1), extras);
    let scraper = issue(&group, "scraper", "prometheus");
    let (thief, access) = ended(&group, &Identity::Admin("eve".into()), End::Revoked);
    let known = access.directory.signed.credentials.clone();
    let news = directory_without(&group, &[scraper.identity().clone()]);
    served.api.follow(access);
    let [admin, scraper, thief] =
        [&group.admin(), &scraper, &thief].map(|it| Client::new(it, served.address));

    let calls = || {
        drop(admin.flush());
        for caller in [&admin, &scraper, &thief] {
            drop((caller.health(), caller.publish(&known)));
        }
        drop((scraper.flush(), thief.flush()));
        drop(thief.publish(&news.signed.credentials));
    };
    served.during(calls, |call| call.turn_away("this is a test"));

    let targets = |path: &std::path::Path| {
        let lines = std::fs::read_to_string(path).unwrap_or_default();
        let lines = lines.lines().filter_map(|it| serde_json::from_str(it).ok());
        Vec::from_iter(lines.map(|it: serde_json::Value| it["target"].clone()))
    };
    let [admins, scrapers] =
        ["admin", "scraper"].map(|it| path.with_extension(format!("changes-by-{it}")));
    let deadline = std::time::Instant::now() + Duration::from_secs(120);
    while targets(&path).len() < 10 || targets(&admins).len() < 2 {
        assert!(std::time::Instant::now() < deadline, "lines are missing");
        thread::sleep(Duration::from_millis(10));
    }
    assert_eq!(targets(&admins), ["/v1/flush", "/v1/credentials"]);
    assert!(!scrapers.exists());
}
