//! The API on a real socket, called by the real client. Each test takes the loop's place at the inbox.

use std::{
    io::{Read, Write},
    net::{SocketAddr, TcpStream},
    time::Duration,
};

use api::{Client, Error, Start};
use context::GroupTime;
use directory::{LogId, ServerId};
use mio::{Poll, Token, Waker};
use rustls::{
    ClientConfig, ClientConnection, RootCertStore, StreamOwned,
    pki_types::{CertificateDer, pem::PemObject},
};
use server::{Answer, Page, Refusal, Report, Request};
use wire::SessionId;

use super::*;
use crate::{
    inbox::{Inbox, Input},
    test_group::TestGroup,
};

const SESSION: SessionId = SessionId(0xabc);

struct Served {
    address: SocketAddr,
    inbox: Inbox,
    _poll: Poll,
    _api: Api,
}

impl Served {
    fn by(credentials: &Credentials) -> Self {
        let (poll, listener) = (Poll::new().unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
        let (address, inbox) =
            (listener.local_addr().unwrap(), Inbox::new(Waker::new(poll.registry(), Token(0)).unwrap()));
        Self { address, _api: Api::start(listener, credentials, inbox.sender()).unwrap(), inbox, _poll: poll }
    }

    /// Runs `caller`, and gives `on_call` every call that gets as far as the loop.
    fn during<T: Send>(&self, caller: impl FnOnce() -> T + Send, mut on_call: impl FnMut(Call)) -> T {
        thread::scope(|scope| {
            let (caller, mut inputs) = (scope.spawn(caller), Vec::new());
            while !caller.is_finished() {
                thread::sleep(Duration::from_millis(1));
                self.inbox.collect(&mut inputs);
                for input in inputs.drain(..) {
                    let Input::Call(call) = input else { panic!("only calls were made") };
                    on_call(*call);
                }
            }
            caller.join().unwrap()
        })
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
                client.status().err(),
                client.directory().err(),
                client.counters().err(),
                client.health().err(),
            ]
        };
        let commands = || {
            [
                client.rekey(1),
                client.rekey_fresh(&authority.fresh_handshake_key(1)),
                client.revoke(SESSION),
                client.cut(),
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
        assert!(self.during(commands, |call| count(call, &mut reached.1)).iter().all(Result::is_err));
        reached
    }
}

#[test]
fn a_reader_may_read_an_admin_may_do_all_and_nobody_else_anything() {
    let (group, other) = (TestGroup::found(), TestGroup::found());
    let served = Served::by(&group.server(1));

    assert_eq!(served.reached_by(&group.admin(), &group), (6, 7));
    assert_eq!(served.reached_by(&group.reader(), &group), (6, 0));
    assert_eq!(served.reached_by(&group.server(2), &group), (0, 0));
    assert_eq!(served.reached_by(&group.posing_with(&other.paths.admin()), &group), (0, 0));

    let refused = Client::new(&group.reader(), served.address).cut().unwrap_err();
    assert!(refused.to_string().contains("use an admin's credentials") && !refused.is_transient());
}

#[test]
fn a_caller_without_a_certificate_gets_no_answer() {
    let group = TestGroup::found();
    let served = Served::by(&group.server(1));
    let mut roots = RootCertStore::empty();
    roots.add(CertificateDer::from_pem_file(group.paths.admin().join("root.pem")).unwrap()).unwrap();
    let builder = ClientConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into());
    let config = builder
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_root_certificates(roots)
        .with_no_client_auth();
    let tls = ClientConnection::new(config.into(), "1.server.wrenfield".try_into().unwrap()).unwrap();
    let mut stream = StreamOwned::new(tls, TcpStream::connect(served.address).unwrap());

    let call = || {
        stream.write_all(b"GET /v1/status HTTP/1.1\r\nHost: a\r\n\r\n")?;
        stream.read(&mut [0])
    };

    assert!(served.during(call, |_| panic!("it reached the loop")).is_err());
}

#[test]
fn a_client_believes_only_a_server_of_its_group() {
    let (group, other) = (TestGroup::found(), TestGroup::found());

    for impostor in [group.reader(), group.posing_with(&other.paths.server_folder(ServerId(1)))] {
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
        let Call::Ask(Request::Reports { session: SESSION, start, .. }, responder) = call else { panic!() };
        end += 2;
        let first = match start {
            Start::From(first) => first,
            Start::Last(last) => end - last,
        };
        let report = |seq| Report { seq, received: GroupTime(seq), payload: vec![seq as u8].into() };
        responder
            .answer(Ok(Answer::Reports(Page { reports: (first..first + 2).map(report).collect(), end })));
    };
    let reports = served.during(|| client.reports(SESSION, Start::Last(6)), two_a_page).unwrap();

    assert!(reports.iter().map(|report| report.payload[0]).eq(4..10));
}

#[test]
fn a_refusal_reaches_the_caller_as_it_was_given() {
    let group = TestGroup::found();
    let served = Served::by(&group.server(1));
    let client = Client::new(&group.admin(), served.address);

    for (refusal, transient) in
        [(Refusal::Unavailable(LogId::Control), true), (Refusal::TooManyRekeys, false)]
    {
        let refuse = |call| {
            let Call::Ask(Request::Rekey { id: u64::MAX }, responder) = call else { panic!() };
            responder.answer(Err(refusal.clone()));
        };
        let error = served.during(|| client.rekey(u64::MAX), refuse).unwrap_err();
        assert_eq!(error.is_transient(), transient);
        assert!(matches!(error, Error::Refused(given) if given == refusal));
    }
}
