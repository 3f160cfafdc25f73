//! A thief who runs a stolen server with a directory of their own, and the operator who undoes it.

use std::time::Duration;

use directory::{Directory, ServerId, Signed};

use crate::World;

impl World {
    /// Starts `stolen` on an empty disk, with the group's present directory as `lie` leaves it. The operator
    /// asks it nothing from now on. It is given the first series' secret, so steal before any fresh rekey.
    pub fn steal(&mut self, stolen: ServerId, lie: impl FnOnce(&mut Directory)) {
        let mut directory = self.directory().clone();
        lie(&mut directory);
        self.disks_lost += usize::from(self.gone.insert(stolen));
        self.replace_disk(stolen, Default::default());
        self.start_from(stolen, directory);
    }

    /// Loses every directory on its way to this server that tells of a later roll of the root.
    pub fn withhold_rolls_from(&mut self, server: Option<ServerId>) {
        self.network.withheld = server.map(|it| (it, Vec::new()));
    }

    /// Loses every directory of the first series on its way to this server, so that a thief keeps to its lie.
    pub fn withhold_directories_from(&mut self, server: ServerId) {
        self.network.withheld = Some((server, vec![*self.secret.0.expose()]));
    }

    /// The secret is saved with the directory, which may wait behind other files while the log goes on.
    pub fn delay_saving_directories(&mut self, delay: Duration) {
        self.machines
            .values()
            .for_each(|machine| machine.disk.state().directory_delay = delay);
    }

    /// With the root that is in force.
    pub fn sign<T: directory::Statement>(&self, statement: T) -> Signed<T> {
        Signed::new(statement, self.founding.group, &self.root)
    }

    /// As the command makes it beside the root key.
    pub fn removal(&self, id: ServerId) -> server::Request {
        let recovered_in = self.directory().signed.recovered_in();
        let by_root = Some(
            self.sign(directory::Removal {
                server: id,
                recovered_in,
            })
            .into(),
        );
        server::Request::Remove { id, by_root }
    }

    /// For a test that is going to take its shard from under it. Call this before it has asked anything.
    pub fn forget_last_reader(&mut self) {
        self.readers.pop();
    }

    pub fn forget_commands(&mut self) {
        self.operator.commands.clear();
    }
}
