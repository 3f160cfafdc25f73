"""A vehicle's credentials, and its side of the Noise IK handshake."""

import hashlib
import os
from copy import copy
from dataclasses import dataclass, field

from cryptography.exceptions import InvalidSignature, InvalidTag
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.ciphers.aead import AESGCMSIV
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.kdf.hkdf import HKDF

from wire import Kind

MIN_WELCOME_BYTES, MAX_WELCOME_BYTES = 154, 190
COOKIE_BYTES = 33
NEW_KEY_BYTES = 98
ZERO_NONCE = bytes(12)


@dataclass
class Credentials:
    private_key: bytes = field(repr=False)
    session: int
    issuer: bytes
    signature: bytes
    root: bytes
    series: int
    handshake_key: bytes

    @classmethod
    def from_json(cls, file):
        if file["version"] != 2:
            raise ValueError(f"these credentials are of version {file['version']}, and only 2 is known")
        return cls(
            private_key=bytes.fromhex(file["private_key"]),
            session=file["certificate"]["session"],
            issuer=bytes.fromhex(file["certificate"]["issuer"]),
            signature=bytes.fromhex(file["certificate"]["signature"]),
            root=bytes.fromhex(file["root"]),
            series=file["handshake_key"]["series"],
            handshake_key=bytes.fromhex(file["handshake_key"]["public"]),
        )

    def adopt(self, new_key):
        """Takes the key in a New key datagram if it is later and the root signed it."""
        if len(new_key) != NEW_KEY_BYTES or new_key[1] <= self.series:
            return False
        signed = b"wrenfield 2 handshake key" + new_key[1:34]
        try:
            Ed25519PublicKey.from_public_bytes(self.root).verify(new_key[34:], signed)
        except InvalidSignature:
            return False
        self.series, self.handshake_key = new_key[1], new_key[2:34]
        return True


class Handshake:
    """One ephemeral key: a hello that may be sent many times, and the welcome to any copy."""

    def __init__(self, credentials, ephemeral_key=None):
        self._static = X25519PrivateKey.from_private_bytes(credentials.private_key)
        self._ephemeral = X25519PrivateKey.from_private_bytes(ephemeral_key or os.urandom(32))
        self._series = bytes([credentials.series])
        self._cookie = bytes(16)

        self._noise = noise = Noise()
        ephemeral_public = self._ephemeral.public_key().public_bytes_raw()
        noise.mix(b"wrenfield 2" + self._series)
        noise.mix(credentials.handshake_key)
        noise.mix(ephemeral_public)
        noise.mix_key(agree(self._ephemeral, credentials.handshake_key))
        identity = noise.seal(self._static.public_key().public_bytes_raw())
        noise.mix_key(agree(self._static, credentials.handshake_key))
        session = credentials.session.to_bytes(8, "big")
        certificate = noise.seal(session + credentials.issuer + credentials.signature)
        self._message = ephemeral_public + identity + certificate

    def hello(self):
        return bytes([Kind.HELLO]) + self._series + self._cookie + self._message

    def take_cookie(self, datagram):
        echoes = len(datagram) == COOKIE_BYTES and datagram[1:17] == self._message[-16:]
        if echoes:
            self._cookie = datagram[17:]
        return echoes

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
