//! Gives `snow` its primitives from `aws-lc-rs`, and its randomness from the caller.

use aws_lc_rs::{
    aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey},
    agreement::{self, PrivateKey, UnparsedPublicKey, X25519},
    digest::{Context, SHA256},
};
use snow::{
    Builder, Error,
    params::{CipherChoice, DHChoice, HashChoice},
    resolvers::CryptoResolver,
    types::{Cipher, Dh, Hash, Random},
};

use crate::{PublicKey, Secret, Tag};

const PROTOCOL: &str = "Noise_IK_25519_AESGCM_SHA256";

/// Starts one side of one handshake, whose ephemeral private key will be `ephemeral`.
pub(crate) fn builder<'a>(ephemeral: Secret) -> Builder<'a> {
    Builder::with_resolver(PROTOCOL.parse().expect("snow knows the protocol"), Box::new(Resolver(ephemeral)))
}

/// Serves [`PROTOCOL`] alone, so it need not look at what is asked for.
struct Resolver(Secret);

impl CryptoResolver for Resolver {
    fn resolve_rng(&self) -> Option<Box<dyn Random>> {
        Some(Box::new(Ephemeral(Some(self.0.clone()))))
    }

    fn resolve_dh(&self, _: &DHChoice) -> Option<Box<dyn Dh>> {
        Some(Box::new(Curve(None)))
    }

    fn resolve_hash(&self, _: &HashChoice) -> Option<Box<dyn Hash>> {
        Some(Box::new(Sha256(Context::new(&SHA256))))
    }

    fn resolve_cipher(&self, _: &CipherChoice) -> Option<Box<dyn Cipher>> {
        Some(Box::new(AesGcm(None)))
    }
}

/// The only randomness that a handshake draws, handed over once.
struct Ephemeral(Option<Secret>);

impl Random for Ephemeral {
    fn try_fill_bytes(&mut self, out: &mut [u8]) -> Result<(), Error> {
        out.copy_from_slice(self.0.take().ok_or(Error::Rng)?.expose());
        Ok(())
    }
}

/// An X25519 key pair.
pub(crate) struct KeyExchange {
    secret: Secret,
    private: PrivateKey,
    pub public: PublicKey,
}

impl KeyExchange {
    pub fn new(secret: Secret) -> Self {
        let private = PrivateKey::from_private_key(&X25519, secret.expose()).expect("any 32 bytes are a key");
        let public = private.compute_public_key().expect("an X25519 key has a public half");
        let public = PublicKey(public.as_ref().try_into().expect("an X25519 key is 32 bytes"));
        Self { secret, private, public }
    }
}

struct Curve(Option<KeyExchange>);

impl Curve {
    fn pair(&self) -> &KeyExchange {
        self.0.as_ref().expect("snow sets a key before it uses one")
    }
}

impl Dh for Curve {
    fn name(&self) -> &'static str {
        "25519"
    }

    fn pub_len(&self) -> usize {
        32
    }

    fn priv_len(&self) -> usize {
        32
    }

    fn set(&mut self, private: &[u8]) {
        self.0 = Some(KeyExchange::new(Secret::new(private.try_into().expect("snow checked the length"))));
    }

    fn generate(&mut self, rng: &mut dyn Random) -> Result<(), Error> {
        let mut private = zeroize::Zeroizing::new([0; 32]);
        rng.try_fill_bytes(&mut *private)?;
        self.set(&*private);
        Ok(())
    }

    fn pubkey(&self) -> &[u8] {
        &self.pair().public.0
    }

    fn privkey(&self) -> &[u8] {
        self.pair().secret.expose()
    }

    fn dh(&self, public: &[u8], out: &mut [u8]) -> Result<(), Error> {
        // snow passes its whole buffers, which are sized for the largest curve.
        let public = UnparsedPublicKey::new(&X25519, &public[..32]);
        agreement::agree(&self.pair().private, public, Error::Dh, |shared| {
            out[..32].copy_from_slice(shared);
            Ok(())
        })
    }
}

struct Sha256(Context);

impl Hash for Sha256 {
    fn name(&self) -> &'static str {
        "SHA256"
    }

    fn block_len(&self) -> usize {
        64
    }

    fn hash_len(&self) -> usize {
        32
    }

    fn reset(&mut self) {
        self.0 = Context::new(&SHA256);
    }

    fn input(&mut self, data: &[u8]) {
        self.0.update(data);
    }

    fn result(&mut self, out: &mut [u8]) {
        let finished = std::mem::replace(&mut self.0, Context::new(&SHA256));
        out[..32].copy_from_slice(finished.finish().as_ref());
    }
}

struct AesGcm(Option<Secret>);

impl AesGcm {
    /// The Noise specification, section 12.4: four zero bytes, then the counter.
    fn prepare(&self, counter: u64) -> (LessSafeKey, Nonce) {
        let key = self.0.as_ref().expect("snow sets a key before it uses one");
        let key = UnboundKey::new(&AES_256_GCM, key.expose()).expect("the key is 32 bytes");
        let mut nonce = [0; 12];
        nonce[4..].copy_from_slice(&counter.to_be_bytes());
        (LessSafeKey::new(key), Nonce::assume_unique_for_key(nonce))
    }
}

impl Cipher for AesGcm {
    fn name(&self) -> &'static str {
        "AESGCM"
    }

    fn set(&mut self, key: &[u8; 32]) {
        self.0 = Some(Secret::new(*key));
    }

    fn encrypt(&self, counter: u64, header: &[u8], plain: &[u8], out: &mut [u8]) -> usize {
        let (key, nonce) = self.prepare(counter);
        let (body, tag) = out[..plain.len() + Tag::BYTES].split_at_mut(plain.len());
        body.copy_from_slice(plain);
        let sealed = key.seal_in_place_separate_tag(nonce, Aad::from(header), body);
        tag.copy_from_slice(sealed.expect("a datagram is far below the cipher's limit").as_ref());
        plain.len() + Tag::BYTES
    }

    fn decrypt(&self, counter: u64, header: &[u8], sealed: &[u8], out: &mut [u8]) -> Result<usize, Error> {
        let (key, nonce) = self.prepare(counter);
        let (body, tag) = sealed.split_last_chunk::<{ Tag::BYTES }>().ok_or(Error::Decrypt)?;
        let out = out.get_mut(..body.len()).ok_or(Error::Decrypt)?;
        key.open_separate_gather(nonce, Aad::from(header), body, tag, out).map_err(|_| Error::Decrypt)?;
        Ok(body.len())
    }
}
