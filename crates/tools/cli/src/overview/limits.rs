//! Which resource holds back the servers that are shedding load.

use api::Resource;
use directory::ServerId;

use crate::text;

/// A sentence for each resource that limits some of those which are `shedding`.
pub(super) fn about(limits: &[(ServerId, Option<Resource>)], shedding: &[ServerId]) -> String {
    let words = [
        (Resource::Cores, "Short of cores"),
        (Resource::Loop, "Using all of the loop's one core"),
        (Resource::Replication, "Waiting for links, disks or leaders"),
        (Resource::Handshakes, "Short of threads for handshakes"),
    ];
    let sentence = |(resource, words)| {
        let limited = limits.iter().filter(|it| it.1 == Some(resource));
        let ids = Vec::from_iter(limited.map(|it| it.0).filter(|it| shedding.contains(it)));
        (!ids.is_empty()).then(|| format!(" {words}: {}.", text::servers(&ids)))
    };
    words.into_iter().filter_map(sentence).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_server_that_sheds_is_named_under_its_own_limit() {
        let limits = [
            (1, Some(Resource::Handshakes)),
            (2, Some(Resource::Cores)),
            (3, Some(Resource::Replication)),
            (4, Some(Resource::Loop)),
            (5, None),
            (6, Some(Resource::Cores)),
        ]
        .map(|(id, limit)| (ServerId(id), limit));

        assert_eq!(
            about(&limits, &[1, 2, 3, 4, 5].map(ServerId)),
            " Short of cores: server 2. Using all of the loop's one core: server 4. \
             Waiting for links, disks or leaders: server 3. Short of threads for handshakes: server 1."
        );
        assert_eq!(about(&limits, &[ServerId(5)]), "");
    }
}
