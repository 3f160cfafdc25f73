"""A bucket with versioning that copies ranges into uploads as S3 does, or in one of several wrong ways."""

import hashlib
import os
import re
import urllib.parse
from http.server import BaseHTTPRequestHandler

from versioned_bucket import VersionedBucket

MIN_PART_BYTES = 5 << 20
Answer = tuple[int, bytes, dict[str, str]]


class CopyingBucket(VersionedBucket):
    """`flaw` is one of these, or empty:

    - `cannot-copy`: it answers 501.
    - `overlooks-ranges`: it copies the whole object.
    - `garbles`: it flips one bit in the middle of each long range that it keeps, after it has hashed that.
    - `random-tags` and `tags-by-length`: it garbles too, and its tags say nothing of the bytes.
    """

    def __init__(self, flaw: str = "") -> None:
        self.flaw, self.copied_bytes = flaw, 0
        super().__init__()

    def serve(self, request: BaseHTTPRequestHandler, sent: bytes) -> Answer:
        query = dict(urllib.parse.parse_qsl(urllib.parse.urlparse(request.path).query, True))
        parts = self.parts.get(query.get("uploadId"))
        span = re.fullmatch(r"bytes=(\d+)-(\d+)", request.headers.get("x-amz-copy-source-range", ""))
        if parts is not None and span:
            source = urllib.parse.unquote(request.headers["x-amz-copy-source"]).removeprefix("lake/")
            if self.flaw == "cannot-copy":
                return 501, b"<Error><Code>NotImplemented</Code></Error>", {}
            if (body := self.objects.get(source)) is None:
                return 404, b"<Error><Code>NoSuchKey</Code></Error>", {}
            part = bytearray(
                body if self.flaw == "overlooks-ranges" else body[int(span[1]) : int(span[2]) + 1]
            )
            tags = {"random-tags": os.urandom(16).hex(), "tags-by-length": str(len(part))}
            tag = tags.get(self.flaw, hashlib.md5(part).hexdigest())
            if self.flaw in ("garbles", *tags) and len(part) >= MIN_PART_BYTES:
                part[len(part) // 2] ^= 1
            parts[int(query["partNumber"])] = bytes(part)
            self.copied_bytes += len(part)
            return 200, f"<CopyPartResult><ETag>&quot;{tag}&quot;</ETag></CopyPartResult>".encode(), {}
        is_too_small = parts and any(len(parts[it]) < MIN_PART_BYTES for it in sorted(parts)[:-1])
        if request.command == "POST" and is_too_small:
            return 400, b"<Error><Code>EntityTooSmall</Code></Error>", {}
        answer: Answer = super().serve(request, sent)
        return answer
