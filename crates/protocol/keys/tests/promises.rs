//! What servers that have never spoken to each other agree on, and what they refuse.

use std::{collections::HashSet, net::SocketAddr, time::Duration};

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use wire::*;
use wrenfield_keys::*;

const FOUNDED: GroupTime = GroupTime(1_800_000_000_000);
const HOUR: Duration = Duration::from_secs(3600);
const SUCCESSOR: RootPublic = RootPublic([8; 32]);
const SESSION: SessionId = SessionId(0x0007_0000_0000_002a);
const GENERATION: Generation = Generation(0x0000_0100_0000_0005);
/// Near the wrap of what a ticket holds.
const STEP: u16 = 8190;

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
        let schedule = Schedule::new(FOUNDED, period.as_millis() as u64);
        let seeds = Seeds::new(
            HandshakeSeed::new(KeyId::default(), &secret, &root, SUCCESSOR, &mut rng),
            &schedule,
            FOUNDED,
            &mut rng,
        );
        Self {
            root,
            secret,
            schedule,
            seeds,
            rng,
        }
    }

    fn start_fresh_series(&mut self) {
        let handshake = HandshakeSeed::new(
            self.seeds.handshake_key().id().next(0).unwrap(),
            &self.secret,
            &self.root,
            SUCCESSOR,
            &mut self.rng,
        );
        self.seeds = Seeds::new(handshake, &self.schedule, FOUNDED, &mut self.rng);
    }

    /// A server that has only just been sent the seeds.
    fn cold_keyring(&self) -> Keyring {
        let seeds = postcard::from_bytes(&postcard::to_stdvec(&self.seeds).unwrap()).unwrap();
        Keyring::new(&self.secret, &seeds, self.schedule)
    }

    fn responder(&self) -> Responder {
        Responder::new(&self.secret, &self.seeds, self.root.public())
    }

    fn grant(&self, now: GroupTime) -> Grant {
        self.cold_keyring()
            .grant(SESSION, GENERATION, Position::default(), STEP, now)
            .unwrap()
    }

    fn enroll(&mut self) -> Credentials {
        self.root.enroll(
            SESSION,
            Secret::random(&mut self.rng),
            *self.seeds.handshake_key(),
        )
    }

    fn hello(&mut self, credentials: &Credentials) -> Hello {
        Initiator::new(
            credentials,
            &credentials.handshake_key,
            Secret::random(&mut self.rng),
        )
        .unwrap()
        .hello
    }

    fn greet(&mut self, hello: &Hello) -> Result<Greeted, Refusal> {
        self.responder().greet(hello, Secret::random(&mut self.rng))
    }
}

fn packet_under(grant: &Grant, period: u32, step: u16) -> Vec<u8> {
    let mut buffer = [0; MAX_DATAGRAM_BYTES];
    let mut writer = PacketWriter::new(&mut buffer, 0);
    assert!(writer.push(b"report"));
    let header = Header {
        epoch: Epoch {
            series: 0,
            step,
            period,
        },
        ticket: grant.ticket,
        packet_number: 0,
    };
    let (length, _) = writer.seal(header, false, &header.epoch.packet_key(&grant.secret));
    buffer[..length].to_vec()
}

fn first_packet(grant: &Grant) -> Vec<u8> {
    packet_under(grant, grant.clock.period, grant.clock.step)
}

fn open(keyring: &Keyring, bytes: &[u8], now: GroupTime) -> Result<(Epoch, Secret), Unopened> {
    let Ok(Datagram::Packet(packet)) = Datagram::parse(bytes) else {
        return Err(Unopened::Forged);
    };
    let mut scratch = [0; _];
    let opened = keyring.open(&packet, now, &mut scratch)?;
    assert_eq!((opened.session, opened.generation), (SESSION, GENERATION));
    Ok((opened.epoch, opened.ack_key))
}

#[test]
fn a_cold_server_opens_a_packet_of_any_period_or_forced_step_and_no_two_share_a_key() {
    let group = Group::new(HOUR);
    let (cold, mut keys, grant) = (group.cold_keyring(), HashSet::new(), group.grant(FOUNDED));
    for (period, step) in
        (0..28).flat_map(|period| (STEP..STEP + 16).map(move |step| (period, step)))
    {
        let (epoch, key) = open(
            &cold,
            &packet_under(&grant, period, step),
            FOUNDED + period * HOUR,
        )
        .unwrap();

        assert_eq!(
            (epoch.period, steps_behind(epoch, STEP + 20)),
            (period, STEP + 20 - step)
        );
        assert!(keys.insert(*key.expose()));
    }
}

#[test]
fn a_ticket_dies_within_28_hours_whatever_its_holder_does_and_though_its_seed_is_still_there() {
    let mut group = Group::new(HOUR);
    let issued = FOUNDED + HOUR / 2;
    let grant = group.grant(issued);
    let expires = issued + Duration::from_millis(grant.expires_in_ms.into());
    assert_eq!(expires, FOUNDED + 28 * HOUR);
    for now in (1..400).map(|quarter| issued + quarter * HOUR / 4) {
        group.seeds.mint_ahead(&group.schedule, now, &mut group.rng);
        let packet = packet_under(&grant, group.schedule.period_at(now), STEP);
        assert_eq!(
            open(&group.cold_keyring(), &packet, now).is_ok(),
            now < expires,
            "at {now:?}"
        );
    }
}

#[test]
fn a_replay_from_a_whole_wrap_of_the_period_does_not_open() {
    let group = Group::new(Duration::from_secs(1));
    let (keyring, packet) = (
        group.cold_keyring(),
        packet_under(&group.grant(FOUNDED), 20, STEP),
    );
    let opens =
        |period: &u64| open(&keyring, &packet, FOUNDED + Duration::from_secs(*period)).is_ok();

    assert_eq!(
        Vec::from_iter((0..100).filter(opens)),
        Vec::from_iter(16..=31)
    );
}

#[test]
fn a_packet_with_any_bit_flipped_is_not_opened() {
    let group = Group::new(HOUR);
    let (keyring, packet) = (group.cold_keyring(), first_packet(&group.grant(FOUNDED)));
    for bit in 0..8 * packet.len() {
        let mut altered = packet.clone();
        altered[bit / 8] ^= 1 << (bit % 8);
        assert!(open(&keyring, &altered, FOUNDED).is_err(), "bit {bit}");
    }
}

#[test]
fn one_vehicles_key_does_not_work_with_anothers_ticket() {
    let group = Group::new(HOUR);
    let keyring = group.cold_keyring();
    let thief = keyring
        .grant(SessionId(1), GENERATION, Position::default(), STEP, FOUNDED)
        .unwrap();

    let forged = first_packet(&Grant {
        ticket: group.grant(FOUNDED).ticket,
        ..thief
    });
    assert_eq!(open(&keyring, &forged, FOUNDED), Err(Unopened::Forged));
}

#[test]
fn the_seeds_on_a_stolen_disk_open_nothing_without_the_group_secret() {
    let group = Group::new(HOUR);
    let thief = Keyring::new(
        &GroupSecret(Secret::new([0; 32])),
        &group.seeds,
        group.schedule,
    );

    assert_eq!(
        open(&thief, &first_packet(&group.grant(FOUNDED)), FOUNDED),
        Err(Unopened::Forged)
    );
}

#[test]
fn a_fresh_series_locks_out_a_server_that_kept_all_it_knew() {
    let mut group = Group::new(HOUR);
    let (thief, old_responder, old) = (
        group.cold_keyring(),
        group.responder(),
        group.grant(FOUNDED),
    );
    group.start_fresh_series();
    let credentials = group.enroll();
    let hello = group.hello(&credentials);

    assert_eq!(
        open(&thief, &first_packet(&group.grant(FOUNDED)), FOUNDED),
        Err(Unopened::Forged)
    );
    assert_eq!(
        open(&group.cold_keyring(), &first_packet(&old), FOUNDED),
        Err(Unopened::Forged)
    );
    assert_eq!(
        old_responder.check_series(&hello),
        Err(Refusal::NewerSeries)
    );
}

#[test]
fn a_seed_is_erased_with_its_last_ticket_and_an_unminted_one_is_not_yet_known() {
    let mut group = Group::new(HOUR);
    let (behind, first) = (group.cold_keyring(), first_packet(&group.grant(FOUNDED)));

    assert!(!group.seeds.erase_ended(
        &group.schedule,
        FOUNDED + 28 * HOUR - Duration::from_millis(1)
    ));
    assert!(
        group
            .seeds
            .erase_ended(&group.schedule, FOUNDED + 28 * HOUR)
    );
    group
        .seeds
        .mint_ahead(&group.schedule, FOUNDED + 28 * HOUR, &mut group.rng);

    let later = FOUNDED + 48 * HOUR;
    assert_eq!(
        open(&group.cold_keyring(), &first, FOUNDED),
        Err(Unopened::Expired)
    );
    assert_eq!(
        open(&behind, &first_packet(&group.grant(later)), later),
        Err(Unopened::NotYetKnown)
    );
    assert_eq!(
        behind.grant(SESSION, GENERATION, Position::default(), STEP, later),
        None
    );
}

#[test]
fn seeds_always_reach_a_day_ahead_change_rarely_and_never_alter_a_key() {
    let mut group = Group::new(HOUR);
    let (early_grant, mut mintings) = (group.grant(FOUNDED + 20 * HOUR), 0);
    for now in (0..1000).map(|number| FOUNDED + HOUR * number) {
        mintings += u32::from(group.seeds.mint_ahead(&group.schedule, now, &mut group.rng));
        let reach = group.seeds.last_until(&group.schedule).unwrap().since(now);
        assert!((24 * HOUR..30 * HOUR).contains(&reach), "{reach:?}");
    }

    assert!(mintings <= 250, "{mintings}");
    assert_eq!(group.grant(FOUNDED + 20 * HOUR), early_grant);
}

#[test]
fn minting_resumes_at_the_present_after_the_seeds_ran_out() {
    let mut group = Group::new(HOUR);
    let now = FOUNDED + 1000 * HOUR;
    group.seeds.erase_ended(&group.schedule, now);

    // A clock that then reads too early must not give an erased hour a second key.
    assert!(
        !group
            .seeds
            .mint_ahead(&group.schedule, FOUNDED, &mut group.rng)
    );
    assert!(group.seeds.mint_ahead(&group.schedule, now, &mut group.rng));
    assert!(
        group.seeds.covers(&group.schedule, now)
            && !group.seeds.covers(&group.schedule, now - HOUR)
    );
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
    let other_key = Credentials {
        private_key: Secret::new([9; 32]),
        ..good.clone()
    };
    let mut other_session = good.clone();
    other_session.certificate.session = SessionId(1);
    let other_root =
        RootKey::from_seed(&[2; 32]).enroll(SESSION, Secret::new([9; 32]), good.handshake_key);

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
    for (at, length) in [(18, 32), (50, 8), (100, 8), (182, 8)] {
        let mut altered = bytes[..HELLO_BYTES].to_vec();
        altered[at..at + length].fill(0);
        let Ok(Datagram::Hello(hello)) = Datagram::parse(&altered) else {
            panic!("not a hello")
        };

        assert_eq!(group.greet(&hello).err(), Some(Unwelcome::Forged.into()));
    }
}

#[test]
fn a_cookie_is_good_at_any_server_but_only_from_its_address_and_not_for_long() {
    let mut group = Group::new(HOUR);
    let credentials = group.enroll();
    let mut hello = group.hello(&credentials);
    let from: SocketAddr = "192.0.2.1:4000".parse().unwrap();
    let is_good = |hello: &Hello, from: &str, now| {
        group
            .responder()
            .has_cookie(hello, from.parse().unwrap(), now)
    };
    assert!(!is_good(&hello, "192.0.2.1:4000", FOUNDED));

    let demand = group.responder().demand_cookie(&hello, from, FOUNDED);
    let Ok(Datagram::Cookie { cookie, .. }) = Datagram::parse(&demand) else {
        panic!("not a cookie")
    };
    hello.cookie = cookie;

    assert!(is_good(
        &hello,
        "192.0.2.1:4000",
        FOUNDED + Duration::from_secs(60)
    ));
    assert!(is_good(
        &hello,
        "[::ffff:192.0.2.1]:4000",
        FOUNDED - Duration::from_secs(1)
    ));
    assert!(!is_good(
        &hello,
        "192.0.2.1:4000",
        FOUNDED + Duration::from_secs(120)
    ));
    assert!(
        !is_good(&hello, "192.0.2.2:4000", FOUNDED) && !is_good(&hello, "192.0.2.1:4001", FOUNDED)
    );
}

#[test]
fn servers_that_send_the_same_ack_never_use_the_same_nonce() {
    let ack = Ack {
        packet_number: 0,
        outcome: Outcome::Superseded,
        clock: None,
    };
    let mut nonces = HashSet::new();
    for (shard, grant) in [(0, 0), (0, 1), (1, 0), (1, 1)] {
        let mut sealer = AckSealer::new(
            NonceRange {
                prefix: Prefix(shard),
                grant,
            },
            &mut rand_chacha::ChaCha12Rng::seed_from_u64(0),
        );
        for _ in 0..100 {
            let reply = sealer.seal(&Secret::new([1; 32]), &ack, 0).unwrap();
            let Ok(Datagram::Ack(sealed)) = Datagram::parse(&reply) else {
                panic!("not an ack")
            };
            assert!(nonces.insert(sealed.nonce.to_bytes()));
        }
    }
}

#[test]
fn the_window_knows_a_copy_for_at_least_its_span_and_at_most_two() {
    let mut window = Window::new(100, Duration::from_secs(1));
    let mut sight =
        |request, at_ms| window.sight(Tag([1; 16]), request, Duration::from_millis(at_ms));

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

    assert_eq!(
        [sight(10), sight(9)],
        [Sighting::CopyOf(10), Sighting::Unknown]
    );
}
