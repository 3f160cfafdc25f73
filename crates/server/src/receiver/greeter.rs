//! Keeps handshakes off the report path, and within bounds whoever sends them.

use context::{Refusal, Responder};
use wire::{Greeted, Hello, Secret, Unwelcome};

use crate::{Dropped, Outbox, ReturnPath, local::Local};

/// With this many being worked on, a hello must prove its address before it costs any more.
const COOKIES_ABOVE: usize = 128;
/// About a third of a second of one core's work. More are dropped.
const MOST_OUT: usize = 2048;

/// The curve arithmetic of one handshake, for another thread to do.
pub struct Handshake {
    responder: Responder,
    hello: Hello,
    ephemeral: Secret,
    path: ReturnPath,
}

pub struct WorkedHandshake {
    greeted: Result<Box<Greeted>, Refusal>,
    path: ReturnPath,
}

impl Handshake {
    pub fn work(self) -> WorkedHandshake {
        WorkedHandshake {
            greeted: self.responder.greet(&self.hello, self.ephemeral).map(Box::new),
            path: self.path,
        }
    }
}

#[derive(Default)]
pub(super) struct Greeter {
    out: usize,
}

impl Greeter {
    pub fn on_hello(
        &mut self,
        hello: Hello,
        path: ReturnPath,
        responder: &Responder,
        local: &mut Local,
        out: &mut Outbox,
    ) -> Result<(), Dropped> {
        let time = local.stamp().ok_or(Dropped::NotReady)?.time();
        if let Err(refusal) = responder.check_series(&hello) {
            if refusal == Refusal::OlderSeries {
                out.replies.push(path, &responder.new_key());
            }
            return Err(reason(refusal));
        }
        if self.out >= COOKIES_ABOVE && !responder.has_cookie(&hello, path.vehicle, time) {
            out.replies.push(path, &responder.demand_cookie(&hello, path.vehicle, time));
            return Err(Dropped::NeedsCookie);
        }
        if self.out >= MOST_OUT {
            return Err(Dropped::Busy);
        }
        self.out += 1;
        let (responder, ephemeral) = (responder.clone(), Secret::random(&mut local.rng));
        out.handshakes.push(Handshake { responder, hello, ephemeral, path });
        Ok(())
    }

    pub fn on_worked(&mut self, worked: WorkedHandshake) -> Result<(Box<Greeted>, ReturnPath), Dropped> {
        // A handshake may outlive the server that gave it out, if that was started afresh meanwhile.
        self.out = self.out.saturating_sub(1);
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
