//! A client. Its calls block, but for [`Client::reports_async`].

use std::{
    io, iter,
    num::NonZeroU64,
    sync::Arc,
    time::{Duration, Instant, SystemTime},
};

use bytes::Bytes;
use directory::{CredentialList, Member, PrefixClaim, ServerId, Signed, Site, SiteId};
use keys::{GroupTime, WallTime};
use reqwest::{Method, RequestBuilder, header::ACCEPT};
use serde::de::{DeserializeOwned, Error as _};
use types::QueryKind;
use wire::{SessionId, ShardId};

use crate::{
    Compact, Counters, Credentials, Cursor, Erase, Error, FeedPage, FreshRekey, GroupStatus,
    Health, InitialVoters, NewServer, Page, Problem, Progress, PublicDirectory, Recover, Refusal,
    Registration, Rekey, Replicas, Report, ReportsQuery, Retain, RevokeQuery, ServerStatus, Start,
    Summary, UnsafeRecovery, Vehicle,
    fallbacks::Silences,
    feed,
    limiter::{Lane, Limiter, lane_of},
    pools::{Pool, Pools},
    runtime::Runtime,
    share::Share,
    sizes,
    vehicles::{VehiclePage, VehiclesQuery},
};

/// Longer than a server takes to give up on a shard, so that its reason is heard.
const DEFAULT_TIMEOUT: Duration = Duration::from_secs(10);

/// How many milliseconds the caller will wait. The group drops a read that it cannot answer by then.
pub const TIMEOUT_HEADER: &str = "wrenfield-timeout-ms";

/// The latest group version whose records the caller can read.
pub const VERSION_HEADER: &str = "wrenfield-group-version";

/// The name and value of a header. See [`Client::without_awaiting_backups`].
pub const NO_WAIT_HEADER: (&str, &str) = ("prefer", "wait=0");

/// Calls one server. Clones share their open connections, and may be used from many threads at once.
///
/// A read that is refused for overload is made again after the time that the refusal gives, while its timeout
/// allows. Clones share a budget for that, of about one retry for every ten reads. They also refuse a read
/// themselves if they already have 1,800 under way at that server or 8,000 in all, and in proportion as it refuses such reads.
/// Beyond 128 at a server, a read waits for a connection, and more are dialled quickly only while answers are prompt.
#[derive(Clone)]
pub struct Client {
    pool: Pool,
    pools: Arc<Pools>,
    /// Clones share connections, so none may depend on a runtime that can stand idle.
    runtime: Arc<Runtime>,
    address: Arc<str>,
    fallbacks: Arc<[String]>,
    silences: Arc<Silences>,
    timeout: Duration,
    limiter: Arc<Limiter>,
    is_patient: bool,
    /// When its credentials do.
    expires: Option<WallTime>,
    awaits_backups: bool,
}

impl Client {
    /// `address` is a server's API address, as `host:port`. Nothing is dialled until the first call.
    /// If the host has several addresses, calls go to the first at which a server answers, until one gets no answer.
    pub fn new(credentials: &Credentials, address: impl ToString) -> Self {
        Self::with_pools(credentials, address, false)
    }

    /// Likewise, for a program that makes a few calls for an admin, or for a server's own machine. A server that is short
    /// of CPU takes its connections apart from those of readers, however many they dial.
    pub fn for_an_operator(credentials: &Credentials, address: impl ToString) -> Self {
        Self::with_pools(credentials, address, true)
    }

    fn with_pools(credentials: &Credentials, address: impl ToString, is_operators: bool) -> Self {
        let pools = Arc::new(Pools::new(credentials.clone(), is_operators));
        let limiter = Arc::new(Limiter::new());
        Self {
            pool: pools.of(None),
            pools,
            runtime: Arc::new(Runtime::new()),
            address: address.to_string().into(),
            fallbacks: Arc::default(),
            silences: Arc::default(),
            timeout: DEFAULT_TIMEOUT,
            limiter,
            is_patient: false,
            expires: credentials.holder().scope.limits().expires,
            awaits_backups: true,
        }
    }

    /// A client for another server, which costs next to nothing.
    #[must_use]
    pub fn at(&self, address: impl ToString) -> Self {
        Self {
            address: address.to_string().into(),
            pool: self.pools.of(None),
            ..self.clone()
        }
    }

    /// Likewise, but it calls nobody who lacks the certificate of server `id`. Use it wherever it matters which server has
    /// answered, since the address of one that is down may have gone to another.
    #[must_use]
    pub fn at_server(&self, id: ServerId, address: impl ToString) -> Self {
        Self {
            address: address.to_string().into(),
            pool: self.pools.of(Some(id)),
            ..self.clone()
        }
    }

    /// Gives a query for a session's reports other servers to go to, in this order. It asks the next at once if one is
    /// dead or cannot reach the shard, and after half a second in which one has answered nothing. It asks three at most.
    #[must_use]
    pub fn with_fallbacks(&self, addresses: impl IntoIterator<Item = impl ToString>) -> Self {
        Self {
            fallbacks: addresses.into_iter().map(|it| it.to_string()).collect(),
            ..self.clone()
        }
    }

    /// Limits each call and its retries, from dialling to the answer's last byte. A page of the feed may take longer,
    /// as on a narrow link, so long as it never pauses for this long.
    #[must_use]
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self {
            timeout,
            ..self.clone()
        }
    }

    /// Waits out refusals for overload until the timeout, with no budget. This is for a caller that makes a fixed
    /// number of calls at a time, such as an export, whose load can only fall while it waits. While over 10 s are left,
    /// it also asks again for a shard that did not answer.
    #[must_use]
    pub fn patient(&self) -> Self {
        Self {
            is_patient: true,
            ..self.clone()
        }
    }

    /// Has a revocation, an erasure or a new key answered as soon as it is in force, with [`Refusal::NotBackedUp`] if
    /// need be. So a caller can put many in force first, and then [`confirm`](Self::confirm) each.
    #[must_use]
    pub fn without_awaiting_backups(&self) -> Self {
        Self {
            awaits_backups: false,
            ..self.clone()
        }
    }

    /// Of the server that it calls.
    pub fn address(&self) -> &str {
        &self.address
    }

    /// A session's reports from `start` on, including all that were acknowledged before the call. If some have expired
    /// or been erased, even during the call, it gives those after them.
    pub fn reports(&self, session: SessionId, start: Start) -> Result<Vec<Report>, Error> {
        self.runtime.block_on(self.reports_async(session, start))
    }

    /// The same, for a caller that has many queries under way. It needs a Tokio runtime.
    pub async fn reports_async(
        &self,
        session: SessionId,
        start: Start,
    ) -> Result<Vec<Report>, Error> {
        let (mut reports, mut paging) = (Vec::new(), Paging::from(start));
        while let Some(start) = paging.next.take() {
            let page = paging
                .client(self)
                .page_async(session, start.into())
                .await?;
            append_without_a_gap(&mut reports, paging.advance(page));
        }
        Ok(reports)
    }

    /// The same a page at a time.
    pub fn pages(
        &self,
        session: SessionId,
        start: Start,
    ) -> impl Iterator<Item = Result<Page, Error>> {
        self.pages_between(session, start, None, None)
    }

    /// Likewise, but only the run of them that has all those dated from `since_ms` and before `until_ms`.
    pub fn pages_between(
        &self,
        session: SessionId,
        start: Start,
        since_ms: Option<WallTime>,
        until_ms: Option<WallTime>,
    ) -> impl Iterator<Item = Result<Page, Error>> {
        let mut paging = Paging::from(start);
        iter::from_fn(move || {
            let query = ReportsQuery {
                since_ms,
                until_ms,
                ..paging.next.take()?.into()
            };
            let page = paging.client(self).page(session, query);
            Some(page.map(|page| paging.advance(page)))
        })
    }

    /// One page of a session's reports. [`reports`](Self::reports) follows the pages to the end.
    pub fn page(&self, session: SessionId, query: ReportsQuery) -> Result<Page, Error> {
        self.runtime.block_on(self.page_async(session, query))
    }

    async fn page_async(&self, session: SessionId, query: ReportsQuery) -> Result<Page, Error> {
        if self.fallbacks.is_empty() {
            return self.page_from_one(session, query).await;
        }
        let (began, own) = (Instant::now(), &*self.address);
        let others = self.fallbacks.iter().map(String::as_str);
        let addresses = Vec::from_iter(iter::once(own).chain(others.filter(|it| *it != own)));
        let ask = |address| {
            let client = self
                .at(address)
                .with_timeout(self.timeout.saturating_sub(began.elapsed()));
            async move { client.page_from_one(session, query).await }
        };
        self.silences.ask(&addresses, ask).await
    }

    async fn page_from_one(&self, session: SessionId, query: ReportsQuery) -> Result<Page, Error> {
        let request = || {
            self.request(Method::GET, &format!("sessions/{session}/reports"))
                .query(&query)
        };
        let kind = if query.last.is_some() {
            QueryKind::Latest
        } else {
            QueryKind::Older
        };
        self.read_async(lane_of(kind, session), request, from_json)
            .await
    }

    /// `None` if the session has never connected, nor been registered or revoked.
    pub fn summary(&self, session: SessionId) -> Result<Option<Summary>, Error> {
        self.read(
            lane_of(QueryKind::Session, session),
            || self.request(Method::GET, &format!("sessions/{session}")),
            from_json,
        )
    }

    /// The session of the vehicle enrolled as `name`. `None` if it has never connected, nor been registered.
    pub fn find(&self, name: &str) -> Result<Option<SessionId>, Error> {
        // Only a name is safe in a URL. No escaping would make `..` so.
        if !types::Name::is_valid(name) {
            return Ok(None);
        }
        let found: Option<Vehicle> = self.read(
            (QueryKind::Session, None),
            || self.request(Method::GET, &format!("vehicles/{name}")),
            from_json,
        )?;
        Ok(found.map(|vehicle| vehicle.session))
    }

    /// Whether a vehicle has been registered under that very name. [`find`](Self::find) may go by a hash alone.
    pub fn is_registered(&self, name: &types::Name) -> Result<bool, Error> {
        let request = || self.request(Method::GET, &format!("vehicles/{name}"));
        match self.read((QueryKind::Session, None), request, from_json) {
            Ok(Some(Vehicle { registered, .. })) => Ok(registered),
            Ok(None) => Ok(false),
            Err(Error::Refused(Refusal::AmbiguousName(_))) => Ok(true),
            Err(error) => Err(error),
        }
    }

    /// The session of the vehicle that has `word` as its session id or its name. A name may be 16 hex digits
    /// too, so the form of `word` settles nothing.
    pub fn look_up(&self, word: &str) -> Result<Option<SessionId>, Error> {
        let Ok(session) = word.parse() else {
            return self.find(word);
        };
        match self.summary(session) {
            Ok(Some(it)) if it.is_only_blocked() => Ok(self.find(word)?.or(Some(session))),
            Ok(Some(_)) => Ok(Some(session)),
            Ok(None) | Err(Error::Refused(Refusal::NoSuchShard(_))) => self.find(word),
            // The shard that it would name as an id may be down while the vehicle's own is not.
            Err(error) => self.find(word)?.map(Some).ok_or(error),
        }
    }

    /// A cursor at the oldest report of each root. A server that may have missed a new site's refuses.
    pub fn begin_feed(&self) -> Result<Vec<Cursor>, Error> {
        self.feed_cursors(None)
    }

    /// Likewise, for one of several readers. Ask again now and then, since a later site's roots may fall to this share.
    pub fn begin_share(&self, share: Share) -> Result<Vec<Cursor>, Error> {
        self.feed_cursors(Some(share))
    }

    fn feed_cursors(&self, share: Option<Share>) -> Result<Vec<Cursor>, Error> {
        let query = feed::CursorsQuery {
            share,
            ..Default::default()
        };
        let feed::Cursors { cursors } =
            self.call(self.request(Method::GET, "feed").query(&query))?;
        Ok(cursors.into_iter().map(|it| it.0).collect())
    }

    /// One page of the list of vehicles.
    pub fn vehicles(&self, query: VehiclesQuery) -> Result<VehiclePage, Error> {
        let lane = (QueryKind::Vehicles, query.cursor.map(|it| it.0.shard));
        self.read(
            lane,
            || self.request(Method::GET, "vehicles").query(&query),
            from_json,
        )
    }

    /// The page of a shard's feed that follows `cursor`.
    pub fn feed(&self, cursor: Cursor) -> Result<FeedPage, Error> {
        self.feed_with(cursor, feed::FeedQuery::default())
    }

    /// The same, with vehicles' names or whatever else `query` asks for.
    pub fn feed_with(&self, cursor: Cursor, query: feed::FeedQuery) -> Result<FeedPage, Error> {
        let request = || {
            self.request(Method::GET, &format!("feed/{cursor}"))
                .query(&query)
                .header(ACCEPT, [feed::BINARY_PAGE_V2, feed::BINARY_PAGE].join(", "))
        };
        self.read((QueryKind::Feed, Some(cursor.shard)), request, |body| {
            feed::decode_binary(body, cursor, query.names == Some(true))
        })
    }

    /// A cursor that has reached this time is past every report acknowledged before the call. `None` if the shard has
    /// split, so that some of those are its children's.
    pub fn feed_end(&self, shard: ShardId) -> Result<Option<GroupTime>, Error> {
        let page = self.feed(Cursor::new(shard, GroupTime(u64::MAX)))?;
        match (page.end, page.children) {
            (None, None) => Err(self.unreadable(serde_json::Error::missing_field("end_ms"))),
            (end, _) => Ok(end),
        }
    }

    /// How the whole group is doing, as far as this server can find out.
    pub fn status(&self) -> Result<GroupStatus, Error> {
        self.call(self.request(Method::GET, "status"))
    }

    /// This server's copy, which needs no quorum and may lag.
    pub fn directory(&self) -> Result<PublicDirectory, Error> {
        self.call(Self::with_version(self.request(Method::GET, "directory")))
    }

    pub(crate) fn with_version(request: RequestBuilder) -> RequestBuilder {
        let version = u8::from(directory::GroupVersion::CURRENT).to_string();
        request.header(VERSION_HEADER, version)
    }

    /// What this server says of itself. It fails as [`Self::health`] does.
    pub fn server_status(&self) -> Result<ServerStatus, Error> {
        self.call(self.request(Method::GET, "server"))
    }

    /// What this one server has done since it started.
    pub fn counters(&self) -> Result<Counters, Error> {
        self.call(self.request(Method::GET, "counters"))
    }

    /// A server that is still reading its disk, or whose disk has failed, gives an error that says so.
    pub fn health(&self) -> Result<Health, Error> {
        self.call(self.request(Method::GET, "health"))
    }

    /// Likewise, but it is an error too if the server's announcer has found that no router has its routes.
    pub fn health_if_routed(&self) -> Result<Health, Error> {
        let request = self.request(Method::GET, "health");
        self.call(request.header(crate::IF_ROUTED_HEADER, "1"))
    }

    /// This server's own replicas. It refuses if it has any sign that the group has run.
    pub fn initial_voters(&self) -> Result<InitialVoters, Error> {
        self.call(self.request(Method::GET, "bootstrap"))
    }

    /// Lets them begin their logs, on the root's word. Only `wrenfield bootstrap` keeps the record that makes this safe.
    pub fn bootstrap(
        &self,
        initial_voters: &directory::Signed<InitialVoters>,
    ) -> Result<Progress, Error> {
        self.call(self.request(Method::POST, "bootstrap").json(initial_voters))
    }

    /// Moves every shard to a new key. Choose `id` at random, and repeat with the same until done.
    pub fn rekey(&self, id: u64) -> Result<Progress, Error> {
        self.call(self.request(Method::POST, "rekey").json(&Rekey { id }))
    }

    /// Replaces the group secret and every seed with those of a later series.
    pub fn rekey_fresh(&self, rekey: &FreshRekey) -> Result<Progress, Error> {
        self.call(self.request(Method::POST, "rekey/fresh").json(rekey))
    }

    /// Likewise, and replaces this server's layout.
    pub fn recover(&self, recover: &Recover) -> Result<Progress, Error> {
        self.call(self.request(Method::POST, "recover").json(recover))
    }

    /// The replicas that this one server holds.
    pub fn replicas(&self) -> Result<Replicas, Error> {
        self.call(self.request(Method::GET, "replicas"))
    }

    /// Any answer means that this server obeys them. The wait is for the control group, which new servers ask.
    pub fn publish(&self, credentials: &CredentialList) -> Result<Progress, Error> {
        self.post_records("credentials", credentials)
    }

    /// Likewise, but it is done once they would survive a return to snapshots.
    pub fn confirm_credentials(&self, credentials: &CredentialList) -> Result<Progress, Error> {
        self.post_records("credentials?confirm=true", credentials)
    }

    /// Each record stands by itself, so a long list goes in several calls.
    fn post_records(&self, path: &str, credentials: &CredentialList) -> Result<Progress, Error> {
        let mut awaited = std::collections::BTreeSet::new();
        for part in sizes::divide(credentials.clone().into(), sizes::MAX_PUBLISHED_BYTES) {
            let progress: Progress = self.call(self.request(Method::POST, path).json(&part))?;
            awaited.extend(progress.waiting_for);
        }
        let waiting_for = awaited.into_iter().collect();
        Ok(Progress { waiting_for })
    }

    /// Raises the group version, which shuts out every server that does not know it.
    pub fn finalise(
        &self,
        finalisation: &directory::Signed<directory::Finalisation>,
    ) -> Result<Progress, Error> {
        self.call(
            self.request(Method::POST, "upgrade/finalise")
                .json(finalisation),
        )
    }

    /// Tells the group of up to [`Registration::MAX_IN_A_CALL`] enrolments.
    pub fn register(&self, vehicles: &[Registration]) -> Result<Progress, Error> {
        self.register_with(vehicles, Default::default())
    }

    /// The same, or whatever else `query` asks for.
    pub fn register_with(
        &self,
        vehicles: &[Registration],
        query: crate::RegisterQuery,
    ) -> Result<Progress, Error> {
        let request = self.request(Method::POST, "vehicles").query(&query);
        self.call(request.json(vehicles))
    }

    /// Registers nothing, and is refused with [`Blocked`](crate::Refusal::Blocked) if any was revoked before the group knew it.
    pub fn check_blocks(&self, vehicles: &[Registration]) -> Result<Progress, Error> {
        let request = self.request(Method::POST, "vehicles");
        self.call(request.query(&[("check_blocks", true)]).json(vehicles))
    }

    /// Repeats what a restore has lost, for at most [`KeyRecord::MAX_IN_A_CALL`](crate::KeyRecord::MAX_IN_A_CALL) sessions.
    pub fn reinstate(&self, records: &[crate::KeyRecord]) -> Result<Progress, Error> {
        self.call(self.request(Method::POST, "key-records").json(records))
    }

    /// Lets only `public` open a session from now on, and ends any revocation, even of that same key.
    pub fn replace_key(
        &self,
        session: SessionId,
        public: wire::PublicKey,
    ) -> Result<Progress, Error> {
        let put = |renew| {
            let request = self.request(Method::PUT, &format!("sessions/{session}/key"));
            self.call(
                request
                    .query(&crate::ReplaceKeyQuery { renew })
                    .json(&public),
            )
        };
        match put(None) {
            Err(Error::Refused(Refusal::KeyRevoked { key_serial })) => put(Some(key_serial)),
            answer => answer,
        }
    }

    /// A session that the group does not know is refused.
    pub fn revoke(&self, session: SessionId) -> Result<Progress, Error> {
        self.call(self.request(Method::POST, &format!("sessions/{session}/revoke")))
    }

    /// Revokes a session whether the group knows it or not.
    pub fn revoke_unregistered(&self, session: SessionId) -> Result<Progress, Error> {
        let request = self.request(Method::POST, &format!("sessions/{session}/revoke"));
        self.call(request.query(&RevokeQuery { unregistered: true }))
    }

    /// Once this is done, no reader is given the session's reports before `below`. Their bytes go within 30 days, unless
    /// the purge is held up, which the group's status then says.
    pub fn erase(&self, session: SessionId, below: u64) -> Result<Progress, Error> {
        let (all, commands_before_ms) = (false, None);
        self.erase_as(
            session,
            &Erase {
                below,
                all,
                commands_before_ms,
                until_ms: None,
            },
        )
    }

    /// Likewise, saying what it means for other histories.
    pub fn erase_as(&self, session: SessionId, erase: &Erase) -> Result<Progress, Error> {
        let request = self.request(Method::POST, &format!("sessions/{session}/erase"));
        self.call(request.json(erase))
    }

    /// What the group has ended of a session, for an operator's list. It needs group version 4.
    pub fn ending_of(&self, session: SessionId) -> Result<crate::Ending, Error> {
        self.call(self.request(Method::POST, &format!("sessions/{session}/endings")))
    }

    /// Hands part of that list back to a shard that awaits it after an unsafe recovery.
    pub fn repeat_endings(
        &self,
        shard: wire::ShardId,
        listed: &crate::ListedEndings,
    ) -> Result<Progress, Error> {
        self.call(
            self.request(Method::POST, &format!("shards/{shard}/endings"))
                .json(listed),
        )
    }

    /// Done once the session's revocations, erasures and new keys would survive a return to snapshots.
    pub fn confirm(&self, session: SessionId) -> Result<Progress, Error> {
        self.call(self.request(Method::POST, &format!("sessions/{session}/confirm")))
    }

    /// Destroys the bytes of a session's erased reports now. Repeat it until it is done.
    pub fn purge(&self, session: SessionId) -> Result<Progress, Error> {
        self.call(self.request(Method::POST, &format!("sessions/{session}/purge")))
    }

    /// Forgets a session's [alarm](crate::Alarm), or with `None` every session's.
    pub fn clear_alarms(&self, session: Option<SessionId>) -> Result<Progress, Error> {
        let path = session.map_or("alarms".into(), |it| format!("sessions/{it}/alarm"));
        self.call(self.request(Method::DELETE, &path))
    }

    /// Moves all reports saved so far from the log into segments.
    pub fn flush(&self) -> Result<Progress, Error> {
        self.call(self.request(Method::POST, "flush"))
    }

    /// Puts all reports saved so far in their long-term form. Repeat it with the same `id` until it is done.
    pub fn compact(&self, id: u64) -> Result<Progress, Error> {
        self.call(self.request(Method::POST, "compact").json(&Compact { id }))
    }

    /// Sets how history is protected. Shards convert what they hold after it is done.
    pub fn set_redundancy(&self, scheme: directory::Redundancy) -> Result<Progress, Error> {
        self.call(self.request(Method::PUT, "redundancy").json(&scheme))
    }

    /// Gives up the history that no server has any longer.
    pub fn mark_history_lost(&self) -> Result<Progress, Error> {
        self.call(self.request(Method::POST, "lost-history"))
    }

    /// Lets reports go once they are this old, or with `None` keeps them for ever.
    pub fn retain(&self, age_s: Option<NonZeroU64>) -> Result<Progress, Error> {
        self.call(
            self.request(Method::PUT, "retention")
                .json(&Retain { age_s }),
        )
    }

    /// Replaces the root's limits on the archive's stores and on retention.
    pub fn set_mandate(
        &self,
        mandate: &directory::Signed<directory::Mandate>,
    ) -> Result<Progress, Error> {
        self.call(self.request(Method::PUT, "mandate").json(mandate))
    }

    /// Replaces the list of the addresses that vehicles send to, unless the group has a later one.
    pub fn publish_addresses(
        &self,
        addresses: &directory::Signed<directory::Published>,
    ) -> Result<Progress, Error> {
        self.call(self.request(Method::PUT, "addresses").json(addresses))
    }

    /// Sets whether shards split by themselves, and for how much load.
    pub fn set_autosplit(&self, settings: directory::Autosplit) -> Result<Progress, Error> {
        self.call(self.request(Method::PUT, "autosplit").json(&settings))
    }

    /// Names zones, or chooses a spread. Replicas move afterwards.
    pub fn set_placement(&self, change: &directory::PlacementChange) -> Result<Progress, Error> {
        self.call(self.request(Method::PUT, "placement").json(change))
    }

    /// Has everyone else count some servers as gone, or stop doing so.
    pub fn reserve(&self, request: &directory::Reserve) -> Result<Progress, Error> {
        self.call(self.request(Method::PUT, "reservations").json(request))
    }

    /// Sets the archive, if its present settings have the epoch `if_epoch`, or with 0 if it has none.
    pub fn set_archive(
        &self,
        archive: Option<&directory::Archive>,
        if_epoch: u64,
    ) -> Result<Progress, Error> {
        let path = format!("archive?if_epoch={if_epoch}");
        self.call(self.request(Method::PUT, &path).json(&archive))
    }

    /// Has this server try a store that is not yet the archive, or is.
    pub fn probe_archive(&self, probe: &crate::ArchiveProbe) -> Result<crate::Probed, Error> {
        self.call(self.request(Method::POST, "archive/probe").json(probe))
    }

    /// Has this server wipe its write-ahead log of the shards that have left it. Repeat it until that is done.
    pub fn wipe_log(&self) -> Result<crate::WipedLog, Error> {
        self.call(self.request(Method::POST, "server/wipe-log"))
    }

    /// Takes a place off the directory's leftovers, if it is among them.
    pub fn declare_wiped(&self, leftover: &directory::Leftover) -> Result<Progress, Error> {
        self.call(self.request(Method::POST, "wiped").json(leftover))
    }

    /// Sets how much each vehicle may save.
    pub fn set_quota(&self, quota: directory::Quota) -> Result<Progress, Error> {
        self.call(self.request(Method::PUT, "quota").json(&quota))
    }

    /// `site` describes the member's site, if it is a new one.
    pub fn add(&self, id: ServerId, member: Member, site: Option<Site>) -> Result<Progress, Error> {
        self.call(
            self.request(Method::PUT, &format!("servers/{id}"))
                .json(&NewServer { member, site }),
        )
    }

    /// Splits a shard in two. It is done once both are open. If the split is dropped, a repeat begins another.
    pub fn split(&self, shard: ShardId) -> Result<Progress, Error> {
        self.call(self.request(Method::POST, &format!("shards/{shard}/split")))
    }

    /// Has the shard of every site that is added from now on revoke this name.
    pub fn block_name(&self, name: &str) -> Result<Progress, Error> {
        let name = name.parse::<types::Name>().map_err(|why| Error::Rejected {
            address: self.address.to_string(),
            status: 400,
            message: why.to_string(),
        })?;
        self.call(self.request(Method::PUT, &format!("blocked-names/{name}")))
    }

    /// Starts the log of a root shard for a new site. It serves only once its prefix has been confirmed.
    pub fn add_root(&self, site: SiteId) -> Result<Progress, Error> {
        self.call(self.request(Method::PUT, &format!("sites/{site}/shard")))
    }

    /// Likewise, under a prefix that is reserved for it.
    pub fn return_prefix(&self, site: SiteId, prefix: wire::Prefix) -> Result<Progress, Error> {
        let request = self.request(Method::PUT, &format!("sites/{site}/shard"));
        let prefix = Some(prefix);
        self.call(request.query(&crate::NewRoot { prefix }))
    }

    /// Records the root key's claim of a prefix, or its confirmation.
    pub fn claim_prefix(&self, claim: &Signed<PrefixClaim>) -> Result<Progress, Error> {
        self.call(self.request(Method::POST, "prefixes").json(claim))
    }

    /// Moves a server's replicas elsewhere.
    pub fn drain(&self, id: ServerId) -> Result<Progress, Error> {
        self.call(self.request(Method::POST, &format!("servers/{id}/drain")))
    }

    /// Lets a draining server hold replicas, and be in the routes, again.
    pub fn cancel_drain(&self, id: ServerId) -> Result<Progress, Error> {
        self.call(self.request(Method::DELETE, &format!("servers/{id}/drain")))
    }

    /// Declares a server gone for good. It takes effect without a quorum; the wait is for repair.
    pub fn remove(&self, id: ServerId) -> Result<Progress, Error> {
        self.call(self.request(Method::DELETE, &format!("servers/{id}")))
    }

    /// Likewise on the root's word, which a server takes even while the control group has no leader.
    pub fn remove_by_root(
        &self,
        removal: &directory::Signed<directory::Removal>,
    ) -> Result<Progress, Error> {
        let request = self.request(Method::DELETE, &format!("servers/{}", removal.value.server));
        self.call(request.json(removal))
    }

    /// Removes servers even if only they had some acknowledged reports. They must have stopped, and every
    /// other server must be running and in touch. The secret must be of a series that they cannot have known.
    pub fn unsafe_recovery(&self, unsafe_recovery: &UnsafeRecovery) -> Result<Progress, Error> {
        self.call(
            self.request(Method::POST, "unsafe-recovery")
                .json(unsafe_recovery),
        )
    }

    pub(crate) fn request(&self, method: Method, path: &str) -> RequestBuilder {
        let url = format!("https://{}/v1/{path}", self.address);
        let (request, (name, value)) = (self.pool.http.request(method, url), NO_WAIT_HEADER);
        match self.awaits_backups {
            true => request,
            false => request.header(name, value),
        }
    }

    pub(crate) fn call<T: DeserializeOwned>(&self, request: RequestBuilder) -> Result<T, Error> {
        serde_json::from_slice(&self.fetch(request)?).map_err(|cause| self.unreadable(cause))
    }

    fn has_expired(&self) -> bool {
        let now = WallTime::from_unix(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default());
        self.expires.is_some_and(|it| now >= it)
    }

    fn unreadable(&self, cause: serde_json::Error) -> Error {
        Error::Unreadable {
            address: self.address.to_string(),
            cause,
        }
    }

    fn fetch(&self, request: RequestBuilder) -> Result<Bytes, Error> {
        self.runtime
            .block_on(self.fetch_within(request, self.timeout, false))
    }

    /// Makes one of the calls that an overloaded group refuses.
    fn read<T>(
        &self,
        lane: Lane,
        request: impl Fn() -> RequestBuilder,
        decode: impl FnOnce(Bytes) -> serde_json::Result<T>,
    ) -> Result<T, Error> {
        self.runtime
            .block_on(self.read_async(lane, request, decode))
    }

    async fn read_async<T>(
        &self,
        lane: Lane,
        request: impl Fn() -> RequestBuilder,
        decode: impl FnOnce(Bytes) -> serde_json::Result<T>,
    ) -> Result<T, Error> {
        let may_trickle = lane.0 == QueryKind::Feed;
        let fetch = |time_left| self.fetch_within(request(), time_left, may_trickle);
        let body = self
            .limiter
            .read(&self.address, lane, self.timeout, self.is_patient, fetch)
            .await?;
        decode(body).map_err(|cause| self.unreadable(cause))
    }

    async fn fetch_within(
        &self,
        request: RequestBuilder,
        timeout: Duration,
        may_trickle: bool,
    ) -> Result<Bytes, Error> {
        let request = request.header(TIMEOUT_HEADER, timeout.as_millis().to_string());
        let address = || self.address.to_string();
        let (names, host_port) = (self.pool.names.clone(), self.address.clone());
        let exchange = async move {
            let (http, request) = request.build_split();
            let mut request = request?;
            if let Some(chosen) = names.choose(&host_port, &http).await {
                request.url_mut().set_ip_host(chosen.ip()).ok();
            }
            http.execute(request).await
        };
        let exchange = receive(exchange, timeout, may_trickle.then_some(self.timeout));
        let exchanged = self.runtime.run(exchange).await;
        let exchanged = exchanged.inspect_err(|_| self.pool.names.forget(&self.address));
        let (status, body) = exchanged.map_err(|error| match root_cause(&error) {
            // TLS refuses such a certificate, often with nothing but a closed connection.
            _ if self.has_expired() => Error::Expired,
            cause if is_revocation(cause) => Error::Distrusted { address: address() },
            cause => Error::Unreachable {
                address: address(),
                cause: cause.to_string(),
            },
        })?;
        if status.is_success() {
            return Ok(body);
        }
        let message = match serde_json::from_slice(&body) {
            Ok(Problem {
                refusal: Some(refusal),
                ..
            }) => return Err(Error::Refused(refusal)),
            Ok(Problem { parts, .. }) if !parts.is_empty() => return Err(Error::Unsaved(parts)),
            Ok(Problem { error, .. }) => error,
            Err(_) => String::from_utf8_lossy(&body).into(),
        };
        Err(Error::Rejected {
            address: address(),
            status: status.as_u16(),
            message,
        })
    }
}

/// The whole of a response. With a `longest_pause`, each piece of its body allows that much more time.
async fn receive(
    response: impl Future<Output = reqwest::Result<reqwest::Response>>,
    timeout: Duration,
    longest_pause: Option<Duration>,
) -> io::Result<(reqwest::StatusCode, Bytes)> {
    let began = Instant::now();
    let mut response = within(timeout, response).await?;
    let status = response.status();
    let Some(pause) = longest_pause else {
        let time_left = timeout.saturating_sub(began.elapsed());
        return Ok((status, within(time_left, response.bytes()).await?));
    };
    let mut pieces = Vec::new();
    while let Some(piece) = within(pause, response.chunk()).await? {
        pieces.push(piece);
    }
    Ok((status, pieces.concat().into()))
}

async fn within<T>(
    timeout: Duration,
    step: impl Future<Output = reqwest::Result<T>>,
) -> io::Result<T> {
    match tokio::time::timeout(timeout, step).await {
        Ok(outcome) => outcome.map_err(io::Error::other),
        Err(_) => Err(io::Error::other("operation timed out")),
    }
}

/// Where a session's next page starts. It stops at the end that the first page gave, or it could chase a busy
/// vehicle for ever.
struct Paging {
    next: Option<Start>,
    first_end: Option<u64>,
}

impl Paging {
    fn from(start: Start) -> Self {
        Self {
            next: Some(start),
            first_end: None,
        }
    }

    /// To give up after the first page would waste the work done for it. If four reads in five are refused, hardly
    /// any query of three pages would ever finish.
    fn client(&self, client: &Client) -> Client {
        match self.first_end {
            Some(_) => client.patient(),
            None => client.clone(),
        }
    }

    /// Gives the page back, without any reports beyond that end.
    fn advance(&mut self, mut page: Page) -> Page {
        let end = page.end.min(*self.first_end.get_or_insert(page.end));
        page.reports.retain(|report| report.seq < end);
        let after = page
            .reports
            .last()
            .and_then(|report| report.seq.checked_add(1));
        self.next = after.filter(|&after| after < end).map(Start::From);
        page
    }
}

/// A page that begins later than was asked shows that all before it have gone since they were read.
fn append_without_a_gap(reports: &mut Vec<Report>, page: Page) {
    if page.kept_from > reports.last().map(|it| it.seq + 1) {
        reports.clear();
    }
    reports.extend(page.reports);
}

fn from_json<T: DeserializeOwned>(body: Bytes) -> serde_json::Result<T> {
    serde_json::from_slice(&body)
}

/// The layers above it each say only that sending failed.
fn root_cause<'e>(
    mut error: &'e (dyn std::error::Error + 'static),
) -> &'e (dyn std::error::Error + 'static) {
    // An I/O error's `source` skips the error that it wraps.
    let wrapped = |error: &'e (dyn std::error::Error + 'static)| {
        Some(error.downcast_ref::<io::Error>()?.get_ref()? as _)
    };
    while let Some(source) = wrapped(error).or_else(|| error.source()) {
        error = source;
    }
    error
}

fn is_revocation(error: &(dyn std::error::Error + 'static)) -> bool {
    error.downcast_ref()
        == Some(&rustls::Error::InvalidCertificate(
            rustls::CertificateError::Revoked,
        ))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn page(seqs: std::ops::Range<u64>, end: u64) -> Page {
        let report = |seq| Report {
            made: None,
            seq,
            received: WallTime(0),
            payload: Bytes::new(),
        };
        Page {
            reports: seqs.map(report).collect(),
            end,
            kept_from: None,
            erased: false,
            perhaps_incomplete: false,
            follows_loss: None,
            unconfirmed_after: None,
            perhaps_received_later: false,
            since_came_at: Vec::new(),
            next: None,
        }
    }

    #[test]
    fn reports_that_expire_between_two_pages_leave_no_gap() {
        let mut reports = Vec::new();
        let after_expiry = Page {
            kept_from: Some(6),
            ..page(6..8, 10)
        };

        for page in [page(0..4, 10), after_expiry, page(8..10, 10)] {
            append_without_a_gap(&mut reports, page);
        }

        assert_eq!(reports, page(6..10, 10).reports);
    }

    #[test]
    fn the_newest_reports_are_no_more_than_were_asked_for_though_the_vehicle_goes_on() {
        let mut paging = Paging::from(Start::Last(6));

        let given = [page(4..8, 10), page(8..12, 15)].map(|it| paging.advance(it).reports);

        assert_eq!(given.concat(), page(4..10, 10).reports);
        assert!(paging.next.is_none());
    }
}
