//! The API on a real socket, called by the real client. Each test takes the loop's place at the inbox.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::{Read, Write},
    net::{SocketAddr, TcpStream},
    time::Duration,
};

use api::{Client, Error, Start};
use directory::{LogId, ServerId};
use keys::{GroupTime, WallTime};
use mio::{Poll, Token, Waker};
use rustls::{
    ClientConfig, ClientConnection, RootCertStore, StreamOwned,
    pki_types::{CertificateDer, pem::PemObject},
};
use server::{
    Answer, ListedVehicle, Missing, Page, Query, Refusal, Report, Request, VehicleCursor,
    VehiclePage,
};
use wire::{SessionId, ShardId};

use super::*;
use crate::{
    inbox::{Inbox, Input},
    test_group::TestGroup,
};

mod callers;
mod orders;

const SESSION: SessionId = SessionId(0xabc);

struct Served {
    address: SocketAddr,
    inbox: Inbox,
    _poll: Poll,
    api: Api,
}

impl Served {
    fn by(credentials: &Credentials) -> Self {
        Self::with(credentials, Extras::default())
    }

    fn with(credentials: &Credentials, extras: Extras) -> Self {
        let (poll, listener) = (
            Poll::new().unwrap(),
            TcpListener::bind("127.0.0.1:0").unwrap(),
        );
        let (address, inbox) = (
            listener.local_addr().unwrap(),
            Inbox::new(Waker::new(poll.registry(), Token(0)).unwrap()),
        );
        Self {
            address,
            api: Api::start(listener, credentials, inbox.sender(), extras).unwrap(),
            inbox,
            _poll: poll,
        }
    }

    /// Runs `caller`, and gives `on_call` every call that gets as far as the loop.
    fn during<T: Send>(
        &self,
        caller: impl FnOnce() -> T + Send,
        mut on_call: impl FnMut(Call),
    ) -> T {
        thread::scope(|scope| {
            let (caller, mut inputs) = (scope.spawn(caller), Vec::new());
            while !caller.is_finished() {
                thread::sleep(Duration::from_millis(1));
                self.inbox.collect(&mut inputs);
                for input in inputs.drain(..) {
                    let Input::Call(call) = input else {
                        panic!("only calls were made")
                    };
                    on_call(*call);
                }
            }
            caller.join().unwrap()
        })
    }

    /// Sends a request line as another language's client might, and returns the answer's head and body.
    fn raw(
        &self,
        credentials: &Credentials,
        line: &str,
        on_call: impl FnMut(Call),
    ) -> (String, String) {
        let tls = ClientConnection::new(
            credentials.dialling().into(),
            "1.server.wrenfield".try_into().unwrap(),
        );
        let mut stream = StreamOwned::new(tls.unwrap(), TcpStream::connect(self.address).unwrap());
        let call = || {
            let mut answer = String::new();
            write!(
                stream,
                "{line} HTTP/1.1\r\nHost: a\r\nConnection: close\r\nAccept: application/x-ndjson\r\n\r\n"
            )
            .unwrap();
            stream.read_to_string(&mut answer).unwrap();
            answer
        };
        let answer = self.during(call, on_call);
        let (head, body) = answer.split_once("\r\n\r\n").unwrap();
        if !head.contains("transfer-encoding: chunked") {
            return (head.into(), body.into());
        }
        assert!(body.ends_with("0\r\n\r\n"), "it was broken off: {body}");
        // Sizes and chunks take turns, and JSON has no carriage return.
        (head.into(), body.split("\r\n").skip(1).step_by(2).collect())
    }

    /// How many of the client's reads, and how many of its commands, get as far as the loop.
    fn reached_by(&self, credentials: &Credentials, group: &TestGroup) -> (usize, usize) {
        let client = Client::new(credentials, self.address);
        let authority = authority::Authority::open(group.paths.dir()).unwrap();
        let member = authority.directory().layout.members[&ServerId(1)].clone();
        let reads = || {
            [
                client.reports(SESSION, Start::Last(1)).err(),
                client.summary(SESSION).err(),
                client.find("van").err(),
                client.feed_end(SESSION.prefix().root()).err(),
                client.status().err(),
                client.directory().err(),
                client.counters().err(),
                client.health().err(),
            ]
        };
        let commands = || {
            [
                client.rekey(1),
                client.rekey_fresh(&api::FreshRekey {
                    surveyed: None,
                    secret: authority.unsurveyed_series(Default::default()).unwrap(),
                    signed: Default::default(),
                    removed: [].into(),
                }),
                client.revoke(SESSION),
                client.flush(),
                client.compact(7),
                client.split(wire::ShardId(10_007)),
                client.mark_history_lost(),
                client.retain(None),
                client.add(ServerId(6), member, None),
                client.drain(ServerId(1)),
                client.remove(ServerId(1)),
            ]
        };
        let mut reached = (0, 0);
        let count = |call: Call, count: &mut usize| {
            *count += 1;
            call.turn_away("this is a test");
        };
        self.during(reads, |call| count(call, &mut reached.0));
        assert!(
            self.during(commands, |call| count(call, &mut reached.1))
                .iter()
                .all(Result::is_err)
        );
        reached
    }
}

#[test]
fn a_reader_may_read_an_admin_may_do_all_and_nobody_else_anything() {
    let (group, other) = (TestGroup::found(), TestGroup::found());
    let served = Served::by(&group.server(1));

    assert_eq!(served.reached_by(&group.admin(), &group), (8, 11));
    assert_eq!(served.reached_by(&group.reader(), &group), (8, 0));
    assert_eq!(
        served.reached_by(&group.server(1), &group),
        (2, 0),
        "only health and status"
    );
    assert_eq!(served.reached_by(&group.server(2), &group), (2, 0));
    assert_eq!(
        served.reached_by(&group.posing_with(&other.paths.admin()), &group),
        (0, 0)
    );

    let refused = Client::new(&group.reader(), served.address)
        .flush()
        .unwrap_err();
    assert!(refused.to_string().contains("use an admin's credentials") && !refused.is_transient());
}

#[test]
fn a_provisioner_can_certify_only_servers() {
    let group = TestGroup::found();
    let (served, folder) = (Served::by(&group.server(1)), group.paths.dir().join("ops"));
    let provisioner = api::Identity::Provisioner("ops".into());
    authority::Authority::open(group.paths.dir())
        .unwrap()
        .issue(provisioner.clone(), &folder)
        .unwrap();
    let read = |file| std::fs::read_to_string(folder.join(file)).unwrap();
    let (chain, key) = (
        read("cert.pem"),
        rcgen::KeyPair::from_pem(&read("key.pem")).unwrap(),
    );
    let mut issuer = rcgen::CertificateParams::default();
    issuer.distinguished_name = rcgen::DistinguishedName::new();
    issuer
        .distinguished_name
        .push(rcgen::DnType::CommonName, provisioner.to_string());
    let issuer = rcgen::Issuer::new(issuer, key);

    // It certifies its own key, so that only the certificate need be swapped.
    let reached_as = |name: &str| {
        let made = rcgen::CertificateParams::new([name.into()])
            .unwrap()
            .signed_by(issuer.key(), &issuer);
        std::fs::write(folder.join("cert.pem"), made.unwrap().pem() + &chain).unwrap();
        served.reached_by(&Credentials::load(&folder).unwrap(), &group)
    };
    assert_eq!(
        ["1.server.wrenfield", "eve.admin.wrenfield"].map(reached_as),
        [(2, 0), (0, 0)]
    );
}

#[test]
fn a_caller_without_a_certificate_gets_no_answer() {
    let group = TestGroup::found();
    let served = Served::by(&group.server(1));
    let mut roots = RootCertStore::empty();
    roots
        .add(CertificateDer::from_pem_file(group.paths.admin().join("root.pem")).unwrap())
        .unwrap();
    let builder =
        ClientConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into());
    let config = builder
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_root_certificates(roots)
        .with_no_client_auth();
    let tls =
        ClientConnection::new(config.into(), "1.server.wrenfield".try_into().unwrap()).unwrap();
    let mut stream = StreamOwned::new(tls, TcpStream::connect(served.address).unwrap());

    let call = || {
        stream.write_all(b"GET /v1/status HTTP/1.1\r\nHost: a\r\n\r\n")?;
        stream.read(&mut [0])
    };

    assert!(
        served
            .during(call, |_| panic!("it reached the loop"))
            .is_err()
    );
}

#[test]
fn a_client_believes_only_a_server_of_its_group() {
    let (group, other) = (TestGroup::found(), TestGroup::found());

    for impostor in [
        group.reader(),
        group.posing_with(&other.paths.server_folder(ServerId(1))),
    ] {
        let served = Served::by(&impostor);
        let client = Client::new(&group.admin(), served.address);
        let answer = served.during(|| client.status(), |_| panic!("it sent its call"));
        assert!(matches!(answer, Err(Error::Unreachable { .. })));
    }
}

#[test]
fn a_client_follows_pages_but_does_not_chase_a_growing_session() {
    let group = TestGroup::found();
    let served = Served::by(&group.server(1));
    let client = Client::new(&group.reader(), served.address);
    let mut end = 8;

    let two_a_page = |call| {
        let Call::Ask(
            Request::Query(Query::Reports {
                session: SESSION,
                start,
                ..
            }),
            responder,
        ) = call
        else {
            panic!()
        };
        end += 2;
        let first = match start {
            Start::From(first) => first,
            Start::Last(last) => end - last,
        };
        let report = |seq| Report {
            making: Default::default(),
            seq,
            position: GroupTime(0),
            received: WallTime(seq),
            payload: vec![seq as u8].into(),
        };
        responder.answer(Ok(Answer::Reports(Page {
            reports: (first..first + 2).map(report).collect(),
            end,
            kept_from: None,
            erased: false,
            perhaps_incomplete: false,
            unconfirmed_after: None,
        })));
    };
    let reports = served
        .during(|| client.reports(SESSION, Start::Last(6)), two_a_page)
        .unwrap();

    assert!(reports.iter().map(|report| report.payload[0]).eq(4..10));
}

#[test]
fn a_query_that_has_had_its_first_page_outlasts_refusals_of_the_next() {
    let group = TestGroup::found();
    let served = Served::by(&group.server(1));
    let client =
        Client::new(&group.reader(), served.address).with_timeout(Duration::from_secs(600));
    let mut refusals = 0..400;
    let one_a_page = |call| {
        let Call::Ask(
            Request::Query(Query::Reports {
                start: Start::From(seq),
                ..
            }),
            responder,
        ) = call
        else {
            panic!()
        };
        if seq > 0 && refusals.next().is_some() {
            return responder.answer(Err(Refusal::Overloaded { retry_after_ms: 0 }));
        }
        let report = Report {
            making: Default::default(),
            seq,
            position: GroupTime(0),
            received: WallTime(0),
            payload: "x".into(),
        };
        responder.answer(Ok(Answer::Reports(Page {
            reports: vec![report],
            end: 2,
            kept_from: None,
            erased: false,
            perhaps_incomplete: false,
            unconfirmed_after: None,
        })));
    };

    let reports = served.during(|| client.reports(SESSION, Start::From(0)), one_a_page);

    assert_eq!(reports.unwrap().len(), 2);
}

#[test]
fn a_read_carries_its_callers_timeout_and_is_made_again_after_the_wait_that_a_refusal_gives() {
    let group = TestGroup::found();
    let served = Served::by(&group.server(1));
    let (timeout, wait) = (
        Duration::from_secs(600),
        Refusal::OVERLOADED.retry_after().unwrap(),
    );
    let client = Client::new(&group.reader(), served.address).with_timeout(timeout);
    let mut timeouts = Vec::new();

    let refuse_once = |call| {
        let Call::Ask(Request::Query(Query::Summary { .. }), responder) = call else {
            panic!()
        };
        timeouts.push(responder.timeout);
        responder.answer(if timeouts.len() == 1 {
            Err(Refusal::OVERLOADED)
        } else {
            Ok(Answer::Summary(None))
        });
    };
    served
        .during(|| client.summary(SESSION), refuse_once)
        .unwrap();

    assert!(
        timeouts[0] > timeout / 2 && timeouts[1] <= timeout - wait,
        "{timeouts:?}"
    );
    let refuse = |call| {
        let Call::Ask(_, responder) = call else {
            panic!()
        };
        responder.answer(Err(Refusal::OVERLOADED));
    };
    let (head, _) = served.raw(
        &group.reader(),
        &format!("GET /v1/sessions/{SESSION}"),
        refuse,
    );
    assert!(
        head.contains("503") && head.contains("retry-after: 1"),
        "{head}"
    );
}

#[test]
fn a_refusal_reaches_the_caller_as_it_was_given() {
    let group = TestGroup::found();
    let served = Served::by(&group.server(1));
    let client = Client::new(&group.admin(), served.address);

    for (refusal, transient) in [
        (Refusal::Unavailable(LogId::Control), true),
        (Refusal::TooManyRekeys, false),
    ] {
        let refuse = |call| {
            let Call::Ask(Request::Rekey { id: u64::MAX }, responder) = call else {
                panic!()
            };
            responder.answer(Err(refusal.clone()));
        };
        let error = served
            .during(|| client.rekey(u64::MAX), refuse)
            .unwrap_err();
        assert_eq!(error.is_transient(), transient);
        assert!(matches!(error, Error::Refused(given) if given == refusal));
    }
}

/// Bug 3015. A generated client gives 32 bits to an integer that has no format.
#[test]
fn every_integer_in_the_description_has_a_width_and_times_have_64_bits() {
    use yaml_rust2::Yaml;

    fn check(name: &str, node: &Yaml) -> usize {
        let is_integer = |it: &Yaml| it.as_str() == Some("integer");
        let types = node["type"].as_vec().into_iter().flatten();
        if types.chain([&node["type"]]).any(is_integer) {
            let is_small = !(name == "Time" || name.ends_with("_ms") || name.ends_with("seq"));
            match node["format"].as_str() {
                Some("int64" | "uint64") => {}
                Some("int32") if is_small => {}
                format => panic!("{name} has the format {format:?}"),
            }
            return 1;
        }
        let name_of = |key: &Yaml| node["name"].as_str().or(key.as_str()).map(String::from);
        let fields = node.as_hash().into_iter().flatten();
        let fields = fields.map(|(key, it)| check(&name_of(key).unwrap_or_default(), it));
        let items = node.as_vec().into_iter().flatten();
        fields.chain(items.map(|it| check(name, it))).sum()
    }

    let description = yaml_rust2::YamlLoader::load_from_str(api::OPENAPI).unwrap();
    assert!(check("", &description[0]) > 50);
}

#[test]
fn the_description_that_is_served_lists_exactly_the_calls_that_are() {
    let group = TestGroup::found();
    let served = Served::by(&group.server(1));
    let call = |line: String| served.raw(&group.admin(), &line, |_| panic!("it reached the loop"));

    let description =
        yaml_rust2::YamlLoader::load_from_str(&call("GET /v1/openapi.yaml".into()).1).unwrap();
    let described = description[0]["paths"]
        .as_hash()
        .unwrap()
        .iter()
        .map(|(path, item)| {
            let keys = item
                .as_hash()
                .unwrap()
                .keys()
                .map(|key| key.as_str().unwrap().to_uppercase());
            (
                path.as_str().unwrap(),
                keys.filter(|key| key != "PARAMETERS")
                    .collect::<BTreeSet<_>>(),
            )
        });
    let routed = routes::routes().into_iter().map(|(path, _)| {
        let (head, _) = call(format!("OPTIONS {}", path.replace(['{', '}'], "")));
        let allowed = head
            .lines()
            .find_map(|line| line.strip_prefix("allow: "))
            .unwrap();
        (
            path,
            allowed
                .split(',')
                .filter(|method| *method != "HEAD")
                .map(String::from)
                .collect(),
        )
    });

    assert_eq!(BTreeMap::from_iter(described), BTreeMap::from_iter(routed));
}

#[test]
fn a_stream_spans_pages_and_keeps_to_the_range_that_was_asked_for() {
    let group = TestGroup::found();
    let served = Served::by(&group.server(1));
    let three_a_page = |call| {
        let Call::Ask(Request::Query(Query::Reports { start, limit, .. }), responder) = call else {
            panic!()
        };
        let asked = match start {
            Start::From(first) => first,
            Start::Last(last) => 10 - last,
        };
        let (first, kept_from) = (asked.max(2), (asked < 2).then_some(2));
        let report = |seq| Report {
            making: Default::default(),
            seq,
            position: GroupTime(0),
            received: WallTime(0),
            payload: "x".into(),
        };
        let reports = (first..10)
            .take(limit.clamp(1, 3) as usize)
            .map(report)
            .collect();
        responder.answer(Ok(Answer::Reports(Page {
            erased: false,
            perhaps_incomplete: false,
            unconfirmed_after: None,
            reports,
            end: 10,
            kept_from,
        })));
    };
    let stream = |query| {
        served
            .raw(
                &group.reader(),
                &format!("GET /v1/sessions/{SESSION}/reports?{query}"),
                three_a_page,
            )
            .1
    };
    let lines = |seqs: std::ops::Range<u64>| {
        String::from_iter(
            seqs.map(|seq| format!("{{\"seq\":{seq},\"received_ms\":0,\"payload\":\"eA==\"}}\n")),
        )
    };

    assert_eq!(stream(""), "{\"kept_from\":2}\n".to_owned() + &lines(2..10));
    assert_eq!(stream("from=3&until=8"), lines(3..8));
    assert_eq!(stream("last=7&limit=5"), lines(3..8));
    assert_eq!(stream("from=5&until=5"), "");
}

#[test]
fn a_stream_of_vehicles_follows_every_cursor_and_waits_out_an_overload() {
    let group = TestGroup::found();
    let served = Served::by(&group.server(1));
    let mut is_overloaded = false;
    // Shard 0 has split, and each of its children has two pages of one vehicle.
    let shards = |call| {
        let Call::Ask(
            Request::Query(Query::Vehicles {
                cursor,
                latest: true,
            }),
            responder,
        ) = call
        else {
            panic!()
        };
        let VehicleCursor { shard, after } = cursor;
        let session = SessionId(shard.0 * 2 + u64::from(after.is_some()));
        let next = match (shard.0, after) {
            (0, _) => vec![ShardId(1).into(), ShardId(2).into()],
            (_, None) => vec![VehicleCursor {
                shard,
                after: Some(session),
            }],
            _ => Vec::new(),
        };
        let summary = r#"{"reports":1,"erased":0,"connected":true,"revoked":false,"supports":0}"#;
        let vehicle = ListedVehicle {
            newest: None,
            session,
            summary: serde_json::from_str(summary).unwrap(),
            latest: Some(Err(Missing::Lost)),
        };
        let vehicles = Vec::from_iter((shard.0 > 0).then_some(vehicle));
        responder.answer(
            match shard.0 == 2 && !std::mem::replace(&mut is_overloaded, true) {
                true => Err(Refusal::OVERLOADED),
                false => Ok(Answer::Vehicles(VehiclePage {
                    shard,
                    vehicles,
                    next,
                })),
            },
        );
    };

    let (_, body) = served.raw(
        &group.reader(),
        "GET /v1/vehicles?cursor=0&latest=true",
        shards,
    );

    let mut lines = Vec::from_iter(body.lines());
    lines.sort();
    let line = |id| {
        format!(
            r#"{{"name":null,"session":"{id:016x}","reports":1,"last_heard_ms":null,"connected":true,"revoked":false,"missing":"lost"}}"#
        )
    };
    assert_eq!(lines, [2, 3, 4, 5].map(line));
}

#[test]
fn an_answer_of_the_wrong_kind_tells_the_caller_to_try_again() {
    let group = TestGroup::found();
    let (served, admin) = (Served::by(&group.server(1)), group.admin());
    let mut judged = 0;
    for (path, _) in routes::routes() {
        let path = path.replace("{session}", &SESSION.to_string());
        let path = path.replace("{cursor}", "v1-0-0").replace(['{', '}'], "");
        for method in ["GET", "POST", "PUT", "DELETE"] {
            let mut was_asked = false;
            let (head, _) = served.raw(&admin, &format!("{method} {path}"), |call| match call {
                Call::Ask(_, responder) => {
                    was_asked = true;
                    responder.answer(Ok(Answer::OfShard(types::ShardAnswer::Parts(Vec::new()))));
                }
                call => call.turn_away("this is a test"),
            });
            assert!(
                !was_asked || head.starts_with("HTTP/1.1 503"),
                "{method} {path}: {head}"
            );
            judged += usize::from(was_asked);
        }
    }
    assert!(judged >= 15, "{judged}");
}

#[test]
fn every_mistake_in_a_call_is_answered_in_json() {
    let group = TestGroup::found();
    let served = Served::by(&group.server(1));

    for (line, status) in [
        (
            &*format!("GET /v1/sessions/{SESSION}/reports?from=soon"),
            "400",
        ),
        ("GET /v1/feed?since_ms=-1", "400"),
        ("GET /v1/vehicles/%ff", "400"),
        ("DELETE /v1/servers/first", "400"),
        ("POST /v1/rekey", "415"),
        ("PUT /v1/status", "405"),
        ("GET /v2", "404"),
    ] {
        let (head, body) = served.raw(&group.admin(), line, |_| panic!("it reached the loop"));
        assert!(
            head.contains(status) && head.contains("content-type: application/json"),
            "{line}: {head}"
        );
        assert!(
            !serde_json::from_str::<api::Problem>(&body)
                .unwrap()
                .error
                .is_empty(),
            "{line}"
        );
    }
}

fn issue(group: &TestGroup, role: &str, name: &str) -> Credentials {
    let identity = api::Identity::new(role, name).unwrap();
    let folder = group.paths.credential_folder(&identity);
    let authority = authority::Authority::open(group.paths.dir()).unwrap();
    authority.issue(identity, &folder).unwrap();
    Credentials::load(&folder).unwrap()
}

impl Served {
    /// Gives the API the authority's present list, and removes server 3.
    fn follow(&self, group: &TestGroup, me: &Credentials) {
        let authority = authority::Authority::open(group.paths.dir()).unwrap();
        let mut directory = authority.directory().clone();
        directory.signed.credentials = authority.credentials().unwrap();
        directory.layout.removed.insert(ServerId(3));
        self.api
            .follow(Access::new(me.holder().clone(), directory.into()).into());
    }
}

fn connect(
    address: SocketAddr,
    credentials: &Credentials,
) -> StreamOwned<ClientConnection, TcpStream> {
    let name = "1.server.wrenfield".try_into().unwrap();
    let tls = ClientConnection::new(credentials.dialling().into(), name).unwrap();
    let socket = TcpStream::connect(address).unwrap();
    socket.set_nodelay(true).unwrap();
    StreamOwned::new(tls, socket)
}

/// Sends a call, and reads no more of the answer than its status.
fn status_of(stream: &mut (impl Read + Write), line: &str) -> Option<u16> {
    let mut head = [0; 12];
    stream
        .write_all(format!("{line} HTTP/1.1\r\nHost: a\r\n\r\n").as_bytes())
        .ok()?;
    stream.read_exact(&mut head).ok()?;
    str::from_utf8(&head[9..]).ok()?.parse().ok()
}

#[test]
fn every_route_is_closed_to_ended_keys_and_to_every_role_that_is_not_listed_for_it() {
    let group = TestGroup::found();
    let (me, replaced) = (group.server(1), group.admin());
    issue(&group, "admin", "operator");
    let foreign = issue(&group.restored(), "admin", "tester");
    let (enroller, scraper) = (
        issue(&group, "enroller", "factory"),
        issue(&group, "scraper", "s"),
    );
    let (acme, scope) = (
        api::Identity::Reader("acme".into()),
        api::Scope::new(Default::default(), Some([].into())),
    );
    let folder = group.paths.credential_folder(&acme);
    let authority = authority::Authority::open(group.paths.dir()).unwrap();
    authority.issue_within(acme, &scope, &folder).unwrap();
    let partial = Credentials::load(&folder).unwrap();
    let gateway = issue(&group, "gateway", "depot");
    let workshop = issue(&group, "workshop", "leeds");
    let sender = issue(&group, "sender", "dispatch");
    let served = Served::by(&me);
    served.follow(&group, &me);
    let address = served.address;

    // HEAD is given as GET, and the one call that any key may make is left out.
    let open_to = |credentials: &Credentials| {
        let methods = ["GET", "HEAD", "POST", "PUT", "DELETE", "PATCH"];
        let calls = routes::routes()
            .into_iter()
            .flat_map(|(path, _)| methods.map(|it| format!("{it} {path}")));
        let is_open = |call: &String| {
            let line = call.replace(['{', '}'], "");
            status_of(&mut connect(address, credentials), &line).unwrap() != 403
        };
        let calls = Vec::from_iter(calls);
        let open = served.during(
            || Vec::from_iter(calls.into_iter().filter(is_open)),
            |call| call.turn_away("this is a test"),
        );
        let mut open = BTreeSet::from_iter(open.iter().map(|it| it.replace("HEAD", "GET")));
        assert!(open.remove("POST /v1/credentials"));
        Vec::from_iter(open)
    };

    for ended in [replaced, foreign, group.server(3)] {
        assert_eq!(open_to(&ended), [""; 0], "{}", ended.identity());
    }
    // It is a POST only because its list of vehicles is long.
    let mut beyond_gets = open_to(&group.reader());
    beyond_gets.retain(|it| !it.starts_with("GET"));
    assert_eq!(beyond_gets, ["POST /v1/commands/status"]);
    assert_eq!(
        open_to(&sender),
        [
            "GET /v1/commands/feed",
            "GET /v1/commands/{id}/totals",
            "GET /v1/directory",
            "GET /v1/health",
            "GET /v1/sessions/{session}/commands",
            "GET /v1/vehicles/{name}",
            "POST /v1/commands",
            "POST /v1/commands/abandon",
            "POST /v1/commands/cancel",
            "POST /v1/commands/status"
        ]
    );
    assert_eq!(open_to(&scraper), ["GET /metrics", "GET /v1/health"]);
    assert_eq!(
        open_to(&group.server(2)),
        ["GET /v1/health", "GET /v1/status", "PUT /v1/reservations"]
    );
    assert_eq!(
        open_to(&enroller),
        [
            "GET /v1/directory",
            "GET /v1/health",
            "GET /v1/sessions/{session}",
            "GET /v1/vehicles/{name}",
            "POST /v1/vehicles"
        ]
    );
    assert_eq!(
        open_to(&partial),
        [
            "directory",
            "feed",
            "feed/{cursor}",
            "health",
            "openapi.yaml",
            "sessions/{session}",
            "sessions/{session}/reports",
            "vehicles",
            "vehicles/{name}"
        ]
        .map(|it| format!("GET /v1/{it}"))
    );
    assert_eq!(
        open_to(&gateway),
        [
            "GET /v1/commands/feed",
            "GET /v1/directory",
            "GET /v1/health",
            "GET /v1/vehicles/{name}",
            "POST /v1/batches",
            "POST /v1/commands/relay"
        ]
    );
    assert_eq!(
        open_to(&workshop),
        [
            "GET /v1/directory",
            "GET /v1/health",
            "GET /v1/vehicles/{name}",
            "POST /v1/replacements",
            "POST /v1/sessions/{session}/confirm"
        ]
    );
}

#[test]
fn a_server_that_has_missed_a_replacement_does_not_call_the_new_key_revoked() {
    let group = TestGroup::found();
    let (me, replaced) = (group.server(1), issue(&group, "reader", "billing"));
    issue(&group, "reader", "billing");
    let served = Served::by(&me);
    served.follow(&group, &me);
    let later = issue(&group, "reader", "billing");

    let status = |it| status_of(&mut connect(served.address, it), "GET /v1/feed");
    assert_eq!([&replaced, &later].map(status), [Some(403), Some(503)]);
}

#[test]
fn keys_that_end_lose_their_connections_and_keep_out_no_later_key() {
    let group = TestGroup::found();
    let (me, stolen) = (group.server(1), group.server(2));
    let served = Served::by(&me);
    served.follow(&group, &me);
    let address = served.address;
    let ask = |credentials: &Credentials| {
        let mut stream = connect(address, credentials);
        (status_of(&mut stream, "GET /v1/health"), stream)
    };
    let is_let_in = |credentials: &Credentials| {
        let mut reached = false;
        let asked = served.during(
            || ask(credentials),
            |call| {
                reached = true;
                call.turn_away("this is a test");
            },
        );
        reached.then_some(asked.1)
    };
    let held = Vec::from_iter(std::iter::from_fn(|| is_let_in(&stolen)));
    assert!(!held.is_empty() && is_let_in(&group.server(4)).is_none());

    let renewed = issue(&group, "server", "2");
    served.follow(&group, &me);

    // The thief never says a word on these, and there are more than the servers' share.
    let _more = [(); 20].map(|()| {
        let mut stream = connect(address, &stolen);
        stream.conn.complete_io(&mut stream.sock).unwrap();
        stream
    });
    let began = std::time::Instant::now();
    while is_let_in(&renewed).is_none() {
        assert!(began.elapsed() < Duration::from_secs(50), "it is kept out");
    }
    for mut stream in held {
        // Sooner than it would be for being idle.
        stream
            .sock
            .set_read_timeout(Some(Duration::from_secs(45)))
            .unwrap();
        let ended = stream.read_to_end(&mut Vec::new());
        assert!(
            ended.is_ok() || ended.is_err_and(|it| it.kind() != std::io::ErrorKind::WouldBlock)
        );
    }
}

#[test]
fn a_reader_that_stops_reading_is_refused_more_pages_until_it_lets_go() {
    let group = TestGroup::found();
    let (served, reader) = (Served::by(&group.server(1)), group.reader());
    let page_of_16_mib = |call| {
        let Call::Ask(_, responder) = call else {
            panic!()
        };
        let report = Report {
            making: Default::default(),
            seq: 0,
            position: GroupTime(0),
            received: WallTime(0),
            payload: vec![0; 12 << 20].into(),
        };
        responder.answer(Ok(Answer::Reports(Page {
            reports: vec![report],
            end: 1,
            kept_from: None,
            erased: false,
            perhaps_incomplete: false,
            unconfirmed_after: None,
        })));
    };
    let ask = |credentials: &Credentials| {
        let mut stream = connect(served.address, credentials);
        let line = format!("GET /v1/sessions/{SESSION}/reports");
        (
            served
                .during(|| status_of(&mut stream, &line), page_of_16_mib)
                .unwrap(),
            stream,
        )
    };

    let stalled = [(); 5].map(|()| ask(&reader));

    assert_eq!(stalled.each_ref().map(|it| it.0), [200, 200, 200, 503, 503]);
    assert_eq!(ask(&issue(&group, "reader", "other")).0, 200);
    drop(stalled);
    let began = std::time::Instant::now();
    while ask(&reader).0 != 200 {
        assert!(
            began.elapsed() < Duration::from_secs(60),
            "its room was not given back"
        );
    }
}
