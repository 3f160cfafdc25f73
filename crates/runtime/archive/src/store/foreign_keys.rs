//! Takes out of a bucket's listings the keys that cannot be ours.
//!
//! `object_store` fails a whole page if one key has `//` or a control character, and takes `NAME/` for `NAME`. Other programs
//! may write such keys.

use std::sync::Arc;

use async_trait::async_trait;
use object_store::{
    ClientOptions,
    client::{
        HttpClient, HttpConnector, HttpError, HttpRequest, HttpResponse, HttpService,
        ReqwestConnector,
    },
    path::Path as Key,
};
use quick_xml::{Reader, events::Event};
use serde::Deserialize;

use super::{bulk::Bulk, clock::StoreClock};

/// It has the client for bulk, if there is one, and the clock that dates every request.
#[derive(Debug)]
pub(super) struct WithoutForeignKeys(pub Option<Arc<Bulk>>, pub Arc<StoreClock>);

#[derive(Debug)]
struct Filter(HttpClient, Option<Arc<Bulk>>);

/// An object or a folder in a listing.
#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Row {
    key: Option<String>,
    prefix: Option<String>,
}

impl HttpConnector for WithoutForeignKeys {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let client = ReqwestConnector::default().connect(options)?;
        let client = HttpClient::new(Filter(client, self.0.clone()));
        Ok(self.1.date_requests_of(client))
    }
}

#[async_trait]
impl HttpService for Filter {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        if let Some(bulk) = &self.1
            && let Some(outcome) = bulk.send(&request).await
        {
            return outcome;
        }
        let query = request.uri().query().unwrap_or_default();
        let is_listing = query.split('&').any(|it| it == "list-type=2");
        let response = self.0.execute(request).await?;
        if !is_listing || !response.status().is_success() {
            return Ok(response);
        }
        let (head, body) = response.into_parts();
        let page = body.bytes().await?;
        let page = filtered(&page).map_or(page, Into::into);
        Ok(HttpResponse::from_parts(head, page.into()))
    }
}

/// `None` if the page is garbled, which the library must see for itself.
fn filtered(page: &[u8]) -> Option<String> {
    let page = str::from_utf8(page).ok()?.trim_start_matches('\u{feff}');
    let (mut reader, mut kept) = (Reader::from_str(page), String::new());
    loop {
        let from = reader.buffer_position() as usize;
        let is_a_row = match reader.read_event().ok()? {
            Event::Eof => return Some(kept),
            Event::Start(it)
                if matches!(it.local_name().as_ref(), "Contents" | "CommonPrefixes") =>
            {
                reader.read_to_end(it.name()).ok()?;
                true
            }
            _ => false,
        };
        let text = page.get(from..reader.buffer_position() as usize)?;
        if !is_a_row || !quick_xml::de::from_str::<Row>(text).ok()?.is_foreign() {
            kept.push_str(text);
        }
    }
}

impl Row {
    fn is_foreign(&self) -> bool {
        !self.key.iter().all(|it| could_be_ours(it))
            || self.prefix.iter().any(|it| Key::parse(it).is_err())
    }
}

pub(super) fn could_be_ours(key: &str) -> bool {
    Key::parse(key).is_ok_and(|it| it.as_ref() == key)
}

#[cfg(test)]
mod tests {
    use super::filtered;

    fn page(keys: &[&str], folders: &[&str]) -> String {
        let key = |it| format!("<Contents><Key>{it}</Key><Size>1</Size></Contents>");
        let folder = |it| format!("<CommonPrefixes><Prefix>{it}</Prefix></CommonPrefixes>");
        let rows = String::from_iter(keys.iter().map(key).chain(folders.iter().map(folder)));
        format!(
            "<?xml version=\"1.0\"?>\n<R>{rows}<NextContinuationToken>a//&amp;</NextContinuationToken></R>"
        )
    }

    #[test]
    fn a_page_keeps_all_but_its_foreign_keys() {
        let keys = [
            "a//b",
            "a/b",
            "a/b/",
            "a/Icon&#13;",
            "a/\u{1}",
            "a/../b",
            "a/é&amp;",
        ];
        let listed = page(&keys, &["a//", "a/c/", "a/\t/"]);

        let kept = filtered(listed.as_bytes());

        assert_eq!(kept, Some(page(&["a/b", "a/é&amp;"], &["a/c/"])));
        assert_eq!(filtered(b"<R><Contents><Key>a/b</Key>"), None);
    }
}
