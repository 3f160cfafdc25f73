//! Makes and checks vehicles' [passes](Pass).

use aws_lc_rs::constant_time;
use serde::{Deserialize, Serialize};
use wire::{Hello, Pass, Secret, SessionId};

/// Servers and whoever enrols vehicles have it. It never changes, since a pass lasts for a vehicle's life, and all that
/// its thief gains is a place in a queue.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct PassKey(pub Secret);

impl PassKey {
    /// A session always gets the same, so replacing its key gives a thief no further class.
    pub fn pass_for(&self, session: SessionId) -> Pass {
        self.of_class(self.hash(&session.0.to_be_bytes())[0])
    }

    /// The class of the pass with which `hello` has answered its cookie, if it has.
    pub fn class_of(&self, hello: &Hello) -> Option<u8> {
        let class = hello.cookie.class();
        let expected = self.of_class(class).answer(hello.cookie, hello.tag());
        let is_right = constant_time::verify_slices_are_equal(&expected.0, &hello.cookie.0);
        is_right.ok().map(|()| class)
    }

    fn of_class(&self, class: u8) -> Pass {
        let mut pass = [class; 8];
        pass[1..].copy_from_slice(&self.hash(&[class])[..7]);
        Pass(pass)
    }

    fn hash(&self, bytes: &[u8]) -> [u8; 32] {
        blake3::keyed_hash(self.0.expose(), bytes).into()
    }
}
