//! The earlier versions that a bucket with versioning keeps of each object that is deleted or replaced.
//!
//! `object_store` can neither list nor delete those. It does sign any request, and makes the client that sends it.

use std::sync::Arc;

use bytes::Bytes;
use object_store::{
    ClientConfigKey, ClientOptions,
    aws::{
        AmazonS3, AmazonS3Builder, AmazonS3ConfigKey, AwsAuthorizer, AwsCredential,
        AwsCredentialProvider,
    },
    client::{HttpClient, HttpConnector, HttpRequest, HttpRequestBody, ReqwestConnector},
    path::Path as Key,
    signer::{Method, Signer},
};
use serde::Deserialize;

use super::{Store, TRANSFER_TIMEOUT, clock::StoreClock, foreign_keys::could_be_ours};
use crate::Error;

/// Those that decide whether, and by what way, the store is reached.
const CLIENT_SETTINGS: [ClientConfigKey; 6] = [
    ClientConfigKey::AllowHttp,
    ClientConfigKey::AllowInvalidCertificates,
    ClientConfigKey::NoSystemCertificates,
    ClientConfigKey::ProxyUrl,
    ClientConfigKey::ProxyCaCertificate,
    ClientConfigKey::ProxyExcludes,
];

/// Bytes that no ordinary listing shows, and that anyone who may read versions can still get.
pub struct EarlierVersion {
    /// Of its object, within the folder that was listed.
    pub name: String,
    key: String,
    id: String,
}

impl Store {
    /// There are none in a folder, or in a store that has no versioning.
    pub fn earlier_versions(&self, folder: &str) -> Result<Vec<EarlierVersion>, Error> {
        self.earlier_versions_named(folder, "")
    }

    /// Why whoever has our key could destroy objects for good, or `None` if the store would keep them. It finds that out
    /// by trying, on the object at `deleted`, which must have been written and deleted for the purpose.
    pub fn try_to_destroy(&self, deleted: &str) -> Result<Option<&'static str>, Error> {
        if self.versions()?.is_none() {
            return Ok(Some("a folder keeps nothing that is deleted"));
        }
        let (folder, name) = deleted.rsplit_once('/').expect("it is in a group's folder");
        let kept = match self.earlier_versions_named(folder, name) {
            Err(Error::Denied(_)) => {
                return Ok(Some(
                    "its key lacks s3:ListBucketVersions, so nothing shows that the bucket has versioning",
                ));
            }
            listed => listed?,
        };
        match kept.first().map(|it| self.delete_version(it)) {
            None => Ok(Some("the bucket has no versioning")),
            Some(Ok(())) => Ok(Some(
                "its key has s3:DeleteObjectVersion (on MinIO, s3:DeleteObject includes that, so add a Deny of it to the key's policy)",
            )),
            Some(Err(Error::Denied(_))) => Ok(None),
            Some(Err(other)) => Err(other),
        }
    }

    /// Those whose names begin with `start`.
    fn earlier_versions_named(
        &self,
        folder: &str,
        start: &str,
    ) -> Result<Vec<EarlierVersion>, Error> {
        let Some(versions) = self.versions()? else {
            return Ok(Vec::new());
        };
        let folder = Key::from(folder);
        let prefix = format!(
            "{}/",
            Key::from_iter(versions.prefix.parts().chain(folder.parts()))
        );
        let wanted = format!("{prefix}{start}");
        let (mut found, mut markers) = (Vec::new(), Vec::new());
        loop {
            let page = self.request(TRANSFER_TIMEOUT, versions.page(&wanted, &markers))?;
            let earlier = page
                .version
                .into_iter()
                .filter(|it| !it.is_latest && it.key.starts_with(&wanted))
                .filter(|it| could_be_ours(&it.key));
            found.extend(earlier.filter_map(|it| {
                let name = it.key.strip_prefix(&prefix)?.into();
                let (key, id) = (it.key, it.version_id);
                Some(EarlierVersion { name, key, id })
            }));
            let mut next = vec![
                ("key-marker", page.next_key_marker),
                ("version-id-marker", page.next_version_id_marker),
            ];
            next.retain(|(_, marker)| !marker.is_empty());
            if !page.is_truncated {
                return Ok(found);
            } else if next.is_empty() || next == markers {
                return Err(Error::Unavailable(
                    "its list of versions does not go on".into(),
                ));
            }
            markers = next;
        }
    }

    /// Unlike [`Self::delete`], this cannot be undone.
    pub fn delete_version(&self, version: &EarlierVersion) -> Result<(), Error> {
        let versions = self.versions()?.expect("only a bucket lists versions");
        let deleted = self.request(TRANSFER_TIMEOUT, async {
            let (key, query) = (
                Key::parse(&version.key)?,
                [("versionId", version.id.as_str())],
            );
            versions.send(Method::DELETE, &key, &query, &[]).await
        });
        match deleted {
            Ok(None) => Err(Error::Invalid("the store cannot delete a version".into())),
            Ok(Some(_)) | Err(Error::Missing(_)) => Ok(()),
            Err(error) => Err(error),
        }
    }
}

pub(super) struct Versions {
    signer: AmazonS3,
    keys: Option<AwsCredentialProvider>,
    region: String,
    client: HttpClient,
    pub bucket: String,
    pub prefix: Key,
}

/// Of S3's `ListObjectVersions`.
#[derive(Default, Deserialize)]
#[serde(default, rename_all = "PascalCase")]
struct Page {
    version: Vec<Version>,
    is_truncated: bool,
    next_key_marker: String,
    next_version_id_marker: String,
    /// Only an ordinary listing has these.
    contents: Vec<serde::de::IgnoredAny>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Version {
    key: String,
    version_id: String,
    is_latest: bool,
}

impl Versions {
    /// `keys` is `None` if requests are not to be signed.
    pub fn new(
        bucket: AmazonS3Builder,
        keys: Option<AwsCredentialProvider>,
        clock: &Arc<StoreClock>,
        prefix: Key,
    ) -> object_store::Result<Self> {
        let mut options = ClientOptions::new();
        for key in CLIENT_SETTINGS {
            if let Some(value) = bucket.get_config_value(&AmazonS3ConfigKey::Client(key)) {
                options = options.with_config(key, value);
            }
        }
        // Only the signer knows the bucket's URL. Its signature is dropped, so it must not go looking for keys.
        let (key_id, secret_key, token) = Default::default();
        let blank = object_store::StaticCredentialProvider::new(AwsCredential {
            key_id,
            secret_key,
            token,
        });
        let region = bucket.get_config_value(&AmazonS3ConfigKey::Region);
        let name = bucket.get_config_value(&AmazonS3ConfigKey::Bucket);
        Ok(Self {
            bucket: name.unwrap_or_default(),
            signer: bucket.with_credentials(Arc::new(blank)).build()?,
            keys,
            region: region.unwrap_or_else(|| "us-east-1".into()),
            client: clock.date_requests_of(ReqwestConnector::default().connect(&options)?),
            prefix,
        })
    }

    /// A store that knows nothing of versions says so, or overlooks the question and lists its objects.
    async fn page(&self, prefix: &str, markers: &[(&str, String)]) -> object_store::Result<Page> {
        let mut query = vec![("versions", ""), ("prefix", prefix)];
        query.extend(markers.iter().map(|(name, value)| (*name, value.as_str())));
        let body = self.send(Method::GET, &Key::default(), &query, &[]).await?;
        let page = body.map(|it| quick_xml::de::from_reader::<_, Page>(&it[..]));
        let page = page.transpose().map_err(failure)?;
        Ok(page.filter(|it| it.contents.is_empty()).unwrap_or_default())
    }

    /// `None` if the store does not implement that request.
    pub async fn send(
        &self,
        method: Method,
        key: &Key,
        query: &[(&str, &str)],
        headers: &[(&'static str, String)],
    ) -> object_store::Result<Option<Bytes>> {
        let mut url = self
            .signer
            .signed_url(method.clone(), key, TRANSFER_TIMEOUT)
            .await?;
        url.query_pairs_mut().clear().extend_pairs(query);
        let mut request = HttpRequest::new(HttpRequestBody::empty());
        *request.method_mut() = method;
        *request.uri_mut() = url.as_str().parse().map_err(failure)?;
        for (name, value) in headers {
            (request.headers_mut()).insert(*name, value.parse().map_err(failure)?);
        }
        // In a header, like every other request, since a store may refuse signed URLs.
        if let Some(keys) = &self.keys {
            AwsAuthorizer::new(&*keys.get_credential().await?, "s3", &self.region)
                .try_authorize(&mut request, None)?;
        }
        let response = self.client.execute(request).await.map_err(failure)?;
        let (status, path) = (response.status(), key.to_string());
        let body = response.into_body().bytes().await.map_err(failure)?;
        // The body is left out, since it may quote the signed request.
        let source = status.to_string().into();
        match status.as_u16() {
            200..300 => Ok(Some(body)),
            501 => Ok(None),
            401 | 403 => Err(object_store::Error::PermissionDenied { path, source }),
            404 => Err(object_store::Error::NotFound { path, source }),
            _ => Err(failure(source)),
        }
    }
}

pub(super) fn failure(
    source: impl Into<Box<dyn std::error::Error + Send + Sync>>,
) -> object_store::Error {
    let (store, source) = ("S3", source.into());
    object_store::Error::Generic { store, source }
}
