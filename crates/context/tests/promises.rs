//! What servers that have never spoken to each other agree on, and what they refuse.

use std::{collections::HashSet, net::SocketAddr, time::Duration};

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use wire::*;
use wrenfield_context::*;

const FOUNDED: GroupTime = GroupTime(1_800_000_000_000);
const HOUR: Duration = Duration::from_secs(3600);
const SESSION: SessionId = SessionId(0x0007_0000_0000_002a);
const GENERATION: Generation = Generation(0x0000_0100_0000_0005);

struct Group {
    root: RootKey,
    secret: GroupSecret,
    schedule: Schedule,
    seeds: Seeds,
    rng: ChaCha8Rng,
}

impl Group {
    fn new(period: Duration) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        let (root, secret) = (RootKey::from_seed(&[1; 32]), GroupSecret::random(&mut rng));
        let schedule = Schedule { founded: FOUNDED, period_ms: period.as_millis() as u64 };
        let seeds = Seeds::new(HandshakeSeed::new(0, &secret, &root, &mut rng), &schedule, FOUNDED, &mut rng);
        Self { root, secret, schedule, seeds, rng }
    }

    fn start_fresh_series(&mut self) {
        let handshake = HandshakeSeed::new(self.seeds.series() + 1, &self.secret, &self.root, &mut self.rng);
        self.seeds = Seeds::new(handshake, &self.schedule, FOUNDED, &mut self.rng);
    }

    /// A server that has only just been sent the seeds.
    fn cold_keyring(&self) -> Keyring {
        Keyring::new(&self.secret, &postcard::from_bytes(&postcard::to_stdvec(&self.seeds).unwrap()).unwrap())
    }

    fn responder(&self) -> Responder {
        Responder::new(&self.secret, &self.seeds, self.root.public())
    }

    fn grant(&self, epoch: Epoch) -> Grant {
        self.cold_keyring().grant(SESSION, GENERATION, epoch, &self.schedule, FOUNDED).unwrap()
    }

    fn enroll(&mut self) -> Credentials {
        self.root.enroll(SESSION, Secret::random(&mut self.rng), *self.seeds.handshake_key())
    }

    fn hello(&mut self, credentials: &Credentials) -> Hello {
        Initiator::new(credentials, &credentials.handshake_key, Secret::random(&mut self.rng)).unwrap().hello
    }

    fn greet(&mut self, hello: &Hello) -> Result<Greeted, Refusal> {
        self.responder().greet(hello, Secret::random(&mut self.rng))
    }
}

fn period(period: u32) -> Epoch {
    Epoch { period, ..Epoch::default() }
}

fn packet_under(grant: &Grant) -> Vec<u8> {
    let mut buffer = [0; MAX_DATAGRAM_BYTES];
    let mut writer = PacketWriter::new(&mut buffer, 0);
    assert!(writer.push(b"report"));
    let header = Header { epoch: grant.epoch, ticket: grant.ticket, packet_number: 0 };
    let (length, _) = writer.seal(header, false, &grant.packet_key);
    buffer[..length].to_vec()
}

fn open(keyring: &mut Keyring, bytes: &[u8]) -> Result<(SessionId, Generation, Secret), Unopened> {
    let Ok(Datagram::Packet(packet)) = Datagram::parse(bytes) else { panic!("not a packet") };
    keyring.open(&packet, &mut [0; MAX_DATAGRAM_BYTES]).map(|it| (it.session, it.generation, it.ack_key))
}

#[test]
fn a_cold_server_opens_a_packet_of_any_period_or_forced_step_and_no_two_share_a_key() {
    let group = Group::new(HOUR);
    let (mut cold, mut keys, mut tickets) = (group.cold_keyring(), HashSet::new(), HashSet::new());
    for epoch in (0..24).flat_map(|number| [0, 1, 255].map(|step| Epoch { step, ..period(number) })) {
        let grant = group.grant(epoch);

        assert_eq!(open(&mut cold, &packet_under(&grant)), Ok((SESSION, GENERATION, grant.ack_key.clone())));
        assert!(keys.insert(*grant.packet_key.expose()) && keys.insert(*grant.ack_key.expose()));
        assert!(tickets.insert(grant.ticket), "an observer could link two epochs");
    }
}

#[test]
fn a_packet_with_any_bit_flipped_is_not_opened() {
    let group = Group::new(HOUR);
    let (mut keyring, packet) = (group.cold_keyring(), packet_under(&group.grant(period(0))));
    for bit in 8..8 * packet.len() {
        let mut altered = packet.clone();
        altered[bit / 8] ^= 1 << (bit % 8);
        assert!(open(&mut keyring, &altered).is_err(), "bit {bit}");
    }
}

#[test]
fn one_vehicles_key_does_not_work_with_anothers_ticket() {
    let group = Group::new(HOUR);
    let mut keyring = group.cold_keyring();
    let thief = keyring.grant(SessionId(1), GENERATION, period(0), &group.schedule, FOUNDED).unwrap();

    let forged = packet_under(&Grant { ticket: group.grant(period(0)).ticket, ..thief });
    assert_eq!(open(&mut keyring, &forged), Err(Unopened::Forged));
}

#[test]
fn the_seeds_on_a_stolen_disk_open_nothing_without_the_group_secret() {
    let group = Group::new(HOUR);
    let mut thief = Keyring::new(&GroupSecret(Secret::new([0; 32])), &group.seeds);

    assert_eq!(open(&mut thief, &packet_under(&group.grant(period(0)))), Err(Unopened::Forged));
}

#[test]
fn a_fresh_series_locks_out_a_server_that_kept_all_it_knew() {
    let mut group = Group::new(HOUR);
    let (mut thief, old_responder, old) = (group.cold_keyring(), group.responder(), group.grant(period(0)));
    group.start_fresh_series();
    let new = group.grant(Epoch { series: 1, ..period(0) });
    let credentials = group.enroll();
    let hello = group.hello(&credentials);

    assert_eq!(open(&mut thief, &packet_under(&new)), Err(Unopened::NotYetKnown));
    assert_eq!(open(&mut group.cold_keyring(), &packet_under(&old)), Err(Unopened::Expired));
    assert_eq!(old_responder.check_series(&hello), Err(Refusal::NewerSeries));
}

#[test]
fn an_erased_period_is_expired_and_an_unminted_one_is_not_yet_known() {
    let mut group = Group::new(HOUR);
    let (mut behind, first) = (group.cold_keyring(), packet_under(&group.grant(period(0))));

    assert!(!group.seeds.erase_ended(&group.schedule, FOUNDED + HOUR + Duration::from_secs(59)));
    assert!(group.seeds.erase_ended(&group.schedule, FOUNDED + HOUR + Duration::from_secs(60)));
    group.seeds.mint_ahead(&group.schedule, FOUNDED + 24 * HOUR, &mut group.rng);

    assert_eq!(open(&mut group.cold_keyring(), &first), Err(Unopened::Expired));
    assert_eq!(open(&mut behind, &packet_under(&group.grant(period(48)))), Err(Unopened::NotYetKnown));
    assert_eq!(behind.grant(SESSION, GENERATION, period(48), &group.schedule, FOUNDED), None);
}

#[test]
fn seeds_always_reach_the_horizon_change_rarely_and_never_alter_a_key() {
    for (period_s, horizon_s) in [(1, 600), (10, 2560), (3600, 86_400)] {
        let length = Duration::from_secs(period_s);
        let mut group = Group::new(length);
        let (early_grant, mut mintings) = (group.grant(period(20)), 0);
        for now in (0..1000).map(|number| FOUNDED + length * number) {
            mintings += u32::from(group.seeds.mint_ahead(&group.schedule, now, &mut group.rng));
            let reach = group.schedule.end_of(group.seeds.last_period().unwrap()).since(now).as_secs();
            assert!((horizon_s..horizon_s * 5 / 4).contains(&reach), "{reach} s with a period of {period_s}");
        }

        assert!(mintings <= 250, "{mintings}");
        assert_eq!(group.grant(period(20)), early_grant);
    }
}

#[test]
fn minting_resumes_at_the_present_after_the_seeds_ran_out() {
    let mut group = Group::new(HOUR);
    let now = FOUNDED + 1000 * HOUR;
    group.seeds.erase_ended(&group.schedule, now);

    // A clock that then reads too early must not give an erased period a second key.
    assert!(!group.seeds.mint_ahead(&group.schedule, FOUNDED, &mut group.rng));
    assert!(group.seeds.mint_ahead(&group.schedule, now, &mut group.rng));
    assert!(group.seeds.covers(1000) && !group.seeds.covers(999));
}

#[test]
fn a_replayed_hello_is_welcomed_under_a_new_key_each_time() {
    let mut group = Group::new(HOUR);
    let credentials = group.enroll();
    let hello = group.hello(&credentials);
    let [first, second] = [(); 2].map(|()| group.greet(&hello).unwrap().welcome(&Welcome::Revoked));

    assert_ne!(first[49..], second[49..]);
}

#[test]
fn a_certificate_works_only_with_its_own_key_session_and_root() {
    let mut group = Group::new(HOUR);
    let good = group.enroll();
    let other_key = Credentials { private_key: Secret::new([9; 32]), ..good.clone() };
    let mut other_session = good.clone();
    other_session.certificate.session = SessionId(1);
    let other_root = RootKey::from_seed(&[2; 32]).enroll(SESSION, Secret::new([9; 32]), good.handshake_key);

    for bad in [other_key, other_session, other_root] {
        let hello = group.hello(&bad);
        assert_eq!(group.greet(&hello).err(), Some(Unwelcome::Stranger.into()));
    }
    let hello = group.hello(&good);
    assert_eq!(group.greet(&hello).unwrap().session(), SESSION);
}

#[test]
fn an_altered_hello_is_refused_even_with_a_key_of_low_order() {
    let mut group = Group::new(HOUR);
    let (credentials, mut bytes) = (group.enroll(), [0; MAX_DATAGRAM_BYTES]);
    group.hello(&credentials).write(&mut bytes);
    for (at, length) in [(18, 32), (50, 8), (100, 8), (178, 8)] {
        let mut altered = bytes[..HELLO_BYTES].to_vec();
        altered[at..at + length].fill(0);
        let Ok(Datagram::Hello(hello)) = Datagram::parse(&altered) else { panic!("not a hello") };

        assert_eq!(group.greet(&hello).err(), Some(Unwelcome::Forged.into()));
    }
}

#[test]
fn a_cookie_is_good_at_any_server_but_only_from_its_address_and_not_for_long() {
    let mut group = Group::new(HOUR);
    let credentials = group.enroll();
    let mut hello = group.hello(&credentials);
    let from: SocketAddr = "192.0.2.1:4000".parse().unwrap();
    let is_good =
        |hello: &Hello, from: &str, now| group.responder().has_cookie(hello, from.parse().unwrap(), now);
    assert!(!is_good(&hello, "192.0.2.1:4000", FOUNDED));

    let demand = group.responder().demand_cookie(&hello, from, FOUNDED);
    let Ok(Datagram::Cookie { cookie, .. }) = Datagram::parse(&demand) else { panic!("not a cookie") };
    hello.cookie = cookie;

    assert!(is_good(&hello, "192.0.2.1:4000", FOUNDED + Duration::from_secs(60)));
    assert!(is_good(&hello, "[::ffff:192.0.2.1]:4000", FOUNDED - Duration::from_secs(1)));
    assert!(!is_good(&hello, "192.0.2.1:4000", FOUNDED + Duration::from_secs(120)));
    assert!(!is_good(&hello, "192.0.2.2:4000", FOUNDED) && !is_good(&hello, "192.0.2.1:4001", FOUNDED));
}

#[test]
fn servers_that_send_the_same_ack_never_use_the_same_nonce() {
    let ack = Ack { packet_number: 0, outcome: Outcome::Superseded, collect: false, grant: None };
    let mut nonces = HashSet::new();
    for (shard, grant) in [(0, 0), (0, 1), (1, 0), (1, 1)] {
        let mut sealer = AckSealer::new(NonceRange { shard: ShardId(shard), grant });
        for _ in 0..100 {
            let reply = sealer.seal(&Secret::new([1; 32]), &ack).unwrap();
            let Ok(Datagram::Ack(sealed)) = Datagram::parse(&reply) else { panic!("not an ack") };
            assert!(nonces.insert(sealed.nonce.to_bytes()));
        }
    }
}

#[test]
fn the_window_knows_a_copy_for_at_least_its_span_and_at_most_two() {
    let mut window = Window::new(100, Duration::from_secs(1));
    let mut sight = |request, at_ms| window.sight(Tag([1; 16]), request, Duration::from_millis(at_ms));

    assert_eq!(sight(1, 900), Sighting::Unknown);
    assert_eq!([sight(2, 901), sight(3, 1900)], [Sighting::CopyOf(1); 2]);
    assert_eq!(sight(4, 2900), Sighting::Unknown);
    assert_eq!(sight(5, 60_000), Sighting::Unknown);
}

#[test]
fn a_full_window_forgets_the_oldest_rather_than_grow() {
    let mut window = Window::new(10, HOUR);
    let mut sight = |number: u8| window.sight(Tag([number; 16]), number.into(), Duration::ZERO);
    (0..25).for_each(|number| assert_eq!(sight(number), Sighting::Unknown));

    assert_eq!([sight(10), sight(9)], [Sighting::CopyOf(10), Sighting::Unknown]);
}
