"""A vehicle's credentials, and its side of the Noise IK handshake."""

import hashlib
import os
from copy import copy
from dataclasses import dataclass, field
from typing import NamedTuple

from cryptography.exceptions import InvalidSignature, InvalidTag
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.ciphers.aead import AESGCMSIV
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.kdf.hkdf import HKDF

from wire import KeyId, Kind

MIN_WELCOME_BYTES, MAX_WELCOME_BYTES = 154, 195
COOKIE_BYTES = 33
NEW_KEY_BYTES = 183
ZERO_NONCE = bytes(12)


class HandshakeKey(NamedTuple):
    """The servers' public key, with the root that signed it and that root's successor."""

    id: KeyId
    public: bytes
    root: bytes
    successor: bytes
    signature: bytes

    @classmethod
    def parse(cls, data):
        return cls(KeyId.parse(data), data[6:38], data[38:70], data[70:102], data[102:166])

    def may_replace(self, trusted):
        """The document's three checks."""
        roots_later = self.id.root_number - trusted.id.root_number
        same_root = roots_later == 0 and (self.root, self.successor) == (trusted.root, trusted.successor)
        next_root = roots_later == 1 and self.root == trusted.successor
        return self.id.is_after(trusted.id) and (same_root or next_root) and self._is_signed()

    def _is_signed(self):
        signed = b"wrenfield 3 handshake key" + bytes(self.id) + self.public + self.root + self.successor
        try:
            Ed25519PublicKey.from_public_bytes(self.root).verify(self.signature, signed)
        except InvalidSignature:
            return False
        return True


@dataclass
class Credentials:
    private_key: bytes = field(repr=False)
    session: int
    issuer: bytes
    signature: bytes
    handshake_key: HandshakeKey
    pass_: bytes = field(default=bytes(8), repr=False)

    @classmethod
    def from_json(cls, file):
        if file["version"] != 4:
            raise ValueError(f"these credentials are of version {file['version']}, and only 4 is known")
        private_key = bytes.fromhex(file["private_key"])
        if private_key in (bytes(32), b"\xff" * 32):
            raise ValueError("the private key in these credentials is zeroed or erased")
        certificate, key = file["certificate"], file["handshake_key"]
        return cls(
            private_key=private_key,
            session=certificate["session"],
            issuer=bytes.fromhex(certificate["issuer"]),
            signature=bytes.fromhex(certificate["signature"]),
            handshake_key=HandshakeKey(
                KeyId(key["series"], key["date"]),
                *(bytes.fromhex(key[name]) for name in ("public", "root", "successor", "signature")),
            ),
            pass_=bytes.fromhex(file.get("pass", "00" * 8)),
        )

    def adopt(self, offered):
        if taken := offered.may_replace(self.handshake_key):
            self.handshake_key = offered
        return taken


class Handshake:
    """One ephemeral key: a hello that may be sent many times, and the welcome to any copy."""

    def __init__(self, credentials, ephemeral_key=None):
        self._static = X25519PrivateKey.from_private_bytes(credentials.private_key)
        self._ephemeral = X25519PrivateKey.from_private_bytes(ephemeral_key or os.urandom(32))
        self.key_id, server = credentials.handshake_key.id, credentials.handshake_key.public
        self._cookie, self._pass = bytes(16), credentials.pass_

        self._noise = noise = Noise()
        ephemeral_public = self._ephemeral.public_key().public_bytes_raw()
        noise.mix(b"wrenfield 3" + bytes(self.key_id))
        noise.mix(server)
        noise.mix(ephemeral_public)
        noise.mix_key(agree(self._ephemeral, server))
        identity = noise.seal(self._static.public_key().public_bytes_raw())
        noise.mix_key(agree(self._static, server))
        session = credentials.session.to_bytes(8, "big")
        certificate = noise.seal(session + credentials.issuer + credentials.signature)
        self._message = ephemeral_public + identity + certificate

    def hello(self):
        return bytes([Kind.HELLO]) + bytes(self.key_id) + self._cookie + self._message

    def take_cookie(self, datagram):
        if echoes := self._is_echoed(datagram, COOKIE_BYTES):
            address = datagram[17:25]
            proof = hashlib.sha256(b"wrenfield 4 pass" + self._pass + address + self._message[-16:]).digest()
            self._cookie = address + self._pass[:1] + proof[:7]
        return echoes

    def offered_key(self, datagram):
        """The key in a New key datagram, not yet checked, or None if it answers another hello."""
        return HandshakeKey.parse(datagram[17:]) if self._is_echoed(datagram, NEW_KEY_BYTES) else None

    def _is_echoed(self, datagram, length):
        return len(datagram) == length and datagram[1:17] == self._message[-16:]

    def open_welcome(self, datagram):
        """The welcome's body, or None if it is forged."""
        if not MIN_WELCOME_BYTES <= len(datagram) <= MAX_WELCOME_BYTES:
            return None
        noise, theirs = copy(self._noise), datagram[1:33]
        try:
            noise.mix(theirs)
            noise.mix_key(agree(self._ephemeral, theirs))
            noise.mix_key(agree(self._static, theirs))
            noise.open(datagram[33:49])
            noise.mix_key(b"")
            return AESGCMSIV(noise.key).decrypt(ZERO_NONCE, datagram[49:], None)
        except (InvalidTag, ValueError):  # ValueError: a public key of low order
            return None


class Noise:
    """Noise's symmetric state. Each key is used once, so every nonce is zero."""

    def __init__(self):
        self.hash = self.chain = b"Noise_IK_25519_AESGCMSIV_SHA256" + bytes(1)
        self.key = None

    def mix(self, data):
        self.hash = hashlib.sha256(self.hash + data).digest()

    def mix_key(self, secret):
        both = HKDF(SHA256(), length=64, salt=self.chain, info=b"").derive(secret)
        self.chain, self.key = both[:32], both[32:]

    def seal(self, text):
        sealed = AESGCMSIV(self.key).encrypt(ZERO_NONCE, text, self.hash)
        self.mix(sealed)
        return sealed

    def open(self, sealed):
        text = AESGCMSIV(self.key).decrypt(ZERO_NONCE, sealed, self.hash)
        self.mix(sealed)
        return text


def agree(private_key, public_bytes):
    return private_key.exchange(X25519PublicKey.from_public_bytes(public_bytes))
