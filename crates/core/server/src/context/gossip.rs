//! Keeps this server's directory up to date, from whichever peer turns out to know more.
//!
//! The group secret travels beside it, and by no other way. A series' signed key is public, so it is the
//! secret that shows a directory of a later series to come from a server that was trusted with it.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use directory::{CredentialList, Directory, GroupVersion, Invalid, ServerId};
use keys::{SeriesSecret, WrappedSecret};
use wire::{Secret, SignedHandshakeKey};

use super::{
    patches::Patches,
    vouchers::{PEERS_TO_MATCH, Shown, Vouchers},
};
use crate::messages::{Header, Message, Patch};

/// Many peers learn of a change at once. One copy is enough, and 480 servers make a large one.
const ASK_INTERVAL: Duration = Duration::from_millis(200);
/// Every server hears of a change from the control leader within a second. Those that it turns away
/// in each [`ASK_INTERVAL`] get their copies from neighbours instead.
const MAX_GIVEN: usize = 8;
/// Twice what news usually takes to reach every server.
const SPREADS_WITHIN: Duration = Duration::from_secs(2);
/// Outlasts two check-ins, and is shorter than `credential revoke` waits for a silent server.
const IN_TOUCH_FOR: Duration = Duration::from_secs(3);

pub(crate) struct Gossip {
    directory: Arc<Directory>,
    /// Those of the seeds' series and of the latest one, which are usually the same.
    secrets: Vec<SeriesSecret>,
    digest: u32,
    patches: Patches,
    next_ask: Duration,
    next_ask_of_stranger: Duration,
    /// How many copies have been given, in the span that ends then.
    given: (usize, Duration),
    changed: bool,
    started_empty: bool,
    vouchers: Vouchers,
    /// The first version that the control group told this process was current.
    confirmed_version: Option<u64>,
    /// When a backup last brought news of credentials, and the first peers that have since shown that they have it.
    spreading: Option<(Duration, BTreeSet<ServerId>)>,
    in_touch_until: Duration,
    checked_in_until: Duration,
}

impl Gossip {
    /// `saved` was checked when it was learnt, so it needs no secret.
    pub fn new(founding: Directory, saved: Option<Directory>, secrets: Vec<SeriesSecret>) -> Self {
        let saved = saved.filter(|saved| founding.check(saved).is_ok());
        let mut gossip = Self {
            started_empty: saved.as_ref().is_none_or(|saved| saved.version == 0),
            directory: Arc::new(saved.unwrap_or(founding)),
            secrets: Vec::new(),
            digest: 0,
            patches: Patches::default(),
            next_ask: Duration::ZERO,
            next_ask_of_stranger: Duration::ZERO,
            given: Default::default(),
            changed: true,
            vouchers: Vouchers::default(),
            confirmed_version: None,
            spreading: None,
            in_touch_until: Duration::ZERO,
            checked_in_until: Duration::ZERO,
        };
        gossip.patches.follow(&gossip.directory);
        gossip.adopt(Directory::clone(&gossip.directory), secrets);
        gossip
    }

    pub fn directory(&self) -> &Arc<Directory> {
        &self.directory
    }

    pub fn secret_of(&self, key: &SignedHandshakeKey) -> Option<&SeriesSecret> {
        self.secrets
            .iter()
            .find(|secret| secret.handshake_key() == key)
    }

    pub fn wrapped_secrets(&self, key: &Secret) -> Vec<WrappedSecret> {
        self.secrets.iter().map(|secret| secret.wrap(key)).collect()
    }

    pub fn describe(&self, header: &mut Header) {
        header.directory_version = self.directory.version;
        header.gossip_digest = self.digest;
        header.history = self.directory.restoration().map(|it| it.history);
    }

    /// Whether this process began with no directory but the founding one.
    pub fn started_empty(&self) -> bool {
        self.started_empty
    }

    pub fn differs_from(&self, header: &Header) -> bool {
        header.directory_version > self.directory.version || header.gossip_digest != self.digest
    }

    /// `header` came with an answer to this process. No other frame shows what its sender knows *now*: it
    /// may have been queued for our last process, before a revocation. `asked` are all the peers that are being asked.
    pub fn compare_with(
        &mut self,
        (peer, is_afar): (ServerId, bool),
        header: &Header,
        asked: &BTreeSet<ServerId>,
        now: Duration,
    ) {
        let matches = !self.differs_from(header)
            && (header.directory_version > 0 || self.directory.version == 0);
        let shown = match matches {
            true => Shown::Same,
            false if header.directory_version > self.directory.version => Shown::Later,
            false => Shown::Other,
        };
        self.vouchers.on_answer(peer, is_afar, shown, now);
        self.vouchers.weigh(asked, now);
    }

    /// Whether to ask the sender of `header` for its directory.
    pub fn should_ask(&mut self, header: &Header, now: Duration) -> bool {
        self.patches.tick(now);
        let ask = self.differs_from(header) && now >= self.next_ask;
        if ask {
            self.next_ask = now + ASK_INTERVAL;
        }
        ask
    }

    /// How to ask a member of our own history.
    pub fn request(&self) -> Message {
        match self.patches.bases() {
            bases if bases.is_empty() => Message::WantDirectory,
            bases => Message::WantPatch(bases),
        }
    }

    /// The giver's directory, unless the patch is false or has come too late.
    pub fn unpack(&mut self, patch: &Patch) -> Option<Directory> {
        self.patches.apply(patch)
    }

    /// Like [`Self::should_ask`], for a sender that is not a member, which must not be able to use up our turns to ask those who are.
    pub fn should_ask_stranger(&mut self, header: &Header, now: Duration) -> bool {
        let ask = header.directory_version > 0
            && self.differs_from(header)
            && now >= self.next_ask_of_stranger;
        if ask {
            self.next_ask_of_stranger = now + ASK_INTERVAL;
        }
        ask
    }

    pub fn confirm(&mut self, version: u64) {
        self.confirmed_version = Some(
            self.confirmed_version
                .map_or(version, |first| first.min(version)),
        );
    }

    /// Whether the control group has told this process of a version that it has.
    pub fn is_confirmed(&self) -> bool {
        self.confirmed_version
            .is_some_and(|version| version <= self.directory.version)
    }

    /// Whether its directory is more than the founding file's word, though it may be old. That must do for the few
    /// calls that mend a group with no quorum.
    pub fn knows_its_group(&self) -> bool {
        !self.started_empty || self.vouchers.has_any() || self.is_confirmed()
    }

    /// The control group's leader, or a peer in another site, knew of no revocation `at` that time that will not reach us.
    pub fn note_contact(&mut self, at: Duration) {
        self.in_touch_until = self.in_touch_until.max(at + IN_TOUCH_FOR);
    }

    /// That contact was with the control group's leader, which had `version` of the directory.
    pub fn note_check_in(&mut self, version: u64, at: Duration) {
        self.confirm(version);
        self.note_contact(at);
        self.checked_in_until = at + IN_TOUCH_FOR;
    }

    /// Whether it is in touch on that leader's word.
    pub fn has_just_checked_in(&self, now: Duration) -> bool {
        now < self.checked_in_until || self.directory.version == 0
    }

    /// Whether it would have heard of a revocation that was made a few seconds ago. Nothing checks in before `bootstrap`.
    pub fn is_in_touch(&self, now: Duration) -> bool {
        now < self.in_touch_until || self.directory.version == 0
    }

    /// Whether it has caught up with who has been revoked, and so may act on a caller's word.
    /// A server that began with nothing needs the control group's word, since the peers that it met may have done so too.
    pub fn knows_revocations(&self) -> bool {
        self.is_confirmed() || self.vouchers.suffice() && !self.started_empty
    }

    /// A copy for a peer that has asked, unless too many have just had one. It is a patch if we have any of its `bases`.
    pub fn give(&mut self, bases: &[u64], now: Duration) -> Option<Message> {
        if now >= self.given.1 {
            self.given = (0, now + ASK_INTERVAL);
        }
        self.given.0 += 1;
        (self.given.0 <= MAX_GIVEN).then(|| match self.patches.make(bases) {
            Some(patch) => Message::DirectoryPatch(patch, self.secrets.clone()),
            None => Message::Directory(self.directory.clone(), self.secrets.clone()),
        })
    }

    /// Takes a peer's copy. `has_entries` says whether any of this server's logs has one.
    pub fn hear(
        &mut self,
        other: &Directory,
        secrets: Vec<SeriesSecret>,
        has_entries: bool,
    ) -> Result<(), Invalid> {
        self.directory.check(other)?;
        self.patches.on_a_valid_copy();
        let (ours, theirs) = (&self.directory.signed, &other.signed);
        if theirs.is_still_a_copy() {
            return Ok(());
        }
        let are_rivals = ours.is_a_rival_of(theirs);
        // An empty server believes whoever it hears first, so it is bound to no history until one has put it to work.
        let is_free = !has_entries && !self.is_confirmed() && other.version > 0;
        let follows = is_free
            && !ours.is_of_the_history_of(theirs)
            && (are_rivals
                || theirs.outranks_history_of(ours)
                || theirs.root_number() > ours.root_number());
        // Nothing of the history that it leaves may be carried along, though its versions and series may be later.
        if follows || theirs.has_ended_history_of(ours) {
            self.take(other.clone(), secrets);
            return Ok(());
        }
        if are_rivals {
            return Ok(());
        }
        let mut merged = self.merged_with(other)?;
        // An empty server believes a removed thief until it hears better, and must not carry the thief's
        // removals into the series that was to cure them.
        let is_unproven = self.started_empty && !self.is_confirmed();
        if is_unproven
            && other.latest_series() > self.directory.latest_series()
            && !ours.has_ended_history_of(theirs)
        {
            merged.layout.removed =
                &other.layout.removed | &merged.layout.unsafe_recoveries.servers;
        }
        self.take(merged, secrets);
        Ok(())
    }

    /// Takes the control group's word.
    pub fn learn(&mut self, other: &Directory) -> Result<(), Invalid> {
        self.directory.check(other)?;
        self.take(self.merged_with(other)?, Vec::new());
        Ok(())
    }

    /// Takes an operator's change to our own copy.
    pub fn obey(&mut self, other: &Directory, secrets: Vec<SeriesSecret>) -> Result<(), Invalid> {
        self.directory.check(other)?;
        self.take(self.merged_with(other)?, secrets);
        Ok(())
    }

    /// Takes the records in a backup, which every other server that had may be lost. Those of an earlier root are
    /// refused, since a later one has signed again all that it stands by.
    pub fn recall_credentials(&mut self, records: &CredentialList, now: Duration) {
        if !self.directory.signed.credentials.includes(records) {
            let mut directory = Directory::clone(&self.directory);
            directory.signed.credentials.merge(records);
            if self.obey(&directory, Vec::new()).is_ok() {
                self.spreading = Some((now, BTreeSet::new()));
            }
        }
    }

    pub fn note_spread(&mut self, peer: ServerId, header: &Header) {
        if let Some((_, peers)) = &mut self.spreading
            && peers.len() < PEERS_TO_MATCH
            && header.gossip_digest == self.digest
        {
            peers.insert(peer);
        }
    }

    /// Whether what it has recalled would outlast this server, and has had time to reach every other.
    pub fn has_spread_credentials(&self, now: Duration) -> bool {
        (self.spreading.iter())
            .all(|(since, peers)| peers.len() >= PEERS_TO_MATCH && now >= *since + SPREADS_WITHIN)
    }

    /// Nobody may begin a restore in place, as release 0.1.0 did. Nor may its series come in alone, since no vehicle trusts it.
    fn merged_with(&self, other: &Directory) -> Result<Directory, Invalid> {
        let merged = self.directory.merged(other);
        match merged.signed.is_still_a_copy() || merged.latest_key().is_for_servers_only() {
            true => Err(Invalid::Foreign),
            false => Ok(merged),
        }
    }

    /// It does nothing if the latest series would change, and its secret has not come too.
    fn take(&mut self, mut directory: Directory, mut secrets: Vec<SeriesSecret>) {
        directory.keep_to_the_mandate();
        secrets.truncate(2);
        secrets.retain(|secret| self.secrets.contains(secret) || secret.matches_its_key());
        let key = directory.latest_key();
        if key == self.directory.latest_key()
            || secrets.iter().any(|secret| secret.handshake_key() == key)
        {
            self.adopt(directory, secrets);
        }
    }

    fn adopt(&mut self, directory: Directory, mut secrets: Vec<SeriesSecret>) {
        // Another history's versions are no measure of whether it has caught up with this one.
        if directory.history() != self.directory.history() && !self.is_confirmed() {
            self.confirmed_version = None;
        }
        secrets.extend(self.secrets.iter().cloned());
        let wanted = [directory.seeds.handshake_key(), directory.latest_key()];
        secrets.retain(|secret| wanted.contains(&secret.handshake_key()));
        secrets.sort_by_key(SeriesSecret::series);
        secrets.dedup();
        let is_new = directory != *self.directory;
        if is_new {
            self.patches.follow(&directory);
        }
        self.changed |= secrets != self.secrets || is_new;
        self.digest = digest(&directory, &secrets);
        (self.directory, self.secrets) = (Arc::new(directory), secrets);
    }

    /// The directory, if it or the secrets have changed since this was last called.
    pub fn take_change(&mut self) -> Option<Arc<Directory>> {
        std::mem::take(&mut self.changed).then(|| self.directory.clone())
    }
}

/// FNV-1a over all that can be news whatever the version.
fn digest(directory: &Directory, secrets: &[SeriesSecret]) -> u32 {
    let held = Vec::from_iter(secrets.iter().map(SeriesSecret::series));
    let (_, mut bytes) = GroupVersion::encode(&(
        &directory.layout.removed,
        &directory.signed,
        held,
        directory.layout.control.settled_at,
    ));
    bytes.push(directory.group_version().into());
    bytes.iter().fold(0x811c_9dc5, |hash, &byte| {
        (hash ^ u32::from(byte)).wrapping_mul(0x0100_0193)
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_group::{finalised, founding, of_the_previous_release, restored};

    /// Bug 4060.
    #[test]
    fn neither_its_own_disk_nor_its_own_site_can_tell_a_server_who_has_been_revoked() {
        let saved = Directory {
            version: 9,
            ..founding()
        };
        let mut gossip = Gossip::new(founding(), Some(saved), Vec::new());
        let mut same = Header::default();
        gossip.describe(&mut same);

        // Its own site is all that it asks, so nobody is awaited.
        let asked = [2, 3].map(ServerId).into();
        let knows = [(2, false), (3, false), (4, true)].map(|(peer, is_afar)| {
            gossip.compare_with((ServerId(peer), is_afar), &same, &asked, Duration::ZERO);
            gossip.knows_revocations()
        });

        assert_eq!(knows, [false, false, true]);
    }

    #[test]
    fn only_the_root_finalises_an_upgrade() {
        let mut gossip = Gossip::new(of_the_previous_release(), None, Vec::new());
        let thief = wire::RootKey::from_seed(&[9; 32]);
        let mut forged = of_the_previous_release();
        forged.finalise(&directory::Signed::new(
            forged.next_finalisation(),
            forged.group,
            &thief,
        ));
        assert_eq!(gossip.hear(&forged, Vec::new(), true), Err(Invalid::Forged));
        forged.finalisation = None;
        assert_eq!(
            gossip.hear(&forged, Vec::new(), true),
            Err(Invalid::Foreign)
        );
        assert_eq!(gossip.directory().group_version(), GroupVersion::V3);
    }

    #[test]
    fn a_list_of_addresses_spreads_only_from_the_root_and_only_once_it_is_finalised() {
        let with_list = |mut directory: Directory, seed, serial: u32| {
            let root = wire::RootKey::from_seed(&[seed; 32]);
            let (list, sites) = (
                root.sign_addresses(serial.try_into().unwrap(), &[]),
                Vec::new(),
            );
            let signed = directory::Signed::new(
                directory::Published { list, sites },
                directory.group,
                &root,
            );
            directory.signed.take_addresses(&signed);
            directory
        };
        let mut gossip = Gossip::new(of_the_previous_release(), None, Vec::new());
        let mut hear = |directory| gossip.hear(&directory, Vec::new(), true);
        assert_eq!(
            hear(with_list(of_the_previous_release(), 1, 5)),
            Err(Invalid::Malformed)
        );
        assert_eq!(hear(with_list(finalised(), 9, 6)), Err(Invalid::Forged));
        for serial in [5, 4] {
            hear(with_list(finalised(), 1, serial)).unwrap();
        }
        hear(Directory {
            version: 9,
            ..finalised()
        })
        .unwrap();
        assert_eq!(
            gossip.directory().signed.address_list().unwrap().serial(),
            5
        );
    }

    #[test]
    fn a_finalisation_is_news_at_any_version_and_no_later_directory_undoes_it() {
        let mut gossip = Gossip::new(of_the_previous_release(), None, Vec::new());
        let mut before = Header::default();
        gossip.describe(&mut before);
        gossip.hear(&finalised(), Vec::new(), true).unwrap();
        assert!(gossip.differs_from(&before));

        let later = Directory {
            version: 9,
            ..of_the_previous_release()
        };
        gossip.learn(&later).unwrap();
        assert_eq!(
            **gossip.directory(),
            Directory {
                version: 9,
                ..finalised()
            }
        );
    }

    #[test]
    fn nobody_takes_a_server_into_a_rehearsal_or_an_unfinished_restore() {
        for (is_open, is_rehearsal) in [(false, true), (true, true), (false, false)] {
            let (whole, secrets) = restored(is_open, is_rehearsal);
            let mut series_alone = whole.clone();
            series_alone.signed.restoration = None;
            let mut gossip = Gossip::new(founding(), None, Vec::new());
            for stolen in [&whole, &series_alone] {
                for has_entries in [true, false] {
                    _ = gossip.hear(stolen, secrets.clone(), has_entries);
                }
                assert!(gossip.obey(stolen, secrets.clone()).is_err());
                assert!(gossip.learn(stolen).is_err(), "a log may keep it");
                assert!(**gossip.directory() == founding());
            }
        }
    }
}
