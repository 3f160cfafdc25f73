"""An S3 bucket in memory that keeps what is deleted, as one with versioning does."""

import urllib.parse

from stores_rig import Bucket

ROW = "<{0}><Key>{1}</Key><VersionId>{2}</VersionId><IsLatest>{3}</IsLatest></{0}>"


class VersionedBucket(Bucket):
    """`earlier` has the bytes of each deleted object. `denied` has the methods that may not touch versions, unless
    the key's id is `operator`."""

    def __init__(self):
        self.earlier, self.denied = {}, set()
        super().__init__()

    def serve(self, request, sent):
        url = urllib.parse.urlparse(request.path)
        key, query = url.path[len("/lake/") :], dict(urllib.parse.parse_qsl(url.query, True))
        if not {"versions", "versionId"} & set(query):
            if request.command == "DELETE" and not query and (body := self.objects.get(key)):
                self.earlier[key] = body
            return super().serve(request, sent)
        if request.command in self.denied and "Credential=operator/" not in request.headers["Authorization"]:
            return 403, b"<Error><Code>AccessDenied</Code></Error>", {}
        if request.command == "DELETE":
            (self.earlier if query["versionId"] == "old" else self.objects).pop(key, None)
            return 200, b"", {}
        return 200, f"<ListVersionsResult>{self.page_of_versions(query)}</ListVersionsResult>".encode(), {}

    def page_of_versions(self, query):
        rows = [("Version", key, "new", "true") for key in list(self.objects)]
        for key in list(self.earlier):
            rows += [("DeleteMarker", key, "marker", "true"), ("Version", key, "old", "false")]
        after = query.get("key-marker", ""), query.get("version-id-marker", "")
        rows = [it for it in rows if it[1].startswith(query["prefix"]) and it[1:3] > after]
        page = sorted(rows, key=lambda it: it[1:3])[:5]
        body = "".join(ROW.format(*it) for it in page)
        if len(page) < len(rows):
            body += f"<IsTruncated>true</IsTruncated><NextKeyMarker>{page[-1][1]}</NextKeyMarker>"
            body += f"<NextVersionIdMarker>{page[-1][2]}</NextVersionIdMarker>"
        return body
