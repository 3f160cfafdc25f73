//! Dates requests by the store's clock, once it has refused one that ours dated.
//!
//! A bucket refuses a signature that is 15 minutes from its own time, and after a blackout no shard acknowledges until it
//! has read the store. `object_store` takes no date but the machine's, so such a request is signed again here.
//! See `journal/bug-3021-wrong-clocks-shut-servers-out-of-the-store.md`.

use std::sync::{
    Arc, OnceLock, Weak,
    atomic::{AtomicI64, Ordering::Relaxed},
};

use async_trait::async_trait;
use aws_lc_rs::{digest, hmac};
use chrono::{DateTime, NaiveDateTime, TimeDelta, Utc};
use hyper::header::{AUTHORIZATION, DATE};
use object_store::{
    CredentialProvider,
    aws::{AwsCredential, AwsCredentialProvider},
    client::{HttpClient, HttpError, HttpRequest, HttpResponse, HttpService},
};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use url::{Position, Url};

/// No store refuses a date that is this near its own, so such a refusal has another cause.
const NEAR: TimeDelta = TimeDelta::seconds(60);
const DATE_HEADER: &str = "x-amz-date";
const DATE_FORMAT: &str = "%Y%m%dT%H%M%SZ";
const ALGORITHM: &str = "AWS4-HMAC-SHA256";
pub(super) const RESERVED: &AsciiSet =
    &(NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'_')).remove(b'~');

/// What all the clients of one bucket share.
#[derive(Debug, Default)]
pub(super) struct StoreClock {
    /// By how much the store is ahead of this machine.
    ahead_s: AtomicI64,
    /// Weak, since a provider of keys may have one of those clients.
    keys: OnceLock<Weak<dyn CredentialProvider<Credential = AwsCredential>>>,
}

#[derive(Debug)]
struct Dated(HttpClient, Arc<StoreClock>);

impl StoreClock {
    pub fn sign_with(&self, keys: &AwsCredentialProvider) {
        self.keys.get_or_init(|| Arc::downgrade(keys));
    }

    pub fn date_requests_of(self: &Arc<Self>, client: HttpClient) -> HttpClient {
        HttpClient::new(Dated(client, self.clone()))
    }

    /// `None` if it stays as the library signed it.
    async fn redated(&self, request: &HttpRequest) -> Option<HttpRequest> {
        let ahead = TimeDelta::seconds(self.ahead_s.load(Relaxed));
        let keys = self.keys.get().filter(|_| ahead.abs() > NEAR)?.upgrade()?;
        let key = keys.get_credential().await.ok()?;
        signed_again(request, &key, Utc::now().checked_add_signed(ahead)?)
    }
}

#[async_trait]
impl HttpService for Dated {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let Self(client, clock) = self;
        // Such as one that fetches a role's keys.
        if date_of(&request).is_none() {
            return client.execute(request).await;
        }
        let first = (clock.redated(&request).await).unwrap_or_else(|| request.clone());
        let ours = date_of(&first);
        let response = client.execute(first).await?;
        // The answer to a HEAD has no body to name the cause.
        match ours.zip(date_of_refusal(&response)) {
            Some((ours, theirs)) if (theirs - ours).abs() > NEAR => {
                (clock.ahead_s).store((theirs - Utc::now()).num_seconds(), Relaxed);
                // The first had no effect, so this repeats no write.
                let second = clock.redated(&request).await.unwrap_or(request);
                client.execute(second).await
            }
            _ => Ok(response),
        }
    }
}

fn header<'a>(request: &'a HttpRequest, name: &str) -> Option<&'a str> {
    request.headers().get(name)?.to_str().ok()
}

fn date_of(request: &HttpRequest) -> Option<DateTime<Utc>> {
    let date = NaiveDateTime::parse_from_str(header(request, DATE_HEADER)?, DATE_FORMAT);
    Some(date.ok()?.and_utc())
}

fn date_of_refusal(response: &HttpResponse) -> Option<DateTime<Utc>> {
    let is_refusal = matches!(response.status().as_u16(), 400 | 401 | 403);
    let date = response.headers().get(DATE).filter(|_| is_refusal)?;
    Some(
        DateTime::parse_from_rfc2822(date.to_str().ok()?)
            .ok()?
            .to_utc(),
    )
}

/// Signature Version 4, over the headers and in the region that the library chose. `None` unless it signed with `key`.
fn signed_again(
    request: &HttpRequest,
    key: &AwsCredential,
    date: DateTime<Utc>,
) -> Option<HttpRequest> {
    let signer = format!("{ALGORITHM} Credential={}/", key.key_id);
    let old = header(request, AUTHORIZATION.as_str())?.strip_prefix(&signer)?;
    let (scope, rest) = old.split_once(", SignedHeaders=")?;
    let (names, _) = rest.split_once(',')?;
    let scope = format!("{}/{}", date.format("%Y%m%d"), scope.split_once('/')?.1);
    let (mut request, date) = (request.clone(), date.format(DATE_FORMAT).to_string());
    (request.headers_mut()).insert(DATE_HEADER, date.parse().ok()?);

    let digest = digest::digest(&digest::SHA256, canonical(&request, names)?.as_bytes());
    let statement = format!("{ALGORITHM}\n{date}\n{scope}\n{}", hex(digest.as_ref()));
    let secret = format!("AWS4{}", key.secret_key).into_bytes();
    let signature = (scope.split('/').chain([statement.as_str()])).fold(secret, |key, part| {
        let tag = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &key), part.as_bytes());
        tag.as_ref().into()
    });
    let new = format!(
        "{signer}{scope}, SignedHeaders={names}, Signature={}",
        hex(&signature)
    );
    (request.headers_mut()).insert(AUTHORIZATION, new.parse().ok()?);
    Some(request)
}

fn canonical(request: &HttpRequest, names: &str) -> Option<String> {
    let url = Url::parse(&request.uri().to_string()).ok()?;
    let encode = |text: &str| utf8_percent_encode(text, RESERVED).to_string();
    let mut query = Vec::from_iter(url.query_pairs().map(|it| [encode(&it.0), encode(&it.1)]));
    query.sort_unstable();
    let query = Vec::from_iter(query.iter().map(|it| it.join("="))).join("&");
    let mut headers = String::new();
    for name in names.split(';') {
        let value = match name {
            "host" => &url[Position::BeforeHost..Position::AfterPort],
            _ => header(request, name)?,
        };
        headers += &format!(
            "{name}:{}\n",
            Vec::from_iter(value.split_whitespace()).join(" ")
        );
    }
    let (method, path, body) = (
        request.method(),
        url.path(),
        header(request, "x-amz-content-sha256")?,
    );
    Some(format!(
        "{method}\n{path}\n{query}\n{headers}\n{names}\n{body}"
    ))
}

fn hex(bytes: &[u8]) -> String {
    String::from_iter(bytes.iter().map(|it| format!("{it:02x}")))
}

#[cfg(test)]
mod tests {
    use std::sync::Mutex;

    use futures_util::FutureExt;
    use object_store::{StaticCredentialProvider, aws::AwsAuthorizer};

    use super::*;

    fn key() -> AwsCredential {
        AwsCredential {
            key_id: "id".into(),
            secret_key: "secret".into(),
            token: Some("token".into()),
        }
    }

    fn signed(method: &str, url: &str) -> HttpRequest {
        let request = hyper::Request::builder().method(method).uri(url);
        let request = request
            .header("x-amz-copy-source", " lake/a  b")
            .header("range", "bytes=0-9");
        let mut request = request.body(b"body".to_vec().into()).unwrap();
        let signing =
            AwsAuthorizer::new(&key(), "s3", "eu-west-3").try_authorize(&mut request, None);
        signing.map(|()| request).unwrap()
    }

    #[test]
    fn signed_for_another_day_and_then_for_its_own_a_request_is_as_the_library_made_it() {
        for (method, url) in [
            (
                "HEAD",
                "http://127.0.0.1:9000/lake/group-1/.wrenfield-archive",
            ),
            (
                "PUT",
                "https://localhost/a%20b/%C3%A9?uploadId=x%2B%2F~*&partNumber=2",
            ),
            (
                "GET",
                "http://[::1]:80/lake?versions=&prefix=a+b%2F&list-type=2",
            ),
            ("POST", "http://127.0.0.1/lake/a?uploads"),
        ] {
            let request = signed(method, url);
            let date = date_of(&request).unwrap();
            let moved = signed_again(&request, &key(), date + TimeDelta::days(3)).unwrap();
            assert_ne!(
                moved.headers()[AUTHORIZATION],
                request.headers()[AUTHORIZATION]
            );
            assert_eq!(
                signed_again(&moved, &key(), date).unwrap().headers(),
                request.headers()
            );
        }
    }

    /// How far ahead its clock is, whether it refuses everything, and how many requests it has had.
    #[derive(Debug, Default)]
    struct Bucket(Arc<Mutex<(TimeDelta, bool, usize)>>);

    #[async_trait]
    impl HttpService for Bucket {
        async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
            let (ahead, refuses, requests) = &mut *self.0.lock().unwrap();
            *requests += 1;
            let now = Utc::now() + *ahead;
            let is_skewed = (date_of(&request).unwrap() - now).abs() > TimeDelta::minutes(15);
            let response = hyper::Response::builder()
                .status(if is_skewed || *refuses { 403 } else { 200 })
                .header(DATE, now.format("%a, %d %b %Y %T GMT").to_string());
            Ok(response.body(String::new().into()).unwrap())
        }
    }

    #[test]
    fn each_change_of_a_clock_costs_one_more_request_and_no_other_refusal_is_repeated() {
        let keys: AwsCredentialProvider = Arc::new(StaticCredentialProvider::new(key()));
        let (clock, bucket) = (Arc::<StoreClock>::default(), Bucket::default());
        clock.sign_with(&keys);
        let state = bucket.0.clone();
        let client = clock.date_requests_of(HttpClient::new(bucket));
        let ask = |minutes, refuses| {
            *state.lock().unwrap() = (TimeDelta::minutes(minutes), refuses, 0);
            let response = client.execute(signed("HEAD", "http://127.0.0.1/lake/a"));
            let status = response.now_or_never().unwrap().unwrap().status();
            (status.as_u16(), state.lock().unwrap().2)
        };

        assert_eq!([ask(0, false), ask(0, true)], [(200, 1), (403, 1)]);
        for minutes in [20, -5_000_000, 0] {
            let asked = [false, false, true].map(|refuses| ask(minutes, refuses));
            assert_eq!(asked, [(200, 2), (200, 1), (403, 1)], "{minutes}");
        }
    }
}
