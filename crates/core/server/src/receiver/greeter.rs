//! Keeps handshakes off the report path, and within bounds whoever sends them.

use std::{collections::BTreeSet, net::SocketAddr};

use keys::{Refusal, Responder};
use rand_chacha::ChaCha12Rng;
use wire::{Greeted, Hello, Secret, Tag, Unwelcome};

use super::{
    Now,
    admission::{Admission, Place},
};
use crate::{Dropped, Replies, ReturnPath};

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
    /// The hellos being worked on. A vehicle repeats its hello when the queue is long, and working on
    /// each copy would make the queue longer still. An attacker's copy comes from another address.
    working_on: BTreeSet<(SocketAddr, Tag)>,
}

impl Greeter {
    pub fn on_hello(
        &mut self,
        now: Now,
        hello: Hello,
        path: ReturnPath,
        responder: &Responder,
        rng: &mut ChaCha12Rng,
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
        let place = admitted?;
        self.working_on.insert(name);
        let (responder, ephemeral) = (responder.clone(), Secret::random(rng));
        Ok(Handshake {
            responder,
            hello,
            ephemeral,
            path,
            place,
        })
    }

    pub fn on_worked(
        &mut self,
        worked: WorkedHandshake,
    ) -> Result<(Box<Greeted>, ReturnPath), Dropped> {
        self.admission
            .release(worked.place, worked.greeted.is_err());
        self.working_on.remove(&(worked.path.vehicle, worked.tag));
        Ok((worked.greeted.map_err(reason)?, worked.path))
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
