//! How [`Statements`] are encoded.
//!
//! Directories of group version 4 were stored before there was a list of addresses, so it cannot be a field of its own.
//! It is a third variant of the option that holds the recovery, and a directory without it has the bytes that it had.

use std::borrow::Cow;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use wire::SignedHandshakeKey;

use crate::{
    CredentialList, Mandate, PrefixClaims, Published, Recovery, Restoration, Signed, Statements,
    UnsafeRecoveries, since_v2, since_v4,
};

#[derive(Serialize, Deserialize)]
#[serde(rename = "Statements")]
struct Binary<'a> {
    rollovers: Cow<'a, [SignedHandshakeKey]>,
    series: Option<SignedHandshakeKey>,
    unsafe_recoveries: Option<Signed<UnsafeRecoveries>>,
    recovery: Extended,
    credentials: Cow<'a, CredentialList>,
    prefixes: Cow<'a, PrefixClaims>,
    restoration: Option<Signed<Restoration>>,
    #[serde(with = "since_v2")]
    mandate: Option<Box<Signed<Mandate>>>,
}

/// Its first two variants are encoded as an option's are.
#[derive(Serialize, Deserialize)]
enum Extended {
    None,
    Some(Signed<Recovery>),
    WithAddresses(
        Option<Signed<Recovery>>,
        #[serde(serialize_with = "since_v4::variant")] Box<Signed<Published>>,
    ),
}

impl Serialize for Statements {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() {
            return Self::serialize(self, to);
        }
        let Self {
            rollovers,
            series,
            unsafe_recoveries,
            recovery,
            credentials,
            prefixes,
            restoration,
            mandate,
            addresses,
        } = self;
        let binary = Binary {
            rollovers: rollovers.into(),
            series: *series,
            unsafe_recoveries: unsafe_recoveries.clone(),
            recovery: match (recovery.clone(), addresses.clone()) {
                (recovery, Some(addresses)) => Extended::WithAddresses(recovery, addresses),
                (recovery, None) => recovery.map_or(Extended::None, Extended::Some),
            },
            credentials: Cow::Borrowed(credentials),
            prefixes: Cow::Borrowed(prefixes),
            restoration: restoration.clone(),
            mandate: mandate.clone(),
        };
        binary.serialize(to)
    }
}

impl<'de> Deserialize<'de> for Statements {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        if from.is_human_readable() {
            return Self::deserialize(from);
        }
        let binary = Binary::deserialize(from)?;
        let (recovery, addresses) = match binary.recovery {
            Extended::None => (None, None),
            Extended::Some(recovery) => (Some(recovery), None),
            Extended::WithAddresses(recovery, addresses) => (recovery, Some(addresses)),
        };
        Ok(Self {
            rollovers: binary.rollovers.into_owned(),
            series: binary.series,
            unsafe_recoveries: binary.unsafe_recoveries,
            recovery,
            credentials: binary.credentials.into_owned(),
            prefixes: binary.prefixes.into_owned(),
            restoration: binary.restoration,
            mandate: binary.mandate,
            addresses,
        })
    }
}

#[cfg(test)]
mod tests {
    use std::num::NonZeroU32;

    use wire::RootKey;

    use super::*;
    use crate::GroupVersion::{self, V1, V4};

    fn bytes_in_v4(statements: &Statements) -> Vec<u8> {
        V4.scope(|| postcard::to_stdvec(statements).unwrap())
    }

    #[test]
    fn statements_without_addresses_keep_their_format_and_those_with_need_version_4() {
        let (root, mut statements) = (RootKey::from_seed(&[1; 32]), Statements::default());
        assert_eq!(bytes_in_v4(&statements), [0; 8]);
        assert_eq!(GroupVersion::needed_by(&statements), V1);

        let list = root.sign_addresses(NonZeroU32::MIN, &["192.0.2.1:7100".parse().unwrap()]);
        let sites = vec![[crate::SiteId(2)].into()];
        let value = [&[212, 1][..], &list.0, &[1, 1, 2]].concat();
        let signed = Signed::new(Published { list, sites }, 7, &root);
        statements.take_addresses(&signed);

        let signature = signed.as_signed(7).1.0;
        let bytes = [&[0, 0, 0, 2, 0][..], &value, &[64], &signature, &[0; 4]].concat();
        assert_eq!(bytes_in_v4(&statements), bytes);
        assert_eq!(GroupVersion::needed_by(&statements), V4);
        assert_eq!(
            V4.scope(|| postcard::from_bytes(&bytes)),
            Ok(statements.clone())
        );
        let json = serde_json::to_string(&statements).unwrap();
        assert_eq!(
            serde_json::from_str::<Statements>(&json).unwrap(),
            statements
        );
    }
}
