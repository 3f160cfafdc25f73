//! The attack that lazily shared replay windows lose to: one captured packet, sent to every server at once.

use std::{
    collections::BTreeSet,
    net::{Ipv4Addr, SocketAddr, UdpSocket},
    time::{Duration, Instant},
};

use anyhow::{Context, ensure};
use vehicle::{Credentials, MemoryOutbox, Sent, Vehicle};
use wire::{Datagram, Expected, MAX_DATAGRAM_BYTES, Outcome, Prefix, Secret};

pub const VICTIM: &str = "demo-victim";
/// Each comes from an address of its own, so the router spreads them as it would that many vehicles.
pub const COPIES: u32 = 50;
/// Above those of the demo vehicles.
const FIRST_SOURCE: Ipv4Addr = Ipv4Addr::new(127, 192, 0, 1);
const TIMEOUT: Duration = Duration::from_secs(3);

/// What the acks said.
#[derive(Default)]
pub struct Answers {
    pub saved_now: usize,
    pub already_saved: usize,
    /// Each server is known by its range of nonces.
    pub servers: BTreeSet<(Prefix, u32)>,
}

pub fn run(router: SocketAddr, victim: Credentials) -> anyhow::Result<Answers> {
    let sources = (0..COPIES)
        .map(|copy| UdpSocket::bind((Ipv4Addr::from_bits(FIRST_SOURCE.to_bits() + copy), 0)));
    let sockets = sources.collect::<Result<Vec<_>, _>>()?;
    let (packet, key, expected) = capture(&sockets[0], router, victim)?;
    for socket in &sockets {
        socket.send_to(&packet, router)?;
    }

    let (began, mut answers, mut buffer) =
        (Instant::now(), Answers::default(), [0; MAX_DATAGRAM_BYTES]);
    for socket in &sockets {
        // A timeout of zero is an error to the socket.
        socket.set_read_timeout(Some(
            TIMEOUT
                .saturating_sub(began.elapsed())
                .max(Duration::from_millis(1)),
        ))?;
        while let Ok(len) = socket.recv(&mut buffer) {
            // The first socket may also hear a late reply to the handshake.
            if let Ok(Datagram::Ack(sealed)) = Datagram::parse(&buffer[..len])
                && let Ok(ack) = sealed.open(&key, &expected)
                && let Outcome::Saved { saved_now, .. } = ack.outcome
            {
                *(if saved_now > 0 {
                    &mut answers.saved_now
                } else {
                    &mut answers.already_saved
                }) += 1;
                answers
                    .servers
                    .insert((sealed.nonce.prefix, sealed.nonce.grant));
                break;
            }
        }
    }
    Ok(answers)
}

/// Connects a vehicle, and keeps its first report's packet from the network. Also returns what opens its acks.
fn capture(
    socket: &UdpSocket,
    router: SocketAddr,
    victim: Credentials,
) -> anyhow::Result<(Vec<u8>, Secret, Expected)> {
    let mut vehicle = Vehicle::new(victim, MemoryOutbox::new(1));
    vehicle.push(format!("sprayed {COPIES} times").as_bytes())?;
    socket.set_read_timeout(Some(Duration::from_millis(50)))?;
    let (began, rng, mut buffer) = (Instant::now(), &mut rand::rng(), [0; MAX_DATAGRAM_BYTES]);
    loop {
        while let Some(transmit) = vehicle.poll_transmit(began.elapsed(), rng, &mut buffer) {
            let datagram = &buffer[..transmit.len];
            if let Sent::Packet { header, expected } = transmit.sent
                && expected.reports > 0
            {
                return Ok((
                    datagram.into(),
                    vehicle.ack_key(&header).context("it has no key")?,
                    expected,
                ));
            }
            socket.send_to(datagram, router)?;
        }
        if let Ok(len) = socket.recv(&mut buffer) {
            vehicle.handle_datagram(began.elapsed(), rng, &buffer[..len])?;
        }
        ensure!(
            began.elapsed() < TIMEOUT,
            "{VICTIM} could not connect; try again once the group is healthy"
        );
    }
}
