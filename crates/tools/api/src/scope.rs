//! A credential's limits, as its certificate carries them.
//!
//! Such a certificate is for `NAME.ROLE.limited.wrenfield`. Release 0.1.0 knows no role `limited`, so it refuses
//! the certificate and never takes it for one without limits. The limits themselves are URIs among its other names.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use base64::{Engine, engine::general_purpose::URL_SAFE_NO_PAD as BASE64};
use directory::{Identity, Layout, Limits};
use keys::WallTime;
use wire::{Prefix, SessionId};

const LIMITED_SUFFIX: &str = ".limited.wrenfield";
/// What issuer `sso` gives is for `NAME.ROLE.sso.issued.wrenfield`. TLS lets it certify no name outside that subtree, and
/// release 0.3.0 can read none within it.
const ISSUED_SUFFIX: &str = ".issued.wrenfield";
const LIMITS_URI: &str = "wrenfield:limits:";
const VEHICLES_URI: &str = "wrenfield:vehicles:";
/// Earlier releases refuse a certificate that has this third URI, as they do one whose limits have a date.
const FIRST_REPORTS_URI: &str = "wrenfield:first-reports:";
/// A DNS name and not a URI, since earlier releases pass over a name that they do not know. It takes no limit away.
const WIDER_LIST_SUFFIX: &str = ".wider-list.wrenfield";
/// A cursor outlasts this many new certificates that each take vehicles away.
const MAX_WIDER_LISTS: usize = 16;

/// All that a credential is held to. The default holds it to nothing but its role.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Scope {
    limits: Limits,
    /// In order. It counts only if `limits.vehicles` is set.
    sessions: Arc<[SessionId]>,
    /// For each of those, the lowest sequence number that it reaches. It is empty unless `limits.since` is set.
    first_reports: Arc<[u64]>,
    /// The [id](Self::list_id) of that list, and then those of earlier ones that have all its vehicles.
    lists: Vec<u64>,
}

impl Scope {
    /// These take 53 kB of a certificate, and TLS libraries take at most 64 KiB.
    pub const MAX_VEHICLES: usize = 5000;

    /// With a sequence number for each, half as many fit.
    pub const MAX_DATED_VEHICLES: usize = Self::MAX_VEHICLES / 2;

    /// One with these limits, which reaches only `sessions` if they are given.
    pub fn new(limits: Limits, sessions: Option<BTreeSet<SessionId>>) -> Self {
        let vehicles = sessions.as_ref().map(|it| it.len() as u32);
        let id_of = |sessions: &BTreeSet<SessionId>| list_id_of(sessions.iter().map(|it| it.0));
        Self {
            lists: sessions.iter().map(id_of).collect(),
            limits: Limits {
                vehicles,
                since: None,
                ..limits
            },
            sessions: sessions.into_iter().flatten().collect(),
            first_reports: Arc::default(),
        }
    }

    /// One that reaches only these sessions, each from the report that was its first since `date`.
    pub fn since(limits: Limits, date: WallTime, firsts: &BTreeMap<SessionId, u64>) -> Self {
        let mut scope = Self::new(limits, Some(firsts.keys().copied().collect()));
        scope.lists = vec![list_id_of(firsts.iter().flat_map(|(it, seq)| [it.0, *seq]))];
        scope.limits.since = Some(date);
        scope.first_reports = firsts.values().copied().collect();
        scope
    }

    /// One that reaches every vehicle and report, and lasts as long as this one.
    #[must_use]
    pub fn over_the_whole_fleet(&self) -> Self {
        let limits = Limits {
            regions: None,
            ..self.limits.clone()
        };
        Self::new(limits, None)
    }

    /// The lowest sequence number that it reaches of a session, if it reaches that at all.
    pub fn first_report(&self, session: SessionId) -> u64 {
        if self.first_reports.is_empty() {
            return 0;
        }
        (self.sessions.binary_search(&session)).map_or(0, |it| self.first_reports[it])
    }

    /// Its list of vehicles, in order. That is empty if it has none.
    pub fn sessions(&self) -> &[SessionId] {
        &self.sessions
    }

    /// Lets it go on from the cursors that `earlier` could, if it has no vehicle or report which that lacks.
    #[must_use]
    pub fn succeeding(mut self, earlier: &Self) -> Self {
        let had = |it: &SessionId| {
            earlier.sessions.binary_search(it).is_ok()
                && earlier.first_report(*it) <= self.first_report(*it)
        };
        if let [own] = self.lists[..]
            && self.sessions.iter().all(had)
        {
            let wider = earlier.lists.iter().filter(|it| **it != own);
            self.lists.extend(wider.take(MAX_WIDER_LISTS));
        }
        self
    }

    /// What its cursors carry as [`Cursor::list`](crate::Cursor::list).
    pub fn list_id(&self) -> u64 {
        self.lists.first().copied().unwrap_or(0)
    }

    /// Whether a cursor that was moved for the list with this id has passed over none of its vehicles.
    pub fn is_within(&self, list_id: u64) -> bool {
        list_id == 0 || self.lists.contains(&list_id)
    }

    /// The further DNS names by which a certificate says what [`Self::succeeding`] found.
    pub fn names_of_wider_lists(&self) -> impl Iterator<Item = String> {
        (self.lists.iter().skip(1)).map(|it| format!("{it:016x}{WIDER_LIST_SUFFIX}"))
    }

    /// The inverse of that, given all of a certificate's DNS names.
    pub(crate) fn read_wider_lists<'a>(&mut self, names: impl Iterator<Item = &'a str>) {
        let id_in =
            |name: &str| u64::from_str_radix(name.strip_suffix(WIDER_LIST_SUFFIX)?, 16).ok();
        if !self.lists.is_empty() {
            self.lists.extend(names.filter_map(id_in));
        }
    }

    /// As the root's record repeats them.
    pub fn limits(&self) -> &Limits {
        &self.limits
    }

    /// Whether it opens nothing at that date.
    pub fn has_expired(&self, date: WallTime) -> bool {
        self.limits.expires.is_some_and(|it| date >= it)
    }

    /// Whether it reaches only part of the fleet.
    pub fn is_partial(&self) -> bool {
        self.limits.regions.is_some() || self.limits.vehicles.is_some()
    }

    /// Whether it reaches any session with that prefix. `None` if that depends on a root which `layout` lacks.
    pub fn reaches_under(&self, prefix: Prefix, layout: &Layout) -> Option<bool> {
        let first = self.first_from(SessionId::new(prefix, 0));
        if first.is_none_or(|it| it.prefix() != prefix) {
            return Some(false);
        }
        let Some(regions) = &self.limits.regions else {
            return Some(true);
        };
        // A root stays in the region of its home for life, and so do the shards that split from it.
        let region = layout.region_of(layout.shards.get(&prefix.root())?.placement.home);
        Some(region.0.as_ref().is_some_and(|it| regions.contains(it)))
    }

    /// Whether it is known to reach that session.
    pub fn reaches(&self, session: SessionId, layout: &Layout) -> bool {
        self.first_from(session) == Some(session)
            && self.reaches_under(session.prefix(), layout) == Some(true)
    }

    /// The first session from `start` on that its list of vehicles, if it has one, allows.
    pub fn first_from(&self, start: SessionId) -> Option<SessionId> {
        match self.limits.vehicles {
            Some(_) => (self
                .sessions
                .get(self.sessions.partition_point(|it| *it < start)))
            .copied(),
            None => Some(start),
        }
    }

    /// The DNS name and the URIs by which a certificate gives this scope to `identity`.
    pub fn names_for(&self, identity: &Identity) -> (String, Vec<String>) {
        if *self == Self::default() {
            return (identity.to_string(), Vec::new());
        }
        let (role, name) = identity.role_and_name();
        let limits = serde_json::to_vec(&self.limits).expect("every field has a JSON form");
        let mut uris = vec![format!("{LIMITS_URI}{}", BASE64.encode(limits))];
        if self.limits.vehicles.is_some() {
            let sessions = bytes_of(self.sessions.iter().map(|it| it.0));
            uris.push(format!("{VEHICLES_URI}{}", BASE64.encode(sessions)));
        }
        if self.limits.since.is_some() {
            let firsts = bytes_of(self.first_reports.iter().copied());
            uris.push(format!("{FIRST_REPORTS_URI}{}", BASE64.encode(firsts)));
        }
        let name = match name.split_once('.') {
            Some((own, issuer)) => format!("{own}.{role}.{}", Self::names_issued_by(issuer)),
            None => format!("{name}.{role}{LIMITED_SUFFIX}"),
        };
        (name, uris)
    }

    /// The subtree of DNS names that the issuer of this name may certify.
    pub fn names_issued_by(issuer: &str) -> String {
        format!("{issuer}{ISSUED_SUFFIX}")
    }

    /// The inverse of [`Self::names_for`]. `None` unless all of it is understood.
    pub(crate) fn read(dns_name: &str, uris: &[&str]) -> Option<(Identity, Self)> {
        let identity = if let Some(holder) = dns_name.strip_suffix(LIMITED_SUFFIX) {
            let (name, role) = holder.rsplit_once('.')?;
            Identity::new(role, name)?
        } else if let Some(holder) = dns_name.strip_suffix(ISSUED_SUFFIX) {
            let [own, role, issuer] = Vec::from_iter(holder.split('.')).try_into().ok()?;
            Identity::new(role, &format!("{own}.{issuer}"))?
        } else {
            return Some((Identity::from_dns_name(dns_name)?, Self::default()));
        };
        let decode = |uri: &str, kind| BASE64.decode(uri.strip_prefix(kind)?).ok();
        let (limits, rest) = uris.split_first()?;
        let limits: Limits = serde_json::from_slice(&decode(limits, LIMITS_URI)?).ok()?;
        let numbers = |uri, kind| {
            let bytes = decode(uri, kind)?;
            Some(Vec::from_iter(
                bytes.as_chunks().0.iter().copied().map(u64::from_be_bytes),
            ))
        };
        let sessions = |uri| Some(numbers(uri, VEHICLES_URI)?.into_iter().map(SessionId));
        let scope = match (limits.vehicles, limits.since, rest) {
            (None, None, []) => Self::new(limits, None),
            (Some(_), None, [list]) => Self::new(limits, Some(sessions(list)?.collect())),
            (Some(_), Some(date), [list, firsts]) => {
                let (list, firsts) = (sessions(list)?, numbers(firsts, FIRST_REPORTS_URI)?);
                (list.len() == firsts.len())
                    .then(|| Self::since(limits, date, &list.zip(firsts).collect()))?
            }
            _ => return None,
        };
        Some((identity, scope))
    }
}

fn bytes_of(numbers: impl Iterator<Item = u64>) -> Vec<u8> {
    Vec::from_iter(numbers.flat_map(u64::to_be_bytes))
}

fn list_id_of(numbers: impl Iterator<Item = u64>) -> u64 {
    let hash = blake3::hash(&bytes_of(numbers));
    u64::from_be_bytes(hash.as_bytes().as_chunks().0[0]).max(1)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug 923.
    #[test]
    fn a_scope_is_within_only_the_earlier_lists_that_have_all_its_vehicles() {
        let of = |ids: &[u64]| {
            let sessions = ids.iter().copied().map(SessionId).collect();
            Scope::new(Limits::default(), Some(sessions))
        };
        let (three, two) = (of(&[1, 2, 3]), of(&[1, 2]));
        let one = of(&[1]).succeeding(&two.clone().succeeding(&three));
        let within = |scope: Scope| [&three, &two, &one].map(|it| scope.is_within(it.list_id()));

        assert_eq!(within(one.clone()), [true; 3]);
        assert_eq!(within(of(&[1, 2]).succeeding(&one)), [false, true, false]);
        assert_eq!(within(of(&[4]).succeeding(&one)), [false; 3]);
        assert_eq!(within(Scope::default().succeeding(&one)), [false; 3]);
        assert!(one.is_within(Scope::default().list_id()));
    }

    fn from_report(first: u64) -> Scope {
        let firsts = [(SessionId(7), first), (SessionId(8), 0)].into();
        Scope::since(Limits::default(), WallTime(1), &firsts)
    }

    #[test]
    fn a_dated_scope_is_within_only_those_that_began_no_later() {
        let whole = Scope::new(Limits::default(), Some([7, 8].map(SessionId).into()));
        let follows =
            |new: &Scope, old: &Scope| new.clone().succeeding(old).is_within(old.list_id());
        let [early, late] = [5, 9].map(from_report);

        assert!(follows(&late, &early) && follows(&early, &early) && follows(&early, &whole));
        assert!(!follows(&early, &late) && !follows(&whole, &early));
    }

    #[test]
    fn a_dated_certificate_is_understood_whole_or_not_at_all() {
        let (reader, scope) = (Identity::Reader("buyer".into()), from_report(5));
        let (name, uris) = scope.names_for(&reader);
        let [limits, vehicles, firsts] = [0, 1, 2].map(|it| &*uris[it]);
        let undated = Scope::new(Limits::default(), Some([].into()))
            .names_for(&reader)
            .1;
        let too_few = format!("{FIRST_REPORTS_URI}{}", BASE64.encode([0; 8]));

        let read = Scope::read(&name, &[limits, vehicles, firsts]).unwrap().1;
        assert_eq!((read.first_report(SessionId(7)), read), (5, scope));
        for uris in [
            &[limits, vehicles][..],
            &[limits, vehicles, &too_few],
            &[&undated[0], vehicles, firsts],
        ] {
            assert_eq!(Scope::read(&name, uris), None, "{uris:?}");
        }
    }

    #[test]
    fn a_limited_certificate_never_passes_for_one_with_fewer_limits() {
        let reader = Identity::Reader("acme".into());
        let scope = Scope::new(Limits::default(), Some([SessionId(7)].into()));
        let (name, uris) = scope.names_for(&reader);
        let (limits, vehicles) = (&*uris[0], &*uris[1]);
        let later = format!("{LIMITS_URI}{}", BASE64.encode(r#"{"weekdays":true}"#));

        assert_eq!(
            Scope::read(&name, &[limits, vehicles]),
            Some((reader, scope))
        );
        // This is how release 0.1.0 reads it.
        assert_eq!(Identity::from_dns_name(&name), None);
        for uris in [
            &[][..],
            &[limits],
            &[vehicles],
            &[&later],
            &[limits, vehicles, "wrenfield:depots:"],
        ] {
            assert_eq!(Scope::read(&name, uris), None, "{uris:?}");
        }
    }
}
