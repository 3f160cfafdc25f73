//! Whose keys open the API, by one directory.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use api::{Ended, Holder, Identity, Issuance, Revoked, WallTime};
use directory::Directory;
use server::Redirects;

use super::failure::Unavailable;
use crate::clock;

/// How far our copy of the group's date may trail a clock that is right, since it moves only with the server's turns.
const DATE_LAG_MS: u64 = 5000;

/// `None` until the disk has been read.
pub type LatestAccess = tokio::sync::watch::Receiver<Option<Arc<Access>>>;

pub struct Access {
    /// This process's own certificate.
    me: Holder,
    pub revoked: Revoked,
    /// Leaves out the keys that are later than the list's.
    ended: Revoked,
    pub directory: Arc<Directory>,
    /// For [routing](super::routing), which goes by the same directory.
    pub redirects: Redirects,
    /// In milliseconds, or the greatest number while it is unknown.
    group_date: AtomicU64,
}

impl Access {
    pub fn new(me: Holder, directory: Arc<Directory>) -> Self {
        let ended = directory.signed.credentials.in_force().map(|it| {
            let ended = match it.holder {
                Identity::Provisioner(_) | Identity::Issuer(_) | Identity::Root(_)
                    if it.revoked =>
                {
                    Ended::All
                }
                _ => Ended::Before(it.serial.saturating_add(it.revoked.into())),
            };
            (it.holder.clone(), ended)
        });
        Self {
            me,
            ended: Revoked(ended.collect()),
            revoked: Revoked::from(&directory.signed.credentials),
            directory,
            redirects: Redirects::default(),
            group_date: u64::MAX.into(),
        }
    }

    pub fn with_redirects(self, redirects: Redirects) -> Self {
        Self { redirects, ..self }
    }

    pub fn follow_date(&self, group_date: Option<WallTime>) {
        self.group_date
            .store(group_date.map_or(u64::MAX, |it| it.0), Relaxed);
    }

    /// Whether the key counts. What its role may call is for `roles` to say.
    ///
    /// It goes by the later of this server's clock and the group's, so one that is behind lets in no key that has expired.
    pub fn check(&self, holder: &Holder) -> Result<(), Unavailable> {
        let layout = &self.directory.layout;
        let groups = self.group_date.load(Relaxed);
        let known = Some(WallTime(groups)).filter(|_| groups < u64::MAX);
        let date = WallTime::from_unix(clock::wall()).max(known.unwrap_or(WallTime(0)));
        let outlives = |it: &Issuance| it.is_outlived_by(&holder.scope, date);
        match holder.identity {
            _ if self.is_foreign(holder) => Err(Unavailable::OtherGroup),
            _ if self.is_later(holder) => Err(Unavailable::LaterKey),
            _ if self.revoked.refuses(holder) => Err(Unavailable::Revoked),
            _ if holder.scope.has_expired(date) => {
                let latest = groups.saturating_add(DATE_LAG_MS);
                match holder.scope.has_expired(WallTime(latest)) {
                    true => Err(Unavailable::Expired),
                    false => Err(Unavailable::ExpiredByOwnClock),
                }
            }
            _ if holder.issuance.as_ref().is_some_and(outlives) => Err(Unavailable::TooLongLived),
            Identity::Server(id) if layout.removed.contains(&id) => Err(Unavailable::Revoked),
            Identity::Server(id) if !layout.has_server(id) => Err(Unavailable::NotAMember),
            _ => Ok(()),
        }
    }

    /// Whether the key is refused, and is not a later one whose record has yet to be published.
    pub fn has_ended(&self, holder: &Holder) -> bool {
        self.check(holder).is_err()
            && !self.is_own(holder)
            && (self.is_foreign(holder) || !self.is_later(holder))
    }

    fn is_later(&self, holder: &Holder) -> bool {
        self.revoked.refuses(holder) && !self.ended.refuses(holder)
    }

    /// Whatever the group thinks of this server, its own machine may ask how it is.
    pub fn is_own(&self, holder: &Holder) -> bool {
        (&holder.identity, holder.key) == (&self.me.identity, self.me.key)
    }

    /// A restored group lists the keys that it has taken over from the old one. No server's is among them.
    fn is_foreign(&self, holder: &Holder) -> bool {
        let issuer = holder.issuance.as_ref().map(|it| (&it.issuer, it.key));
        let (name, key) = issuer.unwrap_or((&holder.identity, holder.key));
        let record = self.directory.signed.credentials.get(name);
        holder.group != self.directory.group && record.is_none_or(|it| it.key != key)
    }
}

#[cfg(test)]
mod tests {
    use api::Credentials;
    use authority::{Authority, Provisioner};

    use super::*;
    use crate::test_group::TestGroup;

    fn issue(group: &TestGroup, identity: Identity) -> Holder {
        let folder = group.paths.credential_folder(&identity);
        let authority = Authority::open(group.paths.dir()).unwrap();
        authority.issue(identity, &folder).unwrap();
        Credentials::load(&folder).unwrap().holder().clone()
    }

    fn access_to(group: &TestGroup, server: u16) -> Access {
        let founding = group.paths.read_founding_file().unwrap();
        Access::new(group.server(server).holder().clone(), founding.into())
    }

    #[test]
    fn a_restored_group_takes_over_the_old_ones_credentials_and_gives_it_none() {
        let live = TestGroup::found();
        let dashboard = issue(&live, Identity::Reader("dashboard".into()));
        let rehearsal = live.restored();
        let tester = issue(&rehearsal, Identity::Admin("tester".into()));
        let later = issue(&live, Identity::Admin("later".into()));
        let spare = rehearsal.server(6).holder().clone();

        let opens = |access: Access| {
            [&dashboard, &later, &tester, &spare].map(|it| access.check(it).is_ok())
        };
        assert_eq!(opens(access_to(&live, 1)), [true, true, false, false]);
        assert_eq!(opens(access_to(&rehearsal, 7)), [true, false, true, true]);
    }

    #[test]
    fn revoking_either_key_of_an_enrollers_name_ends_both() {
        let group = TestGroup::found();
        let factory = Identity::Enroller("factory".into());
        let list = group.paths.credential_list();
        let (before, mut records) = (std::fs::read(&list).unwrap(), Vec::new());
        // The second is issued from a backup.
        let holders = [(); 2].map(|()| {
            std::fs::write(&list, &before).unwrap();
            let holder = issue(&group, factory.clone());
            let read = |file: &std::path::Path| authority::read_credential_list(file).unwrap();
            records.push((read(&list), read(&group.paths.revocations())));
            holder
        });

        for (_, revocations) in &records {
            let mut directory = group.paths.read_founding_file().unwrap();
            let issued = records.iter().flat_map(|it| &it.0);
            let revoked = revocations.iter().filter(|it| it.value.holder == factory);
            directory.signed.credentials = Vec::from_iter(issued.chain(revoked).cloned()).into();
            let access = Access::new(group.server(1).holder().clone(), directory.into());

            assert!(holders.iter().all(|it| access.has_ended(it)));
        }
    }

    #[test]
    fn only_a_member_may_call_as_a_server() {
        let group = TestGroup::found();
        let ops = Identity::Provisioner("ops".into());
        issue(&group, ops.clone());
        let folder = group.paths.credential_folder(&ops);
        let mut ops = Provisioner::open(&folder, &group.paths).unwrap();
        let mut server = ops.plan().servers[0].clone();
        for address in [
            &mut server.listen.vehicles,
            &mut server.listen.peers,
            &mut server.listen.api,
        ] {
            address.set_port(address.port() + 10);
        }
        ops.provision(server, None).unwrap();
        let mut directory = group.paths.read_founding_file().unwrap();
        directory.layout.removed.insert(directory::ServerId(3));
        let access = Access::new(group.server(1).holder().clone(), directory.into());

        let opens = [2, 3, 6].map(|id| access.check(group.server(id).holder()).is_ok());

        assert_eq!(opens, [true, false, false]);
    }
}
