//! Keeps handshakes off the report path, and within bounds whoever sends them.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::SocketAddr,
    time::Duration,
};

use keys::{PassKey, Refusal, Responder, Verified};
use rand::CryptoRng;
use wire::{Greeted, Hello, Secret, Tag, Unwelcome};

use super::{
    Now,
    admission::{Admission, Place},
    pending::Pending,
};
use crate::{Dropped, Replies, ReturnPath};

/// By then a vehicle whose hello was dropped has sent it again.
const FULL_FOR: Duration = Duration::from_secs(2);

/// The curve arithmetic of one handshake, for another thread to do.
pub struct Handshake {
    responder: Responder,
    hello: Hello,
    ephemeral: Secret,
    path: ReturnPath,
    place: Place,
}

pub struct WorkedHandshake {
    greeted: Result<Box<Greeted>, Refusal>,
    tag: Tag,
    path: ReturnPath,
    place: Place,
}

impl Handshake {
    pub fn work(self) -> WorkedHandshake {
        WorkedHandshake {
            greeted: self
                .responder
                .greet(&self.hello, self.ephemeral)
                .map(Box::new),
            tag: self.hello.tag(),
            path: self.path,
            place: self.place,
        }
    }
}

#[derive(Default)]
pub(super) struct Greeter {
    admission: Admission,
    verified: Verified,
    /// The hellos being worked on. A vehicle repeats its hello when the queue is long, and working on
    /// each copy would make the queue longer still. An attacker's copy comes from another address.
    working_on: BTreeSet<(SocketAddr, Tag)>,
    /// Likewise those that have gone on to their shards, with their ids. A vehicle also repeats when commits are slow.
    forwarded: BTreeMap<(SocketAddr, Tag), u64>,
    /// Until then it counts as dropping hellos for want of places.
    pub full_until: Duration,
}

impl Greeter {
    /// The id of the same hello from the same sender, if that may still be awaiting its verdict.
    pub fn original_of(&self, hello: &Hello, path: &ReturnPath) -> Option<u64> {
        self.forwarded.get(&(path.vehicle, hello.tag())).copied()
    }

    pub fn forget_answered(&mut self, pending: &Pending) {
        self.forwarded.retain(|_, id| pending.is_waiting(*id));
    }

    pub fn on_hello(
        &mut self,
        now: Now,
        hello: Hello,
        path: ReturnPath,
        (responder, pass_key): (&Responder, &PassKey),
        rng: &mut impl CryptoRng,
        replies: &mut Replies,
    ) -> Result<Handshake, Dropped> {
        let time = now.group.ok_or(Dropped::NotReady)?;
        if let Err(refusal) = responder.check_series(&hello) {
            if refusal == Refusal::OlderSeries {
                replies.push(path, &responder.new_key(&hello));
            }
            return Err(reason(refusal));
        }
        let name = (path.vehicle, hello.tag());
        if self.working_on.contains(&name) {
            return Err(Dropped::Replayed);
        }
        let admitted = self
            .admission
            .admit(path.vehicle, hello.tag(), now.monotonic, || {
                responder.has_cookie(&hello, path.vehicle, time)
            });
        if admitted == Err(Dropped::NeedsCookie) {
            replies.push(path, &responder.demand_cookie(&hello, path.vehicle, time));
        }
        let place = match admitted {
            Err(Dropped::Busy) => {
                self.full_until = now.monotonic + FULL_FOR;
                let class = pass_key.class_of(&hello).ok_or(Dropped::Busy)?;
                self.admission.admit_by_pass(path.vehicle, class)?
            }
            admitted => admitted?,
        };
        self.working_on.insert(name);
        Ok(Handshake {
            responder: responder.clone().remembering(&self.verified),
            hello,
            ephemeral: Secret::random(rng),
            path,
            place,
        })
    }

    /// If it is a vehicle's, it is taken to be forwarded under this `id`.
    pub fn on_worked(
        &mut self,
        worked: WorkedHandshake,
        id: u64,
    ) -> Result<(Box<Greeted>, ReturnPath), Dropped> {
        self.admission
            .release(worked.place, worked.greeted.is_err());
        let name = (worked.path.vehicle, worked.tag);
        self.working_on.remove(&name);
        let greeted = worked.greeted.map_err(reason)?;
        self.forwarded.insert(name, id);
        Ok((greeted, worked.path))
    }
}

fn reason(refusal: Refusal) -> Dropped {
    match refusal {
        Refusal::OlderSeries => Dropped::OldHandshakeKey,
        Refusal::NewerSeries => Dropped::UnknownKey,
        Refusal::Unwelcome(Unwelcome::Forged) => Dropped::Forged,
        Refusal::Unwelcome(Unwelcome::Stranger) => Dropped::Stranger,
    }
}

#[cfg(test)]
mod tests {
    use keys::GroupSecret;
    use wire::{Credentials, Datagram, Initiator, Pass, RootKey, SessionId};

    use super::*;
    use crate::test_group;

    #[test]
    fn different_hellos_from_most_of_an_addresss_ports_leave_room_for_the_vehicles_behind_it() {
        let (directory, mut rng) = (test_group::founding(), test_group::rng());
        let (seeds, pass_key) = (&directory.seeds, &directory.pass_key);
        let secret = GroupSecret(Secret::new([2; 32]));
        let responder = Responder::new(&secret, seeds, directory.root);
        let (time, mut greeter) = (directory.schedule.founded, Greeter::default());
        let now = Now {
            monotonic: Duration::ZERO,
            group: Some(time),
        };
        let from = |port| SocketAddr::from(([192, 0, 2, 1], port));
        let mut offer = |hello, port| {
            let path = ReturnPath {
                vehicle: from(port),
                to: from(0),
                router: None,
            };
            let (keys, replies) = ((&responder, pass_key), &mut Replies::default());
            greeter.on_hello(now, hello, path, keys, &mut rng, replies)
        };
        let answered = |hello: Hello, pass: Pass, port| {
            let demand = responder.demand_cookie(&hello, from(port), time);
            let Ok(Datagram::Cookie { echo, cookie }) = Datagram::parse(&demand) else {
                panic!("not a cookie")
            };
            let mut hello = hello;
            hello.cookie = pass.answer(cookie, echo);
            hello
        };
        let vehicle = |nth: u16| {
            let (session, key) = (SessionId(nth.into()), seeds.handshake_key());
            let root = RootKey::from_seed(&[1; 32]);
            let credentials: Credentials = root.enroll(session, Secret::new([3; 32]), *key);
            let initiator = Initiator::new(&credentials, key, Secret::new([4; 32]));
            (initiator.unwrap().hello, pass_key.pass_for(session))
        };
        let mut datagram = [0; _];
        let ((template, stolen), length) = (vehicle(0), wire::HELLO_BYTES);
        template.write(&mut datagram);
        let mut junk = |port: u16| {
            datagram[length - 2..length].copy_from_slice(&port.to_be_bytes());
            match Datagram::parse(&datagram[..length]) {
                Ok(Datagram::Hello(hello)) => hello,
                _ => panic!("not a hello"),
            }
        };

        // The attacker has one vehicle's pass, and guesses at the other classes.
        for port in 2048..12_048 {
            let pass =
                [stolen, Pass([port as u8 / 2; 8]), Pass([port as u8; 8])][usize::from(port % 3)];
            offer(answered(junk(port), pass, port), port).ok();
        }

        let mut classes = BTreeSet::from([stolen.0[0]]);
        for port in 1..64 {
            let (hello, pass) = vehicle(port);
            assert!(offer(answered(hello, Pass::default(), port), port).is_err());
            // An answer that is overheard is good for no other port or hello.
            let hello = answered(hello, pass, port);
            let (mut moved, mut other) = (answered(hello, pass, 99), junk(port));
            moved.cookie.0[8..].copy_from_slice(&hello.cookie.0[8..]);
            other.cookie = hello.cookie;
            assert!(offer(moved, 99).is_err() && offer(other, port).is_err());

            let greeted = offer(hello, port).is_ok_and(|it| it.work().greeted.is_ok());
            assert_eq!(
                greeted,
                classes.insert(pass.0[0]),
                "a vehicle behind that address is kept out"
            );
        }
        assert!(classes.len() > 50);
    }
}
