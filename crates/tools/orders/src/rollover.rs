//! What a new root signs in the place of the old one's statements, and how it ends that root.

use directory::{Credential, CredentialList, Identity, Mandate, PrefixClaim, Statements};
use wire::SignedHandshakeKey;

use crate::{Current, Folder};

/// How far the group's count of a name's keys may be ahead of ours. A thief must not be able to use the count up.
const MAX_SERIALS_AHEAD: u32 = 1 << 20;

/// What the new root's folder has on record.
#[derive(Default)]
pub struct Records {
    /// The last is the new root's.
    pub rollovers: Vec<SignedHandshakeKey>,
    /// As the new root signs them.
    pub credentials: CredentialList,
    pub confirmed_claims: Vec<PrefixClaim>,
}

impl Records {
    /// What this root says in the place of all that the group holds, and the records of credentials
    /// among those that were not made here. It writes nothing.
    ///
    /// This folder may be a backup, so those records are kept. That gives a thief nothing, since whatever the old root
    /// has certified works until it is retired. With `is_stolen` they are left out, but for the revocation of a name
    /// that is unknown here. Unsafe recoveries and claims to prefixes are kept, since none can be taken back.
    pub fn sign_again(
        self,
        folder: &impl Folder,
        survey: &Current,
        is_stolen: bool,
    ) -> (Statements, Vec<Credential>) {
        let theirs = surveyed(folder, survey);
        let root = self.rollovers.len() as u8;
        // What this root has signed stands, whichever copy of the folder it was in.
        let is_settled = theirs.root_number() == root;
        let claims = self.claims_again(&theirs, is_stolen && !is_settled);
        let mut credentials = self.credentials;
        let (kept, foreign) = records_to_keep(&credentials, &theirs, root, is_stolen);
        kept.into_iter()
            .for_each(|it| credentials.insert(folder.sign(it)));
        let statements = Statements {
            prefixes: claims.into_iter().map(|it| folder.sign(it)).collect(),
            rollovers: self.rollovers,
            series: None,
            unsafe_recoveries: theirs.unsafe_recoveries.map(|it| folder.sign(it.value)),
            recovery: theirs.recovery.map(|it| folder.sign(it.value)),
            restoration: theirs.restoration.map(|it| folder.sign(it.value)),
            // A thief must not be able to use the serials up.
            mandate: theirs.mandate.map(|it| {
                let serial = if is_settled { it.value.serial } else { 0 };
                Box::new(folder.sign(Mandate { serial, ..it.value }))
            }),
            // It has a second signature, for vehicles, which the caller makes.
            addresses: None,
            credentials,
        };
        (statements, foreign)
    }

    /// If the group has been restored, a claim that only this folder has is of a history that was undone. It must not be
    /// confirmed again, since its log is gone, and nor may its prefix go to another site. One that an unsafe recovery has
    /// forgotten is only left out, since `add` reserves that, and notes whose it is.
    fn claims_again(&self, signed: &Statements, is_stolen: bool) -> Vec<PrefixClaim> {
        let (ours, theirs) = (&self.confirmed_claims, &signed.prefixes);
        let is_forged = |claim: &PrefixClaim| {
            let mut shared = ours.iter().filter(|it| theirs.contains(it));
            is_stolen
                && claim.is_confirmed
                && shared.any(|it| it.prefix == claim.prefix && it != claim)
        };
        let kept = |claim: &PrefixClaim| {
            let is_undone = signed.restoration.is_some()
                || theirs.is_reserved(claim.prefix)
                || theirs.has_rival_of(claim);
            match is_undone {
                true => Some(PrefixClaim::reservation(claim.prefix)),
                false => Some(*claim).filter(|it| !signed.has_forgotten(it)),
            }
        };
        (theirs.iter().copied().filter(|it| !is_forged(it)))
            .chain(
                ours.iter()
                    .filter(|it| !theirs.contains(it))
                    .filter_map(kept),
            )
            .collect()
    }
}

/// All that the servers hold, and that any of the folder's roots has signed.
pub fn surveyed(folder: &impl Folder, survey: &Current) -> Statements {
    let mut theirs = Statements::default();
    (survey.seen().iter().map(|it| &it.signed))
        .filter(|it| folder.is_from_some_root(it))
        .for_each(|it| theirs.merge(it));
    theirs
}

/// The statement that ends every certificate from the root before the last of `rollovers`.
pub fn retirement(folder: &impl Folder, rollovers: &[SignedHandshakeKey]) -> Option<Statements> {
    let (number, key) = folder
        .roots()
        .so_far()
        .nth(rollovers.len().checked_sub(1)?)?;
    let record = Credential {
        holder: Identity::Root(number),
        serial: 0,
        key,
        root: number,
        revoked: true,
        limits: None,
    };
    Some(Statements {
        rollovers: rollovers.into(),
        credentials: vec![folder.sign(record)].into(),
        ..Statements::default()
    })
}

/// What root number `root` adds to `ours` from `theirs`, and those of an earlier root's records that were made
/// elsewhere. See [`Records::sign_again`].
pub fn records_to_keep(
    ours: &CredentialList,
    theirs: &Statements,
    root: u8,
    is_stolen: bool,
) -> (Vec<Credential>, Vec<Credential>) {
    let (signer, mut kept, mut foreign) = (theirs.root_number(), Vec::new(), Vec::new());
    for record in theirs.credentials.iter() {
        let our = ours.rival_of(record);
        let is_server = matches!(record.holder, Identity::Server(_));
        kept.push(match our {
            _ if signer == root => record.clone(),
            // Only a later root retires one.
            _ if matches!(record.holder, Identity::Root(it) if it >= signer) => continue,
            Some(our) if our.serial > record.serial || our == record => continue,
            Some(our) if our.key == record.key && !is_server => Credential {
                revoked: our.revoked || record.revoked,
                ..our.clone()
            },
            _ => {
                foreign.push(record.clone());
                let may_be_ours =
                    record.revoked && ours.get(&record.holder).is_none() && !is_server;
                if is_stolen && !may_be_ours {
                    continue;
                }
                adopted(record, our, signer)
            }
        });
    }
    (kept, foreign)
}

/// A `record` that root number `signer` made elsewhere, in a form that does not outlast that root.
fn adopted(record: &Credential, our: Option<&Credential>, signer: u8) -> Credential {
    let next = our.map_or(0, |it| it.serial.saturating_add(1));
    Credential {
        serial: record
            .serial
            .clamp(next, next.saturating_add(MAX_SERIALS_AHEAD)),
        root: record.root.min(signer),
        ..record.clone()
    }
}
